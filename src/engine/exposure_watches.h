#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>

#include "core/serialization.h"
#include "engine/account_table.h"

namespace kestrel {

/// Follows the side counters of the accounts that a break or a setting may have put above their
/// balances. The engines report at different times, but their lowest values in overlapping
/// intervals add up to at most the exposure of one instant. It is empty before
/// RuleVersion::kRelease041.
class ExposureWatches {
 public:
  using Counters = std::array<MoneyCounter, 2>;  // For sells, and for buys.

  /// `sequence` is that of the account's control, which this engine has applied.
  void start_watch(const EngineAccount& account, Sequence sequence) {
    watches_[{.account_id = account.account_id, .sequence = sequence}] = {account.side_counters};
  }
  [[nodiscard]] Counters get_lowest_counters(const EngineAccount& account,
                                             Sequence sequence) const {
    return watches_.at({.account_id = account.account_id, .sequence = sequence})
        .compute_lowest_counters(account);
  }
  /// Returns whether an order has raised the side. Its gateway knew the control, so the side
  /// fitted.
  bool finish_watch(AccountId account_id, Sequence sequence, bool is_buy) {
    const auto entry = watches_.extract({.account_id = account_id, .sequence = sequence});
    return entry && entry.mapped().has_approvals[is_buy];
  }

  // One of these precedes each increase of a counter.
  void record_approval(const EngineAccount& account, bool is_buy) {
    if (!watches_.empty()) [[unlikely]] {
      update_watches(account, is_buy);
    }
  }
  void record_break(const EngineAccount& account) { update_watches(account, std::nullopt); }

  [[nodiscard]] bool is_empty() const { return watches_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, watches_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, watches_); }

 private:
  struct Key {
    AccountId account_id{};
    std::uint32_t padding = 0;
    Sequence sequence{};

    auto operator<=>(const Key&) const = default;
  };

  struct Watch {
    [[nodiscard]] Counters compute_lowest_counters(const EngineAccount& account) const {
      const auto is_lower = [](MoneyCounter left, MoneyCounter right) {
        return left - right < Money{};
      };
      return {std::min(lowest_counters[0], account.side_counters[0], is_lower),
              std::min(lowest_counters[1], account.side_counters[1], is_lower)};
    }

    Counters lowest_counters;  // Until the newest increase.
    std::array<Flag, 2> has_approvals{};
    std::array<std::uint8_t, 6> padding{};
  };

  [[gnu::noinline]] void update_watches(const EngineAccount& account,
                                        std::optional<bool> is_buy_approved) {
    for (auto entry = watches_.lower_bound({account.account_id});
         entry != watches_.end() && entry->first.account_id == account.account_id; ++entry) {
      Watch& watch = entry->second;
      watch.lowest_counters = watch.compute_lowest_counters(account);
      if (is_buy_approved) {
        watch.has_approvals[*is_buy_approved] = true;
      }
    }
  }

  std::map<Key, Watch> watches_;
};

}  // namespace kestrel
