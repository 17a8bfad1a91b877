#include "simulation/administrator.h"

#include <algorithm>
#include <utility>

#include "wire/trade_break.h"

namespace kestrel::simulation {

using enum EventType;

constexpr AccountId kUnknownAccount{9'999};

Administrator::Administrator(GroundTruth& truth, AdminClient& client, LoginHandler on_new_login)
    : truth_{truth},
      scenario_{truth.environment.scenario},
      random_{truth.environment.random},
      client_{client},
      on_new_login_{std::move(on_new_login)},
      actions_(30, &Administrator::deposit_money) {
  constexpr std::pair<Action, std::size_t> kWeights[] = {
      {&Administrator::withdraw_money, 15},
      {&Administrator::resend_request, 6},
      {&Administrator::change_limits, 2},
      {&Administrator::restrict_symbol, 1},
      {&Administrator::kill_account, 2},
      {&Administrator::cancel_orders, 2},
      {&Administrator::halt_instrument, 1},
      {&Administrator::change_bands, 2},
      {&Administrator::add_instrument, 1},
      {&Administrator::add_account, 1},
      {&Administrator::disable_login, 1},
      {&Administrator::close_market, 1},
      {&Administrator::import_account, 2},
      {&Administrator::set_balance, 4},
      {&Administrator::set_mode, 2},
      {&Administrator::set_position_limit, 4},
      {&Administrator::set_instrument_limits, 1},
      {&Administrator::move_credit, 4},
      {&Administrator::change_firm, 3},
  };
  for (const auto& [action, weight] : kWeights) {
    actions_.insert(actions_.end(), random_.draw_chance(0.5) ? weight : 0, action);
  }
  if (scenario_.has_auctions) {
    actions_.insert(actions_.end(), 12, &Administrator::change_phase);
    actions_.insert(actions_.end(), 3, &Administrator::set_trading_rules);
  }
  actions_.insert(actions_.end(), scenario_.has_long_auctions ? 8 : 0,
                  &Administrator::interrupt_auction);
  actions_.insert(actions_.end(), scenario_.has_breaks ? 16 : 0, &Administrator::break_trade);
  if (scenario_.has_engine_sets) {
    actions_.insert(actions_.end(), 20, &Administrator::set_engines);
    actions_.insert(actions_.end(), 5, &Administrator::close_market);
  }
}

void Administrator::schedule_actions(Duration end_time) {
  Scheduler& scheduler = truth_.environment.scheduler;
  end_time_ = end_time;
  Duration delay{};
  while ((delay += random_.draw_duration(2 * scenario_.admin_interval)) <
         end_time - scheduler.get_time()) {
    scheduler.schedule_task(delay, [this] {
      if (random_.draw_chance(0.2)) {
        remove_restrictions();
      }
      (this->*random_.draw_element(actions_))();
    });
  }
}

bool Administrator::remove_restrictions() {
  if (scenario_.has_auctions && truth_.market_phase == MarketPhase::kClosed) {
    change_tick_size();
  }
  if (truth_.market_phase == MarketPhase::kClosed) {
    move_instrument();  // It races with the next open.
  }
  const std::vector<AdminRequest> requests = list_lifting_requests();
  for (const AdminRequest& request : requests) {
    client_.submit_delayed_request(request, random_.draw_value<Duration>({0ms, 0ms, 20ms}));
  }
  return !requests.empty();
}

/// Deposits only what keeps an account trading, so that it stays near its limit.
void Administrator::deposit_money() {
  const AccountId account_id = draw_account_id();
  const TrueAccount& account = truth_.accounts[account_id];
  const TrueLedger& ledger = account.get_ledger();
  const std::int64_t shortfall =
      scenario_.typical_balance - ledger.balance + (ledger.is_net() ? 0 : account.executed_value);
  if (shortfall > scenario_.typical_balance / 2 && pending_deposits_.insert(account_id).second) {
    client_.submit_transfer(kDeposit, account_id, random_.draw_between(1, shortfall),
                            [this, account_id] { pending_deposits_.erase(account_id); });
  }
}

void Administrator::withdraw_money() {
  const AccountId account_id = draw_account_id();
  const std::int64_t available = truth_.accounts[account_id].get_available();
  const std::int64_t amount =
      random_.draw_value({available / 8, available / 2, available, available + 1});
  client_.submit_transfer(kWithdrawal, account_id, amount);
}

AccountLimits Administrator::draw_limits() {
  return {.max_order_notional = Money{random_.draw_value({0U, 4 * kMidPrice})},
          .max_order_quantity = random_.draw_value({0U, 6U}),
          .max_open_orders = random_.draw_value({0U, 2U}),
          .max_messages_per_second = random_.draw_value({0U, 3U, 20U}),
          .self_trade_prevention = static_cast<SelfTradePrevention>(random_.draw_below(3))};
}

void Administrator::submit_overtaken_request(const AdminRequest& earlier,
                                             const AdminRequest& later) {
  client_.submit_delayed_request(earlier, random_.draw_duration(50ms));
  client_.submit_delayed_request(later, random_.draw_duration(10ms));
}

void Administrator::change_limits() {
  const AccountLimits limits = draw_limits();
  const AccountId account_id = draw_account_id();
  if (random_.draw_chance(0.3)) {
    submit_overtaken_request({.event = make_event(kLimitsChanged, account_id, draw_limits())},
                             {.event = make_event(kLimitsChanged, account_id, limits)});
  } else {
    client_.submit_event(kLimitsChanged, account_id, limits);
  }
}

void Administrator::restrict_symbol() {
  const SymbolRestriction restriction{random_.draw_element(truth_.instruments).id};
  client_.submit_event(kSymbolRestricted, draw_account_id(), restriction);
}

/// A withdrawal that follows at once meets a kill that not every engine has applied.
void Administrator::kill_account() {
  const AccountId account_id = draw_account_id();
  const AdminRequest kill{.event = {.account_id = account_id, .type = kAccountKilled}};
  if (random_.draw_chance(0.3)) {
    return submit_overtaken_request(
        {.event = {.account_id = account_id, .type = kAccountReinstated}}, kill);
  }
  client_.submit_request(kill);
  if (random_.draw_chance(0.3)) {
    const TrueAccount& account = truth_.accounts[account_id];
    const std::int64_t amount = account.get_available() + account.open_value;
    const auto submit_withdrawal = [=, this] {
      client_.submit_transfer(kWithdrawal, account_id, amount);
    };
    submit_withdrawal();
    truth_.environment.scheduler.schedule_task(random_.draw_duration(50ms), submit_withdrawal);
  }
}

void Administrator::cancel_orders() {
  const MassCancelOrder order{random_.draw_value({kNoInstrument, InstrumentId{0}})};
  client_.submit_event(kMassCancelOrdered, draw_account_id(), order);
}

void Administrator::halt_instrument() {
  Instrument instrument = random_.draw_element(truth_.instruments);
  instrument.is_halted = true;
  client_.submit_instrument(InstrumentChange::kSetHalted, instrument);
}

TradingScope Administrator::draw_scope() {
  return {.symbol = random_.draw_chance(0.5) ? Symbol{}
                                             : random_.draw_element(truth_.instruments).symbol};
}

void Administrator::change_phase() {
  using enum TradingAction::Kind;
  TradingAction action{draw_scope(),
                       random_.draw_value({kHalt, kCall, kCall, kCall, kUncross, kUncross})};
  if (action.kind == kHalt) {
    action.cancels_orders = random_.draw_chance(0.5);
  } else if (action.kind == kCall) {
    action.cross = static_cast<CrossType>(random_.draw_below(4));
    action.duration_ms = random_.draw_value({0U, 20U, 200U});
  }
  client_.submit_event(kTradingAction, kNoAccount, action);
}

/// A burst of controls follows the uncross, often before the call has counted its book.
void Administrator::interrupt_auction() {
  const TradingScope scope = draw_scope();
  client_.submit_event(kTradingAction, kNoAccount,
                       TradingAction{scope, TradingAction::Kind::kCall});
  Scheduler& scheduler = truth_.environment.scheduler;
  const Duration delay = random_.draw_value({20, 40, 200}) * scenario_.network_delay;
  if (scheduler.get_time() + delay < end_time_) {
    scheduler.schedule_task(delay, [=, this] { submit_control_burst(scope); });
  }
}

void Administrator::submit_control_burst(const TradingScope& scope) {
  using enum TradingAction::Kind;
  client_.submit_event(kTradingAction, kNoAccount, TradingAction{scope, kUncross});
  const bool is_halted = random_.draw_chance(0.7);
  if (is_halted) {
    client_.submit_event(kTradingAction, kNoAccount, TradingAction{.kind = kHalt});
  }
  for (const auto& [account_id, account] : truth_.accounts) {
    if (account.open_value > 0 && random_.draw_chance(0.4)) {
      client_.submit_event(kMassCancelOrdered, account_id, MassCancelOrder{});
    }
  }
  (this->*random_.draw_value({&Administrator::kill_account, &Administrator::kill_account,
                              &Administrator::change_firm, &Administrator::change_bands,
                              &Administrator::set_balance}))();
  if (is_halted) {
    client_.submit_event(kTradingAction, kNoAccount, TradingAction{.kind = kResume});
  }
}

void Administrator::set_trading_rules() {
  const TradingRules rules{.volatility_call_ms = random_.draw_value({10U, 100U}),
                           .market_collar_bps = random_.draw_value<std::uint16_t>({0, 1500}),
                           .volatility_bps = random_.draw_value<std::uint16_t>({500, 1000}),
                           .closing_band_bps = random_.draw_value<std::uint16_t>({0, 3000})};
  client_.submit_event(kTradingRulesChanged, kNoAccount, TradingRulesChange{draw_scope(), rules});
}

void Administrator::add_trading_lifting_requests(std::vector<AdminRequest>& requests) const {
  using enum TradingAction::Kind;
  const auto add_request = [&](EventType type, const auto& body) {
    requests.push_back({.instrument_change = InstrumentChange::kSetBands,
                        .event = make_event(type, kNoAccount, body)});
  };
  const auto reset_rules = [&](const TradingScope& scope) {
    if (truth_.trading.get_rule_table().get_own_rules(scope.instrument_id) != TradingRules{}) {
      add_request(kTradingRulesChanged, TradingRulesChange{.scope = scope, .is_reset = true});
    }
  };
  if (truth_.trading.is_market_halted()) {
    add_request(kTradingAction, TradingAction{.kind = kResume});
  }
  reset_rules({});
  for (const Instrument& instrument : truth_.instruments) {
    reset_rules({instrument.symbol, instrument.id});
    const TradingPhase phase = truth_.trading.get_status(instrument.id).phase;
    if (phase == TradingPhase::kClosed && truth_.market_phase == MarketPhase::kOpen) {
      add_request(kTradingAction, TradingAction{{instrument.symbol}, kCall});
    } else if (phase != TradingPhase::kContinuous) {
      add_request(kTradingAction, TradingAction{{instrument.symbol}, kUncross});
    }
    if (instrument.lower_band > Price{kMidPrice} || instrument.upper_band < Price{kMidPrice}) {
      add_request(kInstrumentChanged, Instrument{.symbol = instrument.symbol,
                                                 .lower_band = Price{kMidPrice - 8 * kTickSize},
                                                 .upper_band = Price{kMidPrice + 8 * kTickSize}});
    }
  }
}

/// The bands always include kMidPrice.
void Administrator::change_bands() {
  Instrument instrument = random_.draw_element(truth_.instruments);
  instrument.lower_band = Price{kMidPrice - kTickSize * random_.draw_between(2, 12)};
  instrument.upper_band = Price{kMidPrice + kTickSize * random_.draw_between(2, 12)};
  client_.submit_instrument(InstrumentChange::kSetBands, instrument);
}

/// It races the next open. Clients keep their prices, but an auction's can then be between those.
void Administrator::change_tick_size() {
  Instrument instrument = random_.draw_element(truth_.instruments);
  instrument.tick_size =
      Price{instrument.tick_size == Price{kTickSize} ? kTickSize / 4 : kTickSize};
  client_.submit_instrument(InstrumentChange::kSetTickSize, instrument);
}

void Administrator::add_instrument() {
  const std::size_t index = scenario_.genesis.instruments.size() + random_.draw_below(3);
  client_.submit_instrument(InstrumentChange::kAdd,
                            make_instrument(index, scenario_.config.engine_count));
}

void Administrator::move_instrument() {
  Instrument instrument = random_.draw_element(truth_.instruments);
  instrument.engine_id = static_cast<EngineId>(random_.draw_below(scenario_.config.engine_count));
  client_.submit_instrument(InstrumentChange::kSetEngine, instrument);
}

std::optional<Login> Administrator::make_new_login() {
  if (new_account_count_ > scenario_.primary_login_count / 2) {
    return std::nullopt;
  }
  const std::uint32_t number = 10'000 + ++new_account_count_;
  return Login{make_credential(scenario_.config, number, random_.draw_chance(0.25)),
               {AccountId{number}}};
}

std::vector<StreamEvent> Administrator::make_login_events(const Login& login) const {
  const AccountId account_id = login.account_ids.front();
  return {
      make_event(kAccountCreated, account_id, Transfer{{}, Money{scenario_.typical_balance}}),
      make_event(kCredentialChanged, kNoAccount, login.credential),
      make_event(kAccountBound, kNoAccount,
                 AccountBinding{.username = login.credential.username, .account_id = account_id})};
}

void Administrator::add_account() {
  if (const auto login = make_new_login()) {
    const std::vector<StreamEvent> events = make_login_events(*login);
    client_.submit_request({.event = events[0]});
    client_.submit_request({.event = events[1]});
    client_.submit_request({.event = events[2]}, [this, login] { on_new_login_(*login); });
  }
}

/// The rows of limits spread the batch over several datagrams and log entries.
void Administrator::import_account() {
  const auto login = make_new_login();
  if (!login) {
    return;
  }
  std::vector<StreamEvent> events = make_login_events(*login);
  for (int count = random_.draw_value({0, 20, 200}); count > 0; --count) {
    events.push_back(make_event(kLimitsChanged, login->account_ids.front(), draw_limits()));
  }
  std::optional<std::size_t> invalid_index;
  if (random_.draw_chance(0.4)) {
    invalid_index = random_.draw_between(1, events.size());
    const StreamEvent invalid_event = random_.draw_value(
        {events.front(), make_event(kLimitsChanged, kUnknownAccount, AccountLimits{})});
    events.insert(events.begin() + *invalid_index, invalid_event);
  }
  client_.submit_import(events, invalid_index, [this, login] { on_new_login_(*login); });
}

void Administrator::disable_login() {
  Credential credential = random_.draw_element(truth_.credentials).second;
  credential.is_enabled = false;
  client_.submit_request({.request_hour = CyclicHour{1},
                          .event = make_event(kCredentialChanged, kNoAccount, credential)});
}

void Administrator::close_market() {
  client_.submit_event(kMarketChanged, kNoAccount, MarketState{.phase = MarketPhase::kClosing});
}

void Administrator::set_balance() {
  const AccountId account_id = draw_account_id();
  const std::int64_t use = truth_.accounts[account_id].get_use();
  const auto draw_balance = [&] {
    return Money{
        random_.draw_value({std::int64_t{0}, use / 2, use, use + scenario_.typical_balance / 2})};
  };
  const auto draw_request = [&] {
    return AdminRequest{.event =
                            make_event(kBalanceSet, account_id, BalanceChange{draw_balance()})};
  };
  if (random_.draw_chance(0.2)) {
    client_.submit_event(kNextBalanceSet, kNoAccount,
                         AccountAmount{.account_id = account_id, .amount = draw_balance()});
  } else if (const AdminRequest request = draw_request(); random_.draw_chance(0.2)) {
    submit_overtaken_request(request, draw_request());
  } else {
    client_.submit_request(request);
  }
}

void Administrator::set_mode() {
  const AccountId account_id = draw_account_id();
  const bool is_net = truth_.accounts[account_id].get_ledger().is_net();
  client_.submit_event(kExposureModeSet, account_id,
                       is_net ? ExposureMode::kGross : ExposureMode::kNet);
}

void Administrator::set_position_limit() {
  const PositionLimit limit{.symbol = random_.draw_chance(0.5)
                                          ? Symbol{}
                                          : random_.draw_element(truth_.instruments).symbol,
                            .account_id = draw_account_id(),
                            .max_long = random_.draw_value({3U, 12U, PositionLimit::kUnlimited}),
                            .max_short = random_.draw_value({0U, 8U})};
  client_.submit_event(kPositionLimitSet, kNoAccount, limit);
}

void Administrator::set_engines() {
  const auto draw_engine = [&] {
    return make_engine_mask(
        static_cast<EngineId>(random_.draw_below(scenario_.config.engine_count)));
  };
  const EngineMask engine = draw_engine();
  const EngineSetChange change{
      .account_id = draw_account_id(),
      .next_engines = random_.draw_value({engine, engine, engine | draw_engine(), kAllEngines})};
  client_.submit_event(kEngineSetChanged, kNoAccount, change);
}

void Administrator::set_instrument_limits() {
  const InstrumentLimits limits{
      .symbol = random_.draw_element(truth_.instruments).symbol,
      .max_order_quantity = random_.draw_value({0U, 5U}),
      .max_order_notional = Money{random_.draw_value({0U, 3 * kMidPrice})}};
  client_.submit_event(kInstrumentLimitsSet, kNoAccount, limits);
}

void Administrator::move_credit() {
  const AccountId account_id = draw_account_id();
  const std::int64_t available = truth_.accounts[account_id].get_available();
  const Transfer transfer{.amount =
                              Money{random_.draw_value({available / 4, available, available + 1})}};
  client_.submit_event(kWithdrawal, account_id, CreditMove{transfer, draw_account_id(), true});
}

/// A limit is drawn around the firm's credit, so that it refuses some deposits.
void Administrator::change_firm() {
  using enum FirmAction;
  Firm firm = truth_.firms.back();
  firm.limit = Money{random_.draw_between(0, 2) * scenario_.typical_balance / 2};
  for (const auto& [account_id, account] : truth_.accounts) {
    firm.limit.units += account.get_ledger().firm_id == firm.id ? account.get_credit() : 0;
  }
  if (firm.id != kDefaultFirm) {
    client_.submit_event(
        kFirmChanged, kNoAccount,
        FirmChange{firm, random_.draw_value({kSetLimit, kSetLimit, kSuspend, kKill})});
  }
}

/// The match is often recent, sometimes broken already, and sometimes of a day that has ended.
void Administrator::break_trade() {
  std::vector<BreakOrder> orders;
  std::uint32_t day_number = scenario_.genesis.market.day_number;
  for (std::size_t index = 0; index < truth_.events.size(); ++index) {
    const StreamEvent& event = truth_.events[index];
    if (event.type == kMarketChanged) {
      day_number = event.get_body<MarketState>().day_number;
    } else if (event.type == kTradeReport &&
               !is_maker_report(event.get_body<TradeReport>().liquidity)) {
      orders.push_back(make_break_order(truth_.events[index - 1], event));
      orders.back().day_number = day_number;
    }
  }
  if (!orders.empty()) {
    const std::size_t count =
        std::min<std::size_t>(random_.draw_value({2, 20, 200}), orders.size());
    const auto order = orders.rbegin() + static_cast<std::ptrdiff_t>(random_.draw_below(count));
    BreakContext context;
    const auto previous = std::ranges::find(order + 1, orders.rend(), order->instrument_id,
                                            &BreakOrder::instrument_id);
    if (previous != orders.rend() && previous->day_number == order->day_number) {
      context.previous_number = previous->match_number;
      context.previous_price = previous->price;
    }
    client_.submit_break(*order, context);
  }
}

void Administrator::add_risk_lifting_requests(std::vector<AdminRequest>& requests) const {
  const auto add_request = [&](EventType type, const auto& body) {
    requests.push_back({.event = make_event(type, kNoAccount, body)});
  };
  for (const auto& [account_id, account] : truth_.accounts) {
    for (const auto& [instrument_id, limit] : account.get_ledger().position_limits) {
      add_request(kPositionLimitSet, PositionLimit{limit.symbol, account_id});
    }
  }
  for (const auto& [instrument_id, limits] : truth_.instrument_limits) {
    if (limits.max_order_quantity != 0 || limits.max_order_notional != Money{}) {
      add_request(kInstrumentLimitsSet, InstrumentLimits{limits.symbol});
    }
  }
  const Firm& firm = truth_.firms.back();
  if (firm.is_blocked()) {
    add_request(kFirmChanged, FirmChange{firm, FirmAction::kReinstate});
  }
  if (firm.limit != Money{}) {
    add_request(kFirmChanged, FirmChange{{firm.name}, FirmAction::kSetLimit});
  }
}

std::vector<AdminRequest> Administrator::list_lifting_requests() const {
  std::vector<AdminRequest> requests;
  const auto add_request = [&](EventType type, AccountId account_id, const auto& body) {
    requests.push_back({.instrument_change = InstrumentChange::kSetHalted,
                        .event = make_event(type, account_id, body)});
  };
  for (const auto& [account_id, account] : truth_.accounts) {
    if (account.get_ledger().is_killed) {
      requests.push_back({.event = {.account_id = account_id, .type = kAccountReinstated}});
    }
    const AccountLimits no_limits{
        .self_trade_prevention = account.get_ledger().limits.self_trade_prevention,
        .exposure_mode = account.get_ledger().limits.exposure_mode};
    if (account.get_ledger().limits != no_limits) {
      add_request(kLimitsChanged, account_id, no_limits);
    }
    for (const InstrumentId instrument_id : account.get_ledger().restricted_instruments) {
      add_request(kSymbolRestricted, account_id, SymbolRestriction{instrument_id, false});
    }
  }
  for (const Instrument& instrument : truth_.instruments) {
    if (instrument.is_halted) {
      add_request(kInstrumentChanged, kNoAccount, Instrument{.symbol = instrument.symbol});
    }
  }
  for (const auto& [username, credential] : truth_.credentials) {
    if (Credential enabled = credential; !std::exchange(enabled.is_enabled, true)) {
      add_request(kCredentialChanged, kNoAccount, enabled);
    }
  }
  add_risk_lifting_requests(requests);
  add_trading_lifting_requests(requests);
  if (truth_.market_phase != MarketPhase::kOpen) {
    add_request(kMarketChanged, kNoAccount, MarketState{.phase = MarketPhase::kOpen});
  }
  return requests;
}

}  // namespace kestrel::simulation
