#include "sequencer/market_call.h"

#include <algorithm>

namespace kestrel {

using enum TradingPhase;

MarketCall MarketCall::infer_from_statuses(const ReferenceData& data) {
  std::optional<MarketCall> result;
  for (const Instrument& instrument : data.get_instruments()) {
    const InstrumentStatus status = data.get_trading_data().get_status(instrument.id);
    if (instrument.is_delisted() || (instrument.is_halted && status.phase == kCall)) {
      continue;  // The market's uncross leaves a halted instrument in its call.
    }
    MarketCall call;
    call.phase_ = kCall;
    call.cross_ = status.cross == CrossType::kClosing ? status.cross : CrossType::kNone;
    if (status.phase == kClosed && data.get_market_state().phase == MarketPhase::kOpen) {
      call.cross_ = CrossType::kClosing;
      call.end_call();
    } else if (status.phase == kCrossing) {
      call.end_call();
    } else if (status.phase != kCall || status.is_volatility_call) {
      return {};
    }
    const auto is_of_close = [](const MarketCall& other) {
      return other.phase_ == kClosed || other.cross_ == CrossType::kClosing;
    };
    if (call.is_empty() || (result && is_of_close(*result) != is_of_close(call))) {
      return {};
    }
    if (!result || call.phase_ == kCall) {  // The engines end a timed call at different times.
      result = call;
    }
  }
  return result.value_or(MarketCall{});
}

void MarketCall::apply_event(const StreamEvent& event) {
  if (event.type == EventType::kMarketChanged &&
      event.get_body<MarketState>().phase == MarketPhase::kClosing) {
    *this = {};
  }
  const auto action = event.get_body<TradingAction>();
  if (event.type != EventType::kTradingAction || !action.scope.is_market()) {
    return;
  }
  if (action.kind == TradingAction::Kind::kCall) {
    phase_ = kCall;
    cross_ = action.cross != CrossType::kNone ? action.cross : cross_;
    duration_ms_ = action.duration_ms;
    start_time_ = WallTime::max();
    has_unknown_start_ = false;
  } else if (action.kind == TradingAction::Kind::kUncross && phase_ == kCall) {
    end_call();
  }
}

// Each engine extends the call by up to a tenth, and only its statuses tell by how much.
void MarketCall::update_timer(const ReferenceData& data, WallTime time) {
  const Duration duration = duration_ms_ * 1ms;
  if (start_time_ != WallTime::max() && time >= start_time_ + duration + duration / 10) {
    end_call();
  } else if (has_unknown_start_ ||
             (start_time_ != WallTime::max() && time >= start_time_ + duration)) {
    end_finished_call(data.get_instruments(), data.get_trading_data());
  }
  const bool is_running = duration_ms_ != 0 && !data.get_trading_data().is_market_halted() &&
                          data.get_market_state().phase == MarketPhase::kOpen;
  start_time_ = is_running ? std::min(start_time_, time) : WallTime::max();
}

void MarketCall::end_finished_call(std::span<const Instrument> instruments,
                                   const TradingData& data) {
  const auto is_in_call = [&](const Instrument& instrument) {
    const InstrumentStatus status = data.get_status(instrument.id);
    return status.phase == kCall && !status.is_volatility_call && !instrument.is_halted;
  };
  if (duration_ms_ != 0 && std::ranges::none_of(instruments, is_in_call)) {
    end_call();
  }
}

PhasedListing MarketCall::make_listing(const InstrumentListing& listing, WallTime time) const {
  PhasedListing result{listing, phase_, cross_, 0, duration_ms_};
  if (time > start_time_) {
    result.elapsed_part = static_cast<std::uint16_t>(
        std::min<std::int64_t>((time - start_time_) / 1ms * UINT16_MAX / duration_ms_, UINT16_MAX));
  }
  return result;
}

InstrumentStatus MarketCall::make_status(InstrumentId instrument_id) const {
  InstrumentStatus status{instrument_id, phase_};
  if (phase_ == kCall) {
    status.cross = cross_ != CrossType::kNone ? cross_ : CrossType::kOpening;
    status.set_call_duration(duration_ms_);
  }
  return status;
}

void MarketCall::append_genesis_events(std::vector<GenesisEvent>& events) const {
  const auto add_action = [&](const TradingAction& action) {
    const StreamEvent event = make_event(EventType::kTradingAction, kNoAccount, action);
    events.push_back({.type = to_underlying(event.type), .body = event.body});
  };
  if (phase_ == kCall) {
    add_action({.kind = TradingAction::Kind::kCall, .cross = cross_, .duration_ms = duration_ms_});
  } else if (phase_ == kClosed) {
    add_action({.kind = TradingAction::Kind::kCall, .cross = CrossType::kClosing});
    add_action({.kind = TradingAction::Kind::kUncross});
  }
}

void MarketCall::end_call() {
  const bool is_close = cross_ == CrossType::kClosing;
  *this = {};
  phase_ = is_close ? kClosed : kContinuous;
}

}  // namespace kestrel
