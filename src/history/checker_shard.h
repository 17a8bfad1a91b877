#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "core/bytes.h"
#include "history/check_result.h"
#include "history/checker_config.h"
#include "history/history_file.h"
#include "history/log_batch.h"

namespace kestrel::history {

/// Identifies a SoupBinTCP session within one shard. Dense, from 0.
enum class SessionId : std::uint32_t {};

/// Checks a subset of the accounts. One thread calls it, in the order in which that thread sent and
/// received the messages. Only poll_logs takes a lock, once for each batch.
class CheckerShard {
 public:
  CheckerShard(const CheckerConfig& config, std::size_t shard_index, LogQueue& log_queue);
  ~CheckerShard();

  /// Starts a session whose reports are numbered from 1. A reconnect that resumes a session keeps
  /// its id. `account_ids` is indexed by UserRefIdx. Sessions with equal `client_id` continue each
  /// other: together they must receive each execution exactly once.
  [[nodiscard]] SessionId on_session_start(std::uint32_t client_id,
                                           std::span<const AccountId> account_ids);
  /// The client will neither read nor resume the session.
  void on_session_end(SessionId session_id);

  /// `message` is an OUCH message without its SoupBinTCP header. Report a request, and each resend
  /// of it, before the next poll_logs that follows its transmission.
  void on_request(SessionId session_id, Bytes message);
  void on_report(SessionId session_id, Bytes message);

  /// Reports an attempt to withdraw. One that is reserved but never commits is not on the stream,
  /// and would make a correct refusal look wrong.
  void on_withdrawal_request(AccountId account_id, Money amount);

  /// Declares that trading has ended: no request or withdrawal is in flight, and none will follow.
  /// Query each balance afterwards: `reserved` must then equal the open orders exactly, and the
  /// account must have received every execution.
  void on_quiescence();

  /// Applies one batch of log records. Returns false, after one atomic load, if there is none.
  bool poll_logs();

  /// Returns the findings as of the latest log batch. Some appear only in Checker::finish_checks.
  [[nodiscard]] const CheckResult& get_result() const;

 private:
  friend class Checker;
  struct State;

  void apply_messages();
  [[nodiscard]] bool is_awaiting_logs() const;
  void finish_checks();

  std::unique_ptr<State> state_;
  LogQueue& log_queue_;
  HistoryWriter writer_;
};

}  // namespace kestrel::history
