#pragma once

#include <memory>
#include <optional>

#include "admin/actions/issue_time.h"
#include "admin/actions/secret_claim.h"
#include "admin/api/call.h"
#include "admin/api/endpoints.h"
#include "admin/audit/audit_mirror.h"
#include "admin/standby_monitor.h"

namespace kestrel::admin {

/// Takes one HTTP request for an action to its outcome. It never waits for a disk, a peer or an
/// engine, so no number of waiting actions delays a kill switch.
///
/// The attempt is durable before the sequencer sees it, and its outcome before the caller does.
/// Only a control proceeds without that: its request carries its record to the sequencer. If that
/// has no room for it, the control's confirmation needs a disk too.
/// If the cluster has a standby, an applied action is confirmed only once that has synced it
/// and its outcome's record.
class ActionAttempt {
 public:
  /// `record` describes `request`, with an unknown outcome. `standby` is null if there is none.
  ActionAttempt(const Endpoint& endpoint, const ReceivedRequest& request, ApiResult<Call> call,
                AuditMirror& audit, StandbyMonitor* standby, Json record)
      : endpoint_{endpoint},
        call_{std::move(call)},
        audit_{audit},
        standby_{standby},
        record_(std::move(record)),
        report_time_{request.receive_time +
                     std::min<Duration>(request.client_timeout, 1min) * 4 / 5} {}

  /// Returns Call::retry_later() until the attempt has ended. For one thread at a time.
  [[nodiscard]] ApiResult<Json> poll_result();
  /// Returns whether the result is that of an action that the standby is not known to have.
  [[nodiscard]] bool is_not_copied() const { return is_not_copied_; }

 private:
  /// Returns whether it has selected the next step. That is null at the end.
  using Step = bool (ActionAttempt::*)();

  bool resolve_issue_time();
  bool prepare_submission();
  bool check_lost_requests();
  bool check_attempt_record();
  bool check_standby_is_current();
  bool check_secret_claim();
  bool check_reply();
  bool check_outcome_record();
  bool check_completion();
  bool check_standby_copy();

  void run_handler();
  [[nodiscard]] ApiResult<> select_venue_key();
  void record_attempt();
  void begin_completion();
  void begin_submission();
  void send_submission();
  void record_outcome();
  void await_standby_copy();
  void report_missing_copy(const std::string& cause);
  [[nodiscard]] bool is_withdrawal() const;
  [[nodiscard]] bool carries_record() const {
    return endpoint_.is_control() && !submission_.batch.empty();
  }
  void append_record(Step next_step);
  [[nodiscard]] bool has_timed_out() const { return read_clocks().monotonic >= deadline_; }

  const Endpoint& endpoint_;
  ApiResult<Call> call_;
  AuditMirror& audit_;
  StandbyMonitor* standby_;
  Json record_;
  MonotonicTime start_time_ = read_clocks().monotonic;
  MonotonicTime report_time_;  // When to name unconfirmed engines, before the client times out.
  Step step_ = &ActionAttempt::resolve_issue_time;
  MonotonicTime deadline_;  // Of `step_`.
  std::uint64_t record_number_ = audit_.get_store().allocate_number();
  std::uint64_t file_size_ = 0;  // After this attempt's newest record.
  ApiResult<Json> result_;
  std::optional<IssueTimeQuery> issue_time_query_;
  ApiResult<IssueTime> issue_time_ = IssueTime{.time = LogTime::max()};
  RequestKey key_;
  /// Before rule version 4, set while a transfer first asks for the outcome of the firm's or the
  /// venue's equal one.
  std::optional<RequestKey> venue_key_;
  Submission submission_;
  std::optional<SecretClaim> secret_claim_;
  bool may_return_secret_ = false;
  std::shared_ptr<PendingReply> reply_;  // To the newest transmission.
  MonotonicTime standby_wait_time_;      // The start of the current wait for the standby.
  ActionPosition awaited_position_;
  bool is_resent_ = false;  // An earlier transmission may have applied.
  bool is_not_copied_ = false;
  MonotonicTime retry_time_;
  Duration retry_interval_ = 20ms;
};

}  // namespace kestrel::admin
