#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <thread>

#include "checker/check_result.h"
#include "checker/checker_config.h"
#include "checker/history_file.h"
#include "checker/input_backlog.h"
#include "checker/log_queue.h"
#include "core/bytes.h"

namespace kestrel::history {

class ShardAccounts;

/// While it is active, the shards' threads and the log feeder check nothing.
struct Deferral {
  std::unique_ptr<BacklogReserve> reserve;
  std::atomic<bool> has_ended = false;

  [[nodiscard]] bool is_active() const { return reserve && !has_ended && !reserve->is_exhausted(); }
};

/// Checks a subset of the accounts. One thread calls it, in the order in which that thread sent and
/// received the messages. Messages and log batches wait in a bounded backlog, which another
/// thread can check. Their order, and so the result, stays the same.
class alignas(64) CheckerShard {
 public:
  CheckerShard(const CheckerConfig& config, std::size_t shard_index, LogQueue& log_queue,
               Deferral& deferral);
  ~CheckerShard();

  /// From then until stop_thread, a thread of lower priority checks the input. Otherwise
  /// check_log_batch does.
  void start_thread();
  /// Waits until the backlog is checked.
  void stop_thread() { thread_ = {}; }

  /// Starts a session whose reports are numbered from 1. A reconnect that resumes a session keeps
  /// its id. `account_ids` is indexed by UserRefIdx. Sessions with equal `client_id` continue each
  /// other: together they must receive each execution exactly once.
  [[nodiscard]] SessionId on_session_start(std::uint32_t client_id,
                                           std::span<const AccountId> account_ids);
  /// The client will neither read nor resume the session.
  void on_session_end(SessionId session_id);

  /// `message` is an OUCH message without its SoupBinTCP header. Report a request, and each resend
  /// of it, before the next note_log_batches that follows its transmission.
  void on_request(SessionId session_id, Bytes message) {
    queue_message(session_id, /*is_report=*/false, message);
  }
  void on_report(SessionId session_id, Bytes message) {
    queue_message(session_id, /*is_report=*/true, message);
  }

  /// Reports an attempt to withdraw. One that is reserved but never commits is not on the stream,
  /// and would make a correct refusal look wrong.
  void on_withdrawal_request(AccountId account_id, Money amount);

  /// Returns true once the input before the first call has been checked.
  [[nodiscard]] bool poll_completion();

  /// Declares that trading has ended: no request or withdrawal is in flight, and none will follow.
  /// Query each balance afterwards: `reserved` must then equal the open orders exactly, and the
  /// account must have received every execution.
  void on_quiescence();
  /// Returns true once the client has every execution whose trade report preceded on_quiescence.
  /// Other clients' orders cause executions that may lag the stream, so query the balances only
  /// then.
  [[nodiscard]] bool poll_execution_delivery();

  /// Appends the announced log batches to the backlog. Without any, it reads one cache line.
  void note_log_batches() {
    while (has_new_log_batch()) {
      queue_log_batch();
    }
  }
  /// Checks the whole backlog and then the next log batch. Returns false if there is no such batch.
  bool check_log_batch();

  /// Returns the findings as of the latest log batch. Some appear only in Checker::finish_checks.
  [[nodiscard]] const CheckResult& get_result() const;

 private:
  friend class Checker;

  void queue_message(SessionId session_id, bool is_report, Bytes message) {
    while (!backlog_.try_add_message({session_id, is_report, message})) {
      wait_for_space();
      backlog_.start_block();
    }
  }
  [[nodiscard]] bool has_new_log_batch() const {
    return log_queue_.get_announced_count() > queued_log_batch_count_;
  }
  void queue_log_batch();
  void wait_for_space();
  void close_batch(std::function<void()> next_input);
  /// Returns false if the backlog is empty.
  bool check_oldest_entry();

  [[nodiscard]] bool is_awaiting_logs() const;
  void finish_checks();

  std::unique_ptr<ShardAccounts> accounts_;
  InputBacklog backlog_;
  LogQueue& log_queue_;
  Deferral& deferral_;
  std::size_t queued_log_batch_count_ = 0;  // They stay in log_queue_ until they are checked.
  std::uint32_t session_count_ = 0;
  bool has_queued_completion_ = false;
  std::atomic<bool> is_complete_ = false;
  std::atomic<bool> are_executions_delivered_ = false;
  HistoryWriter writer_;
  std::jthread thread_;
};

}  // namespace kestrel::history
