#include "engine/engine.h"

#include <algorithm>

#include "core/checkpoint_section.h"
#include "engine/request_prefetch.h"
#include "wire/account_move.h"
#include "wire/order_rename.h"

namespace kestrel {
namespace {

/// No gateway sends other values. They would overflow an amount, on every replica and each replay.
bool has_valid_amounts(const auto& request) {
  if constexpr (requires { request.additional_reserved; }) {
    if (request.additional_reserved < Money{} || request.additional_reserved > kMaxBalance) {
      return false;
    }
  }
  if constexpr (requires { request.reserve_price; }) {
    return request.quantity <= kMaxQuantity;
  }
  return true;
}

/// Returns 0 for none, and for a fill-or-kill order.
Quantity get_minimum_quantity(const auto& request) {
  if constexpr (requires { request.minimum_quantity; }) {
    return request.minimum_quantity;
  }
  return 0;
}

bool has_minimum_quantity(const auto& request) {
  return get_minimum_quantity(request) > 0 ||
         request.policy.get_lifetime() == ExecutionPolicy::Lifetime::kFillOrKill;
}

bool has_supported_terms(const auto& request) {
  const ExecutionPolicy policy = request.policy;
  if constexpr (requires { request.minimum_quantity; }) {
    if (request.reserved != 0 || policy.get_cross() != CrossType::kNone ||
        policy.get_lifetime() != ExecutionPolicy::Lifetime::kImmediateOrCancel) {
      return false;
    }
  }
  return policy.is_supported() &&
         request.self_trade_prevention <= SelfTradePrevention::kCancelOldest;
}

/// Cancel on disconnect names no order and uses up no number, so it is valid on any day.
bool is_for_one_day(const auto& request) {
  return !std::same_as<decltype(request), const MassCancelRequest&> ||
         request.order_id != OrderId{};
}

/// Returns the instrument, or kNoInstrument for all, whose orders the event can cancel or halt.
std::optional<InstrumentId> find_trading_scope(const StreamEvent& event) {
  if (event.type == EventType::kInstrumentChanged) {
    return event.get_body<Instrument>().id;
  }
  if (event.type == EventType::kTradingAction) {
    const auto scope = event.get_body<TradingScope>();
    return scope.is_market() ? kNoInstrument : scope.instrument_id;
  }
  return std::nullopt;
}

bool reports_usage(const StreamEvent& event, RuleVersion version) {
  const EventType type = event.type;
  if (type == EventType::kMassCancelOrdered && event.sequence == Sequence{}) {
    return event.get_body<BreakCancel>().step >= BreakCancel::Step::kStartWatch;
  }
  return type == EventType::kBalanceSet || type == EventType::kExposureModeSet ||
         (type == EventType::kTradeBroken && version >= RuleVersion::kRelease041);
}

void use_order_id(EngineAccount& account, OrderId order_id) {
  account.highest_order_id = std::max(account.highest_order_id, order_id);
}

}  // namespace

Engine::Engine(const NodeContext& context, ChannelTable& channels)
    : channels_{channels},
      engine_id_{static_cast<EngineId>(context.node_id.index)},
      accounts_{context.genesis.accounts},
      orders_{context.nonce},
      market_{context.genesis.market},
      responses_{channels},
      feed_{context},
      matcher_{context,    accounts_, orders_,  book_, last_trades_,
               responses_, feed_,     channels, steps_},
      last_order_reference_{get_engine_base(context)},
      request_count_{context.metrics.add_counter(
          "engine_requests_total", "Order requests admitted under the current epoch")},
      stale_request_count_{context.metrics.add_counter("engine_stale_epoch_rejects_total",
                                                       "Requests and fences rejected by epoch")},
      expired_count_{context.metrics.add_counter("engine_expired_rejects_total",
                                                 "Orders logged after their deadline")},
      stale_control_count_{
          context.metrics.add_counter("engine_stale_control_rejects_total",
                                      "Requests checked before a newer control or market open")},
      scan_reject_count_{context.metrics.add_counter(
          "engine_scan_budget_rejects_total",
          "Orders of accounts that have scanned too many resting orders")},
      fence_count_{context.metrics.add_counter("engine_fences_total", "Fences committed")},
      open_order_count_{context.metrics.add_gauge("engine_open_orders", "Resting orders")},
      statuses_{context, market_, last_trades_, feed_, channels},
      auctioneer_{context, market_, statuses_, book_,  crosses_,
                  jobs_,   feed_,   channels,  steps_, command_time_},
      jobs_{context.metrics,
            accounts_,
            orders_,
            matcher_,
            crosses_,
            responses_,
            channels,
            steps_,
            last_order_reference_,
            {.on_fence_due =
                 [this](AccountIndex index, const BookJobs::Fence& fence) {
                   fences_.complete_fence(index, fence);
                 },
             .on_desk_cancels_finished = [this] { complete_commands(); }}} {
  for (const Instrument& instrument : context.genesis.instruments) {
    set_instrument(instrument);
  }
  orders_.reserve_accounts(accounts_.get_account_count());
  last_trades_ = LastTrades{context.genesis};
  trading_commands_.restore_state(context.genesis);
  update_trade_day();
  deferred_buffer_.reserve(UINT16_MAX);  // The largest datagram.
}

void Engine::on_messages(NodeId peer, Bytes messages, EntryTime time) {
  steps_.start_slice();
  command_time_ = time;
  feed_.set_time(time.wall);
  if (!feed_.has_session()) [[unlikely]] {
    start_feed_session();
  }
  if (peer.role == Role::kGateway && !messages.empty()) [[likely]] {
    messages = apply_requests(GatewayId{peer.index}, messages);
  }
  if (!messages.empty() || steps_.has_added_steps()) [[unlikely]] {
    defer_messages(peer, messages);
    return run_slice();
  }
  feed_.finish_replace();
  open_order_count_.set(orders_.get_order_count());
}

void Engine::set_rule_version(RuleVersion version) {
  if (rule_version_ < RuleVersion::kRelease040 && version >= RuleVersion::kRelease040) {
    for (AccountIndex index = 0; index < accounts_.get_account_count(); ++index) {
      accounts_[index].superseded_requests = {};
    }
  }
  rule_version_ = version;
  responses_.set_rule_version(version);
  jobs_.set_rule_version(version);
  breaker_.set_rule_version(version);
  fences_.set_rule_version(version);
  statuses_.set_rule_version(version);
  conditional_matcher_.set_rule_version(version);
  crosses_.set_rule_version(version);
  auctioneer_.set_rule_version(version);
  scan_budgets_.set_rule_version(version);
  update_trade_day();
}

void Engine::prefetch_messages(std::span<const Bytes> commands) {
  prefetched_count_ = prefetch_requests(commands, accounts_, orders_);
}

void Engine::resume_command() {
  steps_.start_slice();
  run_slice();
}

void Engine::on_log_time_skipped(std::uint32_t milliseconds) {
  for (AccountIndex index = 0; index < accounts_.get_account_count(); ++index) {
    if (const std::uint32_t time_ms = accounts_.read_control(index).refill_time_ms; time_ms != 0) {
      accounts_.get_control(index).refill_time_ms = std::max(1U, time_ms + milliseconds);
    }
  }
}

// So that an engine without input has a feed too.
void Engine::on_view_started(const ViewGap& gap) {
  if (!feed_.has_session()) {
    feed_.set_time(gap.end_wall_time);
    start_feed_session();
  }
}

void Engine::on_timer(EntryTime time) {
  command_time_ = time;
  feed_.set_time(time.wall);
  if (!auctioneer_.must_finish_jobs()) {
    jobs_.run_page(time.log, unconfirmed_commands_.has_queued_kill);
  }
  auctioneer_.run_due_work();
  if (unconfirmed_commands_.sequence != Sequence{} || !unfinished_work_.is_empty()) {
    steps_.add_action([this] { complete_commands(); });
  }
  resume_command();
}

void Engine::on_peer_silent(NodeId peer) {
  if (peer.role == Role::kGateway) {
    command_time_.wall = channels_.get_entry_time();
    feed_.set_time(command_time_.wall);
    fences_.cancel_on_disconnect(GatewayId{peer.index});
    resume_command();
  }
}

void Engine::on_channel_closed(NodeId peer) {
  if (peer.role == Role::kGateway) {
    stamps_.clear_stamp(GatewayId{peer.index});
    jobs_.on_channel_closed(GatewayId{peer.index});
  }
  on_peer_silent(peer);
}

void Engine::save_state(CheckpointWriter& checkpoint) const {
  KESTREL_ASSERT(!has_unfinished_command(), "a checkpoint started within a command");
  save_section(checkpoint, SectionTag::kMarket, market_);
  save_section(checkpoint, SectionTag::kStamps, stamps_);
  save_section(checkpoint, SectionTag::kEngineCounters, last_order_reference_, matcher_);
  save_section(checkpoint, SectionTag::kEngineAccounts, accounts_);
  save_section(checkpoint, SectionTag::kOrders, orders_);
  save_optional_section(checkpoint, SectionTag::kCredentialSequences, credentials_);
  save_optional_section(checkpoint, SectionTag::kFeed, feed_);
  save_optional_section(checkpoint, SectionTag::kInstrumentControls,
                        stamps_.get_instrument_controls());
  save_optional_section(checkpoint, SectionTag::kLastPrices, last_trades_);
  save_optional_section(checkpoint, SectionTag::kTradingPhases, statuses_);
  save_optional_section(checkpoint, SectionTag::kBreakCounts, breaker_);
  if (!book_.is_empty() || !auctioneer_.is_empty()) {
    save_section(checkpoint, SectionTag::kAuctionBook, book_, crosses_, auctioneer_);
  }
  if (!jobs_.is_empty() || unconfirmed_commands_.sequence != Sequence{}) {
    save_section(checkpoint, SectionTag::kBookJobs, jobs_, unconfirmed_commands_);
  }
  jobs_.save_selections(checkpoint);
  save_optional_section(checkpoint, SectionTag::kUnfinishedWork, unfinished_work_);
  save_optional_section(checkpoint, SectionTag::kPositionChanges, matcher_.get_position_changes());
  save_optional_section(checkpoint, SectionTag::kExposureWatches, exposure_watches_);
  save_optional_section(checkpoint, SectionTag::kScanBudgets, scan_budgets_);
}

void Engine::load_state(Bytes& checkpoint) {
  steps_.clear();
  canceler_.clear_summaries();
  load_section(checkpoint, SectionTag::kMarket, market_);
  load_section(checkpoint, SectionTag::kStamps, stamps_);
  load_section(checkpoint, SectionTag::kEngineCounters, last_order_reference_, matcher_);
  load_section(checkpoint, SectionTag::kEngineAccounts, accounts_);
  load_section(checkpoint, SectionTag::kOrders, orders_);
  load_optional_section(checkpoint, SectionTag::kCredentialSequences, credentials_);
  feed_.clear_state();
  std::ignore = try_load_section(checkpoint, SectionTag::kFeed, feed_);
  load_optional_section(checkpoint, SectionTag::kInstrumentControls,
                        stamps_.get_instrument_controls());
  load_optional_section(checkpoint, SectionTag::kLastPrices, last_trades_);
  if (!try_load_section(checkpoint, SectionTag::kTradingPhases, statuses_)) {
    statuses_.clear();
  }
  if (!try_load_section(checkpoint, SectionTag::kBreakCounts, breaker_)) {
    breaker_.clear();
  }
  if (!try_load_section(checkpoint, SectionTag::kAuctionBook, book_, crosses_, auctioneer_)) {
    book_.clear();
    crosses_.clear();
    auctioneer_.clear();
  }
  if (!try_load_section(checkpoint, SectionTag::kBookJobs, jobs_, unconfirmed_commands_)) {
    jobs_.clear();
    unconfirmed_commands_ = {};
  }
  jobs_.load_selections(checkpoint);
  if (!try_load_section(checkpoint, SectionTag::kUnfinishedWork, unfinished_work_)) {
    unfinished_work_.clear();
  }
  load_optional_section(checkpoint, SectionTag::kPositionChanges, matcher_.get_position_changes());
  load_optional_section(checkpoint, SectionTag::kExposureWatches, exposure_watches_);
  if (!try_load_section(checkpoint, SectionTag::kScanBudgets, scan_budgets_)) {
    scan_budgets_.clear();
  }
  orders_.reserve_accounts(accounts_.get_account_count());
  for (std::uint16_t index = 0; const InstrumentRules& rules : market_.get_instruments()) {
    orders_.add_instrument(InstrumentId{index++}, std::max(rules.tick_size, Price{1}));
  }
  orders_.rebuild_indexes();
  book_.rebuild_depths();
  update_trade_day();
  if (feed_.is_recording()) {
    feed_.write_image(list_displayed_orders());
  }
  open_order_count_.set(orders_.get_order_count());
}

std::vector<const Order*> Engine::list_displayed_orders() const {
  std::vector<const Order*> orders = orders_.list_orders();
  std::erase_if(orders, [](const Order* order) { return order->flags.is_waiting(); });
  return orders;
}

std::vector<OrderEvent> Engine::list_open_orders(AccountId account_id) const {
  std::vector<OrderEvent> orders;
  if (const AccountIndex account_index = accounts_.find_index(account_id);
      account_index != kNoAccountIndex) {
    for (OrderIndex index = orders_.get_account_orders(account_index).list.get_first();
         index != kNoOrder; index = orders_.get_node(index).account_links.next) {
      orders.push_back(describe_order(account_id, orders_.read_order(index)));
    }
  }
  return orders;
}

// An engine that was added after a move has no control for it, but a later market open.
Sequence Engine::get_next_control_sequence(AccountId account_id) const {
  if (rule_version_ < RuleVersion::kRelease041) {
    return {};
  }
  const AccountIndex index = accounts_.find_index(account_id);
  const Sequence base{get_generation_base(get_generation(Sequence{last_order_reference_}))};
  return std::max(
             {base, stamps_.get_open_sequence(),
              index == kNoAccountIndex ? base : accounts_.read_control(index).control_sequence}) +
         1;
}

Engine::AccountTotals Engine::get_account_totals(AccountId account_id) const {
  const AccountIndex index = accounts_.find_index(account_id);
  if (index == kNoAccountIndex) {
    return {};
  }
  const EngineAccount& account = accounts_.read_account(index);
  return {account.net_reserved, orders_.get_account_orders(index).count, account.side_counters[1],
          account.side_counters[0]};
}

inline AccountIndex Engine::get_account_index(AccountId account_id) {
  AccountIndex index = accounts_.find_index(account_id);
  if (index == kNoAccountIndex) [[unlikely]] {
    index = add_account(account_id);
  }
  return index;
}

[[gnu::noinline]] AccountIndex Engine::add_account(AccountId account_id) {
  orders_.reserve_accounts(accounts_.get_account_count() + 1);
  return accounts_.add_account(account_id);
}

[[gnu::flatten]] Bytes Engine::apply_requests(GatewayId gateway_id, Bytes messages) {
  responses_.select_gateway(gateway_id);
  do {
    if (prefetched_count_ == 0) {
      prefetched_count_ = prefetch_requests({&messages, 1}, accounts_, orders_);
    }
    prefetched_count_ -= prefetched_count_ > 0 ? 1 : 0;
    const Bytes message = consume_message(messages);
    KESTREL_ASSERT(!message.empty(), "gateway {} sent no whole message", gateway_id);
    on_gateway_message(gateway_id, message);
  } while (!messages.empty() && !steps_.has_added_steps() && steps_.try_spend_unit());
  return messages;
}

Bytes Engine::apply_next_command(Bytes messages) {
  const Bytes message = consume_message(messages);
  const bool is_known =
      SequencerToEngine::visit_message(message, [&](const auto& command) { on_command(command); });
  KESTREL_ASSERT(is_known, "a peer sent message type {}", get_message_type(message));
  return messages;
}

[[gnu::noinline]] void Engine::defer_messages(NodeId peer, Bytes messages) {
  if (messages.empty()) {
    return;
  }
  deferred_buffer_.assign(messages.begin(), messages.end());
  deferred_messages_ = deferred_buffer_;
  steps_.add_step([this, peer] {
    deferred_messages_ = peer.role == Role::kGateway
                             ? apply_requests(GatewayId{peer.index}, deferred_messages_)
                             : apply_next_command(deferred_messages_);
    return deferred_messages_.empty();
  });
}

[[gnu::noinline]] void Engine::run_slice() {
  responses_.select_gateway(kNoGateway);
  steps_.run_slice();
  if (!has_unfinished_command()) {
    feed_.finish_replace();
  }
  open_order_count_.set(orders_.get_order_count());
}

// P2: every order request passes this check, after it is committed and in log order.
bool Engine::is_from_owner(const Origin& origin, const auto& request) const {
  if constexpr (std::same_as<decltype(request.epoch), Epoch>) {
    if (request.epoch != accounts_.read_control(origin.account_index).epoch) {
      return false;
    }
  }
  return origin.gateway_id == origin.account.owner && request.epoch == origin.account.epoch_tag;
}

void Engine::admit_request(GatewayId gateway_id, const auto& request) {
  if (!has_valid_amounts(request)) [[unlikely]] {
    return;
  }
  const AccountIndex account_index = get_account_index(request.account_id);
  if (!jobs_.is_empty()) [[unlikely]] {
    return admit_during_jobs(gateway_id, account_index, request);
  }
  apply_request(gateway_id, account_index, request);
}

[[gnu::noinline]] void Engine::admit_during_jobs(GatewayId gateway_id, AccountIndex account_index,
                                                 auto request) {
  if (jobs_.find_fence(account_index) != nullptr) {
    const FenceHandler::Terms terms = fences_.get_newest_terms(account_index);
    if (terms.owner != gateway_id || request.epoch != decltype(request.epoch){terms.epoch}) {
      return refuse_stale_request(gateway_id, request);
    }
    jobs_.finish_jobs(account_index);
    return steps_.add_action([=, this] { admit_request(gateway_id, request); });
  }
  jobs_.settle_request(account_index, request,
                       /*meets_makers=*/!scan_budgets_.is_exhausted(account_index));
  const auto finish_request = [=, this] {
    const std::uint64_t maker_count = jobs_.take_maker_count();
    apply_request(gateway_id, account_index, request);
    jobs_.end_request();
    scan_budgets_.add_scan(account_index, maker_count);  // It must not refuse this very request.
  };
  if (steps_.has_added_steps()) {
    return steps_.add_action(finish_request);
  }
  finish_request();
}

void Engine::refuse_stale_request(GatewayId gateway_id, const auto& request) {
  stale_request_count_.add();
  responses_.write_refusal(gateway_id, request, RejectReason::kStaleEpoch);
}

void Engine::apply_request(GatewayId gateway_id, AccountIndex account_index, const auto& request) {
  const Origin origin{gateway_id, account_index, accounts_[account_index]};
  if (!is_from_owner(origin, request)) [[unlikely]] {
    if (accounts_.read_control(account_index).is_outside_set) {
      return responses_.write_refusal(gateway_id, request, RejectReason::kEngineNotAllowed);
    }
    return refuse_stale_request(gateway_id, request);
  }
  request_count_.add();
  if (stamps_.precedes_market_open(gateway_id) && is_for_one_day(request)) [[unlikely]] {
    stale_control_count_.add();
    return responses_.write_refusal(gateway_id, request, RejectReason::kStaleControl);
  }
  on_request(origin, request);
}

void Engine::on_gateway_message(GatewayId gateway_id, Bytes message) {
  // Conditional branches are predicted better than a jump table.
  const auto type = load_unaligned<MessageType>(message.data());
  if (type == MessageType::kEnterRequest) {
    admit_request(gateway_id, load_unaligned<EnterRequest>(message.data()));
  } else if (type == MessageType::kCancelRequest) {
    admit_request(gateway_id, load_unaligned<CancelRequest>(message.data()));
  } else if (type == MessageType::kReplaceRequest) {
    admit_request(gateway_id, load_unaligned<ReplaceRequest>(message.data()));
  } else {
    on_rare_message(gateway_id, message);
  }
}

[[gnu::noinline]] void Engine::on_rare_message(GatewayId gateway_id, Bytes message) {
  const bool is_known = GatewayToEngine::visit_message(
      message, [&](const auto& fields) { on_message(gateway_id, fields); });
  KESTREL_ASSERT(is_known, "gateway {} sent message type {}", gateway_id,
                 get_message_type(message));
}

void Engine::on_message(GatewayId gateway_id, const SupersededEnterRequest& request) {
  admit_request(gateway_id, request.convert_request());
}

void Engine::on_message(GatewayId gateway_id, const Stamp& stamp) {
  stamps_.set_stamp(gateway_id, stamp);
}

void Engine::on_message(GatewayId /*gateway_id*/, const OrderLabel& label) {
  responses_.report_event({.account_id = label.account_id,
                           .order_id = label.order_id,
                           .type = OrderEventType::kLabeled,
                           .label = label});
}

void Engine::on_message(GatewayId gateway_id, const DayRequest& /*request*/) {
  channels_.send_message(make_gateway_node(gateway_id),
                         DayReply{.day_number = market_.get_day_number()});
}

void Engine::on_message(GatewayId gateway_id, const OrderIdRequest& request) {
  OrderIdReply reply{.tag = request.tag, .day_number = market_.get_day_number()};
  if (const AccountIndex index = accounts_.find_index(request.account_id);
      index != kNoAccountIndex) {
    reply.epoch = accounts_.read_control(index).epoch;
    reply.highest_order_id = accounts_.read_account(index).highest_order_id;
  }
  channels_.send_message(make_gateway_node(gateway_id), reply);
}

void Engine::on_message(GatewayId gateway_id, const CredentialRequest& request) {
  channels_.send_message(
      make_gateway_node(gateway_id),
      CredentialReply{.changed_classes = credentials_.select_changed_classes(request.sequence)});
}

void Engine::on_message(GatewayId gateway_id, const RateLimitUpdate& update) {
  const AccountIndex index = get_account_index(update.account_id);
  if (is_from_owner({gateway_id, index, accounts_[index]}, update)) {
    AccountControl& control = accounts_.get_control(index);
    control.set_refill_duration(update.refill_milliseconds, command_time_.log);
    control.refill_rate = update.refill_rate;
  }
}

void Engine::on_message(GatewayId gateway_id, const FenceRequest& request) {
  const AccountIndex account_index = get_account_index(request.account_id);
  // An epoch is granted once and a channel delivers once, so a valid fence is strictly higher. A
  // kill also arrives from the sequencer, and from each gateway at which the account logs in.
  const FenceHandler::Terms terms = fences_.get_newest_terms(account_index);
  const bool is_repeated_kill =
      request.is_kill && request.epoch == terms.epoch && terms.owner == kNoGateway;
  if (request.epoch <= terms.epoch && !is_repeated_kill) {
    return refuse_stale_request(gateway_id, request);
  }
  fence_count_.add();
  fences_.apply_fence(gateway_id, account_index, request);
}

inline bool Engine::is_plain(InstrumentId instrument_id, const auto& request) const {
  return request.policy.is_plain() && get_minimum_quantity(request) == 0 &&
         !market_.get_rules(instrument_id).is_conditional;
}

void Engine::match_order(const Origin& origin, Order& order, OrderIndex index,
                         const auto& request) {
  const Taker taker{.account = origin.account,
                    .order = order,
                    .index = index,
                    .key = orders_.make_key(order),
                    .reserve_price = request.reserve_price,
                    .policy = request.policy,
                    .self_trade_prevention = request.self_trade_prevention,
                    .request_type = request.type,
                    .time = command_time_.wall};
  if (is_plain(order.instrument_id, request)) [[likely]] {
    return matcher_.match_order(taker);
  }
  conditional_matcher_.match_order(Taker{taker}, get_minimum_quantity(request));
}

// Inlined because GCC returns a small optional through the stack, which defeats store forwarding.
[[gnu::always_inline]] inline std::optional<RejectReason> Engine::check_order(
    const Origin& origin, InstrumentId instrument_id, const auto& request) {
  if (!has_supported_terms(request)) [[unlikely]] {
    return RejectReason::kUnsupportedOption;
  }
  if (stamps_.is_expired(origin.gateway_id, command_time_.log)) [[unlikely]] {
    expired_count_.add();
    return RejectReason::kExpired;
  }
  if (stamps_.precedes_control(origin.gateway_id, accounts_, origin.account_index, instrument_id))
      [[unlikely]] {
    stale_control_count_.add();
    return RejectReason::kStaleControl;
  }
  if (const auto reason = market_.check_price(instrument_id, request.price, request.policy))
      [[unlikely]] {
    return reason;
  }
  if (!is_plain(instrument_id, request)) [[unlikely]] {
    if (const auto reason = statuses_.check_order(instrument_id, request.price, request.policy)) {
      return reason;
    }
    if constexpr (requires { request.assumes_no_call; }) {
      if (request.assumes_no_call && statuses_.must_wait(instrument_id, request.policy)) {
        stale_control_count_.add();
        return RejectReason::kStaleControl;
      }
    }
  }
  if (channels_.is_congested(make_sequencer_node()) || jobs_.has_unsettled_maker()) [[unlikely]] {
    return RejectReason::kOverloaded;
  }
  // While a job exists, every order scans the makers that it can meet.
  if (!scan_budgets_.is_empty() && scan_budgets_.is_exhausted(origin.account_index) &&
      (has_minimum_quantity(request) || !jobs_.is_empty())) [[unlikely]] {
    scan_reject_count_.add();
    return RejectReason::kOverloaded;
  }
  return std::nullopt;
}

inline void Engine::count_superseded_request(EngineAccount& account) const {
  if (rule_version_ < RuleVersion::kRelease040) [[unlikely]] {
    account.superseded_requests.add_request(command_time_.log);
  }
}

void Engine::on_request(const Origin& origin, const std::derived_from<EnterRequest> auto& request) {
  EngineAccount& account = origin.account;
  count_superseded_request(account);
  if (!is_id_available(origin, request.order_id)) [[unlikely]] {
    return responses_.write_refusal(origin.gateway_id, request);
  }
  use_order_id(account, request.order_id);
  if (const auto reason = check_order(origin, request.instrument_id, request)) [[unlikely]] {
    return responses_.write_refusal(origin.gateway_id, request, reason);
  }
  const Side side = unpack_side(request.side);
  exposure_watches_.record_approval(account, is_buy(side));
  account.reserve_amount(is_buy(side), compute_notional(request.reserve_price, request.quantity));
  const OrderIndex index = orders_.allocate_slot();
  Order& order = *new (&orders_.get_order(index)) Order{.account_index = origin.account_index,
                                                        .order_id = request.order_id,
                                                        .open_quantity = request.quantity,
                                                        .price = request.price,
                                                        .instrument_id = request.instrument_id,
                                                        .side = side,
                                                        .flags = OrderFlags{request.policy},
                                                        .order_reference = ++last_order_reference_,
                                                        .attributes = request.attributes.unpack()};
  responses_.write_change(account, order,
                          {.outcome = Outcome::kAccepted,
                           .quantity = request.quantity,
                           .reference = order.order_reference});
  match_order(origin, order, index, request);
}

void Engine::on_request(const Origin& origin,
                        const std::derived_from<ReplaceRequest> auto& request) {
  count_superseded_request(origin.account);
  const OrderIndex index =
      orders_.get_ids().find_order(origin.account_index, request.original_order_id);
  if (index == kNoOrder || !is_id_available(origin, request.order_id)) {
    return responses_.write_refusal(origin.gateway_id, request);
  }
  use_order_id(origin.account, request.order_id);
  const InstrumentId instrument_id = orders_.read_order(index).instrument_id;
  if (const auto reason = check_order(origin, instrument_id, request)) [[unlikely]] {
    return responses_.write_refusal(origin.gateway_id, request, reason);
  }
  replace_order(origin, index, request);
}

void Engine::replace_order(const Origin& origin, OrderIndex index, const auto& request) {
  Order& order = orders_.get_order(index);
  const Money available =
      compute_notional(book_.get_reserve_price(order, index), order.open_quantity) +
      request.additional_reserved;
  const Quantity quantity = request.quantity - std::min(request.quantity, order.executed_quantity);
  const Money required = compute_notional(request.reserve_price, quantity);
  // P1: the gateway sized `additional_reserved` from a view that may predate fills and cancels.
  if (required > available) {
    return responses_.write_refusal(origin.gateway_id, request, RejectReason::kReplaceNotAllowed);
  }
  if (required > available - request.additional_reserved) {
    exposure_watches_.record_approval(origin.account, is_buy(order.side));
  }
  origin.account.reserve_amount(is_buy(order.side), request.additional_reserved);
  book_.on_reduction(order, index, 0);
  orders_.unlink_order(index);
  if (!order.flags.is_waiting()) [[likely]] {
    feed_.replace_order(order, last_order_reference_ + 1);
  }
  order.open_quantity = quantity;
  order.flags = OrderFlags{request.policy, request.reports_chain && order.executed_quantity > 0};
  order.order_id = request.order_id;
  order.price = request.price;
  order.order_reference = ++last_order_reference_;
  order.attributes = request.attributes;
  responses_.write_change(origin.account, order,
                          {.outcome = Outcome::kReplaced,
                           .quantity = quantity,
                           .operand = to_underlying(request.original_order_id),
                           .released = available - required,
                           .reference = order.order_reference});
  match_order(origin, order, index, request);
}

[[gnu::noinline]] bool Engine::prepare_reduction(const Origin& origin, OrderIndex index,
                                                 const auto& request) {
  if (crosses_.is_unsettled(index)) {
    crosses_.settle_order(index);
    steps_.add_action([this, origin, request] { on_request(origin, request); });
    return false;
  }
  crosses_.on_reduction(index, std::min(request.quantity, orders_.read_order(index).open_quantity));
  return true;
}

void Engine::on_request(const Origin& origin, const CancelRequest& request) {
  const OrderIndex index = orders_.get_ids().find_order(origin.account_index, request.order_id);
  if (index == kNoOrder || request.quantity >= orders_.read_order(index).open_quantity) {
    return responses_.write_refusal(origin.gateway_id, request);
  }
  if (!crosses_.is_empty() && !prepare_reduction(origin, index, request)) [[unlikely]] {
    return;
  }
  matcher_.reduce_order(origin.account, index, request.quantity, request.reason);
  responses_.complete_request(request.type);
}

void Engine::on_request(const Origin& origin, const ModifyRequest& request) {
  const OrderIndex index = orders_.get_ids().find_order(origin.account_index, request.order_id);
  if (index == kNoOrder) {
    return responses_.write_refusal(origin.gateway_id, request);
  }
  Order& order = orders_.get_order(index);
  const Side side = unpack_side(pack_side(request.side));
  const Quantity quantity = std::min(request.quantity, order.open_quantity);
  if (is_buy(side) != is_buy(order.side) ||
      (side == order.side && quantity == order.open_quantity)) {
    if (side == order.side && request.quantity == kRenameQuantity) {
      OrderEvent event = describe_order(origin.account.account_id, order);
      event.type = OrderEventType::kModified;
      responses_.report_event(event);
    }
    return responses_.write_refusal(origin.gateway_id, request);
  }
  if (!crosses_.is_empty() && !prepare_reduction(origin, index, request)) [[unlikely]] {
    return;
  }
  if (std::exchange(order.side, side) != side) {
    canceler_.on_side_changed(order);
  }
  responses_.write_change(origin.account, order,
                          {.outcome = Outcome::kModified,
                           .code = static_cast<std::uint16_t>(side),
                           .quantity = quantity,
                           .released = compute_notional(book_.get_reserve_price(order, index),
                                                        order.open_quantity - quantity)});
  responses_.complete_request(request.type);
  matcher_.set_open_quantity(order, index, quantity);
}

void Engine::on_request(const Origin& origin, const MassCancelRequest& request) {
  use_order_id(origin.account, request.order_id);
  canceler_.cancel_orders(origin.account_index, {request.instrument_id, request.side},
                          request.reason);
  steps_.add_action([this, origin, request] {
    if (!jobs_.has_jobs(origin.account_index)) {
      return responses_.write_refusal(origin.gateway_id, request);
    }
    responses_.write_mass_cancel_progress(origin.account, request.order_id,
                                          MassCancelProgress::kStarted);
    jobs_.add_answer(origin.account_index, request);
  });
}

// A mass cancel may overtake held orders, so a lower id alone does not make a duplicate.
inline bool Engine::is_id_available(const Origin& origin, OrderId order_id) const {
  return order_id > origin.account.highest_order_id ||
         (order_id != OrderId{} &&
          orders_.get_ids().find_order(origin.account_index, order_id) == kNoOrder);
}

void Engine::apply_event(const StreamEvent& event) {
  switch (event.type) {
    case EventType::kInstrumentChanged:
      if (const auto instrument = event.get_body<PhasedListing>();
          instrument.tick_size != Price{}) {
        if (instrument.reference_price != Price{}) {
          last_trades_.adopt_price(instrument.id, instrument.reference_price);
        }
        if (changes_band(instrument)) {
          auctioneer_.finish_crosses({instrument.symbol, instrument.id});
        }
        steps_.add_action([this, instrument] { change_instrument(instrument); });
      }
      return;
    case EventType::kMarketChanged:
      auctioneer_.finish_crosses({});
      return steps_.add_action(
          [this, event] { set_market(event.get_body<MarketState>(), event.sequence); });
    case EventType::kTradingAction:
      return trading_commands_.apply_action(event.get_body<TradingAction>());
    case EventType::kTradingRulesChanged:
      return trading_commands_.change_rules(event.get_body<TradingRulesChange>());
    case EventType::kAccountKilled:
      return fences_.kill_account(get_account_index(event.account_id),
                                  event.get_body<EpochChange>().epoch);
    case EventType::kMassCancelOrdered:
      if (event.sequence == Sequence{}) {
        return check_after_break(event.account_id, event.get_body<BreakCancel>());
      }
      return canceler_.cancel_orders(get_account_index(event.account_id),
                                     {event.get_body<MassCancelOrder>().instrument_id},
                                     CancelReason::kSupervisory);
    case EventType::kCredentialChanged:
      return credentials_.add_event(event);
    case EventType::kLimitsChanged:
    case EventType::kSymbolRestricted:
    case EventType::kLoginDisabled:
      return apply_control(event.account_id, event.sequence);
    case EventType::kBreakOrdered:
      if (event.sequence == Sequence{}) {
        return matcher_.get_position_changes().start_count(event.get_body<PositionChanges::Key>());
      }
      return break_trade(event.get_body<BreakOrder>());
    case EventType::kLastPriceSet:
      if (const auto change = event.get_body<LastPriceChange>();
          last_trades_.apply_change(change)) {
        statuses_.clear_anchor(change.scope.instrument_id);
      }
      return;
    case EventType::kTradeBroken:
    case EventType::kBalanceSet:
    case EventType::kExposureModeSet:
      apply_control(event.account_id, event.sequence);
      return report_usage(event);
    case EventType::kPositionLimitSet:
      return apply_control(event.get_body<PositionLimit>().account_id, event.sequence);
    case EventType::kAccountMoved:
      apply_control(event.get_body<AccountMove>().account_id, event.sequence);
      return channels_.send_message(
          make_sequencer_node(), MoveReport{.boundary = {event.sequence, get_last_match_number()}});
    case EventType::kInstrumentLimitsSet:
      return stamps_.on_control(event.get_body<InstrumentLimits>().instrument_id, event.sequence);
    case EventType::kEngineSetChanged: {
      const auto change = event.get_body<EngineSetChange>();
      return fences_.remove_account(engine_id_, get_account_index(change.account_id),
                                    change.void_epoch);
    }
    case EventType::kFirmChanged:
      return;  // Its FirmControl messages have preceded it.
    case EventType::kTradeReport:
    case EventType::kEpochGranted:
    case EventType::kAccountCreated:
    case EventType::kDeposit:
    case EventType::kWithdrawal:
    case EventType::kAccountReinstated:
    case EventType::kAccountClosed:
    case EventType::kFilledReset:
    case EventType::kKillConfirmed:
    case EventType::kSettingLinked:
    case EventType::kAccountBound:
    case EventType::kFirmAssigned:
    case EventType::kMoveApplied:
    case EventType::kNextBalanceSet:
    case EventType::kCreditRetained:
    case EventType::kOperatorChanged:
    case EventType::kInstrumentStatus:
      break;
  }
  KESTREL_ASSERT(false, "event {} has type {}, which has no EngineRouting", event.sequence,
                 event.type);
}

void Engine::apply_control(AccountId account_id, Sequence sequence) {
  stamps_.on_control(accounts_.get_control(get_account_index(account_id)), sequence);
}

void Engine::break_trade(const BreakOrder& order) {
  for (const BreakOrder::Party party : {order.buyer, order.seller}) {
    // A match of an earlier generation has not added the account.
    exposure_watches_.record_break(accounts_.read_account(get_account_index(party.account_id)));
  }
  breaker_.break_trade(order, command_time_.wall);
  if (rule_version_ >= RuleVersion::kRelease041) {
    last_trades_.mark_break(order.instrument_id);
  }
}

void Engine::check_after_break(AccountId account_id, BreakCancel cancel) {
  using enum BreakCancel::Step;
  const AccountIndex index = get_account_index(account_id);
  if (cancel.step >= kStartWatch) {
    const EngineAccount& account = accounts_.read_account(index);
    if (cancel.step == kStartWatch) {
      exposure_watches_.start_watch(account, cancel.event_sequence);
    }
    const auto counters = exposure_watches_.get_lowest_counters(account, cancel.event_sequence);
    channels_.send_message(make_sequencer_node(), UsageReport{.account_id = account_id,
                                                              .sequence = cancel.event_sequence,
                                                              .buy_counter = counters[1],
                                                              .sell_counter = counters[0]});
    if (cancel.step != kFinishWatch) {
      return;
    }
    cancel.step = kKeep;
  }
  if (cancel.instrument_id == kNoInstrument &&
      exposure_watches_.finish_watch(account_id, cancel.event_sequence, cancel.is_buy)) {
    cancel.step = kKeep;
  }
  canceler_.cancel_after_break(index, cancel);
  steps_.add_action([this, sequence = cancel.sequence] {
    unfinished_work_.add_desk_cancel(sequence);
    unfinished_work_.report_finished_commands();
  });
}

void Engine::report_usage(const StreamEvent& event) {
  const AccountTotals totals = get_account_totals(event.account_id);
  channels_.send_message(make_sequencer_node(), UsageReport{.account_id = event.account_id,
                                                            .sequence = event.sequence,
                                                            .buy_counter = totals.buy_counter,
                                                            .sell_counter = totals.sell_counter});
}

void Engine::on_command(const FirmControl& control) {
  for (const AccountId account_id : control.get_account_ids()) {
    apply_control(account_id, control.sequence);
    if (const AccountIndex index = get_account_index(account_id);
        control.cancels_orders && orders_.get_account_orders(index).count > 0) {
      canceler_.cancel_orders(index, {}, CancelReason::kSupervisory);
    }
  }
}

void Engine::on_command(const EngineCommand& command) {
  const StreamEvent& event = command.event;
  prepare_command(event);
  steps_.add_action([this, event] { apply_event(event); });
  // A command without a sequence only repeats reference data, after an upgrade.
  if (event.sequence != Sequence{}) {
    steps_.add_action([this, sequence = event.sequence, scope = find_trading_scope(event)] {
      if (scope && rule_version_ >= RuleVersion::kRelease041) {
        unfinished_work_.add_instrument_command(sequence, *scope);
      }
      unconfirmed_commands_.sequence = sequence;
      complete_commands();
    });
  }
}

void Engine::prepare_command(const StreamEvent& event) {
  const bool has_041_rules = rule_version_ >= RuleVersion::kRelease041;
  const bool has_scope = find_trading_scope(event).has_value();
  const bool is_set_change = event.type == EventType::kEngineSetChanged;
  // The end of a close ends every call, so it precedes a call for the next day.
  if (event.type == EventType::kMarketChanged || (has_scope && unconfirmed_commands_.has_close) ||
      ((has_scope || is_set_change) && !has_041_rules)) {
    jobs_.finish_all_jobs();
  } else if (is_set_change) {
    jobs_.finish_jobs(accounts_.find_index(event.get_body<EngineSetChange>().account_id));
  } else if (const AccountIndex index = accounts_.find_index(event.account_id);
             reports_usage(event, rule_version_) && index != kNoAccountIndex) {
    jobs_.settle_account(index);
    if (jobs_.has_cancels(index)) {
      jobs_.finish_jobs(index);
    }
  }
  jobs_.start_instrument_command();
  // Commands are confirmed in order, and a kill must not wait behind a halt or a paged cancel.
  const bool is_kill =
      event.type == EventType::kAccountKilled || event.type == EventType::kFirmChanged;
  if (is_kill && awaits_halted_cross()) {
    auctioneer_.finish_crosses({});
  }
  if ((is_kill || has_scope) && unconfirmed_commands_.sequence != Sequence{} && has_041_rules) {
    unconfirmed_commands_.has_queued_kill = true;
  }
}

void Engine::complete_commands() {
  const bool must_wait = jobs_.has_desk_cancels() || awaits_halted_cross();
  unfinished_work_.report_finished_commands();
  if (must_wait) {
    return;
  }
  const UnconfirmedCommands commands = std::exchange(unconfirmed_commands_, {});
  if (commands.has_close) {
    orders_.clear_slots();
    auctioneer_.close_day();
    feed_.write_system_event(itch::SystemCode::kSystemClose);
  }
  if (commands.sequence != Sequence{}) {
    channels_.send_message(make_sequencer_node(), CommandApplied{.sequence = commands.sequence});
  }
}

bool Engine::changes_band(const Instrument& instrument) const {
  return to_underlying(instrument.id) < market_.get_instruments().size() &&
         market_.get_rules(instrument.id).get_band() !=
             PriceRange{instrument.lower_band, instrument.upper_band};
}

void Engine::on_command(const InstrumentHandover& handover) {
  if (handover.instrument.engine_id != engine_id_) {
    market_.remove_instrument(handover.instrument.id);
    statuses_.remove_instrument(handover.instrument.id);
    return feed_.remove_instrument(handover.instrument.id);
  }
  set_instrument(handover.instrument, /*is_moved_here=*/true);
  last_trades_.adopt_price(handover.instrument.id, handover.last_price);
  statuses_.restore_status(handover.status);
}

void Engine::change_instrument(const PhasedListing& instrument) {
  if (instrument.is_delisted()) {
    auctioneer_.close_instrument(instrument.id);
    feed_.delist_instrument(instrument.id);
    return set_instrument(instrument);
  }
  const bool is_band_changed = changes_band(instrument);
  set_instrument(instrument);
  const auto cancel_outside_band = [&](CancelReason reason) {
    jobs_.cancel_instrument_orders(instrument.id,
                                   {.kind = InstrumentJobs::Job::Kind::kOutsideBand,
                                    .reason = reason,
                                    .band = {instrument.lower_band, instrument.upper_band}});
  };
  if (rule_version_ < RuleVersion::kRelease040) {
    return cancel_outside_band(CancelReason::kReservePrice);
  }
  feed_.list_instrument(instrument.id, instrument.symbol);
  if (rule_version_ >= RuleVersion::kRelease041) {
    auctioneer_.apply_listing_phase(instrument);
  }
  auctioneer_.refresh_instrument(instrument.id);
  if (!feed_.has_session()) {
    start_feed_session();
  }
  if (is_band_changed) {
    auctioneer_.on_band_changed(instrument.id);
    cancel_outside_band(CancelReason::kPriceBand);
  }
}

void Engine::set_instrument(const Instrument& instrument, bool is_moved_here) {
  market_.set_instrument(instrument.id,
                         {.tick_size = instrument.is_delisted() ? Price{} : instrument.tick_size,
                          .lower_band = instrument.lower_band,
                          .upper_band = instrument.upper_band,
                          .is_halted = instrument.is_halted,
                          .is_moved_here = is_moved_here});
  orders_.add_instrument(instrument.id, instrument.tick_size);
}

void Engine::set_market(const MarketState& market, Sequence sequence) {
  const bool was_open = market_.is_open();
  // A state without a sequence only repeats the current day's, after an upgrade.
  const bool is_new_day = sequence != Sequence{} && market.day_number != market_.get_day_number();
  market_.set_market(market);
  update_trade_day();
  if (market.day_number != feed_.get_next_position().day_number) {
    start_feed_session();
  } else if (market_.is_open() != was_open) {
    feed_.write_system_event(was_open ? itch::SystemCode::kMarketClose
                                      : itch::SystemCode::kMarketOpen);
  }
  // An added engine can have started with an open genesis.
  if (market_.is_open() && (!was_open || rule_version_ >= RuleVersion::kRelease041)) {
    stamps_.on_market_open(sequence);
  }
  if (market_.is_open() &&
      (!was_open || (is_new_day && rule_version_ >= RuleVersion::kRelease041))) {
    start_day();
  } else if (!market_.is_open() && was_open) {
    close_day();
  }
}

void Engine::start_day() {
  auctioneer_.start_day();
  steps_.add_step([this, index = AccountIndex{0}]() mutable {
    if (index == accounts_.get_account_count()) {
      return true;
    }
    accounts_.start_day(index++);
    return false;
  });
}

void Engine::close_day() {
  canceler_.cancel_accounts([](AccountIndex) { return true; }, CancelReason::kExpired);
  steps_.add_action([this] {
    unconfirmed_commands_.has_close = true;
    if (!auctioneer_.is_empty()) {
      jobs_.finish_all_jobs();  // No call may outlast the day.
    }
    complete_commands();
  });
}

[[gnu::noinline]] void Engine::start_feed_session() {
  if (rule_version_ < RuleVersion::kRelease040 || market_.get_day_number() == 0) {
    return;
  }
  const std::vector<InstrumentRules>& instruments = market_.get_instruments();
  if (!feed_.has_session()) {
    // The newest instruments are the unknown ones.
    for (auto index = static_cast<std::uint16_t>(instruments.size()); index-- > 0;) {
      if (instruments[index].tick_size != Price{} && !feed_.is_known(InstrumentId{index})) {
        return;
      }
    }
    for (std::size_t index = 0; index < instruments.size(); ++index) {
      statuses_.publish_feed_state(static_cast<InstrumentId>(index));
    }
  }
  std::vector<const Order*> orders = list_displayed_orders();
  std::ranges::sort(orders, {}, &Order::order_reference);
  feed_.start_session(market_.get_day_number(), orders);
  feed_.write_system_event(itch::SystemCode::kSystemOpen);
  if (market_.is_open()) {
    feed_.write_system_event(itch::SystemCode::kMarketOpen);
  }
}

void Engine::update_trade_day() {
  last_trades_.set_day_number(rule_version_ >= RuleVersion::kRelease040 ? market_.get_day_number()
                                                                        : 0);
}

}  // namespace kestrel
