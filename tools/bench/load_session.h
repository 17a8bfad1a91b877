#pragma once

#include <deque>
#include <map>

#include "bench/load_statistics.h"
#include "bench/report_times.h"
#include "bench/request_tag.h"
#include "bench/timed_socket.h"
#include "checker/session_tap.h"
#include "client/client_session.h"
#include "config/credentials.h"

namespace kestrel::bench {

inline constexpr std::uint64_t kOrderSampleStride = 64;
inline constexpr std::size_t kMaxOrderSampleCount = 400'000;  // A minute at the opening rate.

/// An Accepted report whose latencies have yet to be recorded.
struct ReceivedAck {
  RequestTag tag;
  WallTime commit_time;
  ouch::Timestamp leader_timestamp = 0;
  std::uint32_t gateway_index = 0;
  bool is_interrupted = false;
  std::uint8_t account_index = 0;
  EngineId engine_id{};
};

/// What the sessions of one load thread share.
struct SessionContext {
  SocketContext sockets;
  history::CheckerShard& checker;
  /// Returns true once the checker has been given the logs that Phase::kCheck waits for.
  std::function<bool()> poll_logs;
  ReportTimes* report_times = nullptr;
  RunTime warmup{};
  Duration silence_timeout = ClientSessionConfig{}.silence_timeout;
  bool has_stress = false;                 // Then bystanders are measured separately.
  std::optional<ClockReading> start_time;  // Of the load; absent during the first login.
  MonotonicTime now{};                     // Read after each receive call.
  LoadStatistics statistics;
  std::span<std::atomic<RunTime>> accepted_times;  // See ThreadProgress.
  std::vector<ReceivedAck> acks;  // Of one read. Recorded together, so their cache misses overlap.
  std::vector<OrderSample> order_samples;  // One in kOrderSampleStride, after the warm-up.
  std::uint64_t measured_order_count = 0;
  std::size_t backlog_count = 0;  // Requests that wait for their account or connection.
  std::size_t unready_account_count = 0;
  std::size_t unaudited_account_count = 0;

  [[nodiscard]] RunTime get_run_time() const {
    return start_time ? now - start_time->monotonic : RunTime{};
  }
};

/// One login: a ClientSession with its socket, its measurements and its checker tap.
class LoadSession final : private ClientListener {
 public:
  /// `session_index` is the token of the socket's epoll events.
  LoadSession(SessionContext& context, std::uint32_t session_index,
              const ClientCredential& credential, std::size_t gateway_index,
              bool has_stress_account);

  /// Queues `request` for the next flush_output or, if its account cannot send, for a later one.
  void submit_request(std::uint8_t account_index, const ScheduledRequest& request);
  /// Does nothing if the account is not ready.
  void sample_balance(std::uint8_t account_index);
  /// Queries every account until it has reported its balance; see `unaudited_account_count`.
  void start_audit();
  void move_to_next_gateway();

  void flush_output();
  /// Reads once into `buffer`.
  void on_socket_event(std::uint32_t events, MutableBytes buffer);
  /// Also flushes, unless `is_flush_queued`, which would cut the batch delay short.
  void run_timers(MutableBytes buffer, bool is_flush_queued = false);

  [[nodiscard]] const ClientSocket& get_socket() const { return socket_.get_socket(); }
  [[nodiscard]] const ClientSession& get_client() const { return client_; }

 private:
  struct Account {
    RunTime outage_start_time{};
    RunTime ready_time{};
    std::uint32_t pending_query_count = 0;
    bool is_ready = false;
    bool needs_audit = false;
  };

  /// Returns false if the request must be retried later.
  [[nodiscard]] bool try_submit(std::uint8_t account_index, const ScheduledRequest& request);
  [[nodiscard]] SubmitResult<> submit_order(std::uint8_t account_index,
                                            const ScheduledRequest& request);
  [[nodiscard]] bool try_submit_event(std::uint8_t account_index, const ScheduledRequest& request);
  [[nodiscard]] GroupStatistics& get_group(std::uint8_t account_index) {
    return has_stress_account_ && account_index == 0 ? context_.statistics.stress_accounts
                                                     : context_.statistics.bystanders;
  }
  void submit_backlogs();
  void read_input(MutableBytes buffer);
  void record_ack(const ReceivedAck& ack);

  void on_accepted(const ouch::Accepted& report) override;
  void on_executed(const ouch::Executed& report) override;
  void on_rejected(const ouch::Rejected& report) override;
  void on_balance(const ouch::AccountQueryResponse& report) override;
  void on_order_resolved(const OrderResolution& resolution) override;
  void on_account_ready(std::uint8_t account_index, RecoveryOutcome outcome) override;
  void on_connection_closed(std::size_t gateway_index, std::string_view cause) override;

  SessionContext& context_;
  bool has_stress_account_;
  TimedSocket socket_;
  history::SessionTap tap_;
  ClientSession client_;
  std::vector<Account> accounts_;
  std::map<std::uint8_t, std::deque<ScheduledRequest>> backlogs_;  // By account; none is empty.
  RunTime last_input_time_{};
  RunTime last_ready_time_{};
};

}  // namespace kestrel::bench
