#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/time.h"

namespace kestrel {

/// Limits how fast one address can guess a secret. After a burst of failures, each of its checks is
/// delayed, whether it will succeed or not, and only a few may wait at once. The right secret thus
/// keeps working beside a misconfigured client on the same host.
class LoginThrottle {
 public:
  static constexpr int kBurstCount = 10;
  static constexpr Duration kRefillInterval = 1s;
  static constexpr Duration kCheckDelay = 250ms;
  static constexpr int kMaxWaitingCount = 16;

  /// One address's state. Addresses whose hashes collide share it, which bounds the memory.
  class Entry {
   public:
    [[nodiscard]] bool is_throttled(MonotonicTime now) const {
      return refill_time_ > now + (kBurstCount - 1) * kRefillInterval;
    }
    void record_failure(MonotonicTime now) {
      // The surplus keeps the address throttled between two delayed checks.
      refill_time_ = std::min(std::max(refill_time_, now) + kRefillInterval,
                              now + (kBurstCount + 1) * kRefillInterval);
      check_credit_count_ = std::max(check_credit_count_ - 1, 0);
    }

    /// Returns false if too many checks wait. Otherwise, call end_wait after kCheckDelay.
    [[nodiscard]] bool begin_wait() {
      const bool has_capacity = waiting_count_ < kMaxWaitingCount;
      waiting_count_ += has_capacity ? 1 : 0;
      return has_capacity;
    }
    void end_wait() { --waiting_count_; }

    /// Call it when a wait has lasted kCheckDelay. Only a failure uses the credit up, so until then
    /// any number of delayed checks may proceed, and the rate of guesses is still bounded.
    void add_check_credit() {
      check_credit_count_ = std::min(check_credit_count_ + 1, kMaxWaitingCount);
    }
    [[nodiscard]] bool has_check_credit() const { return check_credit_count_ > 0; }

   private:
    MonotonicTime refill_time_;  // When the whole burst is available again.
    int waiting_count_ = 0;
    int check_credit_count_ = 0;
  };

  [[nodiscard]] Entry& get_entry(std::uint32_t address) {
    return entries_[address % entries_.size()];
  }

 private:
  std::array<Entry, 1021> entries_{};
};

}  // namespace kestrel
