#include "io/event_loop.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "io/node_health.h"

namespace kestrel {
namespace {

// Input often starts a short timer or a disk sync, so the first sleeps after it are shorter.
constexpr Duration kMinSleepTimeout = 200us;
constexpr Duration kMaxSleepTimeout = 1ms;
constexpr Duration kStallThreshold = 10ms;
constexpr int kMaxBatchesPerInput = 16;  // In one round.

}  // namespace

EventLoop::EventLoop(NetworkTransport& transport, IdleMode idle_mode, Metrics& metrics)
    : transport_{transport},
      idle_mode_{idle_mode},
      sleep_timeout_{kMinSleepTimeout},
      batch_count_{metrics.add_counter("loop_batches_total", "Non-empty batches of input")},
      stall_count_{metrics.add_counter("loop_stalls_total", "Intervals over 10 ms between polls")},
      poll_time_{metrics.add_gauge(kPollTimeMetricName, "Monotonic time of the last poll")},
      request_event_{::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)} {
  KESTREL_ASSERT(request_event_.is_open(), "eventfd failed with errno {}", errno);
  datagram_handler_ = [this](const Datagram& datagram) {
    if (!batch_time_) {
      batch_time_ = read_clocks();
    }
    node_->on_datagram(datagram, *batch_time_);
  };
}

void EventLoop::serve_clients(TcpServer& server, ConnectionHandler& handler) {
  server_ = &server;
  connection_handler_ = &handler;
}

void EventLoop::run(Node& node) {
  node_ = &node;
  last_poll_time_ = read_clocks().monotonic;
  while (!has_requests_.load(std::memory_order_relaxed) || handle_requests()) {
    const BatchStatus status = run_round();
    if (status == BatchStatus::kEmpty) {
      poll_node();
    }
    wait_after_round(status);
  }
  node.on_stop();
  transport_.flush();
}

void EventLoop::request_stop() {
  const std::lock_guard lock{mutex_};
  is_stop_requested_ = true;
  notify_loop();
}

bool EventLoop::execute_task(std::function<void()> task) {
  std::unique_lock lock{mutex_};
  if (is_stop_requested_) {
    return false;
  }
  std::future<void> completion = tasks_.emplace_back(std::move(task)).get_future();
  notify_loop();
  lock.unlock();
  completion.get();
  return true;
}

BatchStatus EventLoop::run_round() {
  constexpr std::array kDatagramInputs{
      &NetworkTransport::receive_from_rings, &NetworkTransport::receive_unicast,
      &NetworkTransport::receive_multicast, &NetworkTransport::receive_delayed};
  BatchStatus client_status = read_clients();
  BatchStatus round_status = client_status;
  for (const auto receive_batch : kDatagramInputs) {
    BatchStatus status = BatchStatus::kFull;
    for (int count = 0; count < kMaxBatchesPerInput && status == BatchStatus::kFull; ++count) {
      status = finish_batch((transport_.*receive_batch)(datagram_handler_));
      // A new order waits for at most one batch of responses or stream events, unless clients have
      // a backlog. Reading that first would overflow the datagram sockets, and TCP loses nothing.
      if (status != BatchStatus::kEmpty && client_status != BatchStatus::kFull) {
        client_status = read_clients();
      }
      round_status = std::max({round_status, status, client_status});
    }
  }
  return round_status;
}

BatchStatus EventLoop::read_clients() {
  return server_ == nullptr ? BatchStatus::kEmpty
                            : finish_batch(server_->deliver_events(*connection_handler_));
}

BatchStatus EventLoop::finish_batch(BatchStatus status) {
  if (status != BatchStatus::kEmpty) {
    batch_count_.add();
    batch_time_.reset();
    poll_node();
  }
  return status;
}

void EventLoop::poll_node() {
  const ClockReading now = read_clocks();
  if (now.monotonic - std::exchange(last_poll_time_, now.monotonic) > kStallThreshold) {
    stall_count_.add();
  }
  poll_time_.set(now.monotonic.time_since_epoch() / 1s);
  node_->on_poll(now);
  node_->on_flush({now.monotonic, std::chrono::system_clock::now()});
  transport_.flush();
}

void EventLoop::wait_after_round(BatchStatus status) {
  if (idle_mode_ == IdleMode::kSpin || status == BatchStatus::kFull) {
    return;
  }
  if (idle_mode_ == IdleMode::kYield) {
    // Also after a round with input: a node that is never idle would otherwise keep a shared CPU
    // for its whole time slice.
    ::sched_yield();
    return;
  }
  if (node_->has_deferred_work()) {
    return;
  }
  sleep_timeout_ = status == BatchStatus::kEmpty ? std::min(2 * sleep_timeout_, kMaxSleepTimeout)
                                                 : kMinSleepTimeout;
  const std::array descriptors{request_event_.get(),
                               server_ == nullptr ? -1 : server_->get_descriptor()};
  transport_.wait_for_input(sleep_timeout_, descriptors);
}

bool EventLoop::handle_requests() {
  std::unique_lock lock{mutex_};
  eventfd_t notification_count = 0;
  ::eventfd_read(request_event_.get(), &notification_count);
  has_requests_ = false;
  auto tasks = std::exchange(tasks_, {});
  const bool should_continue = !is_stop_requested_;
  lock.unlock();
  for (auto& task : tasks) {
    task();
  }
  return should_continue;
}

void EventLoop::notify_loop() {
  ::eventfd_write(request_event_.get(), 1);
  has_requests_ = true;
}

}  // namespace kestrel
