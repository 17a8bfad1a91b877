#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/hana/functional/overload.hpp>

#include "core/version_state.h"
#include "gateway/queries/exposure_queries.h"
#include "wire/message_routes.h"

namespace kestrel {
namespace {

using gateway::AccountState;
using gateway::EngineLink;

constexpr Duration kPeriodicTaskInterval = 5ms;
// While nothing waits for the periodic tasks, they wake a sleeping gateway this much later.
constexpr Duration kIdleTaskDelay = 45ms;
// Orders wait for a slice of a scan of the accounts. Each slice of comparisons costs datagrams.
constexpr Duration kUsageSliceInterval = 250us;
constexpr Duration kComparisonSliceInterval = 1ms;
// Held requests are checked for timeouts at this interval, in slices of this many accounts.
constexpr Duration kHoldTimerInterval = 50us;
constexpr std::size_t kHoldTimerAccountCount = 16;
constexpr Duration kIsolationCheckInterval = 500ms;  // Each check visits every account.

std::vector<EngineLink> make_engine_links(const NodeContext& node, const ClockReading& now,
                                          gateway::LabelTable& labels) {
  std::vector<EngineLink> engines;
  engines.reserve(node.config.engine_count);
  for (std::size_t index = 0; index < node.config.engine_count; ++index) {
    engines.emplace_back(node, now, static_cast<EngineId>(index), labels);
  }
  return engines;
}

}  // namespace

Gateway::Gateway(const NodeContext& node, ConnectionTransport& connection_transport)
    : node_{node},
      stream_{node, *this},
      sequencer_{node, make_sequencer_node()},
      engines_{make_engine_links(node, now_, labels_)},
      context_{node.config.gateway,
               stream_.get_reference_data(),
               gaps_,
               now_,
               engines_,
               {node.metrics},
               gateway::MarketDay{stream_, node.genesis}},
      accounts_{context_, node.genesis.accounts},
      ownership_{node, context_, accounts_, sequencer_, stream_},
      reconciler_{context_, accounts_, stream_, ownership_},
      queries_{context_, stream_},
      order_id_lookups_{context_, sequencer_, stream_, queries_},
      withdrawals_{context_, accounts_, sequencer_, ownership_},
      health_{node_, sequencer_, engines_},
      server_{node, now_, stream_, context_.day, health_, connection_transport, *this},
      risk_check_timer_{node.metrics, OrderStage::kRiskCheck},
      channel_reset_count_{node.metrics.add_counter("gateway_channel_resets_total",
                                                    "Channels that a replica group closed")},
      account_count_{node.metrics.add_gauge("gateway_accounts", "Accounts owned or logging in")},
      gap_flag_{node.metrics.add_gauge("gateway_stream_gap",
                                       "1 while orders wait for the trade stream, else 0")} {
  accounts_.set_reject_log(get_rejects());
}

void Gateway::on_datagram(const Datagram& datagram, ClockReading now) {
  accounts_.flush_requests();
  set_time(now);
  if (datagram.kind == MessageKind::kChannel) {
    health_.on_group_datagram();
    if (datagram.source.role == Role::kEngine && datagram.source.index < engines_.size()) {
      on_engine_datagram(static_cast<EngineId>(datagram.source.index), datagram);
    } else if (datagram.source.role == Role::kSequencer) {
      on_sequencer_datagram(datagram);
    }
  } else if (datagram.kind == MessageKind::kExposureRequest) [[unlikely]] {
    gateway::answer_exposure_request(datagram, accounts_, engines_, gaps_,
                                     health_.find_unavailable_state() == nullptr, node_.transport);
  } else if (datagram.kind == MessageKind::kExposureReply) [[unlikely]] {
    health_.on_peer_reply(datagram, now.monotonic);
  } else {
    if (datagram.kind == MessageKind::kSnapshotReply) [[unlikely]] {
      health_.on_snapshot_reply(datagram, now.monotonic);
    }
    stream_.on_datagram(datagram, now.monotonic);
    update_stream_status();
  }
}

void Gateway::on_poll(ClockReading now) {
  // Orders go out before anything else, because accept latency ends at the engine.
  set_time(now);
  accounts_.flush_requests();
  risk_check_timer_.finish_batch(now.wall);
  flush_engines();
  accounts_.flush_responses();

  stream_.on_poll(now.monotonic);
  update_stream_status();
  server_.decide_logins();
  accounts_.drain_changed([this](Account& account) { on_account_changed(account); });
  if (accounts_.has_holding_accounts() && now.monotonic >= hold_timer_deadline_) {
    const auto slice_count = (now.monotonic - hold_timer_deadline_) / kHoldTimerInterval + 1;
    hold_timer_deadline_ = now.monotonic + kHoldTimerInterval;
    accounts_.retry_holding_accounts(std::min<std::size_t>(slice_count, 32) *
                                     kHoldTimerAccountCount);
  }
  server_.run_timers();
  if (now.monotonic >= periodic_task_time_) [[unlikely]] {
    run_periodic_tasks();
  }
  if (now.monotonic - usage_slice_time_ >= kUsageSliceInterval) [[unlikely]] {
    scan_accounts();
  }
}

void Gateway::on_flush(ClockReading /*now*/) {
  flush_engines();
  server_.flush_sessions();
  sequencer_.on_poll(now_);
}

bool Gateway::has_deferred_work() const {
  const auto has_deferred_sends = [](const EngineLink& engine) {
    return engine.get_channel().has_deferred_work();
  };
  return server_.has_deferred_work() || accounts_.has_changed_accounts() ||
         sequencer_.has_deferred_work() || stream_.has_deferred_work() ||
         std::ranges::any_of(engines_, has_deferred_sends);
}

MonotonicTime Gateway::get_next_deadline(MonotonicTime now) const {
  const bool has_timers = server_.has_paused_connections() || ownership_.has_timers() ||
                          order_id_lookups_.has_timers() || withdrawals_.has_waiting_requests() ||
                          !has_started_;
  MonotonicTime deadline = std::min({periodic_task_time_ + (has_timers ? 0ms : kIdleTaskDelay),
                                     server_.get_next_deadline(), stream_.get_next_deadline(now),
                                     sequencer_.get_next_deadline()});
  for (const EngineLink& engine : engines_) {
    deadline = std::min(deadline, engine.get_channel().get_next_deadline());
  }
  return accounts_.has_holding_accounts() ? std::min(deadline, now + 1ms) : deadline;
}

void Gateway::on_connect(ConnectionId connection_id, ClockReading now) {
  set_time(now);
  server_.on_connect(connection_id);
}

void Gateway::on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) {
  set_time(now);
  risk_check_timer_.add_item(now.wall, bytes.size());
  server_.on_data(connection_id, bytes);
}

