#pragma once

#include <algorithm>

#include "core/account_index_map.h"
#include "core/prefetch.h"
#include "core/snapshot_vector.h"

namespace kestrel {

/// Each account's highest order id that has executed today. No engine's state survives a
/// generation, so the next one continues the day's series of ids from these.
class ExecutedOrderIds {
 public:
  /// Records every execution from now on.
  void start_day() {
    order_ids_.clear();
    is_recording_ = true;
  }

  [[gnu::always_inline]] void prefetch_account(AccountIndex index) const {
    if (index < order_ids_.size()) {
      prefetch_line(&order_ids_[index]);
    }
  }
  [[gnu::always_inline]] void add_execution(AccountIndex index, OrderId order_id) {
    if (is_recording_) [[likely]] {
      while (order_ids_.size() <= index) [[unlikely]] {
        order_ids_.push_back({});
      }
      OrderId& highest_id = order_ids_[index];
      highest_id = std::max(highest_id, order_id);
    }
  }

  /// Returns 0 for none.
  [[nodiscard]] OrderId get_highest_id(AccountIndex index) const {
    return index < order_ids_.size() ? order_ids_[index] : OrderId{};
  }
  /// Returns true if the ids are unknown, because the day began before RuleVersion::kRelease041.
  [[nodiscard]] bool is_empty() const { return !is_recording_; }
  [[nodiscard]] std::size_t get_state_size() const { return order_ids_.size() * sizeof(OrderId); }

  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, order_ids_); }
  void load_state(Bytes& checkpoint) {
    load_field(checkpoint, order_ids_);
    is_recording_ = true;
  }

 private:
  bool is_recording_ = false;
  SnapshotVector<OrderId> order_ids_;  // By AccountIndex, through the last that has executed.
};

}  // namespace kestrel
