#include "sequencer/admin_actions.h"

#include <vector>

#include "sequencer/admin_validation.h"
#include "sequencer/risk_validation.h"
#include "wire/event_definitions.h"
#include "wire/last_unbinding.h"
#include "wire/setting_link.h"
#include "wire/stream_messages.h"

namespace kestrel {
namespace {

using enum EventType;

/// A control invalidates the approvals and withdrawal decisions that predate it.
bool is_control(const StreamEvent& event) {
  return get_event_traits(event.type).routing == EngineRouting::kControl || is_market_open(event);
}

}  // namespace

void AdminActions::commit_event(CompletedRequest& request, StreamEvent event, bool is_new_account,
                                bool is_login_change) {
  if (event.type == kFirmChanged) {
    return commit_firm_change(request, event);
  }
  if (event.type == kTradingAction) {
    return commit_trading_action(request, event);
  }
  if (event.type == kEngineSetChanged) {
    return commit_engine_set(request, event, state_.get_market());
  }
  const std::uint8_t engine_count = state_.get_market().engine_count;
  if (event.type == kInstrumentChanged) {
    hand_over_instrument(event.get_body<Instrument>());
    record_band_change(event.get_body<Instrument>());
    state_.add_listing_phase(event);
  } else if (event.type == kAccountKilled) {
    suspended_owners_.on_kill(*state_.find_ledger(event.account_id));
  } else if (event.type == kBalanceSet || event.type == kExposureModeSet) {
    retained_credits_.begin_measurement(state_, event, select_engines(event));
  } else if (event.type == kAccountClosed) {
    free_credit(request, event.account_id);
  } else if (event.type == kFirmAssigned) {
    assign_linked_accounts(request, event);
    record_move(request, event);
  } else if (event.type == kPositionLimitSet) {
    state_.publish_event(make_setting_link<PositionLimit>(event));
  } else if (event.type == kNextBalanceSet) {
    state_.publish_event(make_setting_link<AccountAmount>(event));
  }
  const bool is_forwarded = event.type == kCredentialChanged ? is_login_change : !is_new_account;
  publish_and_forward(request, event, is_forwarded ? select_engines(event) : 0);
  if (event.type == kMarketChanged) {
    market_sequence_ = event.sequence;
    send_market_controls(select_engines(event) & ~select_first_engines(engine_count));
  } else if (event.type == kAccountKilled) {
    on_kill_published(event);
  } else if (event.type == kCredentialChanged && !event.get_body<Credential>().is_enabled) {
    disable_accounts(request, event.get_body<Credential>().username);
  }
}

// An import assigns each account itself. A new account has no use to measure.
void AdminActions::commit_import_step(CompletedRequest& request, const ImportStep& step,
                                      bool is_new_account) {
  if (StreamEvent event = step.event; event.type == kFirmAssigned || is_new_account) {
    if (event.type == kFirmAssigned) {
      record_move(request, event);
    }
    publish_and_forward(request, event, 0);
  } else {
    commit_event(request, event, /*is_new_account=*/false, /*is_login_change=*/!step.is_creation);
  }
}

void AdminActions::commit_removal(CompletedRequest& request, const StreamEvent& event) {
  const bool is_deletion = event.type == kCredentialChanged;
  const auto binding = event.get_body<AccountBinding>();
  const Username username = is_deletion ? event.get_body<Credential>().username : binding.username;
  const std::vector old_ids = state_.get_reference_data().find_login(username)->account_ids;
  std::vector<AccountId> new_ids;
  if (is_deletion) {
    commit_event(request, event, /*is_new_account=*/false, /*is_login_change=*/true);
  } else {
    std::ranges::remove_copy(old_ids, std::back_inserter(new_ids), binding.account_id);
  }
  new_ids.resize(old_ids.size(), kNoAccount);
  for (auto index = static_cast<std::uint16_t>(old_ids.size()); index-- > 0;) {
    if (new_ids[index] != old_ids[index]) {
      LastUnbinding body{{username, index, new_ids[index]}};
      if (is_deletion && index == 0 && state_.get_rule_version() >= RuleVersion::kRelease041) {
        body.firm_id = state_.find_ledger(old_ids.front())->firm_id;
      }
      commit_event(request, make_event(kAccountBound, kNoAccount, body));
    }
  }
}

// The day's fills stay the firm's credit until the next day starts.
void AdminActions::free_credit(CompletedRequest& request, AccountId account_id) {
  if (state_.get_risk_settings().find_next_balance(account_id)) {
    commit_event(request, make_event(kNextBalanceSet, kNoAccount,
                                     AccountAmount{.account_id = account_id, .has_amount = false}));
  }
  const BalanceChange change{.difference = Money{} - state_.find_ledger(account_id)->balance};
  commit_event(request, make_event(kBalanceSet, account_id, change));
}

void AdminActions::commit_withdrawal(CompletedRequest& request, const StreamEvent& event) {
  request.status = check_credit_move(event, state_);
  if (request.status != RequestStatus::kOk) {
    return;
  }
  retained_credits_.release_credit(state_, event.account_id);
  commit_event(request, event);
  if (const auto move = event.get_body<CreditMove>(); move.has_recipient) {
    commit_event(request, make_event(kDeposit, move.recipient_id, move.transfer));
  }
}

void AdminActions::link_broken_trade(const BreakOrder& order, const BreakContext& context) {
  LastMatches& matches = state_.get_last_prices().get_matches();
  if (context.is_last_match && matches.get_match(order.instrument_id) == MatchNumber{}) {
    matches.set_match(order.instrument_id, order.match_number);
  }
  if (context.has_earlier_price) {
    state_.get_earlier_prices().set_price(order.instrument_id, context.previous_price);
  }
  LastMatches::Match match;
  if (context.previous_number != MatchNumber{}) {
    match = {context.previous_number, context.previous_price};
  } else if (!context.has_earlier_price &&
             get_generation(Sequence{to_underlying(order.match_number)}) ==
                 state_.get_generation()) {
    match = matches.get_inherited_match(order.instrument_id);
  }
  matches.add_break(order.match_number, match);
}

// The engine adopts the price unless it has traded since its newest break. So it also needs an
// unchanged one, which overrides what it has adopted for an earlier break.
void AdminActions::restore_last_price(InstrumentId instrument_id) {
  const Instrument& instrument = *state_.get_reference_data().find_instrument(instrument_id);
  const LastPrices& prices = state_.get_last_prices();
  const auto replacement = prices.get_matches().find_replacement(instrument_id);
  const LastMatches::Match match = replacement.value_or(LastMatches::Match{
      prices.get_matches().get_match(instrument_id), prices.get_price(instrument_id)});
  const bool is_of_today = match.price != Price{};
  const StreamEvent event =
      make_event(kLastPriceSet, kNoAccount,
                 LastPriceChange{{instrument.symbol, instrument.id, instrument.engine_id},
                                 is_of_today ? match.price
                                             : state_.get_earlier_prices().get_price(instrument_id),
                                 match.number,
                                 is_of_today});
  if (replacement) {
    state_.publish_event(event);
  }
  commands_.repeat_event(event, select_engines(event));
}

void AdminActions::adopt_earlier_price(const Instrument& instrument, Price price) {
  const LastPrices& prices = state_.get_last_prices();
  const Price last_price = prices.get_price(instrument.id);
  if (last_price != Price{} && prices.get_matches().get_match(instrument.id) == MatchNumber{}) {
    // Earlier rules kept no day with a price, so it has counted as today's.
    CompletedRequest outcome;
    commit_event(outcome, make_event(kLastPriceSet, kNoAccount,
                                     LastPriceChange{
                                         {instrument.symbol, instrument.id, instrument.engine_id},
                                         price != Price{} ? price : last_price}));
  } else if (price != Price{} && state_.get_earlier_prices().get_price(instrument.id) == Price{}) {
    // It is the price that remains if all of today's trades are broken.
    state_.get_earlier_prices().set_price(instrument.id, price);
  }
}

// Nothing lies between the two events, so a journal's tail has both or is cut before them.
std::array<StreamEvent, 2> AdminActions::commit_break(CompletedRequest& request,
                                                      const BreakReport& report) {
  if (state_.get_rule_version() >= RuleVersion::kRelease041) {
    restore_last_price(report.order.instrument_id);
  }
  std::array events = report.make_events();
  for (const StreamEvent& event : events) {
    RetainedCredits::retain_break_value(state_, event);
  }
  for (StreamEvent& event : events) {
    publish_and_forward(request, event, select_engines(event));
    retained_credits_.measure_break(state_, event, select_engines(event));
  }
  return events;
}

void AdminActions::commit_engine_set(CompletedRequest& request, StreamEvent event,
                                     const MarketState& market) {
  const EngineMask engines = engine_sets_.apply_change(
      event.get_body<EngineSetChange>(), select_first_engines(market.engine_count), state_);
  state_.publish_event(make_setting_link<EngineSetChange>(event));
  publish_and_forward(request, event, engines);
}

// One event blocks the whole firm at every gateway. The controls stop what they approved before it.
void AdminActions::commit_firm_change(CompletedRequest& request, StreamEvent event) {
  const auto change = event.get_body<FirmChange>();
  const bool is_firm_kill = change.action == FirmAction::kKill;
  const EngineMask engines =
      is_firm_kill || change.action == FirmAction::kSuspend ? select_engines(event) : 0;
  if (engines != 0) {
    const LedgerStore& ledgers = state_.get_ledgers();
    FirmControl control{.cancels_orders = is_firm_kill, .sequence = state_.get_last_sequence() + 1};
    const std::vector<AccountIndex> indexes = ledgers.list_firm_accounts(change.firm.id);
    for (const AccountIndex index : indexes) {
      control.account_ids[control.account_count++] = ledgers.get_account_id(index);
      if (control.account_count == control.account_ids.size() || index == indexes.back()) {
        commands_.send_firm_control(control, engines);
        control.account_count = 0;
      }
    }
  }
  const bool is_first_kill =
      is_firm_kill && !state_.get_risk_settings().get_firm(change.firm.id).is_killed;
  publish_and_forward(request, event, engines);
  if (is_firm_kill) {
    kill_sequence_ = event.sequence;
  }
  if (is_first_kill) {
    pending_kills_.push_back({event.sequence, kNoAccount, change.firm.id});
  }
}

void AdminActions::confirm_firm_kill(FirmId firm_id) {
  Firm firm = state_.get_risk_settings().get_firm(firm_id);
  firm.is_kill_pending = false;
  state_.publish_event(
      make_event(kFirmChanged, kNoAccount, FirmChange{firm, FirmAction::kConfirmKill}));
}

// An instrument is halted before its orders are canceled, and is in its call before its halt ends.
void AdminActions::commit_trading_action(CompletedRequest& request, StreamEvent event) {
  const auto action = event.get_body<TradingAction>();
  const auto set_halted = [&](bool is_halted) {
    const Instrument* const current =
        state_.get_reference_data().find_instrument(action.scope.instrument_id);
    if (current != nullptr && current->is_halted != is_halted) {
      Instrument instrument = *current;
      instrument.is_halted = is_halted;
      commit_event(request, make_event(kInstrumentChanged, kNoAccount, instrument));
    }
  };
  if (action.kind == TradingAction::Kind::kHalt) {
    set_halted(true);
  }
  publish_and_forward(request, event, select_engines(event));
  if (action.kind == TradingAction::Kind::kCall) {
    set_halted(false);
  }
}

// Does nothing unless the instrument moves.
void AdminActions::hand_over_instrument(const Instrument& instrument) {
  const ReferenceData& data = state_.get_reference_data();
  const Instrument* const previous = data.find_instrument(instrument.id);
  if (previous == nullptr || previous->engine_id == instrument.engine_id) {
    return;
  }
  const TradingData& trading_data = data.get_trading_data();
  const TradingRulesChange change{{instrument.symbol, instrument.id, instrument.engine_id},
                                  trading_data.get_rule_table().get_own_rules(instrument.id)};
  const StreamEvent rules_event = make_event(kTradingRulesChanged, kNoAccount, change);
  commands_.repeat_event(rules_event, select_engines(rules_event));
  commands_.send_handover({.instrument = instrument,
                           .last_price = state_.get_last_price(instrument.id),
                           .status = trading_data.get_status(instrument.id)},
                          previous->engine_id);
}

// Without a sequence, the commands need no confirmation. An added engine starts with the controls
// of the genesis, which may have been removed since.
void AdminActions::send_market_controls(EngineMask engines) {
  const TradingData& data = state_.get_reference_data().get_trading_data();
  const bool sends_unset_controls = state_.get_rule_version() >= RuleVersion::kRelease041;
  if (data.is_market_halted() || sends_unset_controls) {
    const TradingAction action{.kind = data.is_market_halted() ? TradingAction::Kind::kHalt
                                                               : TradingAction::Kind::kResume};
    commands_.repeat_event(make_event(kTradingAction, kNoAccount, action), engines);
  }
  if (const TradingRules rules = data.get_rule_table().get_own_rules(kNoInstrument);
      rules != TradingRules{} || sends_unset_controls) {
    commands_.repeat_event(
        make_event(kTradingRulesChanged, kNoAccount, TradingRulesChange{.rules = rules}), engines);
  }
}

void AdminActions::record_band(InstrumentId instrument_id) {
  if (state_.get_rule_version() >= RuleVersion::kRelease041) {
    band_sequences_.sequences[instrument_id] = state_.get_last_sequence() + 1;
  }
}

void AdminActions::record_band_change(const Instrument& instrument) {
  const Instrument* const previous = state_.get_reference_data().find_instrument(instrument.id);
  if (previous != nullptr && (previous->lower_band != instrument.lower_band ||
                              previous->upper_band != instrument.upper_band)) {
    record_band(instrument.id);
  }
}

// The band changes at once, because nothing trades until the next day, and so that an operator can
// override it before then. A band that is unconfirmed at the auction's start is such an override.
void AdminActions::on_status_report(const InstrumentStatus& status) {
  const ReferenceData& data = state_.get_reference_data();
  std::map<InstrumentId, Sequence>& bands = band_sequences_.sequences;
  if (const auto band = bands.find(status.instrument_id);
      band != bands.end() && status.phase == TradingPhase::kCrossing &&
      commands_.is_confirmed(
          band->second, make_engine_mask(data.find_instrument(status.instrument_id)->engine_id))) {
    bands.erase(band);
  }
  const bool is_close = status.phase == TradingPhase::kClosed &&
                        status.auction_count !=
                            data.get_trading_data().get_status(status.instrument_id).auction_count;
  state_.publish_event(make_event(kInstrumentStatus, kNoAccount, status));
  const std::uint16_t basis_points =
      data.get_trading_data().get_rule_table().get_rules(status.instrument_id).closing_band_bps;
  if (!is_close || basis_points == 0 || status.closing_price == Price{} ||
      bands.contains(status.instrument_id)) {
    return;
  }
  Instrument instrument = *data.find_instrument(status.instrument_id);
  const PriceRange band =
      PriceRange::around(status.closing_price, basis_points).round_inward(instrument.tick_size);
  instrument.lower_band = band.lower;
  instrument.upper_band = band.upper;
  instrument.highest_upper_band = std::max(instrument.highest_upper_band, band.upper);
  CompletedRequest outcome;
  commit_event(outcome, make_event(kInstrumentChanged, kNoAccount, instrument));
}

// An account that no gateway has ever owned has no event to attribute, so it needs no engine.
void AdminActions::record_move(CompletedRequest& request, const StreamEvent& assignment) {
  const AccountLedger ledger = *state_.find_ledger(assignment.account_id);
  const FirmId firm_id = assignment.get_body<FirmAssignment>().firm_id;
  // It may repeat a move, also of a linked account, that an engine has yet to apply.
  if (firm_id == ledger.firm_id &&
      !commands_.is_confirmed(
          state_.get_reference_data().get_firm_history().get_last_move_sequence())) {
    request.engine_mask |= select_first_engines(state_.get_market().engine_count);
  }
  if (state_.get_rule_version() < RuleVersion::kRelease041 || firm_id == ledger.firm_id ||
      (is_initial_epoch(ledger.epoch) && !state_.is_inherited_account(ledger.account_id))) {
    return;
  }
  StreamEvent event =
      make_event(kAccountMoved, kNoAccount,
                 AccountMove{state_.get_last_sequence() + 1, ledger.account_id, ledger.firm_id,
                             firm_id, state_.get_market().engine_count});
  publish_and_forward(request, event, select_engines(event));
}

void AdminActions::assign_linked_accounts(CompletedRequest& request, const StreamEvent& event) {
  const auto assignment = event.get_body<FirmAssignment>();
  if (assignment.firm_id != state_.find_ledger(event.account_id)->firm_id) {
    for (const AccountId account_id : list_linked_accounts(event.account_id, state_)) {
      StreamEvent linked_event = make_event(kFirmAssigned, account_id, assignment);
      record_move(request, linked_event);
      state_.publish_events({&linked_event, 1});
      withdrawals_.on_event_published(linked_event);
    }
  }
}

// The market open that follows is a control for every account, so no engine needs these events.
bool AdminActions::apply_next_balance() {
  const RiskSettings::AmountMap& balances = state_.get_risk_settings().get_next_balances();
  if (balances.empty()) {
    return false;
  }
  const auto [account_id, balance] = *balances.begin();
  state_.publish_event(
      make_event(kBalanceSet, account_id,
                 BalanceChange{balance, balance - state_.find_ledger(account_id)->balance}));
  state_.publish_event(make_event(kNextBalanceSet, kNoAccount,
                                  AccountAmount{.account_id = account_id, .has_amount = false}));
  return true;
}

// The market is closed: no order rests, and every trade of the previous day is in the stream.
bool AdminActions::reset_for_new_day(std::size_t index, const MarketState& market) {
  const LedgerStore& ledgers = state_.get_ledgers();
  if (index < ledgers.get_count()) {
    const AccountLedger ledger = ledgers.get_ledger(index);
    if (ledger.may_have_traded_today()) {
      state_.publish_event(
          make_event(kFilledReset, ledger.account_id, FilledReset{ledgers.get_position(index)}));
    }
    return true;
  }
  const auto instruments = state_.get_reference_data().get_instruments();
  if (index - ledgers.get_count() >= instruments.size()) {
    if (const std::size_t account_index = index - ledgers.get_count() - instruments.size();
        account_index < ledgers.get_count() && state_.get_risk_settings().has_engine_sets()) {
      if (const auto event =
              make_narrowing_event(ledgers.get_ledger(account_index), state_.get_risk_settings())) {
        CompletedRequest outcome;  // The open's reply awaits every engine.
        commit_engine_set(outcome, *event, market);
      }
      return true;
    }
    return apply_next_balance() || retained_credits_.release_next_credit(state_);
  }
  if (Instrument instrument = instruments[index - ledgers.get_count()];
      instrument.highest_upper_band != instrument.upper_band) {
    instrument.highest_upper_band = instrument.upper_band;
    state_.publish_event(make_event(kInstrumentChanged, kNoAccount, instrument));
  }
  return true;
}

std::vector<StreamEvent> AdminActions::on_command_applied(NodeId engine, Sequence sequence) {
  commands_.on_command_applied(engine, sequence);
  std::vector<StreamEvent> events;
  const auto publish_event = [&](const StreamEvent& event) {
    state_.publish_events({&events.emplace_back(event), 1});
  };
  MarketState market = state_.get_market();
  if (market.phase == MarketPhase::kClosing && commands_.is_confirmed(market_sequence_)) {
    market.phase = MarketPhase::kClosed;
    publish_event(make_event(kMarketChanged, kNoAccount, market));
  }
  while (!pending_kills_.empty() && commands_.is_confirmed(pending_kills_.front().sequence)) {
    if (const PendingKill& kill = pending_kills_.front(); kill.account_id == kNoAccount) {
      confirm_firm_kill(kill.firm_id);
    } else {
      publish_event({.account_id = kill.account_id, .type = kKillConfirmed});
    }
    pending_kills_.pop_front();
  }
  return events;
}

void AdminActions::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, market_sequence_, kill_sequence_,
              std::vector<PendingKill>{pending_kills_.begin(), pending_kills_.end()});
}

