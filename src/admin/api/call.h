#pragma once

#include "admin/access/caller.h"
#include "admin/api/arguments.h"
#include "admin/api/subject_errors.h"
#include "admin/cluster_access.h"
#include "io/http_message.h"

namespace kestrel::admin {

class AuditMirror;
class Call;

/// What an action's handler asks the sequencer to apply, atomically.
struct Submission {
  /// Names the request at an index of `batch`, for the error message.
  using SubjectFormatter = std::function<std::string(std::size_t index, const AdminRequest&)>;
  /// Returns whether an applied action has had its whole effect, and may add to its `result`.
  using CompletionCheck = std::function<ApiResult<bool>(Call& call, Json& result)>;
  /// Completes or replaces the `result` that the sequencer's final reply has given. Only an import
  /// has findings.
  using ResultHandler =
      std::function<ApiResult<Json>(ApiResult<Json> result, std::span<const ImportFinding>)>;

  std::vector<AdminRequest> batch;
  SubjectFormatter format_subject;            // It outlives the handler.
  bool has_next_variant = false;              // See Call::select_variant.
  bool is_repeat_only = false;                // See AdminRequest.
  std::optional<std::string> secret_subject;  // If the result has a secret. See SecretClaim.
  CompletionCheck check_completion;
  ResultHandler complete_result;

  [[nodiscard]] ApiError describe_refusal(const AdminReply& reply) const;
};

[[nodiscard]] ErrorKind get_error_kind(RequestStatus status);
[[nodiscard]] std::string_view describe_refusal_cause(RequestStatus status,
                                                      const AdminRequest& request);

/// One API request, as its handler sees it.
class Call : public Arguments {
 public:
  Call(Arguments arguments, const Caller& caller, const ReceivedRequest& request,
       ClusterAccess& cluster, AuditMirror& audit)
      : Arguments{std::move(arguments)},
        caller_{caller},
        request_{request},
        cluster_{cluster},
        audit_{audit} {}

  [[nodiscard]] const Caller& get_caller() const { return caller_; }
  [[nodiscard]] AccountId get_account_id() const { return get_value<AccountId>("account_id"); }
  [[nodiscard]] std::string_view get_body() const { return request_.body; }
  [[nodiscard]] ClusterAccess& get_cluster() const { return cluster_; }
  [[nodiscard]] AuditMirror& get_audit() const { return audit_; }

  [[nodiscard]] bool is_encrypted() const { return request_.is_encrypted; }
  /// Returns whether the client has closed its connection.
  [[nodiscard]] bool is_abandoned() const { return request_.is_abandoned(); }
  /// Returns the time since the request arrived, including its retries.
  [[nodiscard]] Duration get_age() const { return read_clocks().monotonic - request_.receive_time; }
  /// A query returns this to be called again shortly. Meanwhile it occupies no thread.
  [[nodiscard]] static tl::unexpected<ApiError> retry_later() {
    return tl::unexpected{ApiError{kDeferred}};
  }

  /// Has `batch` submitted once the handler returns. Returns {request_id, sequence, duplicate}, to
  /// which the handler can add. The sequencer's reply sets the last two, or replaces it by an
  /// error. An action with an empty batch needs a completion check, which does its work.
  [[nodiscard]] ApiResult<Json> submit_batch(std::vector<AdminRequest> batch,
                                             Submission::SubjectFormatter format_subject);
  [[nodiscard]] ApiResult<Json> submit_request(const AdminRequest& request,
                                               const std::string& subject);
  /// Delays the answer, after the audit record has the sequencer's outcome, until `check` returns
  /// true.
  void await_completion(Submission::CompletionCheck check) {
    submission_.check_completion = std::move(check);
  }
  void set_result_handler(Submission::ResultHandler handler) {
    submission_.complete_result = std::move(handler);
  }
  /// For a batch that depends on more than the arguments, and so can differ from the one with which
  /// an earlier attempt used the request id. Returns 0 in the handler's first run. After each
  /// kRequestIdConflict it runs again and gets the next index, up to `variant_count` - 1.
  [[nodiscard]] std::size_t select_variant(std::size_t variant_count) {
    submission_.has_next_variant = variant_index_ + 1 < variant_count;
    return variant_index_++;
  }
  [[nodiscard]] bool has_selected_variant() const { return variant_index_ > 0; }
  /// Makes this variant only ask for the outcome of an earlier attempt with the same batch.
  void restrict_to_repeat() { submission_.is_repeat_only = true; }
  /// The result has a password or token of `subject`, which only the first caller's token gets.
  void require_secret_claim(std::string_view subject) { submission_.secret_subject = subject; }
  /// Also releases the reader, whose socket a waiting action does not need.
  [[nodiscard]] Submission take_submission() {
    reader_.reset();
    return std::exchange(submission_, {});
  }

  /// Returns the stream's newest sequence, which this call's reads then have to reflect.
  [[nodiscard]] ApiResult<Sequence> begin_read();
  /// Valid once begin_read has succeeded.
  [[nodiscard]] ClusterReader& get_reader() const { return *reader_; }

  // These include begin_read.
  [[nodiscard]] ApiResult<LedgerSnapshot> fetch_ledger();
  [[nodiscard]] ApiResult<Sequence> visit_reference_data(
      const std::function<void(const ReferenceData&)>& visit);
  /// Returns the id of the argument "firm", or kAllFirms without one.
  [[nodiscard]] ApiResult<FirmId> resolve_firm();

  /// Sets `field` if the argument `name` is present, and otherwise marks it as kept.
  template <typename Value, typename Field>
  void set_or_keep(const std::string& name, Field& field, KeptFields& kept_fields,
                   std::uint8_t field_mask) const {
    if (const auto value = find_value<Value>(name)) {
      field = static_cast<Field>(*value);
    } else {
      kept_fields.mask |= field_mask;
    }
  }

 private:
  Caller caller_;
  const ReceivedRequest& request_;
  ClusterAccess& cluster_;
  AuditMirror& audit_;
  Submission submission_;
  std::size_t variant_index_ = 0;
  std::shared_ptr<ClusterReader> reader_;
};

}  // namespace kestrel::admin
