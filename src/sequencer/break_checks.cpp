#include "sequencer/break_checks.h"

#include <algorithm>

#include "sequencer/trade_breaks.h"

namespace kestrel {
namespace {

using Step = BreakCancel::Step;

void send_step(AccountId account_id, const BreakCancel& cancel, EngineMask engines,
               EngineCommands& commands) {
  commands.repeat_event(make_event(EventType::kMassCancelOrdered, account_id, cancel), engines);
}

std::int64_t get_read_position(const BreakContext& context, bool is_buyer) {
  return is_buyer ? context.buyer_position : context.seller_position;
}

AccountId get_account_id(const BreakOrder& order, bool is_buyer) {
  return (is_buyer ? order.buyer : order.seller).account_id;
}

/// A self-trade has made no room, and a market that is not open has no order.
bool may_exceed_limits(const ExchangeState& state, const BreakOrder& order) {
  return state.get_rule_version() >= RuleVersion::kRelease041 &&
         state.get_market().phase == MarketPhase::kOpen &&
         order.buyer.account_id != order.seller.account_id;
}

bool has_scope(const PositionLimit& limit, const PositionChanges::Key& key) {
  return key.account_id == limit.account_id &&
         (limit.instrument_id == kNoInstrument || limit.instrument_id == key.instrument_id);
}

/// Returns the limit of the side for which the buyer's or the seller's execution has made room.
std::uint32_t get_max_position(const PositionLimit& limit, bool is_buyer) {
  return is_buyer ? limit.max_short : limit.max_long;
}

std::optional<std::int64_t> find_max_position(const ExchangeState& state, const BreakOrder& order,
                                              bool is_buyer) {
  const PositionLimit* const limit = state.get_risk_settings().find_position_limit(
      get_account_id(order, is_buyer), order.instrument_id);
  if (limit == nullptr || !may_exceed_limits(state, order)) {
    return std::nullopt;
  }
  const std::uint32_t max_position = get_max_position(*limit, is_buyer);
  return max_position == PositionLimit::kUnlimited ? std::nullopt : std::optional{max_position};
}

}  // namespace

std::optional<Sequence> BreakChecks::start_counts(const ExchangeState& state,
                                                  const BreakOrder& order) {
  if (!contexts_.contains(order.match_number)) {
    if (contexts_.size() >= TradeBreaks::kMaxBreakCount) {
      return std::nullopt;
    }
    contexts_[order.match_number].position_sequence = state.get_last_sequence();
    for (const bool is_buyer : {true, false}) {
      position_changes_.start_count(make_position_key(order, get_account_id(order, is_buyer)));
    }
  }
  return contexts_.at(order.match_number).position_sequence;
}

bool BreakChecks::has_counts(const BreakOrder& order, const BreakContext& context) const {
  const auto entry = contexts_.find(order.match_number);
  return entry != contexts_.end() && entry->second.position_sequence == context.position_sequence;
}

bool BreakChecks::has_positions(const ExchangeState& state, const BreakOrder& order,
                                const BreakContext& context) const {
  return std::ranges::all_of(std::array{true, false}, [&](bool is_buyer) {
    return !find_max_position(state, order, is_buyer) ||
           (has_counts(order, context) &&
            get_read_position(context, is_buyer) != BreakContext::kUnreadPosition);
  });
}

void BreakChecks::prepare_checks(const ExchangeState& state, const BreakOrder& order,
                                 const BreakContext& context, EngineCommands& commands) {
  const bool is_counted = has_counts(order, context);
  if (is_counted) {
    contexts_[order.match_number] = context;
  }
  for (const bool is_buyer : {true, false}) {
    const auto key = make_position_key(order, get_account_id(order, is_buyer));
    if (is_counted && get_read_position(context, is_buyer) != BreakContext::kUnreadPosition) {
      commands.repeat_event(make_event(EventType::kBreakOrdered, kNoAccount, key),
                            make_engine_mask(get_engine_id(order.match_number)));
    } else if (may_exceed_limits(state, order)) {
      unread_sides_[key] = is_buyer;
    }
  }
}

bool BreakChecks::must_follow_break(const PositionLimit& limit) const {
  return std::ranges::any_of(unread_sides_, [&](const auto& entry) {
    const auto& [key, is_buyer] = entry;
    return has_scope(limit, key) && get_max_position(limit, is_buyer) != PositionLimit::kUnlimited;
  });
}

bool BreakChecks::must_follow_cancel(const PositionLimit& limit,
                                     const EngineCommands& commands) const {
  return std::ranges::any_of(sent_limits_, [&](const SentLimit& sent) {
    return has_scope(limit, sent.key) &&
           get_max_position(limit, sent.is_buyer) > sent.max_position && !sent.is_checked(commands);
  });
}

void BreakChecks::add_trades(Bytes trades) {
  if (position_changes_.is_empty()) {
    return;
  }
  while (const auto trade = consume_value<Trade>(trades)) {
    const std::int64_t quantity = trade->quantity;
    position_changes_.add_match(trade->instrument_id, trade->maker.account_id,
                                trade->taker.account_id,
                                is_buy(trade->maker_side) ? quantity : -quantity);
  }
}

void BreakChecks::begin_checks(const ExchangeState& state, const BreakOrder& order,
                               std::span<const StreamEvent, 2> events, EngineMask engines,
                               EngineCommands& commands) {
  position_changes_.add_match(order.instrument_id, order.buyer.account_id, order.seller.account_id,
                              -std::int64_t{order.quantity});
  std::erase_if(sent_limits_, [&](const SentLimit& sent) { return sent.is_checked(commands); });
  const auto entry = contexts_.extract(order.match_number);
  const BreakContext context = entry ? entry.mapped() : BreakContext{};
  for (const StreamEvent& event : events) {
    const bool is_buyer = is_buy(event.get_body<TradeBreak>().side);
    BreakCancel cancel{
        .is_buy = !is_buyer, .sequence = events[1].sequence, .event_sequence = event.sequence};
    if (may_exceed_limits(state, order) && state.find_ledger(event.account_id)->is_net()) {
      measurements_[event.sequence] = {
          .cancel = cancel, .engines = engines, .awaited_engines = engines};
    }
    const auto key = make_position_key(order, event.account_id);
    unread_sides_.erase(key);
    const std::int64_t change = position_changes_.finish_count(key);
    const std::int64_t read_position = get_read_position(context, is_buyer);
    if (read_position == BreakContext::kUnreadPosition) {
      continue;
    }
    cancel.instrument_id = order.instrument_id;
    cancel.match_number = order.match_number;
    const auto max_position = find_max_position(state, order, is_buyer);
    if (max_position) {
      sent_limits_.push_back(
          {key, cancel.sequence, static_cast<std::uint32_t>(*max_position), is_buyer});
    }
    if (!max_position) {
      cancel.step = Step::kKeep;
    } else if (read_position == BreakContext::kTrimmedPosition) {
      cancel.max_quantity = INT64_MIN / 2;  // No later execution makes room.
    } else {
      cancel.max_quantity = *max_position + (is_buyer ? 1 : -1) * (read_position + change);
    }
    const EngineMask engine = make_engine_mask(get_engine_id(order.match_number));
    commands.add_unfinished_command(cancel.sequence, engine);
    send_step(event.account_id, cancel, engine, commands);
  }
}

// Each sum is no less than the side's final exposure, unless a later approval has found room or a
// later break has a check of its own. Only the last sum is also no more than the exposure of one
// instant: the others count an order twice if the account moves it between two engines' reports.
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
  const bool may_exceed_balance = ledger.is_net() && exposure > ledger.balance;
  Step& step = measurement.cancel.step;
  if (step == Step::kCancel && !may_exceed_balance) {
    measurements_.erase(entry);
    return;
  }
  if (step == Step::kCancel) {
    commands.add_unfinished_command(measurement.cancel.sequence, measurement.engines);
    step = Step::kStartWatch;
  } else if (!may_exceed_balance) {
    step = Step::kKeep;
  } else {
    step = step == Step::kStartWatch ? Step::kReportWatch : Step::kCancel;
  }
  send_step(report.account_id, measurement.cancel, measurement.engines, commands);
  measurement.awaited_engines = measurement.engines;
  measurement.counter = {};
  if (step == Step::kCancel || step == Step::kKeep) {
    measurements_.erase(entry);
  }
}

}  // namespace kestrel
