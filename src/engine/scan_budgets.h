#pragma once

#include <algorithm>
#include <map>

#include "core/account_index_map.h"
#include "core/rule_version.h"
#include "core/serialization.h"
#include "core/time.h"

namespace kestrel {

/// Limits how many resting orders an account's requests visit without consuming them. Such a
/// request can be repeated without end, so the count of an engine's queued messages does not bound
/// its work.
///
/// A scan advances the account's virtual clock, which runs in log time, and the budget is exhausted
/// while that is kBurstDuration ahead. The constants decide replicated output, so they belong to
/// the rule version.
class ScanBudgets {
 public:
  static constexpr std::uint64_t kFreeOrderCount = 64;  // Of each scan.
  static constexpr Duration kTimePerOrder = 500ns;
  static constexpr Duration kBurstDuration = 50ms;

  explicit ScanBudgets(const EntryTime& time) : time_{time} {}

  void set_rule_version(RuleVersion version) { is_enabled_ = version >= RuleVersion::kRelease041; }

  /// An account that exhausts its budget also waits for the others that have done so. Many such
  /// accounts thus get no more of the engine's time than one.
  void add_scan(AccountIndex account_index, std::uint64_t order_count) {
    if (order_count <= kFreeOrderCount || !is_enabled_) [[likely]] {
      return;
    }
    const Duration cost = static_cast<std::int64_t>(order_count - kFreeOrderCount) * kTimePerOrder;
    LogTime& clock = clocks_[account_index];
    clock = std::max(clock, time_.log) + cost;
    if (clock > time_.log + kBurstDuration) {
      shared_clock_ = std::max(shared_clock_, time_.log) + cost;
      clock = std::max(clock, shared_clock_);
    }
    latest_clock_ = std::max(latest_clock_, clock);
  }

  /// Also drops the state once every budget is full, so that orders skip the lookup.
  [[nodiscard]] bool is_exhausted(AccountIndex account_index) {
    if (latest_clock_ <= time_.log) {
      clear();
    }
    const auto entry = clocks_.find(account_index);
    return entry != clocks_.end() && entry->second > time_.log + kBurstDuration;
  }

  [[nodiscard]] bool is_empty() const { return clocks_.empty(); }
  void clear() {
    clocks_.clear();
    shared_clock_ = latest_clock_ = {};
  }
  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, clocks_, shared_clock_, latest_clock_);
  }
  void load_state(Bytes& checkpoint) {
    load_fields(checkpoint, clocks_, shared_clock_, latest_clock_);
  }

 private:
  const EntryTime& time_;  // Of the log entry that is being applied.
  bool is_enabled_ = true;
  std::map<AccountIndex, LogTime> clocks_;
  LogTime shared_clock_;
  LogTime latest_clock_;  // Of all that are stored.
};

}  // namespace kestrel
