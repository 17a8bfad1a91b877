#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <mutex>
#include <vector>

#include "io/network_transport.h"
#include "io/tcp_server.h"

namespace kestrel {

/// Drives one Node. Each round reads a few bounded batches from each input, and Node::on_poll
/// follows every non-empty batch, so that its output leaves before the next input is read.
class EventLoop {
 public:
  EventLoop(NetworkTransport& transport, IdleMode idle_mode, Metrics& metrics);

  /// Adds client connections as the input with the highest priority. Call it before `run`.
  void serve_clients(TcpServer& server, ConnectionHandler& handler);

  /// Runs until `request_stop`, then calls Node::on_stop. Call it once.
  void run(Node& node);

  /// Thread-safe.
  void request_stop();

  /// Runs `task` on the loop's thread, between batches, and waits for it. Returns false without
  /// running it if the loop has stopped. For any thread but the loop's.
  bool execute_task(std::function<void()> task);

 private:
  BatchStatus run_round();
  BatchStatus read_clients();
  BatchStatus finish_batch(BatchStatus status);
  void poll_node();
  void wait_after_round(BatchStatus status);
  /// Returns false if the loop must stop.
  bool handle_requests();
  void notify_loop();

  NetworkTransport& transport_;
  IdleMode idle_mode_;
  Node* node_ = nullptr;
  TcpServer* server_ = nullptr;
  ConnectionHandler* connection_handler_ = nullptr;
  NetworkTransport::Handler datagram_handler_;
  std::optional<ClockReading> batch_time_;  // Read at the first datagram of a batch.
  MonotonicTime last_poll_time_;
  Duration sleep_timeout_;
  Metric& batch_count_;
  Metric& stall_count_;
  Metric& poll_time_;

  FileDescriptor request_event_;  // An eventfd that is readable while has_requests_ is set.
  std::atomic<bool> has_requests_{false};
  std::mutex mutex_;  // Guards the members below, and changes to the two above.
  std::vector<std::packaged_task<void()>> tasks_;  // At most one for each waiting thread.
  bool is_stop_requested_ = false;
};

}  // namespace kestrel
