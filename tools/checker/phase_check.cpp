#include "checker/phase_check.h"

#include "core/decimal.h"

namespace kestrel::history {

void PhaseCheck::on_status(const StreamEvent& event, CheckResult& result) {
  const auto status = event.get_body<InstrumentStatus>();
  Entry& entry = instruments_[status.instrument_id];
  if (entry.status.phase == TradingPhase::kCrossing && status.phase != TradingPhase::kCrossing &&
      (status.auction_quantity != entry.quantity ||
       (entry.quantity > 0 && status.auction_price != entry.price))) {
    result.add_violation(Promise::kProtocol, kNoAccount, {},
                         "sequence {} reports an auction of {} at {}, but its trades are {} at {}",
                         event.sequence, status.auction_quantity,
                         format_price(status.auction_price), entry.quantity,
                         format_price(entry.price));
  }
  if (status.phase != entry.status.phase) {
    entry = {};
  }
  entry.status = status;
}

void PhaseCheck::check_phase(const StreamEvent& event, CheckResult& result) {
  const auto report = event.get_body<TradeReport>();
  const auto position = instruments_.find(report.instrument_id);
  if (position == instruments_.end() || !is_maker_report(report.liquidity)) {
    return;
  }
  Entry& entry = position->second;
  const InstrumentStatus& status = entry.status;
  const bool is_crossing = status.phase == TradingPhase::kCrossing;
  if (status.is_halted || (!is_crossing && status.phase != TradingPhase::kContinuous) ||
      report.liquidity != select_liquidity(status.cross, /*is_maker=*/true)) {
    result.add_violation(Promise::kProtocol, event.account_id, report.order_id,
                         "match {} has liquidity {}, but instrument {} is {}in phase {}",
                         report.match_number, to_underlying(report.liquidity), report.instrument_id,
                         status.is_halted ? "halted " : "", to_underlying(status.phase));
  } else if (is_crossing && entry.quantity > 0 && report.price != entry.price) {
    result.add_violation(Promise::kProtocol, event.account_id, report.order_id,
                         "match {} is at {}, but its auction at {}", report.match_number,
                         format_price(report.price), format_price(entry.price));
  }
  entry.quantity += report.quantity;
  entry.price = report.price;
}

}  // namespace kestrel::history
