#pragma once

#include <array>
#include <map>
#include <optional>

#include "core/serialization.h"
#include "engine/account_table.h"

namespace kestrel {

/// Follows the side counters of the net accounts that a break may have put above their balances.
/// The engines report at different times, but their lowest values in overlapping intervals add up
/// to at most the exposure of one instant. It is empty before RuleVersion::kRelease041.
class ExposureWatches {
 public:
  /// `sequence` is that of the account's kTradeBroken, which this engine has applied.
  void start_watch(const EngineAccount& account, Sequence sequence, bool is_buy) {
    watches_[{.account_id = account.account_id, .sequence = sequence}] = {
        .lowest_counter = account.side_counters[is_buy], .is_buy = is_buy};
  }
  [[nodiscard]] MoneyCounter get_lowest_counter(const EngineAccount& account,
                                                Sequence sequence) const {
    return watches_.at({.account_id = account.account_id, .sequence = sequence})
        .compute_lowest_counter(account);
  }
  /// Returns whether an order has raised the side. Its gateway knew the break, so the side fitted.
  bool finish_watch(AccountId account_id, Sequence sequence) {
    const auto entry = watches_.extract({.account_id = account_id, .sequence = sequence});
    return entry && entry.mapped().has_approval;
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
    [[nodiscard]] MoneyCounter compute_lowest_counter(const EngineAccount& account) const {
      const MoneyCounter counter = account.side_counters[is_buy];
      return counter - lowest_counter < Money{} ? counter : lowest_counter;
    }

    MoneyCounter lowest_counter;  // Until the newest increase.
    Flag is_buy = false;
    Flag has_approval = false;
    std::array<std::uint8_t, 6> padding{};
  };

  [[gnu::noinline]] void update_watches(const EngineAccount& account,
                                        std::optional<bool> is_buy_approved) {
    for (auto entry = watches_.lower_bound({account.account_id});
         entry != watches_.end() && entry->first.account_id == account.account_id; ++entry) {
      Watch& watch = entry->second;
      watch.lowest_counter = watch.compute_lowest_counter(account);
      watch.has_approval = watch.has_approval || is_buy_approved == bool{watch.is_buy};
    }
  }

  std::map<Key, Watch> watches_;
};

}  // namespace kestrel