void Gateway::on_writable(ConnectionId connection_id) { server_.on_writable(connection_id); }

void Gateway::on_disconnect(ConnectionId connection_id, ClockReading now) {
  set_time(now);
  server_.on_disconnect(connection_id);
}

void Gateway::set_draining(bool is_draining) {
  spdlog::info(is_draining ? "draining" : "accepting logins");
  sessions_.set_draining(is_draining);
  publish_status();
}

gateway::Account& Gateway::open_account(AccountId account_id, gateway::Client& client,
                                        std::uint8_t account_index, bool cancel_on_disconnect,
                                        const gateway::LoginTerms& terms) {
  renew_stamps();  // Its restated orders can be canceled before its ledger is loaded.
  Account& account =
      ownership_.request_account(account_id, client, account_index, cancel_on_disconnect, terms);
  labels_.erase_labels(&account.get_orders());
  return account;
}

void Gateway::close_account(Account& account) {
  accounts_.flush_requests();
  queries_.discard_queries(account);
  order_id_lookups_.cancel_lookup(account);
  ownership_.release_account(account);
}

void Gateway::submit_request(Account& account, const gateway::ClientRequest& request) {
  accounts_.add_request(account, request);
}

void Gateway::submit_label(const Account& account, const OrderLabel& label) {
  if (node_.versions->get_active_version() >= RuleVersion::kRelease040) {
    accounts_.flush_requests();  // An earlier Cancel of the order must not take it.
    labels_.add_label(&account.get_orders(), label, now_.monotonic);
  }
}

