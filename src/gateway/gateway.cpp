#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <concepts>

#include "gateway/exposure_queries.h"

namespace kestrel {
namespace {

using gateway::Account;
using gateway::Session;
using gateway::SessionState;

constexpr Duration kPeriodicTaskInterval = 5ms;

bool is_stale_epoch_reject(const OrderResponse& response) {
  return response.outcome == Outcome::kRejected &&
         response.code == to_underlying(RejectReason::kStaleEpoch);
}

}  // namespace

Gateway::Gateway(const NodeContext& context, ConnectionTransport& connection_transport)
    : context_{context},
      stream_{context, *this},
      cancels_{context_},
      router_{context_, stream_.get_reference_data(), cancels_},
      holds_{context_, router_, cancels_},
      reporter_{context_, stream_.get_reference_data(), cancels_},
      ownership_{context_, stream_, holds_, cancels_},
      ledgers_{context_, stream_, ownership_},
      queries_{context_, stream_},
      withdrawals_{context_, ownership_},
      dispatcher_{context_, stream_.get_reference_data(), ownership_, holds_, cancels_, queries_},
      sessions_{context_, stream_.get_reference_data(), connection_transport, dispatcher_},
      channel_reset_count_{context.metrics.add_counter("gateway_channel_resets_total",
                                                       "Channels that a replica group closed")},
      account_count_{context.metrics.add_gauge("gateway_accounts", "Accounts owned or logging in")},
      gap_flag_{context.metrics.add_gauge("gateway_stream_gap",
                                          "1 while orders wait for the trade stream, else 0")} {}

void Gateway::on_datagram(const Datagram& datagram, ClockReading now) {
  set_time(now);
  if (datagram.kind == MessageKind::kChannel) {
    isolation_.on_group_datagram();
  }
  if (datagram.kind == MessageKind::kExposureRequest) [[unlikely]] {
    gateway::answer_exposure_request(context_, datagram);
  } else if (datagram.kind != MessageKind::kChannel) {
    stream_.on_datagram(datagram, now.monotonic);
    update_stream_status();
  } else if (datagram.source.role == Role::kSequencer) {
    on_sequencer_datagram(datagram);
  } else if (datagram.source.role == Role::kEngine &&
             datagram.source.index < context_.engine_channels.size()) {
    on_engine_datagram(static_cast<EngineId>(datagram.source.index), datagram);
  }
}

void Gateway::on_poll(ClockReading now) {
  set_time(now);
  context_.accounts.drain_changed(
      [this](Account& account) { dispatcher_.on_account_changed(account); });
  risk_check_timer_.finish_batch(now.wall);
  // Orders go out before anything else, because accept latency ends at the engine.
  for (ChannelClient& channel : context_.engine_channels) {
    channel.on_poll(now);
  }
  write_reports();

  stream_.on_poll(now.monotonic);
  update_stream_status();
  holds_.run_timers();
  if (now.monotonic >= periodic_task_time_) {
    run_periodic_tasks();
  }
  context_.sequencer_channel.on_poll(now);
}

void Gateway::write_reports() {
  const std::size_t write_count = write_schedule_.take_write_count(context_.now.monotonic);
  sessions_.run_timers(write_count);
  gateway::EngineSet busy_engines;
  for (std::size_t index = 0; index < context_.engine_channels.size(); ++index) {
    busy_engines[index] = context_.engine_channels[index].get_unconfirmed_bytes() > 0;
  }
  if (write_schedule_.try_release(busy_engines, context_.now.monotonic)) {
    sessions_.release_sessions();
  }
  sessions_.flush_sessions(write_count);
}

void Gateway::on_connect(ConnectionId connection_id, ClockReading now) {
  set_time(now);
  sessions_.on_connect(connection_id);
}

void Gateway::on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) {
  set_time(now);
  risk_check_timer_.add_item(now.wall, bytes.size());
  sessions_.on_data(connection_id, bytes);
}

void Gateway::on_writable(ConnectionId connection_id) { sessions_.on_writable(connection_id); }

