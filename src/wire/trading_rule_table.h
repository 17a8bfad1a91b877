#pragma once

#include <map>

#include "core/serialization.h"
#include "wire/trading_events.h"

namespace kestrel {

/// The result of all TradingRulesChange events. The id kNoInstrument stands for the market.
class TradingRuleTable {
 public:
  void apply_change(const TradingRulesChange& change) {
    rules_[change.scope.instrument_id] = change.rules;
  }

  /// Returns only what has been set for that scope.
  [[nodiscard]] TradingRules get_own_rules(InstrumentId instrument_id) const {
    const auto entry = rules_.find(instrument_id);
    return entry == rules_.end() ? TradingRules{} : entry->second;
  }
  /// Every field of the result is set.
  [[nodiscard]] TradingRules get_rules(InstrumentId instrument_id) const {
    return get_own_rules(instrument_id)
        .inherit(get_own_rules(kNoInstrument))
        .inherit(kDefaultTradingRules);
  }

  [[nodiscard]] bool is_empty() const { return rules_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, rules_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, rules_); }

 private:
  std::map<InstrumentId, TradingRules> rules_;
};

}  // namespace kestrel
