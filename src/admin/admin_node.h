#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "admin/actions/request_id.h"
#include "channel/channel_client.h"
#include "core/version_state.h"
#include "wire/admin_messages.h"

namespace kestrel::admin {

/// The admin role's state machine: it sends requests to the sequencer and matches their replies.
/// The sequencer deduplicates them, so any number of admin nodes can run.
class AdminNode final : public Node {
 public:
  using ReplyHandler = std::function<void(const AdminReply&)>;
  using TimeHandler = std::function<void(std::optional<LogTime>)>;

  /// An attempt that is unanswered this long has an unknown outcome.
  static constexpr Duration kSubmitTimeout = 8s;
  static constexpr std::size_t kMaxPendingCount = 1024;  // Of requests that have no reply yet.
  static constexpr std::size_t kMaxCommittedCount = 65'536;
  static constexpr std::size_t kMaxUnconfirmedBytes = 32 << 20;

  explicit AdminNode(const NodeContext& context);

  /// Sends `batch` as one atomic request, and calls `on_reply` once. After kUnavailable the caller
  /// retries with the same id, because an earlier attempt may have applied. `on_reply` may be
  /// dropped after kSubmitTimeout. The sequencer keeps a kill's `audit_row` until its release.
  void submit_batch(const RequestKey& key, std::span<const AdminRequest> batch,
                    ReplyHandler on_reply, std::string_view audit_row = {});
  void release_audit_row(AuditRowKey key) { channel_.send_message(AuditRowRelease{.key = key}); }
  /// Reads the sequencer's action clock. Calls `on_time` once, with std::nullopt if the channel is
  /// reset or full.
  void request_action_time(TimeHandler on_time);
  /// For an urgent action that may have to wait for a read before its submission. The parameters
  /// are those of make_control_announcement.
  void announce_urgent_action(OperatorId operator_id, const StreamEvent& subject);
  /// Returns the newest kUnconfirmed reply to a request that awaits its final reply.
  [[nodiscard]] std::optional<AdminReply> find_unconfirmed_reply(RequestId request_id) const;

  /// Returns what the sequencer has reported of an import. Valid in its `on_reply`.
  [[nodiscard]] std::span<const ImportFinding> get_findings(RequestId request_id) const;

  /// For any thread.
  [[nodiscard]] RuleVersion get_rule_version() const { return versions_->get_active_version(); }

  /// While it is set, the node reports itself as unhealthy.
  [[nodiscard]] Metric& get_audit_failure_gauge() { return audit_failure_; }

  void on_datagram(const Datagram& datagram, ClockReading now) override;
  void on_poll(ClockReading now) override;
  bool has_deferred_work() const override { return channel_.has_deferred_work(); }
  MonotonicTime get_next_deadline(MonotonicTime /*now*/) const override {
    return channel_.get_next_deadline();
  }
  void on_stop() override { fail_pending_requests(); }

 private:
  struct Attempt {
    MonotonicTime deadline;
    OperatorId operator_id{};
    ReplyHandler on_reply;
  };

  /// A reply names only its id, so all attempts with one id share an entry.
  struct PendingRequest {
    std::uint64_t batch_hash = 0;
    bool is_repeat_only = false;
    OperatorId operator_id{};  // Of the attempt that was sent first.
    std::vector<Attempt> attempts;
    MonotonicTime send_time;
    bool is_resent = false;
    std::optional<AdminReply> reply;  // The newest. Set once the request is committed.
    std::vector<ImportFinding> findings;
  };

  [[nodiscard]] bool has_capacity(const AdminRequest& request) const;
  void send_batch(const RequestKey& key, std::span<const AdminRequest> batch);
  void on_message(Bytes message);
  void on_time_reply(const ActionTimeReply& reply);
  void record_reply(const AdminReply& reply);
  void answer_attempts(PendingRequest& request, const AdminReply& reply);
  void fail_request(RequestId request_id);
  void fail_pending_requests();

  std::uint8_t engine_count_;
  std::shared_ptr<const VersionState> versions_;
  Metrics& metrics_;
  ChannelClient channel_;
  MonotonicTime poll_time_;
  std::map<RequestId, PendingRequest> pending_requests_;
  std::size_t uncommitted_count_ = 0;                   // Of `pending_requests_`.
  std::map<std::uint64_t, TimeHandler> time_handlers_;  // By ActionTimeRequest::tag.
  std::uint64_t last_time_tag_;  // Starts at random, because a reply can outlive its process.
  Metric& request_count_;
  Metric& refusal_count_;
  Metric& reset_count_;
  Metric& audit_failure_ =
      metrics_.add_gauge("admin_audit_failing", "1 while the audit record cannot be written");
};

}  // namespace kestrel::admin
