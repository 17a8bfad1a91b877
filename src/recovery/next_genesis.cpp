#include "recovery/next_genesis.h"

#include <algorithm>

#include "stream/trading_day.h"

namespace kestrel {
namespace {

/// Returns the status that an engine without orders would report after `action`. An auction without
/// orders sets no price.
InstrumentStatus apply_action(InstrumentStatus status, const TradingAction& action,
                              CrossType default_cross) {
  using enum TradingPhase;
  const bool is_call = action.kind == TradingAction::Kind::kCall;
  const bool is_uncross = action.kind == TradingAction::Kind::kUncross;
  if (is_call) {
    if (action.cross != CrossType::kNone || status.phase != kCall) {
      status.cross = action.cross != CrossType::kNone ? action.cross : default_cross;
    }
    status.phase = kCall;
    status.is_volatility_call = false;
    status.set_call_duration(action.duration_ms);
  } else if (is_uncross && (status.phase == kCall || status.phase == kCrossing)) {
    status.leave_call(status.cross == CrossType::kClosing ? kClosed : kContinuous);
  }
  return status;
}

/// The same for the start or the end of a day.
InstrumentStatus apply_market_change(InstrumentStatus status, bool is_open) {
  using enum TradingPhase;
  if (is_open && status.phase == kClosed) {
    status.phase = kContinuous;
  } else if (!is_open && (status.phase == kCall || status.phase == kCrossing)) {
    status.leave_call(kClosed);
  }
  return status;
}

/// The engine may have reported the effect of some commands already, which changes no result.
InstrumentStatus complete_commands(const Instrument& instrument, const ExchangeState& state,
                                   std::span<const UnconfirmedCommand> commands) {
  InstrumentStatus status = state.get_reference_data().get_trading_data().get_status(instrument.id);
  const auto is_market_change = [&](const UnconfirmedCommand& command) {
    return command.engine_id == instrument.engine_id &&
           command.event.type == EventType::kMarketChanged;
  };
  const auto first_change = std::ranges::find_if(commands, is_market_change);
  bool is_open = first_change == commands.end() ? state.get_market().phase == MarketPhase::kOpen
                                                : !is_day_start(first_change->event);
  const bool has_traded_today = state.get_last_prices().get_price(instrument.id) != Price{};
  for (const UnconfirmedCommand& command : commands) {
    if (is_market_change(command)) {
      is_open = is_day_start(command.event);
      status = apply_market_change(status, is_open);
    } else if (command.engine_id == instrument.engine_id &&
               command.event.type == EventType::kTradingAction) {
      const auto action = command.event.get_body<TradingAction>();
      const bool is_in_scope =
          action.scope.is_market() || action.scope.instrument_id == instrument.id;
      if (is_in_scope && !(action.kind == TradingAction::Kind::kUncross && instrument.is_halted)) {
        status =
            apply_action(status, action,
                         is_open && has_traded_today ? CrossType::kReopening : CrossType::kOpening);
      }
    }
  }
  return status;
}

/// Appends the market's call, and adds to it each instrument of `data` whose engine has yet to
/// report its listing.
void carry_over_market_call(const ExchangeState& state, TradingData& data,
                            std::vector<GenesisEvent>& events) {
  const ReferenceData& reported_data = state.get_reference_data();
  MarketCall call = state.get_market_call();
  call.end_finished_call(reported_data.get_instruments(), data);
  call.append_genesis_events(events);
  for (const Instrument& instrument : reported_data.get_instruments()) {
    const InstrumentStatus initial_status{instrument.id};
    if (!instrument.is_delisted() && data.get_status(instrument.id) == initial_status &&
        reported_data.get_trading_data().get_status(instrument.id) == initial_status) {
      data.apply_event(
          make_event(EventType::kInstrumentStatus, kNoAccount, call.make_status(instrument.id)));
    }
  }
}

TradingData derive_trading_data(const ExchangeState& state,
                                std::span<const UnconfirmedCommand> commands, bool is_restore,
                                bool has_041_rules) {
  TradingData data = state.get_reference_data().get_trading_data();
  for (const Instrument& instrument : state.get_reference_data().get_instruments()) {
    if (!instrument.is_delisted()) {
      InstrumentStatus status = complete_commands(instrument, state, commands);
      if (!has_041_rules) {
        status.call_seconds = 0;
      } else if (status.is_volatility_call && status.call_seconds == 0) {  // Of earlier rules.
        status.set_call_duration(data.get_rule_table().get_rules(instrument.id).volatility_call_ms);
      }
      data.apply_event(make_event(EventType::kInstrumentStatus, kNoAccount, status));
    }
  }
  if (is_restore) {
    data.apply_event(
        make_event(EventType::kTradingAction, kNoAccount,
                   TradingAction{.kind = TradingAction::Kind::kHalt, .holds_credentials = true}));
  }
  return data;
}

/// A retained credit bounds an account's use until the engines have measured that. Without orders,
/// the ledger has the exact use.
RiskSettings derive_risk_settings(const ExchangeState& state) {
  RiskSettings settings = state.get_risk_settings();
  const LedgerStore& ledgers = state.get_ledgers();
  for (const auto& [account_id, credit] : state.get_risk_settings().get_retained_credits()) {
    const AccountIndex index = ledgers.find_index(account_id);
    const AccountLedger ledger = ledgers.get_ledger(index);
    const Money net_filled = ledgers.get_net_filled(index);
    const Money use = std::min(
        credit, ledger.is_net() ? std::max(net_filled, Money{} - net_filled) : ledger.filled);
    settings.apply_event(make_event(
        EventType::kCreditRetained, kNoAccount,
        AccountAmount{
            .account_id = account_id, .has_amount = use > ledger.balance, .amount = use}));
  }
  return settings;
}

std::vector<LastTrade> list_last_trades(const ExchangeState& state) {
  std::vector<LastTrade> trades;
  for (const Instrument& instrument : state.get_reference_data().get_instruments()) {
    const bool has_traded_today = state.get_last_prices().get_price(instrument.id) != Price{};
    trades.push_back({state.get_last_price(instrument.id),
                      has_traded_today ? state.get_market().day_number : 0});
  }
  return trades;
}

/// Adds what `last_trades` lacks of the instruments that have traded today: the match number, and
/// the price that remains if all of those trades are broken. An event without an instrument has a
/// sequence as its `match_number`: the activation's if `is_of_today`, or else UnpricedTrades'.
void append_last_matches(const ExchangeState& state, std::vector<GenesisEvent>& events) {
  const auto append_change = [&](const LastPriceChange& change) {
    const StreamEvent event = make_event(EventType::kLastPriceSet, kNoAccount, change);
    events.push_back({.type = to_underlying(event.type), .body = event.body});
  };
  const LastPrices& prices = state.get_last_prices();
  for (const Instrument& instrument : state.get_reference_data().get_instruments()) {
    if (const Price price = prices.get_price(instrument.id); price != Price{}) {
      const TradingScope scope{instrument.symbol, instrument.id, instrument.engine_id};
      append_change({scope, state.get_earlier_prices().get_price(instrument.id)});
      append_change(
          {scope, price, prices.get_matches().get_match(instrument.id), /*is_of_today=*/true});
    }
  }
  if (const UnpricedTrades trades = state.get_unpriced_trades(); !trades.is_empty()) {
    append_change({.match_number = MatchNumber{to_underlying(trades.last_sequence)}});
  }
  if (const Sequence sequence = prices.get_matches().get_activation_sequence();
      sequence != Sequence{}) {
    append_change({.match_number = MatchNumber{to_underlying(sequence)}, .is_of_today = true});
  }
}

}  // namespace

Genesis make_genesis(const ExchangeState& state, std::span<const UnconfirmedCommand> commands,
                     const GenesisOptions& options) {
  const RuleVersion rule_version = std::max(
      options.rule_version, options.is_restore ? RuleVersion::kRelease041 : kOldestRuleVersion);
  const bool has_041_rules = rule_version >= RuleVersion::kRelease041;
  if (has_041_rules && state.get_rule_version() < RuleVersion::kRelease041) {
    ExchangeState activated_state = state;
    activated_state.activate_041_rules([&](Sequence sequence) {
      return std::ranges::none_of(commands, [&](const UnconfirmedCommand& command) {
        return command.event.sequence == sequence;
      });
    });
    return make_genesis(activated_state, commands, options);
  }
  const ReferenceData& data = state.get_reference_data();
  const RiskSettings risk = derive_risk_settings(state);
  Genesis genesis{
      .generation = static_cast<std::uint8_t>(state.get_generation() + 1),
      .instruments = {data.get_instruments().begin(), data.get_instruments().end()},
      .market = state.get_market(),
      .firms = {risk.get_firms().begin(), risk.get_firms().end()},
      .engine_count = std::max<std::uint8_t>(options.engine_count, state.get_market().engine_count),
      .reference_events = risk.list_genesis_events(),
      .rule_version = rule_version};
  TradingData trading_data =
      derive_trading_data(state, commands, options.is_restore, has_041_rules);
  if (has_041_rules) {
    genesis.is_day_of_earlier_rules = state.get_ledgers().get_order_ids().is_empty();
    genesis.last_trades = list_last_trades(state);
    append_last_matches(state, genesis.reference_events);
    carry_over_market_call(state, trading_data, genesis.reference_events);
  }
  trading_data.append_genesis_events(genesis.instruments, genesis.reference_events);
  data.get_operator_table().append_genesis_events(genesis.reference_events);
  data.get_firm_history().append_genesis_events(genesis.reference_events);
  for (const auto& [username, login] : data.get_logins()) {
    genesis.logins.push_back(login);
    if (!has_041_rules) {
      genesis.logins.back().creation_generation.reset();
    }
  }
  for (Firm& firm : genesis.firms) {
    firm.is_kill_pending = false;
  }
  if (genesis.market.phase == MarketPhase::kClosing) {
    genesis.market.phase = MarketPhase::kClosed;
  }
  for (AccountIndex index = 0; index < state.get_ledgers().get_count(); ++index) {
    const AccountLedger ledger = state.get_ledgers().get_ledger(index);
    const auto restricted = std::span{ledger.restricted_instruments}.first(ledger.restricted_count);
    genesis.accounts.push_back({ledger.account_id,
                                ledger.balance,
                                ledger.filled,
                                ledger.limits,
                                ledger.is_killed,
                                {restricted.begin(), restricted.end()},
                                state.get_ledgers().get_net_filled(index),
                                ledger.firm_id,
                                ledger.is_closed,
                                has_041_rules && ledger.is_killed_by_firm,
                                state.get_ledgers().get_order_ids().get_highest_id(index)});
  }
  return genesis;
}

}  // namespace kestrel
