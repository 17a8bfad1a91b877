#include "stream/trading_data.h"

namespace kestrel {

void TradingData::apply_event(const StreamEvent& event) {
  if (event.type == EventType::kTradingRulesChanged) {
    rules_.apply_change(event.get_body<TradingRulesChange>());
  } else if (event.type == EventType::kInstrumentStatus) {
    const auto status = event.get_body<InstrumentStatus>();
    while (statuses_.size() <= to_underlying(status.instrument_id)) {
      statuses_.push_back({static_cast<InstrumentId>(statuses_.size())});
    }
    call_count_ -= is_in_call(status.instrument_id) ? 1 : 0;
    call_count_ += status.phase == TradingPhase::kCall ? 1 : 0;
    statuses_[to_underlying(status.instrument_id)] = status;
  } else if (const auto action = event.get_body<TradingAction>(); sets_market_halt(action)) {
    is_market_halted_ = action.kind == TradingAction::Kind::kHalt;
    holds_credentials_ = action.holds_credentials;
  }
}

void TradingData::append_genesis_events(std::span<const Instrument> instruments,
                                        std::vector<GenesisEvent>& events) const {
  const auto add_event = [&](EventType type, const auto& body) {
    events.push_back(
        {.type = to_underlying(type), .body = make_event(type, kNoAccount, body).body});
  };
  const auto add_rules = [&](const TradingScope& scope) {
    if (const TradingRules rules = rules_.get_own_rules(scope.instrument_id);
        rules != TradingRules{}) {
      add_event(EventType::kTradingRulesChanged, TradingRulesChange{scope, rules});
    }
  };
  if (is_market_halted_) {
    add_event(EventType::kTradingAction, TradingAction{.kind = TradingAction::Kind::kHalt,
                                                       .holds_credentials = holds_credentials_});
  }
  add_rules({});
  for (const Instrument& instrument : instruments) {
    add_rules({instrument.symbol, instrument.id, instrument.engine_id});
    InstrumentStatus status = get_status(instrument.id);
    status.phase = status.phase == TradingPhase::kCrossing ? TradingPhase::kCall : status.phase;
    status.is_halted = is_market_halted_ || instrument.is_halted;
    status.call_seconds = status.phase == TradingPhase::kCall ? status.call_seconds : 0;
    status.is_volatility_call = status.is_volatility_call && status.call_seconds != 0;
    if (status != InstrumentStatus{instrument.id}) {
      add_event(EventType::kInstrumentStatus, status);
    }
  }
}

}  // namespace kestrel
