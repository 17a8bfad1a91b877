#include "admin/actions/action_attempt.h"

#include <spdlog/spdlog.h>

#include "admin/actions/firm_repeats.h"
#include "admin/audit/audit_record.h"

namespace kestrel::admin {
namespace {

constexpr Duration kAuditTimeout = 2s;
constexpr Duration kKillSwitchAuditTimeout = 100ms;
constexpr Duration kMaxRetryInterval = 160ms;

tl::unexpected<ApiError> make_audit_error(const Error& cause) {
  return make_api_error(kUnavailable, "cannot record the action: {}", cause.message);
}

bool has_credentials(std::span<const AdminRequest> batch) {
  return std::ranges::any_of(batch, [](const AdminRequest& request) {
    return request.event.type == EventType::kCredentialChanged;
  });
}

/// Excludes the deposit without an account of submit_new_password.
bool has_transfer(std::span<const AdminRequest> batch) {
  return !batch.empty() && is_transfer(batch.front().event) &&
         batch.front().event.account_id != kNoAccount;
}

}  // namespace

ApiResult<Json> ActionAttempt::poll_result() {
  while (step_ != nullptr) {
    if (!(this->*step_)()) {
      return Call::retry_later();
    }
  }
  if (result_ && !may_return_secret_) {
    remove_secrets(*result_);
  }
  return result_;
}

// Without the parameter, the action counts as issued when this node received it.
bool ActionAttempt::resolve_issue_time() {
  if (call_ && endpoint_.is_ordered()) {
    ClusterAccess& cluster = call_->get_cluster();
    const auto text = call_->find_value<std::string>("issue_time");
    if (!text && !issue_time_query_) {
      issue_time_query_.emplace(cluster, read_clocks().monotonic - call_->get_age(),
                                AdminNode::kSubmitTimeout);
    }
    const auto time = text ? parse_issue_time(*text) : issue_time_query_->poll_result();
    if (!time) {
      return false;
    }
    issue_time_ = *time;
    if (issue_time_ && issue_time_->generation != cluster.get_genesis().generation) {
      issue_time_ = IssueTime{};  // It precedes every action of this generation.
    }
  }
  step_ = &ActionAttempt::prepare_submission;
  return true;
}

bool ActionAttempt::prepare_submission() {
  // While the disk fails, records accumulate in memory.
  if (const auto status = audit_.check_local_disk(); !status && !endpoint_.is_control()) {
    result_ = make_audit_error(status.error());
    step_ = nullptr;
    return true;
  }
  run_handler();
  if (result_ && !issue_time_) {
    result_ = tl::unexpected{issue_time_.error()};
  }
  if (const ApiResult<> status = result_ ? select_venue_key() : ApiResult<>{}; !status) {
    result_ = tl::unexpected{status.error()};
  }
  if (result_) {
    deadline_ = read_clocks().monotonic + AdminNode::kSubmitTimeout;
    step_ = &ActionAttempt::check_lost_requests;
  } else {
    record_outcome();
  }
  return true;
}

// Without a lost transfer's audit row, the venue repeats it under its own id. A firm may learn that
// outcome only for its own account. Under rule version 4 the sequencer does this, in one step.
ApiResult<> ActionAttempt::select_venue_key() {
  if (const ClusterAccess& cluster = call_->get_cluster();
      cluster.get_rule_version() >= RuleVersion::kRelease041 ||
      cluster.get_genesis().generation == 0 || !has_transfer(submission_.batch)) {
    return {};
  }
  if (const Caller& caller = call_->get_caller(); caller.has_firm()) {
    const auto snapshot = call_->fetch_ledger();
    std::ignore = call_->take_submission();  // Releases the reader.
    if (!snapshot && snapshot.error().kind.http_status != kUnknownAccount.http_status) {
      return tl::unexpected{snapshot.error()};
    }
    if (!snapshot || snapshot->ledger.firm_id != caller.firm_id) {
      return {};
    }
  }
  venue_key_ = make_request_key(call_->get_value<std::string>("request_id"));
  venue_key_->is_repeat_only = true;
  return {};
}

// Only a transfer waits for the audit record: it moves money if it applies twice, and is no
// control.
bool ActionAttempt::check_lost_requests() {
  if (call_->get_caller().has_firm() || !has_transfer(submission_.batch) ||
      call_->get_cluster().get_lost_requests().check_is_current(start_time_)) {
    record_attempt();
  } else if (has_timed_out()) {
    result_ = make_api_error(kUnavailable, "this admin node is still reading the audit record");
    record_outcome();
  } else {
    return false;
  }
  return true;
}

void ActionAttempt::record_attempt() {
  const auto& request_id = call_->get_value<std::string>("request_id");
  const Caller& caller = call_->get_caller();
  key_ = make_request_key(request_id, caller.get_firm_text());
  if (!caller.has_firm()) {
    ClusterAccess& cluster = call_->get_cluster();
    if (const auto name = cluster.get_lost_requests().find_firm(request_id, submission_.batch)) {
      key_ = make_request_key(request_id, *name);
      key_.repeated_firm_id = find_known_firm(cluster, *name);
    }
    record_["request_key"] = format_request_key(key_.id);
  }
  // This node has no row of a lost transfer, but the firm, or the venue at a node with the row, may
  // have repeated one under the firm's key. A venue's transfer then asks for that outcome first.
  if (venue_key_ && venue_key_->id == key_.id) {
    venue_key_.reset();
    const ApiResult<std::string> firm_name = fetch_account_firm(*call_);
    std::ignore = call_->take_submission();  // Releases the reader.
    if (!firm_name) {
      result_ = tl::unexpected{firm_name.error()};
      return record_outcome();
    }
    if (!firm_name->empty()) {
      venue_key_ = make_request_key(request_id, *firm_name);
      venue_key_->is_repeat_only = true;
    }
  }
  key_.transfer_id_text = has_transfer(submission_.batch) ? request_id : "";
  key_.is_urgent = endpoint_.is_urgent();
  key_.issue_time = issue_time_->time;
  key_.uncertainty_ms = issue_time_->uncertainty_ms;
  if (endpoint_.is_kill_switch()) {
    key_.date = {};  // A kill is never refused as expired, so its id must never expire.
  }
  // Otherwise the sequencer stores no outcome.
  if (!submission_.batch.empty() && !submission_.batch.front().is_dry_run) {
    set_attempt_identity(record_, key_, submission_.batch);
    if (endpoint_.kind == EndpointKind::kUpload && !has_credentials(submission_.batch)) {
      record_["request_id"] = request_id;  // See remove_secret_request_id.
    }
  }
  set_account_ranges(record_, submission_.batch);
  append_record(&ActionAttempt::check_attempt_record);
  if (carries_record()) {
    begin_submission();
  }
}

bool ActionAttempt::check_attempt_record() {
  const auto status = audit_.check_local_copy(file_size_, has_timed_out());
  if (!status) {
    return false;
  }
  if (*status && submission_.batch.empty()) {
    begin_completion();
  } else if (*status && standby_ != nullptr && is_withdrawal()) {
    standby_wait_time_ = read_clocks().monotonic;
    step_ = &ActionAttempt::check_standby_is_current;
  } else if (*status) {
    begin_submission();
  } else {
    result_ = make_audit_error(status->error());
    record_outcome();
  }
  return true;
}

// A promotion could undo a withdrawal whose amount has been paid out. The refusal is not the
// outcome of the request id, because an earlier attempt may have applied.
bool ActionAttempt::check_standby_is_current() {
  const auto status = standby_->check_is_current(standby_wait_time_);
  if (!status) {
    return false;
  }
  if (*status) {
    begin_submission();
  } else {
    result_ = make_api_error(kUnavailable, "a withdrawal is refused without a current standby: {}",
                             status->error().message);
    record_outcome();
  }
  return true;
}

bool ActionAttempt::check_secret_claim() {
  if (secret_claim_->poll_decision()) {
    begin_submission();
  } else if (has_timed_out()) {
    result_ = tl::unexpected{call_->get_cluster().describe_timeout(key_.id)};
    record_outcome();
  } else {
    return false;
  }
  return true;
}

bool ActionAttempt::check_reply() {
  const std::optional<AdminReply> reply = reply_->get_reply();
  const auto make_caller_key = [&] {
    return make_request_key(call_->get_value<std::string>("request_id"),
                            call_->get_caller().get_firm_text());
  };
  // A stored refusal is final only for the party whose key has it.
  if (venue_key_ && reply &&
      (reply->status == RequestStatus::kRequestIdConflict ||
       (reply->status != RequestStatus::kOk && reply->is_duplicate &&
        venue_key_->id != make_caller_key().id))) {
    venue_key_.reset();
    begin_submission();
    return true;
  }
  if (reply && reply->status == RequestStatus::kOk) {
    (*result_)["sequence"] = reply->sequence;
    (*result_)["duplicate"] = reply->refused_index != key_.attempt_id;
    may_return_secret_ = secret_claim_ && secret_claim_->covers_action(reply->sequence);
  } else if (reply && reply->status == RequestStatus::kRequestIdConflict &&
             submission_.has_next_variant) {
    run_handler();
    if (result_) {
      set_attempt_identity(record_, key_, submission_.batch);
      begin_submission();
    } else {
      record_outcome();
    }
    return true;
  } else if (reply && reply->status == RequestStatus::kOperatorRevoked && is_resent_) {
    // The sequencer refuses the token before it looks up the id. OutcomeResolver does that.
    result_ = make_api_error(kOutcomeUnknown,
                             "the token was revoked after the request was sent, so it may have "
                             "applied; repeat its request id with another token");
  } else if (reply && reply->status != RequestStatus::kUnavailable) {
    result_ = tl::unexpected{submission_.describe_refusal(*reply)};
  } else if (has_timed_out() || (read_clocks().monotonic >= report_time_ &&
                                 call_->get_cluster().find_unconfirmed_reply(key_.id))) {
    result_ = tl::unexpected{call_->get_cluster().describe_timeout(key_.id)};
  } else {
    if (reply && read_clocks().monotonic >= retry_time_) {
      is_resent_ = true;
      send_submission();
    }
    return false;
  }
  if (reply && submission_.complete_result) {
    result_ = submission_.complete_result(std::move(result_), reply_->get_findings());
  }
  record_outcome();
  return true;
}

bool ActionAttempt::check_outcome_record() {
  const auto copies = audit_.check_copies(file_size_, has_timed_out());
  if (!copies) {
    return false;
  }
  step_ = nullptr;
  if (copies->count == 1) {
    spdlog::warn("only one disk has {}: {}", format_json(record_), copies->error_message);
  } else if (copies->count == 0) {
    spdlog::error("cannot record {}: {}", format_json(record_), copies->error_message);
  }
  if (copies->count == 0 && result_ && !carries_record()) {
    result_ =
        make_api_error(kOutcomeUnknown, "cannot record the outcome: {}", copies->error_message);
  } else if (copies->count == 0 && result_ && !reply_->get_findings().empty()) {
    result_ = make_api_error(kOutcomeUnknown,
                             "the action is in effect, but neither a disk nor the sequencer, "
                             "which is at its limit, has its audit row: {}",
                             copies->error_message);
  }
  if (result_ && submission_.check_completion && !submission_.batch.empty()) {
    begin_completion();
  } else {
    await_standby_copy();
  }
  return true;
}

void ActionAttempt::begin_completion() {
  deadline_ = read_clocks().monotonic + AdminNode::kSubmitTimeout;
  step_ = &ActionAttempt::check_completion;
}

// After kOutcomeUnknown the client repeats the request, which then waits again.
bool ActionAttempt::check_completion() {
  const ApiResult<bool> is_complete = submission_.check_completion(*call_, *result_);
  if (!is_complete && submission_.batch.empty()) {
    result_ = tl::unexpected{is_complete.error()};
  } else if (!is_complete.value_or(false)) {
    if (!has_timed_out()) {
      return false;
    }
    result_ = make_api_error(
        kOutcomeUnknown, "the action is applied, but is not known to be complete: {}",
        is_complete ? "an engine is still executing it" : is_complete.error().message);
  }
  if (submission_.batch.empty()) {
    record_outcome();  // The check has done the action's work.
  } else {
    await_standby_copy();
  }
  return true;
}

bool ActionAttempt::check_standby_copy() {
  const auto status = standby_->check_has_synced(awaited_position_, standby_wait_time_);
  if (!status) {
    return false;
  }
  step_ = nullptr;
  if (!*status) {
    report_missing_copy(status->error().message);
  }
  return true;
}

void ActionAttempt::await_standby_copy() {
  step_ = nullptr;
  if (standby_ == nullptr || !result_ || submission_.batch.empty() ||
      submission_.batch.front().is_dry_run) {
    return;
  }
  // An action with a completion check has had effects after its own sequence. An import that has
  // changed nothing has no sequence, and confirms the values of earlier actions.
  const Sequence own_sequence = reply_->get_reply()->sequence;
  const ApiResult<Sequence> sequence = submission_.check_completion || own_sequence == Sequence{}
                                           ? call_->begin_read()
                                           : own_sequence;
  if (!sequence) {
    report_missing_copy(sequence.error().message);
    return;
  }
  awaited_position_ = {*sequence, audit_.get_store().get_own_file_name(), file_size_};
  standby_wait_time_ = read_clocks().monotonic;
  step_ = &ActionAttempt::check_standby_copy;
}

// A withdrawal gets no 2xx status, on which a caller could pay the amount out.
void ActionAttempt::report_missing_copy(const std::string& cause) {
  const std::string message = fmt::format(
      "the action is in effect, but is not copied, so the loss of this site would undo it: {}",
      cause);
  if (is_withdrawal()) {
    result_ = make_api_error(kOutcomeUnknown, "{}", message);
    return;
  }
  is_not_copied_ = true;
  (*result_)["code"] = kNotCopied.code;
  (*result_)["error"] = message;
}

bool ActionAttempt::is_withdrawal() const {
  return std::ranges::any_of(submission_.batch, [](const AdminRequest& request) {
    return request.event.type == EventType::kWithdrawal;
  });
}

void ActionAttempt::run_handler() {
  result_ = call_.and_then(std::get<Endpoint::JsonHandler>(endpoint_.handler));
  if (result_) {
    submission_ = call_->take_submission();
  }
}

void ActionAttempt::begin_submission() {
  deadline_ = read_clocks().monotonic + AdminNode::kSubmitTimeout;
  if (submission_.secret_subject && !secret_claim_) {
    secret_claim_.emplace(*call_, *submission_.secret_subject);
    step_ = &ActionAttempt::check_secret_claim;
    return;
  }
  step_ = &ActionAttempt::check_reply;
  send_submission();
}

void ActionAttempt::send_submission() {
  const std::string audit_row = carries_record() ? format_json(record_) : "";
  key_.is_repeat_only = submission_.is_repeat_only;
  reply_ =
      call_->get_cluster().submit_batch(venue_key_.value_or(key_), submission_.batch, audit_row);
  if (!audit_row.empty()) {
    audit_.release_row_when_synced(key_.get_row_key(), file_size_);
  }
  retry_time_ = read_clocks().monotonic + retry_interval_;
  retry_interval_ = std::min(2 * retry_interval_, kMaxRetryInterval);
}

void ActionAttempt::record_outcome() {
  add_outcome(record_, result_);
  append_record(&ActionAttempt::check_outcome_record);
}

void ActionAttempt::append_record(Step next_step) {
  file_size_ = audit_.append_record(record_number_, record_);
  deadline_ = read_clocks().monotonic +
              (endpoint_.is_kill_switch() ? kKillSwitchAuditTimeout : kAuditTimeout);
  step_ = next_step;
}

}  // namespace kestrel::admin