void Gateway::on_disconnect(ConnectionId connection_id, ClockReading now) {
  set_time(now);
  sessions_.on_disconnect(connection_id);
}

void Gateway::set_draining(bool is_draining) {
  spdlog::info(is_draining ? "draining" : "accepting logins");
  sessions_.set_draining(is_draining);
  publish_status();
}

void Gateway::on_engine_datagram(EngineId engine_id, const Datagram& datagram) {
  ChannelClient& channel = context_.engine_channels[to_underlying(engine_id)];
  ChannelClient::Delivery delivery = channel.on_datagram(datagram, context_.now.monotonic);
  if (delivery.is_reset) [[unlikely]] {
    on_engine_reset(engine_id);
  }
  if (!delivery.messages.empty()) {
    write_schedule_.on_responses(engine_id, context_.now.monotonic);
  }

  for (std::size_t index = 0; !delivery.messages.empty(); ++index) {
    if (index % kPrefetchBatchSize == 0) {
      reporter_.prefetch_responses(delivery.messages);
    }
    const Bytes message = consume_message(delivery.messages);
    reporter_.set_commit_time(delivery.commit_times.get_commit_time(message));
    const MessageType type = get_message_type(message);
    if (type == MessageType::kOrderResponse) [[likely]] {
      dispatch_engine_message<OrderResponse>(engine_id, message);
    } else if (type == MessageType::kOpenOrder) {
      dispatch_engine_message<OpenOrder>(engine_id, message);
    } else if (type == MessageType::kFenceReply) {
      dispatch_engine_message<FenceReply>(engine_id, message);
    }
  }
}

template <typename Message>
void Gateway::dispatch_engine_message(EngineId engine_id, Bytes bytes) {
  const auto message = load_value<Message>(bytes);
  Account* const account = context_.accounts.find_by_epoch(message.account_id, message.epoch);
  if (account == nullptr) [[unlikely]] {
    return;
  }
  if constexpr (std::same_as<Message, OpenOrder>) {
    reporter_.on_open_order(*account, engine_id, message);
  } else if constexpr (std::same_as<Message, FenceReply>) {
    ownership_.on_fence_reply(*account, engine_id, message);
  } else {
    reporter_.on_response(*account, engine_id, message);
    // The conditional acquire fails, and its status distinguishes a kill from a move.
    if (is_stale_epoch_reject(message) && message.epoch == account->epoch) [[unlikely]] {
      ownership_.reacquire_account(*account);
    }
  }
}

// Reports of any account may have been lost, and only a new session restates the orders.
void Gateway::on_engine_reset(EngineId engine_id) {
  spdlog::warn("engine {} reset its channel: closing every session", to_underlying(engine_id));
  channel_reset_count_.add();
  sessions_.abort_sessions();
  withdrawals_.release_accounts();
}

void Gateway::on_sequencer_datagram(const Datagram& datagram) {
  auto delivery = context_.sequencer_channel.on_datagram(datagram, context_.now.monotonic);
  if (delivery.is_reset) {
    on_sequencer_reset();
  }
  for (Bytes message = consume_message(delivery.messages); !message.empty();
       message = consume_message(delivery.messages)) {
    const MessageType type = get_message_type(message);
    if (type == MessageType::kAcquireReply) {
      ownership_.on_acquire_reply(load_value<AcquireReply>(message));
    } else if (type == MessageType::kWithdrawalRequest) {
      withdrawals_.on_request(load_value<WithdrawalRequest>(message));
    } else if (type == MessageType::kAdminReply) {
      withdrawals_.on_reply(load_value<AdminReply>(message));
    }
  }
}

void Gateway::on_sequencer_reset() {
  spdlog::warn("the sequencer reset its channel");
  channel_reset_count_.add();
  withdrawals_.on_sequencer_reset();
  for (const AccountId account_id : context_.accounts.get_current_ids()) {
    Account& account = *context_.accounts.find_current(account_id);
    if (account.acquire_tag != 0) {
      // The grant is in doubt, and a repeated request could take the account from a later owner.
      account.session->request_close(SessionState::kAborted);
    } else if (!account.reserved_withdrawals.empty()) {
      ownership_.reacquire_account(account);
    }
  }
}

