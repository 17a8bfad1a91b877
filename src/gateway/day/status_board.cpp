#include "gateway/day/status_board.h"

#include <algorithm>
#include <utility>

namespace kestrel::gateway {
namespace {

using enum ouch::TradingState;

// A halt is announced as soon as this gateway enforces it, and its end once the engine has applied
// it.
ouch::TradingStatus convert_status(const Instrument& instrument, const InstrumentStatus& status,
                                   std::uint32_t day_number) {
  ouch::TradingStatus report{.symbol = instrument.symbol,
                             .auction_price = to_underlying(status.auction_price)};
  if (instrument.is_delisted()) {
    report.state = kClosed;
  } else if (instrument.is_halted || status.is_halted) {
    report.state = kHalted;
  } else if (status.phase == TradingPhase::kClosed) {
    report.state = kClosed;
    report.auction_price =
        status.closing_day == day_number ? to_underlying(status.closing_price) : 0;
  } else if (status.phase != TradingPhase::kContinuous) {
    report.state = status.is_volatility_call ? kVolatilityCall : kCall;
    report.cross = ouch::get_cross_code(status.cross);
  }
  return report;
}

}  // namespace

std::optional<ouch::TradingStatus> StatusBoard::on_event(const StreamEvent& event) {
  if (event.type == EventType::kInstrumentChanged) {
    return update_status(event.get_body<Instrument>().id);
  }
  if (event.type == EventType::kInstrumentStatus) {
    return update_status(event.get_body<InstrumentStatus>().instrument_id);
  }
  return std::nullopt;
}

std::vector<ouch::TradingStatus> StatusBoard::list_statuses() {
  // The gateway's first join loads the reference data without events.
  for (const Instrument& instrument : data_.get_instruments()) {
    update_status(instrument.id);
  }
  std::vector<ouch::TradingStatus> statuses;
  statuses.reserve(delisted_symbols_.size());
  // A client takes an omitted symbol for one that is trading.
  for (const Symbol& symbol : delisted_symbols_) {
    statuses.push_back({.symbol = symbol, .state = kClosed});
  }
  std::ranges::copy_if(statuses_, std::back_inserter(statuses),
                       [](const ouch::TradingStatus& status) { return status.state != kTrading; });
  statuses.emplace_back();
  return statuses;
}

std::optional<ouch::TradingStatus> StatusBoard::update_status(InstrumentId instrument_id) {
  const Instrument* const instrument = data_.find_instrument(instrument_id);
  if (instrument == nullptr || instrument->tick_size == Price{}) {
    return std::nullopt;  // After a compaction, the instrument's own event can follow its status.
  }
  statuses_.resize(std::max<std::size_t>(statuses_.size(), to_underlying(instrument_id) + 1));
  const ouch::TradingStatus status =
      convert_status(*instrument, data_.get_trading_data().get_status(instrument_id),
                     data_.get_market_state().day_number);
  if (instrument->is_delisted()) {
    statuses_[to_underlying(instrument_id)] = {};
    const bool is_new = data_.find_instrument(status.symbol) == nullptr &&
                        delisted_symbols_.insert(status.symbol).second;
    return is_new ? std::optional{status} : std::nullopt;
  }
  const ouch::TradingStatus previous =
      std::exchange(statuses_[to_underlying(instrument_id)], status);
  const bool is_changed = delisted_symbols_.erase(status.symbol) != 0 ||
                          status.state != previous.state || status.cross != previous.cross;
  return is_changed ? std::optional{status} : std::nullopt;
}

}  // namespace kestrel::gateway
