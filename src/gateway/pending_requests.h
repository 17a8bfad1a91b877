#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/assert.h"
#include "core/ids.h"

namespace kestrel::gateway {

/// Counts one account's unanswered engine requests. Each engine answers in order, so a copy of the
/// counts (the barrier) distinguishes a held order's earlier requests from the cancels that bypass
/// it.
class PendingRequests {
 public:
  void add(EngineId engine_id) {
    ++sent_count_;
    ++total_count_;
    ++counts_[to_underlying(engine_id)];
  }

  void remove(EngineId engine_id) {
    const std::size_t index = to_underlying(engine_id);
    KESTREL_ASSERT(counts_[index] > 0, "engine {} answered a request twice", engine_id);
    --total_count_;
    --counts_[index];
    if (has_barrier_ && barrier_counts_[index] > 0) {
      --barrier_counts_[index];
      --total_barrier_count_;
    }
  }

  /// Marks the requests that are pending now, unless a barrier is already set.
  void set_barrier() {
    if (has_barrier_) {
      return;
    }
    has_barrier_ = true;
    barrier_sent_count_ = sent_count_;
    total_barrier_count_ = total_count_;
    barrier_counts_.assign(counts_.begin(), counts_.end());
  }

  void clear_barrier() { has_barrier_ = false; }

  /// Clears the barrier unless it marks all of the first `sent_count` requests that are pending.
  void require_barrier_through(std::uint64_t sent_count) {
    has_barrier_ &= sent_count <= barrier_sent_count_;
  }

  /// Counts answered requests too.
  [[nodiscard]] std::uint64_t get_sent_count() const { return sent_count_; }
  [[nodiscard]] bool is_empty() const { return total_count_ == 0; }

  /// Without a barrier, every pending request counts.
  [[nodiscard]] bool has_requests_before_barrier() const {
    return (has_barrier_ ? total_barrier_count_ : total_count_) > 0;
  }

 private:
  std::uint64_t sent_count_ = 0;
  std::uint32_t total_count_ = 0;
  std::uint32_t total_barrier_count_ = 0;
  bool has_barrier_ = false;
  std::array<std::uint32_t, kMaxEngineCount> counts_{};
  std::vector<std::uint32_t> barrier_counts_;
  std::uint64_t barrier_sent_count_ = 0;
};

}  // namespace kestrel::gateway