void Gateway::submit_query(Account& account, gateway::Client& client,
                           const ouch::AccountQuery& query) {
  accounts_.flush_requests();
  queries_.submit_query(account, client, query);
  accounts_.mark_changed(account);
}

void Gateway::replay_day(Account& account, gateway::Client& client, bool has_restated_query) {
  if (context_.day.lacks_inherited_order_ids()) {
    account.await_executed_order_id();
  } else if (has_restated_query) {
    return;
  }
  queries_.replay_day(account, client, has_restated_query);
  if (account.get_state() == AccountState::kMoved) {
    order_id_lookups_.start_lookup(account);
  }
}

void Gateway::apply_executed_order_id(Account& account) {
  if (account.awaits_executed_order_id()) [[unlikely]] {
    if (const auto order_id = queries_.find_executed_order_id(account)) {
      account.set_executed_order_id(*order_id);
    }
  }
}

bool Gateway::is_new_request(const Account& account, const gateway::ClientRequest& request) const {
  std::optional<EngineId> engine_id;
  if (request.type == gateway::RequestType::kEnter) {
    const Instrument* const instrument = context_.reference_data.find_instrument(request.symbol);
    engine_id = instrument != nullptr ? std::optional{instrument->engine_id} : std::nullopt;
  } else if (const auto* const original =
                 account.get_orders().find_order(request.original_order_id)) {
    engine_id = original->engine_id;
  }
  if (!engine_id || account.awaits_executed_order_id()) {
    return false;
  }
  const FenceReply& reply = account.get_first_fence_replies()[to_underlying(*engine_id)];
  return reply.epoch != Epoch{} && request.order_id > reply.highest_order_id &&
         reply.day_number == context_.day.get_number();
}

bool Gateway::is_window_exceeded(const gateway::PendingCounts& counts) const {
  for (std::size_t index = 0; index < engines_.size(); ++index) {
    if (engines_[index].get_window().is_exceeded(counts.by_engine[index], now_.monotonic)) {
      return true;
    }
  }
  return gateway::RequestWindow::is_hold_window_exceeded(counts, accounts_.get_hold_totals(),
                                                         now_.monotonic);
}

bool Gateway::has_unanswered_requests(const Account& account) {
  accounts_.flush_requests();
  return account.has_unanswered_requests();
}

void Gateway::reject_held_requests(Account& account) {
  accounts_.flush_requests();
  account.abandon_held_orders();
}

void Gateway::cancel_all_orders(Account& account) {
  accounts_.flush_requests();
  ownership_.cancel_all_orders(account);
}

// Continues whatever waits for `account`.
void Gateway::on_account_changed(Account& account) {
  if (account.is_epoch_stale()) {
    ownership_.reacquire_account(account);  // The reply distinguishes a kill from a move.
  }
  apply_executed_order_id(account);
  accounts_.retry_requests(account);
  const bool has_queries = queries_.answer_queries(account);
  load_positions(account);
  if (const gateway::ReportSink* const sink = account.get_client().sink;
      sink != nullptr && sink->get_day().is_start_due()) [[unlikely]] {
    account.get_client().send_report({.type = gateway::ReportType::kChanged});
  }
  if (account.get_state() == AccountState::kKilled) {
    ownership_.schedule_kill_probe(account, has_queries || account.has_held_requests());
  } else if (account.get_state() == AccountState::kMoved && account.get_client().sink != nullptr &&
             !account.get_orders().has_pending_requests()) {
    account.get_client().send_report({.type = gateway::ReportType::kMoved});
    order_id_lookups_.start_lookup(account);
  }
}

