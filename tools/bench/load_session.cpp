#include "bench/load_session.h"

#include "bench/ouch_requests.h"

namespace kestrel::bench {
namespace {

constexpr std::size_t kMaxBacklogCount = 1'000'000;  // Per load thread.

/// `timestamp` restarts at midnight. The result is negative if another host's clock is ahead.
Duration compute_report_age(ouch::Timestamp timestamp, WallTime now) {
  const Duration age = Duration{ouch::to_timestamp(now)} - Duration{timestamp};
  return age - std::chrono::round<std::chrono::days>(age);
}

}  // namespace

LoadSession::LoadSession(SessionContext& context, std::uint32_t session_index,
                         const ClientCredential& credential, std::size_t gateway_index,
                         bool has_stress_account)
    : context_{context},
      has_stress_account_{has_stress_account},
      socket_{context.sockets, session_index},
      tap_{context.checker, session_index, credential.account_ids},
      client_{{.username = credential.username,
               .password = credential.password,
               .account_count = credential.account_ids.size(),
               .gateway_count = context.sockets.gateway_addresses.size(),
               .first_gateway_index = gateway_index,
               .silence_timeout = context.silence_timeout},
              socket_,
              *this,
              &tap_},
      accounts_(credential.account_ids.size()) {
  context_.unready_account_count += accounts_.size();
}

void LoadSession::submit_request(std::uint8_t account_index, const ScheduledRequest& request) {
  if (!backlogs_.contains(account_index) && try_submit(account_index, request)) [[likely]] {
    return;
  }
  if (context_.backlog_count < kMaxBacklogCount) {
    ++context_.backlog_count;
    backlogs_[account_index].push_back(request);
  } else {
    ++context_.statistics.get_period(request.time).unsent_count;
  }
}

void LoadSession::sample_balance(std::uint8_t account_index) {
  if (client_.query_balance(account_index)) {
    ++accounts_[account_index].pending_query_count;
  }
}

void LoadSession::start_audit() {
  for (std::size_t index = 0; index < accounts_.size(); ++index) {
    if (!std::exchange(accounts_[index].needs_audit, true)) {
      ++context_.unaudited_account_count;
    }
    sample_balance(index);
  }
}

void LoadSession::move_to_next_gateway() {
  last_input_time_ = context_.get_run_time();
  client_.move_to_gateway((client_.get_gateway_index() + 1) %
                          context_.sockets.gateway_addresses.size());
}

void LoadSession::flush_output() {
  if (!socket_.is_blocked()) {
    submit_backlogs();
    client_.flush();
  }
}

void LoadSession::on_socket_event(std::uint32_t events, MutableBytes buffer) {
  if (events != EPOLLOUT) {
    read_input(buffer);
  }
  if ((events & EPOLLOUT) != 0) {
    client_.flush();
  }
}

void LoadSession::run_timers(MutableBytes buffer, bool is_flush_queued) {
  if (context_.now >= client_.get_poll_deadline()) {
    read_input(buffer);  // Otherwise this thread's own delay would count as the gateway's silence.
    client_.on_poll(context_.now);
  }
  if (!is_flush_queued && (!backlogs_.empty() || client_.get_output_size() > 0)) {
    flush_output();
  }
}

void LoadSession::read_input(MutableBytes buffer) {
  const Result<Bytes> bytes = socket_.read_bytes(buffer);
  context_.now = context_.sockets.clock.read().monotonic;
  const std::size_t output_size = client_.get_output_size();
  if (!bytes) {
    client_.on_disconnect(context_.now, bytes.error().message);
  } else if (!bytes->empty()) {
    last_input_time_ = context_.get_run_time();
    client_.on_data(*bytes, context_.now);
    for (const ReceivedAck& ack : context_.acks) {
      record_ack(ack);
    }
    context_.acks.clear();
  }
  // The next step of a login, or what waited for a ring to attach or to have space.
  if (client_.get_output_size() > (context_.sockets.uses_rings() ? 0 : output_size)) {
    flush_output();
  }
}

bool LoadSession::try_submit(std::uint8_t account_index, const ScheduledRequest& request) {
  if (request.action > Action::kReplace) [[unlikely]] {
    return try_submit_event(account_index, request);
  }
  const SubmitResult<> result =
      request.action == Action::kCancel
          ? client_.cancel_order({.order_id = request.order_id, .account_index = account_index})
          : submit_order(account_index, request);
  LoadStatistics& statistics = context_.statistics;
  if (result) [[likely]] {
    ++statistics.get_period(request.time).sent_counts[to_underlying(request.action)];
    statistics.last_activity_time = context_.get_run_time();
    return true;
  }
  if (result.error() == SubmitError::kInvalidOrderId) {
    ++statistics.reused_order_id_count;
    return true;
  }
  return false;
}

bool LoadSession::try_submit_event(std::uint8_t account_index, const ScheduledRequest& request) {
  if (request.action == Action::kMove) {
    move_to_next_gateway();
    return true;
  }
  return client_.cancel_orders({.order_id = request.order_id, .account_index = account_index})
      .has_value();
}

SubmitResult<> LoadSession::submit_order(std::uint8_t account_index,
                                         const ScheduledRequest& request) {
  const std::uint32_t serial_number = context_.sockets.send_times.allocate_serial_number();
  const ClientOrderId tag = encode_tag({request.time, serial_number});
  const auto track_request = [&](OrderId /*order_id*/) {
    socket_.track_request(serial_number, client_.get_output_size());
  };
  if (request.action == Action::kNew) {
    return client_.enter_order(make_enter_order(request, account_index, tag)).map(track_request);
  }
  const ouch::ReplaceOrder replace = make_replace_order(request, account_index, tag);
  const SubmitResult<> result = client_.replace_order(replace).map(track_request);
  const bool is_original_closed = !result && result.error() == SubmitError::kUnknownOrder;
  return is_original_closed ? client_.send_untracked(replace) : result;
}

void LoadSession::submit_backlogs() {
  for (auto entry = backlogs_.begin(); entry != backlogs_.end();) {
    auto& [account_index, requests] = *entry;
    while (accounts_[account_index].is_ready && !requests.empty() &&
           try_submit(account_index, requests.front())) {
      requests.pop_front();
      --context_.backlog_count;
    }
    entry = requests.empty() ? backlogs_.erase(entry) : std::next(entry);
  }
}

void LoadSession::on_accepted(const ouch::Accepted& report) {
  const auto [scheduled_time, serial_number] = decode_tag(report.client_order_id);
  const RunTime now = context_.get_run_time();
  if (!context_.start_time || scheduled_time > now) [[unlikely]] {
    return;  // Not a tag of this run. The checker reports the message.
  }
  KESTREL_ASSERT(report.commit_time != 0, "the Accepted of order {} has no CommitTime",
                 to_underlying(report.order_id));
  context_.sockets.send_times.prefetch_send_time(serial_number);
  if (ReportTimes::is_sampled(report.order_reference) && context_.report_times != nullptr) {
    context_.report_times->record_time(report.order_reference, context_.sockets.clock.read().wall);
  }
  const bool is_interrupted = scheduled_time < last_ready_time_ &&
                              scheduled_time < accounts_[report.account_index].ready_time;
  context_.acks.emplace_back(RequestTag{scheduled_time, serial_number},
                             WallTime{Duration{report.commit_time}}, report.timestamp,
                             client_.get_gateway_index(), is_interrupted, report.account_index,
                             get_engine_id(MatchNumber{report.order_reference}));
}

void LoadSession::record_ack(const ReceivedAck& ack) {
  const auto [scheduled_time, serial_number] = ack.tag;
  const RunTime now = context_.get_run_time();
  // The scheduled time precedes the send time, so the substitute can only overstate the latency.
  const WallTime scheduled_wall_time = context_.start_time->wall + scheduled_time;
  const WallTime send_time =
      context_.sockets.send_times.find_send_time(serial_number).value_or(scheduled_wall_time);
  const Duration accept_latency = ack.commit_time - send_time;
  const Duration round_trip = now - scheduled_time;
  const auto record_latencies = [&](Latencies& latencies) {
    latencies.accept.record_latency(accept_latency);
    latencies.round_trip.record_latency(round_trip);
  };

  std::atomic<RunTime>& accepted_time = context_.accepted_times[ack.gateway_index];
  accepted_time.store(std::max(accepted_time.load(std::memory_order_relaxed), scheduled_time),
                      std::memory_order_release);

  LoadStatistics& statistics = context_.statistics;
  statistics.last_activity_time = now;
  ++statistics.get_period(now).received_accept_count;
  PeriodStatistics& period = statistics.get_period(scheduled_time);
  record_latencies(ack.is_interrupted ? period.interrupted : period.uninterrupted);
  if (scheduled_time >= context_.warmup) {
    record_latencies(statistics.gateways[ack.gateway_index]);
    if (++context_.measured_order_count % kOrderSampleStride == 0 &&
        context_.order_samples.size() < kMaxOrderSampleCount) {
      const Duration send_delay = send_time - scheduled_wall_time;
      const Duration commit_delay{ouch::to_timestamp(ack.commit_time) - ack.leader_timestamp};
      constexpr auto kToPhase = OrderSample::to_phase;
      context_.order_samples.push_back(
          {send_time,
           static_cast<GatewayId>(ack.gateway_index),
           ack.engine_id,
           {kToPhase(send_delay), kToPhase(accept_latency - commit_delay), kToPhase(commit_delay),
            kToPhase(round_trip - send_delay - accept_latency)}});
    }
    if (context_.has_stress) {
      record_latencies(get_group(ack.account_index).latencies);
    }
    statistics.scheduled_to_accept.record_latency(send_time - scheduled_wall_time + accept_latency);
    statistics.send_delay.record_latency(send_time - scheduled_wall_time);
  }
}

void LoadSession::on_executed(const ouch::Executed& report) {
  LoadStatistics& statistics = context_.statistics;
  const RunTime now = context_.get_run_time();
  ++statistics.get_period(now).execution_count;
  if (context_.start_time && !report.is_restated) {
    statistics.last_execution_time = now;
    statistics.last_execution_delay =
        compute_report_age(report.timestamp, context_.start_time->wall + now);
    statistics.max_execution_delay =
        std::max(statistics.max_execution_delay, statistics.last_execution_delay);
  }
}

void LoadSession::on_rejected(const ouch::Rejected& report) {
  const RunTime now = context_.get_run_time();
  const RunTime tag_time = decode_tag(report.client_order_id).scheduled_time;
  const RunTime scheduled_time = tag_time < 0s || tag_time > now ? now : tag_time;  // If untagged.
  ++context_.statistics.get_period(scheduled_time).reject_counts[report.reason];
  if (is_unavailability(report.reason)) {
    ++get_group(report.account_index).unavailable_count;
    context_.statistics.record_outage(scheduled_time, now);
  }
}

void LoadSession::on_balance(const ouch::AccountQueryResponse& report) {
  Account& account = accounts_[report.account_index];
  --account.pending_query_count;
  if (account.needs_audit && account.pending_query_count == 0 && report.balance) {
    account.needs_audit = false;
    --context_.unaudited_account_count;
  }
}

void LoadSession::on_order_resolved(const OrderResolution& resolution) {
  if (resolution.was_unanswered) {
    ++context_.statistics.get_period(context_.get_run_time()).resolved_count;
  }
}

void LoadSession::on_account_ready(std::uint8_t account_index, RecoveryOutcome /*outcome*/) {
  Account& account = accounts_[account_index];
  account.is_ready = true;
  account.ready_time = last_ready_time_ = context_.get_run_time();
  --context_.unready_account_count;
  if (context_.start_time) {
    context_.statistics.record_outage(account.outage_start_time, account.ready_time);
  }
  // The answer after a move lets the checker verify the new owner's snapshot and replay.
  sample_balance(account_index);
}

void LoadSession::on_connection_closed(std::size_t /*gateway_index*/, std::string_view cause) {
  ++get_group(0).disconnect_count;
  ++context_.statistics.disconnect_counts[std::string{cause}];
  for (Account& account : accounts_) {
    if (std::exchange(account.is_ready, false)) {
      account.outage_start_time = last_input_time_;  // Includes the time to detect the failure.
      ++context_.unready_account_count;
    }
  }
}

}  // namespace kestrel::bench
