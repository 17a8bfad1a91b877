#include "engine/trading_commands.h"

#include <algorithm>

#include "wire/stream_event.h"

namespace kestrel {

void TradingCommands::apply_action(const TradingAction& action) {
  using enum TradingAction::Kind;
  if (action.cancels_orders || action.kind == kCall) {
    auctioneer_.finish_crosses(action.scope);
  }
  if (action.scope.is_market() && action.kind != kUncross) {
    steps_.add_action([this, action] { statuses_.set_market_halted(action.kind == kHalt); });
  }
  visit_instruments(action.scope, [this, action](InstrumentId instrument_id) {
    if (action.kind == kCall) {
      const CrossType previous_cross = statuses_.get_status(instrument_id).cross;
      auctioneer_.start_call(instrument_id, action.cross, action.duration_ms * 1ms);
      if (previous_cross != CrossType::kNone &&
          previous_cross != statuses_.get_status(instrument_id).cross) {
        jobs_.cancel_instrument_orders(instrument_id, {InstrumentJobs::Job::Kind::kAuctionOnly,
                                                       CancelReason::kImmediateOrCancel});
      }
    } else if (action.kind == kUncross) {
      auctioneer_.end_call(instrument_id);
    } else {
      auctioneer_.refresh_instrument(instrument_id);
    }
    if (action.cancels_orders) {
      jobs_.cancel_instrument_orders(instrument_id,
                                     {InstrumentJobs::Job::Kind::kAll, CancelReason::kHalted});
    }
  });
  auctioneer_.run_due_work();
}

void TradingCommands::change_rules(const TradingRulesChange& change) {
  statuses_.change_rules(change);
  visit_instruments(change.scope, [this](InstrumentId instrument_id) {
    statuses_.refresh_status(instrument_id);
  });
}

void TradingCommands::restore_state(const Genesis& genesis) {
  std::map<InstrumentId, InstrumentStatus> statuses;
  for (const GenesisEvent& event : genesis.reference_events) {
    const auto type = static_cast<EventType>(event.type);
    if (type == EventType::kTradingAction) {
      statuses_.set_market_halted(load_value<TradingAction>(event.body).kind ==
                                  TradingAction::Kind::kHalt);
    } else if (type == EventType::kTradingRulesChanged) {
      statuses_.change_rules(load_value<TradingRulesChange>(event.body));
    } else if (type == EventType::kInstrumentStatus) {
      const auto status = load_value<InstrumentStatus>(event.body);
      statuses[status.instrument_id] = status;
    }
  }
  if (statuses_.is_empty() && statuses.empty()) {
    return;
  }
  for (const InstrumentId instrument_id : statuses_.list_instruments()) {
    statuses_.restore_status(
        statuses.try_emplace(instrument_id, InstrumentStatus{instrument_id}).first->second);
    auctioneer_.refresh_instrument(instrument_id);
  }
}

void TradingCommands::visit_instruments(const TradingScope& scope,
                                        std::function<void(InstrumentId)> visit) {
  steps_.add_step([instrument_ids = statuses_.list_instruments(scope), visit = std::move(visit),
                   index = std::size_t{0}]() mutable {
    if (index < instrument_ids.size()) {
      visit(instrument_ids[index++]);
    }
    return index == instrument_ids.size();
  });
}

}  // namespace kestrel