void AdminActions::load_state(Bytes& checkpoint) {
  std::vector<PendingKill> pending_kills;
  load_fields(checkpoint, market_sequence_, kill_sequence_, pending_kills);
  pending_kills_.assign(pending_kills.begin(), pending_kills.end());
}

void AdminActions::publish_and_forward(CompletedRequest& request, StreamEvent& event,
                                       EngineMask engines) {
  state_.publish_events({&event, 1});
  commands_.send_command(event, engines);
  request.sequence = event.sequence;
  request.engine_mask |= engines;
  if (is_control(event)) {
    withdrawals_.on_control(event);
  }
  withdrawals_.on_event_published(event);
}

void AdminActions::on_kill_published(const StreamEvent& event) {
  kill_sequence_ = event.sequence;
  if (event.get_body<EpochChange>().is_confirmation_due) {
    pending_kills_.push_back({event.sequence, event.account_id});
  }
}

// These events follow the credential's, so a gateway that has applied one has ended the sessions.
void AdminActions::disable_accounts(CompletedRequest& request, const Username& username) {
  for (const AccountId account_id : state_.get_reference_data().find_login(username)->account_ids) {
    StreamEvent event = make_event(kLoginDisabled, account_id, username);
    publish_and_forward(request, event, select_engines(event));
  }
}

EngineMask AdminActions::select_engines(const StreamEvent& event) const {
  switch (get_event_traits(event.type).routing) {
    case EngineRouting::kNone:
    case EngineRouting::kRemovedEngines:  // See commit_engine_set.
      return 0;
    case EngineRouting::kInstrumentEngine:
      return EngineMask{1} << to_underlying(event.get_body<Instrument>().engine_id);
    case EngineRouting::kMatchEngine:
      return EngineMask{1} << to_underlying(get_engine_id(event.get_body<MatchNumber>()));
    case EngineRouting::kScopeEngines:
      if (const auto scope = event.get_body<TradingScope>(); !scope.is_market()) {
        return EngineMask{1} << to_underlying(scope.engine_id);
      }
      break;
    case EngineRouting::kEveryEngine:
    case EngineRouting::kControl:
      break;
  }
  const MarketState market =
      event.type == kMarketChanged ? event.get_body<MarketState>() : state_.get_market();
  return select_first_engines(market.engine_count);
}

}  // namespace kestrel
