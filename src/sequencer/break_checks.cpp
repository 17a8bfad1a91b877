#include "sequencer/break_checks.h"

#include <algorithm>

namespace kestrel {
namespace {

void send_cancel(AccountId account_id, const BreakCancel& cancel, EngineMask engines,
                 EngineCommands& commands) {
  commands.add_unfinished_command(cancel.sequence, engines);
  commands.repeat_event(make_event(EventType::kMassCancelOrdered, account_id, cancel), engines);
}

/// Returns the open quantity that `max_position` permits to the side opposite to `event`'s
/// execution, or 0 if the position is unknown.
std::uint64_t compute_max_open_quantity(const StreamEvent& event, const BreakContext& context,
                                        std::uint32_t max_position) {
  const auto execution = event.get_body<TradeBreak>();
  const bool is_buyer = is_buy(execution.side);
  const std::int64_t position = is_buyer ? context.buyer_position : context.seller_position;
  if (position == BreakContext::kUnknownPosition ||
      event.previous_sequence > context.position_sequence) {
    return 0;
  }
  return std::max<std::int64_t>(
      0, std::int64_t{max_position} + (is_buyer ? position : -position) - execution.quantity);
}

}  // namespace

void BreakChecks::begin_checks(const ExchangeState& state, std::span<const StreamEvent, 2> events,
                               EngineMask engines, EngineCommands& commands) {
  const auto entry = contexts_.extract(events[0].get_body<TradeBreak>().get_match_number());
  const BreakContext context = entry ? entry.mapped() : BreakContext{};
  // A self-trade has made no room.
  if (state.get_rule_version() < RuleVersion::kRelease041 ||
      state.get_market().phase != MarketPhase::kOpen ||
      events[0].account_id == events[1].account_id) {
    return;
  }
  for (const StreamEvent& event : events) {
    const auto execution = event.get_body<TradeBreak>();
    BreakCancel cancel{.is_buy = !is_buy(execution.side), .sequence = events[1].sequence};
    if (state.find_ledger(event.account_id)->is_net()) {
      measurements_[event.sequence] = {
          .cancel = cancel, .engines = engines, .awaited_engines = engines};
    }
    const PositionLimit* const limit =
        state.get_risk_settings().find_position_limit(event.account_id, execution.instrument_id);
    const std::uint32_t max_position = limit == nullptr ? PositionLimit::kUnlimited
                                       : cancel.is_buy  ? limit->max_long
                                                        : limit->max_short;
    if (max_position != PositionLimit::kUnlimited) {
      cancel.instrument_id = execution.instrument_id;
      cancel.max_quantity = compute_max_open_quantity(event, context, max_position);
      cancel.break_number = execution.break_number;
      send_cancel(event.account_id, cancel, make_engine_mask(get_engine_id(execution.break_number)),
                  commands);
    }
  }
}

// The sum is no less than the side's final exposure, unless a later approval has found room.
void BreakChecks::on_usage_report(const ExchangeState& state, EngineId engine_id,
                                  const UsageReport& report, EngineCommands& commands) {
  const auto entry = measurements_.find(report.sequence);
  if (entry == measurements_.end()) {
    return;
  }
  Measurement& measurement = entry->second;
  const bool is_buy_side = measurement.cancel.is_buy;
  measurement.counter += is_buy_side ? report.buy_counter : report.sell_counter;
  measurement.awaited_engines &= ~make_engine_mask(engine_id);
  if (measurement.awaited_engines != 0) {
    return;
  }
  const AccountLedger ledger = *state.find_ledger(report.account_id);
  const MoneyCounter carried = ledger.carried_position;
  const Money exposure =
      measurement.counter - (is_buy_side ? carried : MoneyCounter{-carried.units});
  if (ledger.is_net() && exposure > ledger.balance) {
    send_cancel(report.account_id, measurement.cancel, measurement.engines, commands);
  }
  measurements_.erase(entry);
}

}  // namespace kestrel