void Gateway::load_positions(Account& account) {
  if (queries_.needs_positions(account)) {
    account.request_positions();
  }
  if (gateway::DayPositions* const positions = account.find_positions();
      positions != nullptr && positions->get_state() == gateway::DayPositions::State::kUnloaded) {
    positions->start_load(stream_, account.get_ledger(),
                          [this, &account] { accounts_.mark_changed(account); });
  }
}

void Gateway::on_engine_datagram(EngineId engine_id, const Datagram& datagram) {
  auto delivery = context_.get_engine(engine_id).on_datagram(datagram, now_.monotonic);
  if (delivery.is_reset) [[unlikely]] {
    spdlog::warn("engine {} reset its channel", to_underlying(engine_id));
    channel_reset_count_.add();
    accounts_.flush_responses();
    accounts_.visit_all([&](Account& account) {
      if (account.get_client().sink != nullptr && account.on_engine_reset(engine_id)) {
        ownership_.reacquire_account(account);  // A killed account's next probe fences it.
      }
    });
    sessions_.end_aborted_sessions();  // Their orders may not match the engine's next response.
    withdrawals_.on_engine_reset(engine_id);
    order_id_lookups_.on_engine_reset();
  }
  accounts_.on_engine_messages(engine_id, delivery);
}

void Gateway::on_sequencer_datagram(const Datagram& datagram) {
  accounts_.flush_responses();
  auto delivery = sequencer_.on_datagram(datagram, now_.monotonic);
  if (delivery.is_reset) {
    spdlog::warn("the sequencer reset its channel");
    channel_reset_count_.add();
    grant_scope_ = {};
    withdrawals_.on_sequencer_reset();
    ownership_.on_sequencer_reset();
    order_id_lookups_.on_sequencer_reset();
  }
  const auto handlers = boost::hana::overload(
      [this](const EngineScope& scope) { grant_scope_.header = scope; },
      [this](const FinalCounters& counters) { grant_scope_.counters.push_back(counters); },
      [this](const AcquireReply& reply) {
        const gateway::GrantScope scope = std::exchange(grant_scope_, {});
        ownership_.on_acquire_reply(reply, scope);
        order_id_lookups_.on_acquire_reply(reply, scope.header);
      },
      [this](const ConditionalLoginReply& reply) {
        context_.day.on_day_age(reply.day_age, now_.monotonic);
        ownership_.on_login_reply(reply, std::exchange(grant_scope_, {}));
      },
      [this](const WithdrawalRequest& request) { withdrawals_.on_request(request); },
      [this](const AdminReply& reply) { withdrawals_.on_reply(reply); },
      [](const TokenAcquireReply&) {});  // Only an earlier release's log produces it.
  for (Bytes message = consume_message(delivery.messages); !message.empty();
       message = consume_message(delivery.messages)) {
    SequencerToGateway::visit_message(message, handlers);
  }
}

void Gateway::on_events(EventSpan events) {
  if (events.front().type != EventType::kTradeReport) [[unlikely]] {
    on_control_event(events.front());
    renew_stamps();
    return;
  }
  for (const StreamEvent& event : events) {
    if (const Account* const account = accounts_.find_current(event.account_id)) {
      account->prefetch_ledger();
    }
  }
  for (const StreamEvent& event : events) {
    apply_account_event(event);
  }
}

inline void Gateway::apply_account_event(const StreamEvent& event) {
  Account* const account = accounts_.find_current(event.account_id);
  if (account != nullptr && !account->apply_event(event)) [[unlikely]] {
    reconciler_.on_mismatch(*account, event.previous_sequence);
  }
}

