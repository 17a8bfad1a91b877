#include "simulation/model_phases.h"

#include <algorithm>

#include "engine/auctioneer.h"
#include "simulation/scenario.h"

namespace kestrel::simulation {

void ModelPhases::apply_action(const TradingAction& action) {
  using enum TradingAction::Kind;
  if (action.scope.is_market() && action.kind != kUncross) {
    is_market_halted_ = action.kind == kHalt;
  }
  if (action.scope.is_market() && (action.kind == kCall || action.kind == kUncross)) {
    awaits_market_uncross_ = action.kind == kCall && action.duration_ms == 0;
  }
  for (const auto& [instrument_id, instrument] : instruments_) {
    if (instrument.engine_id != engine_id_ ||
        (!action.scope.is_market() && action.scope.instrument_id != instrument_id)) {
      continue;
    }
    State& state = states_[instrument_id];
    if (action.kind == kCall) {
      if (action.cross != CrossType::kNone) {
        state.cross = action.cross;
      } else if (state.cross == CrossType::kNone) {
        state.cross =
            is_market_open_ && state.has_traded_today ? CrossType::kReopening : CrossType::kOpening;
      }
      state.is_closed = false;
      state.duration = action.duration_ms * 1ms;
      state.end_time = WallTime::max();
    } else if (action.kind == kUncross && state.cross != CrossType::kNone && is_running(state)) {
      state.end_time = time_.wall;
    }
  }
}

void ModelPhases::apply_listing_phase(const PhasedListing& listing) {
  State& state = states_[listing.id];
  if (listing.phase == TradingPhase::kClosed) {
    state.is_closed = true;
  } else if (listing.phase == TradingPhase::kCall) {
    apply_action({.scope = {listing.symbol, listing.id},
                  .kind = TradingAction::Kind::kCall,
                  .cross = listing.cross,
                  .duration_ms = listing.duration_ms});
    update_instruments();
    if (state.end_time != WallTime::max()) {
      state.end_time -= listing.get_elapsed_time();
    }
  }
}

void ModelPhases::set_market_open(bool is_open) {
  if (std::exchange(is_market_open_, is_open) == is_open) {
    return;
  }
  awaits_market_uncross_ = awaits_market_uncross_ && is_open;
  for (auto& [instrument_id, state] : states_) {
    state.has_traded_today = false;
    if (is_open) {
      state.is_closed = false;
    } else if (std::exchange(state.cross, {}) != CrossType::kNone) {
      state.is_closed = true;
      state.anchor_price = 0;
    }
  }
}

void ModelPhases::update_instruments() {
  for (const auto& [instrument_id, instrument] : instruments_) {
    State& state = states_[instrument_id];
    const bool is_halted = is_market_halted_ || instrument.is_halted;
    const TradingRules rules = rules_.get_rules(instrument_id);
    if (is_halted != state.is_halted || rules.volatility_bps == 0 ||
        (has_040_rules_ && rules != state.rules)) {
      state.anchor_price = 0;
    }
    state.is_halted = is_halted;
    state.rules = rules;
    if (state.cross == CrossType::kNone || !is_running(state)) {
      state.end_time = WallTime::max();
    } else if (state.duration > 0s && state.end_time == WallTime::max()) {
      state.end_time =
          time_.wall + state.duration + compute_call_extension(state.duration, time_.log);
    }
  }
}

bool ModelPhases::accepts_order(InstrumentId instrument_id, Price price, ExecutionPolicy policy) {
  const State& state = states_[instrument_id];
  const CrossType cross = policy.get_cross();
  if (is_market_halted_ || state.is_closed || state.is_crossing) {
    return false;
  }
  if (cross == CrossType::kNone && state.cross == CrossType::kNone) {
    return true;
  }
  const Instrument& instrument = instruments_.at(instrument_id);
  if (policy.is_market() && to_underlying(price) + to_underlying(instrument.tick_size) <=
                                to_underlying(instrument.upper_band)) {
    return false;
  }
  return cross == CrossType::kNone ? policy.get_time_in_force() == TimeInForce::kDay
                                   : cross == CrossType::kClosing || cross == state.cross;
}

std::int64_t ModelPhases::get_reference_price(InstrumentId instrument_id) {
  const std::int64_t lower = to_underlying(instruments_.at(instrument_id).lower_band);
  const std::int64_t upper = to_underlying(instruments_.at(instrument_id).upper_band);
  const std::int64_t tick = to_underlying(instruments_.at(instrument_id).tick_size);
  const std::int64_t price = states_[instrument_id].last_price / tick * tick;
  return lower <= price && price <= upper ? price
                                          : ((lower + tick - 1) / tick + upper / tick) / 2 * tick;
}

std::pair<std::int64_t, std::int64_t> ModelPhases::update_volatility_band(
    InstrumentId instrument_id) {
  State& state = states_[instrument_id];
  if (state.rules.volatility_bps == 0) {
    return {0, INT64_MAX};
  }
  const Instrument& instrument = instruments_.at(instrument_id);
  if (state.anchor_price < to_underlying(instrument.lower_band) ||
      state.anchor_price > to_underlying(instrument.upper_band) ||
      time_.wall >= state.anchor_time + 5min) {
    state.anchor_price = get_reference_price(instrument_id);
    state.anchor_time = time_.wall;
  }
  const std::int64_t distance = state.anchor_price * state.rules.volatility_bps / 10'000;
  return {state.anchor_price - distance, state.anchor_price + distance};
}

void ModelPhases::record_trade(InstrumentId instrument_id, std::int64_t price) {
  states_[instrument_id].last_price = price;
  states_[instrument_id].has_traded_today = true;
  states_[instrument_id].has_trade_since_break = true;
}

bool ModelPhases::apply_price_change(const LastPriceChange& change) {
  State& state = states_[change.scope.instrument_id];
  if (state.has_traded_today && state.has_trade_since_break) {
    return false;
  }
  const std::int64_t price = to_underlying(change.price);
  if (std::exchange(state.last_price, price) != price) {
    state.anchor_price = 0;
  }
  state.has_traded_today = change.is_of_today;
  return true;
}

void ModelPhases::start_volatility_call(InstrumentId instrument_id) {
  State& state = states_[instrument_id];
  state.cross = CrossType::kReopening;
  state.duration = state.rules.volatility_call_ms * 1ms;
  update_instruments();
}

bool ModelPhases::has_due_auction() const {
  return std::ranges::any_of(states_, [this](const auto& entry) {
    return entry.second.is_crossing || entry.second.end_time <= time_.wall;
  });
}

bool ModelPhases::try_start_crossing(InstrumentId instrument_id) {
  State& state = states_[instrument_id];
  return std::exchange(state.is_crossing, true) || state.end_time <= time_.wall;
}

void ModelPhases::end_call(InstrumentId instrument_id) {
  State& state = states_[instrument_id];
  state.is_closed = std::exchange(state.cross, {}) == CrossType::kClosing;
  state.is_crossing = false;
  state.end_time = WallTime::max();
  state.anchor_price = 0;
}

}  // namespace kestrel::simulation
