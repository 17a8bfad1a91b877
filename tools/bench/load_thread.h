#pragma once

#include <boost/circular_buffer.hpp>
#include <set>

#include "bench/load_control.h"
#include "bench/load_plan.h"
#include "bench/load_session.h"

namespace kestrel::bench {

/// The open-loop event loop of some sessions: it sends each request at its scheduled time, whether
/// or not earlier ones have been answered, and feeds one checker shard.
class LoadThread final : private OrderView {
 public:
  LoadThread(ThreadPlan plan, SessionContext context, const LoadControl& control,
             ThreadProgress& progress, const BenchOptions& options);

  /// Returns at Phase::kStop.
  void run_loop();

  /// Call after run_loop has returned.
  [[nodiscard]] const SessionContext& get_context() const { return context_; }

 private:
  struct AccountAddress {
    std::uint32_t session_index : 24;
    std::uint32_t account_index : 8;
  };

  struct QueuedFlush {
    std::uint32_t session_index = 0;
    MonotonicTime time;
  };

  [[nodiscard]] OrderId get_next_order_id(AccountSlot slot) const override;
  [[nodiscard]] bool is_order_closed(AccountSlot slot, OrderId order_id) const override;
  [[nodiscard]] bool has_backlog() const override { return context_.backlog_count > 0; }
  [[nodiscard]] RunTime get_run_time() const override { return context_.get_run_time(); }
  void prefetch_slot(AccountSlot slot) const override { prefetch_line(&accounts_[slot]); }
  void prefetch_order(AccountSlot slot, OrderId order_id, LookupStep step) const override;

  void submit_due_requests();
  void queue_flush(std::uint32_t session_index);
  void flush_sessions();
  /// Both return false if no connection had an event.
  bool receive_reports();
  bool receive_socket_events();
  void sleep_until_event();

  void on_tick();
  void enter_phase(Phase phase);
  void move_sessions();
  [[nodiscard]] bool is_phase_complete() const;
  [[nodiscard]] std::size_t count_unanswered_requests() const;

  const LoadControl& control_;
  ThreadProgress& progress_;
  SessionContext context_;
  std::unique_ptr<RequestSource> source_;
  Duration batch_delay_;
  std::vector<std::unique_ptr<LoadSession>> sessions_;
  std::vector<AccountAddress> accounts_;  // Indexed by AccountSlot.
  boost::circular_buffer<QueuedFlush> flush_queue_;
  std::vector<bool> is_flush_queued_;  // Indexed by session.
  std::vector<epoll_event> events_;
  ByteBuffer input_buffer_;

  Phase phase_ = Phase::kNone;
  MonotonicTime next_tick_time_{};
  std::uint64_t tick_count_ = 0;
  /// Their timers run on every tick. A turn among thousands would add to their outage.
  std::set<std::size_t> reconnecting_indexes_;
  std::size_t timer_index_ = 0;
  std::size_t move_count_ = 0;
  std::uint64_t request_count_ = 0;
};

}  // namespace kestrel::bench