void Gateway::on_control_event(const StreamEvent& event) {
  accounts_.flush_responses();
  if (event.account_id == kNoAccount) {
    if (event.type == EventType::kMarketChanged) {
      on_market_changed(event);
    } else if (event.type == EventType::kCredentialChanged) {
      sessions_.on_credential_changed(event);
    } else if (event.type == EventType::kPositionLimitSet) {
      on_position_limit_set(event.get_body<PositionLimit>());
    } else if (event.type == EventType::kEngineSetChanged) {
      on_engine_set_changed(event.get_body<EngineSetChange>().account_id);
    } else {
      sessions_.on_reference_event(event);
    }
    return;
  }
  Account* const account = accounts_.find_current(event.account_id);
  if (account == nullptr) {
    return;
  }
  const bool was_gross =
      account->get_state() == AccountState::kActive && !account->get_ledger().is_net();
  apply_account_event(event);
  if (event.type == EventType::kEpochGranted || event.type == EventType::kAccountKilled) {
    ownership_.on_epoch_event(*account, event);
  } else if (event.type == EventType::kTradeBroken &&
             account->get_state() == AccountState::kActive) {
    account->apply_break(event.get_body<TradeBreak>());
    accounts_.mark_changed(*account);
  } else if (event.type == EventType::kTradeBroken) {
    ownership_.reacquire_account(*account);  // The fence replies have each side's counter.
  } else if (was_gross && account->get_ledger().is_net() &&
             account->get_state() == AccountState::kActive) {
    account->on_net_mode_set();
  }
}

void Gateway::on_position_limit_set(const PositionLimit& limit) {
  Account* const account = accounts_.find_current(limit.account_id);
  if (account != nullptr && !limit.is_removal() && account->lacks_position_check()) {
    account->request_renewal();
  }
}

void Gateway::on_engine_set_changed(AccountId account_id) {
  Account* const account = accounts_.find_current(account_id);
  if (account != nullptr && account->is_epoch_void()) {
    ownership_.reacquire_account(*account);
  }
}

// Sessions are last, because the start of day waits for the orders that start_day marks.
void Gateway::on_market_changed(const StreamEvent& event) {
  context_.day.on_market_changed(event.sequence, now_.monotonic);
  for (EngineLink& engine : engines_) {
    engine.confirm_day(context_.day.get_number());
  }
  accounts_.visit_all([this](Account& account) {
    account.start_day(context_.day.get_number());
    accounts_.mark_changed(account);
  });
  sessions_.on_market_changed(event);
}

void Gateway::on_stream_reset() {
  sessions_.on_stream_reset();
  on_stream_joined();
}

// P1: a fence can precede a skipped break. A withdrawal acquires its account also before the first
// join.
void Gateway::on_stream_joined() {
  context_.day.record_close(now_.monotonic);
  accounts_.visit_current([this](Account& account) { ownership_.reacquire_account(account); });
}

void Gateway::on_ledger_loaded(const AccountLedger& ledger) {
  Account* const account = accounts_.find_current(ledger.account_id);
  KESTREL_ASSERT(account != nullptr, "the load of account {} was not canceled", ledger.account_id);
  if (account->has_ledger()) {
    reconciler_.compare_ledger(*account, ledger);
  } else {
    ownership_.on_ledger_loaded(*account, ledger);
    renew_stamps();
  }
}

void Gateway::on_execution_page(std::uint64_t tag, AccountId account_id, EventSpan reports,
                                std::span<const Epoch> epochs, ReplayStatus status,
                                Sequence day_start) {
  order_id_lookups_.on_execution_page(tag, reports, status);
  if (Account* const account = accounts_.find_current(account_id)) {
    queries_.on_execution_page(*account, tag, reports, epochs, status, day_start);
    apply_executed_order_id(*account);
    accounts_.mark_changed(*account);
  }
}

inline void Gateway::set_time(ClockReading now) {
  if (now.monotonic != now_.monotonic) {
    now_ = now;
    update_stream_status();  // Silence is a gap too.
  }
}

