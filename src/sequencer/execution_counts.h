#pragma once

#include <vector>

#include "core/account_index_map.h"
#include "core/snapshot_vector.h"

namespace kestrel {

/// The executions of each account at one engine. All engines' counts together exceed the TLB, so
/// each engine's increments wait for a batch, and then touch only its own pages.
class ExecutionCounts {
 public:
  [[gnu::always_inline]] void add_execution(AccountIndex index) {
    while (counts_.size() <= index) [[unlikely]] {
      counts_.push_back(0);
    }
    pending_indexes_.push_back(index);
    if (pending_indexes_.size() == kBatchSize) [[unlikely]] {
      apply_pending_indexes();
    }
  }

  /// Indexed by AccountIndex. It ends at the last account that has an execution.
  [[nodiscard]] const SnapshotVector<std::uint64_t>& get_counts() const {
    apply_pending_indexes();
    return counts_;
  }
  [[nodiscard]] std::size_t get_state_size() const {
    return counts_.size() * sizeof(std::uint64_t);
  }

  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, get_counts()); }
  void load_state(Bytes& checkpoint) {
    pending_indexes_.clear();
    load_field(checkpoint, counts_);
  }

 private:
  /// A checkpoint's first step applies every engine's batch, which must take under a millisecond.
  static constexpr std::size_t kBatchSize = 8192;

  void apply_pending_indexes() const;

  mutable SnapshotVector<std::uint64_t> counts_;
  mutable std::vector<AccountIndex> pending_indexes_;
};

}  // namespace kestrel
