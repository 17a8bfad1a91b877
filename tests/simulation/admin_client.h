#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <variant>
#include <vector>

#include "channel/channel_client.h"
#include "checker/checker_shard.h"
#include "core/result.h"
#include "simulation/ground_truth.h"
#include "wire/admin_messages.h"
#include "wire/break_context.h"

namespace kestrel::simulation {

/// An administrator's tool. It outlives the admin node's process, and resends a request under the
/// same id whenever its outcome is in doubt. It checks each reply against the stream.
class AdminClient {
 public:
  using SuccessHandler = std::function<void()>;

  AdminClient(GroundTruth& truth, history::CheckerShard& history)
      : truth_{truth}, history_{history} {}

  /// Returns a new process of the admin node.
  std::unique_ptr<Node> create_node(const NodeContext& context);

  /// Assigns `request.request_id`. `on_success` runs at most once.
  void submit_request(AdminRequest request, SuccessHandler on_success = {});
  /// Reads the issue time now, and sends `request` `delay` after the answer, as if the network had
  /// held it.
  void submit_delayed_request(const AdminRequest& request, Duration delay);
  template <WireValue Body>
  void submit_event(EventType type, AccountId account_id, const Body& body,
                    SuccessHandler on_success = {}) {
    submit_request({.event = make_event(type, account_id, body)}, std::move(on_success));
  }
  void submit_transfer(EventType type, AccountId account_id, std::int64_t amount,
                       SuccessHandler on_success = {});
  void submit_instrument(InstrumentChange change, const Instrument& instrument);
  /// Submits one batch, whose first event creates an account. It must apply entirely, or be refused
  /// at `invalid_index` and change nothing.
  void submit_import(const std::vector<StreamEvent>& events,
                     std::optional<std::size_t> invalid_index, SuccessHandler on_success);
  /// Adds the positions to `context`, as an admin node does.
  void submit_break(const BreakOrder& order, const BreakContext& context);
  /// Resends the newest request if it is unanswered, or else any request that has succeeded.
  void submit_duplicate();

  [[nodiscard]] Result<> check_all_answered() const;

 private:
  class AdminNode;

  struct Request {
    std::vector<AdminRequest> batch;
    SuccessHandler on_success;
    std::optional<std::size_t> invalid_index;
    bool is_answered = false;
    bool is_duplicated = false;
    std::optional<Sequence> sequence;  // Set once it has succeeded.
    std::optional<Duration> delay;     // Of a delayed request, until that has passed.
    LogTime issue_time = LogTime::max();
    /// Requests from this id on were submitted after `issue_time` was read.
    std::optional<RequestId> first_later_id;
    /// Requests that were unanswered at its submission.
    std::vector<RequestId> concurrent_ids;
    std::optional<BreakContext> break_context;  // Of a break's dry run, until it is answered.
  };

  void add_request(Request request);
  void submit_counted_break(const BreakOrder& order, BreakContext context);
  void queue_request(const Request& request);
  void add_kill_audit_row(RequestId request_id);
  void resend_unanswered_requests();
  void on_time_reply(const ActionTimeReply& reply);
  void on_reply(const AdminReply& reply);
  void check_import_reply(const Request& request, const AdminReply& reply) const;
  void check_success(const Request& request, Sequence reply_sequence) const;
  /// Returns the sequence of the event of `request`, which a kill's or a close's reply follows.
  [[nodiscard]] Sequence check_bound(const Request& request, Sequence reply_sequence) const;
  /// `event` is a kTradeBroken whose request is confirmed.
  void check_break_cancels(const StreamEvent& event) const;
  void check_issue_order(const Request& request) const;
  void check_supersession(const Request& request) const;

  GroundTruth& truth_;
  history::CheckerShard& history_;
  std::map<RequestId, Request> requests_;
  std::deque<std::variant<AdminRequest, OrderedAdminRequest, ActionTimeRequest, AuditRowPart,
                          AuditRowRelease>>
      unsent_requests_;
};

}  // namespace kestrel::simulation
