#pragma once

#include <map>

#include "core/serialization.h"
#include "engine/matcher.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// Reverses a match of this engine in both accounts' counters, and tells their owners, the feed and
/// the sequencer. No order changes.
class TradeBreaker {
 public:
  TradeBreaker(EngineAccountTable& accounts, Matcher& matcher, ResponseWriter& responses,
               FeedWriter& feed, ChannelTable& channels)
      : accounts_{accounts},
        matcher_{matcher},
        responses_{responses},
        feed_{feed},
        channels_{channels} {}

  void set_rule_version(RuleVersion version) { rule_version_ = version; }

  /// The table has both accounts of `order`. The sequencer orders each break once.
  void break_trade(const BreakOrder& order, WallTime time);

  [[nodiscard]] BreakCount get_break_count(AccountIndex index) const {
    const auto entry = break_counts_.find(index);
    return entry == break_counts_.end() ? 0 : entry->second;
  }

  [[nodiscard]] bool is_empty() const { return break_counts_.empty(); }
  void clear() { break_counts_.clear(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, break_counts_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, break_counts_); }

 private:
  void break_execution(AccountId account_id, const TradeBreak& execution);

  EngineAccountTable& accounts_;
  Matcher& matcher_;
  ResponseWriter& responses_;
  FeedWriter& feed_;
  ChannelTable& channels_;
  RuleVersion rule_version_ = kCurrentRuleVersion;
  std::map<AccountIndex, BreakCount> break_counts_;
};

}  // namespace kestrel