void Gateway::on_events(EventSpan events) {
  context_.accounts.prefetch_ledgers(events);
  for (const StreamEvent& event : events) {
    if (event.account_id != kNoAccount) [[likely]] {
      ledgers_.on_account_event(event);
    } else {
      on_reference_event(event);
    }
  }
}

void Gateway::on_stream_reset() { ledgers_.on_stream_reset(); }

void Gateway::on_ledger_loaded(const AccountLedger& ledger) { ledgers_.on_ledger_loaded(ledger); }

void Gateway::on_executions_loaded(std::uint64_t tag, AccountId account_id,
                                   std::optional<EventSpan> reports) {
  Account* const account = context_.accounts.find_current(account_id);
  if (account != nullptr && account->execution_load_tag == tag) {
    queries_.on_executions_loaded(*account, reports);
  }
}

void Gateway::on_reference_event(const StreamEvent& event) {
  if (event.type == EventType::kCredentialChanged && !event.get_body<Credential>().is_enabled) {
    sessions_.visit_sessions([username = event.get_body<Credential>().username](Session& session) {
      if (session.username == username) {
        session.request_close(SessionState::kEnding);
      }
    });
  } else if (event.type == EventType::kMarketChanged &&
             event.get_body<MarketState>().phase != MarketPhase::kClosing) {
    const bool is_open = event.get_body<MarketState>().phase == MarketPhase::kOpen;
    const ouch::SystemEvent report{context_.get_timestamp(), is_open ? ouch::EventCode::kStartOfDay
                                                                     : ouch::EventCode::kEndOfDay};
    sessions_.visit_sessions([&](Session& session) { session.send_report(report); });
  }
}

void Gateway::set_time(ClockReading now) {
  context_.now = now;
  update_stream_status();  // Silence is a gap too.
}

void Gateway::update_stream_status() {
  context_.applied_sequence = stream_.get_applied_sequence();
  const auto gap_start_time =
      gap_tracker_.update_status({context_.applied_sequence, stream_.get_known_sequence(),
                                  stream_.is_live(context_.now.monotonic)},
                                 context_.now.monotonic);
  const auto old_start_time = std::exchange(context_.gap_start_time, gap_start_time);
  if (old_start_time && old_start_time != gap_start_time) [[unlikely]] {
    on_gap_repaired();
  }
  if (stream_.is_ready()) {
    sessions_.start_accepting_logins();
  }
}

void Gateway::on_gap_repaired() {
  context_.has_just_repaired_gap = true;
  holds_.retry_all_accounts();
  withdrawals_.decide_requests();
  context_.has_just_repaired_gap = false;
}

void Gateway::run_periodic_tasks() {
  periodic_task_time_ = context_.now.monotonic + kPeriodicTaskInterval;
  isolation_.advance_time(context_.now.monotonic);
  sessions_.set_isolated(isolation_.is_isolated());
  ownership_.probe_killed_accounts();
  cancels_.send_delayed_mass_cancels();
  withdrawals_.decide_requests();
  ledgers_.reconcile_accounts(kPeriodicTaskInterval);
  publish_status();
}

void Gateway::publish_status() {
  const auto& gap_start_time = context_.gap_start_time;
  account_count_.set(context_.accounts.get_current_count());
  gap_flag_.set(gap_start_time ? 1 : 0);
  Metrics& metrics = context_.node.metrics;
  if (isolation_.is_isolated()) {
    metrics.set_state("isolated", false);
  } else if (!stream_.is_ready() || !context_.sequencer_channel.is_open() ||
             !std::ranges::all_of(context_.engine_channels, &ChannelClient::is_open)) {
    metrics.set_state("starting", false);
  } else if (gap_start_time &&
             context_.now.monotonic >= *gap_start_time + context_.config.gap_timeout) {
    metrics.set_state("stream-gap", false);
  } else if (sessions_.is_draining()) {
    metrics.set_state(sessions_.has_sessions() ? "draining" : "drained", true);
  } else {
    metrics.set_state("ready", true);
  }
}

}  // namespace kestrel
