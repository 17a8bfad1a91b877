#include "bench/load_thread.h"

#include <poll.h>

namespace kestrel::bench {
namespace {

constexpr Duration kTickInterval = 1ms;
constexpr std::size_t kMaxTimersPerTick = 256;
constexpr std::uint64_t kTicksPerPhaseCheck = 25;  // The check of Phase::kDrain scans all orders.
constexpr std::size_t kMaxBatchSize = 2'048;       // Of requests and of socket events.
constexpr std::size_t kMaxRingBatchSize = 32;  // A write is cheap, so requests wait for few others.
/// Between two reads of sockets. With 1, the sends fall behind in bursts; see journal/capacity.md.
constexpr std::size_t kMaxSendCount = 6;
constexpr std::size_t kInputBufferSize = 256 << 10;
constexpr std::uint64_t kRequestsPerBalanceQuery = 500;

}  // namespace

LoadThread::LoadThread(ThreadPlan plan, SessionContext context, const LoadControl& control,
                       ThreadProgress& progress, const BenchOptions& options)
    : control_{control},
      progress_{progress},
      context_{std::move(context)},
      source_{std::move(plan.source)},
      batch_delay_{options.batch_delay},
      flush_queue_(plan.logins.size()),
      is_flush_queued_(plan.logins.size()),
      events_(kMaxBatchSize),
      input_buffer_(kInputBufferSize) {
  context_.statistics.gateways.resize(context_.sockets.gateway_addresses.size());
  context_.accepted_times = progress.accepted_times;
  context_.sockets.rings.resize(plan.logins.size());
  context_.order_samples.resize(kMaxOrderSampleCount);  // Takes the page faults before the load.
  context_.order_samples.clear();
  for (const auto& [credential, gateway_index, has_stress_account] : plan.logins) {
    const auto session_index = static_cast<std::uint32_t>(sessions_.size());
    sessions_.push_back(std::make_unique<LoadSession>(context_, session_index, credential,
                                                      gateway_index, has_stress_account));
    for (std::uint32_t index = 0; index < credential.account_ids.size(); ++index) {
      accounts_.push_back({session_index, index});
    }
  }
}

void LoadThread::run_loop() {
  while (phase_ != Phase::kStop) {
    context_.now = context_.sockets.clock.read().monotonic;
    if (context_.now >= next_tick_time_) {
      on_tick();
    }
    if (phase_ == Phase::kLoad) {
      submit_due_requests();
    }
    flush_sessions();
    const bool had_events = receive_reports();
    context_.checker.note_log_batches();
    if (context_.sockets.can_sleep && !had_events) {
      sleep_until_event();
    }
  }
  context_.statistics.unanswered_count = count_unanswered_requests();
  context_.statistics.send_call_count = context_.sockets.send_call_count;
  sessions_.clear();
}

OrderId LoadThread::get_next_order_id(AccountSlot slot) const {
  const AccountAddress address = accounts_[slot];
  return sessions_[address.session_index]->get_client().get_next_order_id(address.account_index);
}

bool LoadThread::is_order_closed(AccountSlot slot, OrderId order_id) const {
  const AccountAddress address = accounts_[slot];
  const ClientSession& client = sessions_[address.session_index]->get_client();
  return !client.get_orders(address.account_index).has_order(order_id) &&
         order_id < get_next_order_id(slot);
}

void LoadThread::prefetch_order(AccountSlot slot, OrderId order_id, LookupStep step) const {
  const AccountAddress address = accounts_[slot];
  const ClientSession& client = sessions_[address.session_index]->get_client();
  client.prefetch_order(address.account_index, order_id, step);
}

void LoadThread::submit_due_requests() {
  const RunTime due_time = std::min(context_.get_run_time(), control_.end_time.load());
  const std::size_t max_count = context_.sockets.uses_rings() ? kMaxRingBatchSize : kMaxBatchSize;
  for (std::size_t count = 0; count < max_count && source_->get_next_time() < due_time; ++count) {
    const ScheduledRequest request = source_->take_request(*this);
    const AccountAddress address = accounts_[request.account_slot];
    LoadSession& session = *sessions_[address.session_index];
    session.submit_request(address.account_index, request);
    if (++request_count_ % kRequestsPerBalanceQuery == 0) {
      session.sample_balance(address.account_index);
    }
    queue_flush(address.session_index);
  }
}

void LoadThread::queue_flush(std::uint32_t session_index) {
  if (!is_flush_queued_[session_index]) {
    is_flush_queued_[session_index] = true;
    flush_queue_.push_back({session_index, context_.now + batch_delay_});
  }
}

// A send to a socket takes microseconds, and a thread has dozens of sessions. After a few, the loop
// reads the reports and adds the requests that are due, so that neither waits for a whole pass.
// With thousands of sessions, a read also has hundreds of heartbeats, which must not starve the
// sends.
void LoadThread::flush_sessions() {
  const std::size_t max_socket_count = std::max(kMaxSendCount, sessions_.size() / 32);
  for (std::size_t count = context_.sockets.uses_rings() ? flush_queue_.size() : max_socket_count;
       count > 0 && !flush_queue_.empty() && flush_queue_.front().time <= context_.now; --count) {
    const std::uint32_t session_index = flush_queue_.front().session_index;
    flush_queue_.pop_front();
    is_flush_queued_[session_index] = false;
    sessions_[session_index]->flush_output();
  }
}

bool LoadThread::receive_reports() {
  if (!context_.sockets.uses_rings()) {
    return receive_socket_events();
  }
  // The sockets of rings carry only wakeups, connects and closes. A polling thread reads them on
  // ticks.
  bool has_input = context_.sockets.can_sleep && receive_socket_events();
  has_input |= context_.sockets.rings.scan();
  for (const std::uint32_t index : context_.sockets.rings.get_ready_indexes()) {
    sessions_[index]->on_socket_event(EPOLLIN, input_buffer_);
  }
  return has_input;
}

bool LoadThread::receive_socket_events() {
  const std::span<epoll_event> events = context_.sockets.epoll.wait(events_);
  for (const epoll_event& event : events) {
    LoadSession& session = *sessions_[event.data.u64];
    session.on_socket_event(event.events, input_buffer_);
    if (!session.get_client().is_logged_in() && phase_ == Phase::kLoad) [[unlikely]] {
      reconnecting_indexes_.insert(event.data.u64);
    }
  }
  return !events.empty();
}

void LoadThread::sleep_until_event() {
  context_.now = context_.sockets.clock.read().monotonic;
  Duration timeout = next_tick_time_ - context_.now;
  if (phase_ == Phase::kLoad && !is_phase_complete()) {
    timeout = std::min(timeout, source_->get_next_time() - context_.get_run_time());
  }
  if (!flush_queue_.empty()) {
    timeout = std::min(timeout, flush_queue_.front().time - context_.now);
  }
  const auto can_sleep = [](const auto& session) {
    return session->get_socket().get_poll_entry(false).events == POLLIN;
  };
  if (timeout > 0s &&
      (!context_.sockets.uses_rings() || std::ranges::all_of(sessions_, can_sleep))) {
    pollfd descriptor{.fd = context_.sockets.epoll.get_descriptor(), .events = POLLIN};
    const timespec native_timeout{.tv_nsec = timeout.count()};
    ::ppoll(&descriptor, 1, &native_timeout, nullptr);
  }
}

void LoadThread::on_tick() {
  if (const Phase phase = control_.phase; phase != phase_) {
    enter_phase(phase);
  }
  receive_socket_events();
  if (move_count_ != control_.move_count) {
    move_sessions();
  }
  for (std::size_t count = std::min(sessions_.size(), kMaxTimersPerTick); count > 0; --count) {
    timer_index_ = (timer_index_ + 1) % sessions_.size();
    sessions_[timer_index_]->run_timers(input_buffer_, is_flush_queued_[timer_index_]);
  }
  std::erase_if(reconnecting_indexes_, [this](std::size_t index) {
    sessions_[index]->run_timers(input_buffer_);
    return sessions_[index]->get_client().is_logged_in();
  });
  progress_.ready_move_count = context_.unready_account_count == 0 ? move_count_ : SIZE_MAX;
  if (++tick_count_ % kTicksPerPhaseCheck == 0 && progress_.completed_phase != phase_ &&
      is_phase_complete()) {
    progress_.completed_phase = phase_;
  }
  next_tick_time_ = context_.sockets.clock.read().monotonic + kTickInterval;
}

void LoadThread::enter_phase(Phase phase) {
  phase_ = phase;
  if (phase == Phase::kLoad) {
    context_.start_time = control_.start_time;
    source_->on_start(*this);
  }
  if (phase == Phase::kDelivery) {
    context_.checker.on_quiescence();
  }
  if (phase == Phase::kLogin || phase == Phase::kAudit) {
    for (std::uint32_t index = 0; index < sessions_.size(); ++index) {
      sessions_[index]->start_audit();
      queue_flush(index);
    }
  }
}

void LoadThread::move_sessions() {
  ++move_count_;
  const std::size_t stride = std::min(control_.move_stride.load(), sessions_.size());
  for (std::size_t index = move_count_ % stride; index < sessions_.size(); index += stride) {
    sessions_[index]->move_to_next_gateway();
    sessions_[index]->run_timers(input_buffer_);
  }
}

bool LoadThread::is_phase_complete() const {
  switch (phase_) {
    case Phase::kLoad:
      return source_->get_next_time() >= control_.end_time.load();
    case Phase::kDrain:
      return count_unanswered_requests() == 0 && context_.unready_account_count == 0;
    case Phase::kCheck:
      return context_.poll_logs() && context_.checker.poll_completion();
    case Phase::kDelivery:
      return context_.checker.poll_execution_delivery();
    default:
      return context_.unaudited_account_count == 0 && context_.unready_account_count == 0;
  }
}

std::size_t LoadThread::count_unanswered_requests() const {
  std::size_t count = context_.backlog_count;
  for (const AccountAddress address : accounts_) {
    const ClientSession& client = sessions_[address.session_index]->get_client();
    count += client.get_orders(address.account_index).count_unanswered_requests();
  }
  return count;
}

}  // namespace kestrel::bench