void Gateway::update_stream_status() {
  gaps_.update_status({stream_.get_applied_sequence(), stream_.get_known_sequence(),
                       stream_.is_live(now_.monotonic)},
                      now_.monotonic, [this] {
                        accounts_.retry_holding_accounts();
                        withdrawals_.decide_requests();
                      });
}

// Engines refuse an order whose stamp precedes its account's newest control or the market open.
void Gateway::renew_stamps() {
  for (EngineLink& engine : engines_) {
    engine.set_stamp_sequence(stream_.get_applied_sequence());
  }
}

void Gateway::flush_engines() {
  for (EngineLink& engine : engines_) {
    engine.flush(now_);
  }
}

void Gateway::run_periodic_tasks() {
  periodic_task_time_ = now_.monotonic + kPeriodicTaskInterval;
  health_.run_timers(now_.monotonic);
  server_.sample_accept_queue();
  check_isolation();
  ownership_.run_timers();
  accounts_.drain_order_id_replies(
      [this](const OrderIdReply& reply) { order_id_lookups_.on_engine_reply(reply); });
  order_id_lookups_.run_timers();
  labels_.expire_labels(now_.monotonic);
  withdrawals_.decide_requests();
  publish_status();
}

// A session stays while it has all the groups that it needs, which an engine set can change.
void Gateway::check_isolation() {
  const bool is_isolated = health_.is_isolated();
  sessions_.set_isolated(is_isolated);
  if (!is_isolated) {
    return isolation_check_time_.reset();
  }
  if (now_.monotonic < isolation_check_time_) {
    return;
  }
  if (!std::exchange(isolation_check_time_, now_.monotonic + kIsolationCheckInterval)) {
    spdlog::warn("this gateway is isolated");
  }
  const auto missing_engines = health_.find_missing_engines();
  if (!missing_engines) {
    return sessions_.abort_sessions();
  }
  accounts_.visit_current([&](const Account& account) {
    if (account.get_client().sink != nullptr &&
        (account.get_scope_engines() & *missing_engines).any()) {
      account.get_client().send_report({.type = gateway::ReportType::kAborted});
    }
  });
  sessions_.end_aborted_sessions();
}

// A slice is proportional to the time since the previous one, so a sleeping gateway keeps up.
void Gateway::scan_accounts() {
  const auto start_slice = [this](MonotonicTime& slice_time) {
    return std::min(now_.monotonic - std::exchange(slice_time, now_.monotonic),
                    kPeriodicTaskInterval + kIdleTaskDelay);
  };
  usage_monitor_.visit_accounts(start_slice(usage_slice_time_));
  if (now_.monotonic - comparison_slice_time_ >= kComparisonSliceInterval) {
    reconciler_.start_comparisons(start_slice(comparison_slice_time_));
  }
}

void Gateway::publish_status() {
  const auto gap_start_time = gaps_.get_gap_start_time();
  const auto is_open = [](const EngineLink& engine) { return engine.get_channel().is_open(); };
  account_count_.set(accounts_.get_current_count());
  gap_flag_.set(gap_start_time ? 1 : 0);
  Metrics& metrics = node_.metrics;
  has_started_ = has_started_ || (stream_.is_ready() && sequencer_.is_open() &&
                                  std::ranges::all_of(engines_, is_open));
  if (health_.is_isolated()) {
    metrics.set_state("isolated", false);
  } else if (stream_.get_error()) {
    metrics.set_state("failed", false);
  } else if (!has_started_) {
    metrics.set_state("starting", false);
  } else if (const char* const state = health_.find_unavailable_state()) {
    metrics.set_state(state, false);
  } else if (gap_start_time && now_.monotonic >= *gap_start_time + context_.config.gap_timeout) {
    metrics.set_state("stream-gap", false);
  } else if (sessions_.is_draining()) {
    metrics.set_state(sessions_.has_sessions() ? "draining" : "drained", true);
  } else {
    metrics.set_state("ready", true);
  }
}

}  // namespace kestrel
