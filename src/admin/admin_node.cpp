#include "admin/admin_node.h"

#include "channel/time_reply_sender.h"
#include "wire/event_definitions.h"
#include "wire/transfer_request.h"

#include <algorithm>
#include <utility>

namespace kestrel::admin {

AdminNode::AdminNode(const NodeContext& context)
    : engine_count_{static_cast<std::uint8_t>(context.config.engine_count)},
      versions_{context.versions},
      metrics_{context.metrics},
      channel_{context, make_sequencer_node()},
      last_time_tag_{context.nonce},
      request_count_{
          metrics_.add_counter("admin_requests_total", "Requests sent to the sequencer")},
      refusal_count_{
          metrics_.add_counter("admin_refusals_total", "Sent requests that did not succeed")},
      reset_count_{metrics_.add_counter("admin_channel_resets_total",
                                        "Channels that the sequencer closed")} {}

void AdminNode::submit_batch(const RequestKey& key, std::span<const AdminRequest> batch,
                             ReplyHandler on_reply, std::string_view audit_row) {
  const RequestId request_id = key.id;
  const std::uint64_t batch_hash = compute_batch_hash(request_id, batch) ^ key.id_high;
  const OperatorId operator_id = batch.front().operator_id;
  if (!pending_requests_.contains(request_id)) {
    if (!has_capacity(batch.front())) {
      return on_reply({.status = RequestStatus::kUnavailable, .request_id = request_id});
    }
    pending_requests_[request_id] = {.batch_hash = batch_hash,
                                     .is_repeat_only = key.is_repeat_only,
                                     .operator_id = operator_id,
                                     .send_time = poll_time_};
    ++uncommitted_count_;
    for (const AuditRowPart& part : split_audit_row(key.get_row_key(), audit_row)) {
      channel_.send_message(part);
    }
    send_batch(key, batch);
  }
  PendingRequest& request = pending_requests_[request_id];
  // Only a committed request shows that the id is in use, and for what.
  if (request.batch_hash != batch_hash) {
    return on_reply(
        {.status = request.reply ? RequestStatus::kRequestIdConflict : RequestStatus::kUnavailable,
         .request_id = request_id});
  }
  if (request.is_repeat_only && !key.is_repeat_only && !request.reply) {
    return on_reply({.status = RequestStatus::kUnavailable, .request_id = request_id});
  }
  if (request.reply && request.reply->status != RequestStatus::kUnconfirmed) {
    AdminReply reply = *request.reply;
    reply.is_duplicate = true;
    return on_reply(reply);
  }
  // A sequencer that has too many requests waiting for an engine answers only a repeat.
  if (request.reply && poll_time_ - request.send_time >= kSubmitTimeout &&
      has_capacity(batch.front())) {
    request.send_time = poll_time_;
    request.is_resent = true;
    send_batch(key, batch);
  }
  std::erase_if(request.attempts,
                [&](const Attempt& attempt) { return attempt.deadline < poll_time_; });
  request.attempts.push_back({poll_time_ + 2 * kSubmitTimeout, operator_id, std::move(on_reply)});
}

void AdminNode::request_action_time(TimeHandler on_time) {
  if (time_handlers_.size() >= kMaxPendingCount) {
    return on_time(std::nullopt);
  }
  time_handlers_.emplace(++last_time_tag_, std::move(on_time));
  channel_.send_message(ActionTimeRequest{.tag = last_time_tag_});
}

void AdminNode::announce_urgent_action(OperatorId operator_id, const StreamEvent& subject) {
  if (channel_.get_unconfirmed_bytes() < 2 * kMaxUnconfirmedBytes) {  // An import can exceed one.
    channel_.send_message(make_control_announcement(operator_id, subject));
  }
}

std::optional<AdminReply> AdminNode::find_unconfirmed_reply(RequestId request_id) const {
  const auto entry = pending_requests_.find(request_id);
  const auto reply = entry == pending_requests_.end() ? std::nullopt : entry->second.reply;
  return reply && reply->status == RequestStatus::kUnconfirmed ? reply : std::nullopt;
}

std::span<const ImportFinding> AdminNode::get_findings(RequestId request_id) const {
  const auto entry = pending_requests_.find(request_id);
  return entry == pending_requests_.end() ? std::span<const ImportFinding>{}
                                          : entry->second.findings;
}

void AdminNode::on_datagram(const Datagram& datagram, ClockReading now) {
  if (datagram.source.role != Role::kSequencer) {
    return;
  }
  if (datagram.kind == kActionTimeReplyKind && datagram.payload.size() == sizeof(ActionTimeReply)) {
    on_time_reply(load_value<ActionTimeReply>(datagram.payload));
  }
  if (datagram.kind != MessageKind::kChannel) {
    return;
  }
  auto delivery = channel_.on_datagram(datagram, now.monotonic);
  if (delivery.is_reset) {
    reset_count_.add();
    fail_pending_requests();
  }
  for (Bytes message; !(message = consume_message(delivery.messages)).empty();) {
    on_message(message);
  }
}

void AdminNode::on_poll(ClockReading now) {
  poll_time_ = now.monotonic;
  channel_.on_poll(now);
  if (audit_failure_.get_value() != 0) {
    metrics_.set_state("failed", false);
  } else if (channel_.is_answering()) {
    metrics_.set_state("ready", true);
  } else {
    metrics_.set_state(channel_.is_open() ? "sequencer-unavailable" : "starting", false);
  }
}

// Half of the capacity is reserved for the kill switch. A request that waits for an engine has
// none.
bool AdminNode::has_capacity(const AdminRequest& request) const {
  const std::size_t divisor = is_kill(request.event) ? 1 : 2;
  return uncommitted_count_ < kMaxPendingCount / divisor &&
         channel_.get_unconfirmed_bytes() < kMaxUnconfirmedBytes / divisor;
}

void AdminNode::send_batch(const RequestKey& key, std::span<const AdminRequest> batch) {
  std::size_t remaining_count = batch.size();
  for (AdminRequest request : batch) {
    request.request_id = key.id;
    request.request_id_high = key.id_high;
    request.request_date = key.date;
    request.request_hour = key.hour;
    request.is_date_recent = key.is_date_recent;
    request.attempt_id = key.attempt_id;
    request.is_repeat_only = key.is_repeat_only;
    request.engine_count = engine_count_;
    request.is_continued = --remaining_count > 0;
    if (!key.transfer_id_text.empty() && get_rule_version() >= RuleVersion::kRelease041) {
      channel_.send_message(TransferRequest::from_request(request, key.transfer_id_text));
    } else if (batch.size() == 1 || (remaining_count == 0 && key.issue_time != LogTime::max())) {
      channel_.send_message(OrderedAdminRequest{
          .is_urgent = key.is_urgent,
          .repeated_firm_number = static_cast<std::uint16_t>(
              key.repeated_firm_id == kAllFirms ? 0 : to_underlying(key.repeated_firm_id) + 1),
          .uncertainty_ms = key.uncertainty_ms,
          .issue_time = key.issue_time,
          .request = request});
    } else {
      channel_.send_message(request);
    }
  }
  request_count_.add();
}

void AdminNode::on_message(Bytes message) {
  if (get_message_type(message) == MessageType::kAdminReply) {
    record_reply(load_value<AdminReply>(message));
  } else if (get_message_type(message) == MessageType::kImportFinding) {
    const auto finding = load_value<ImportFinding>(message);
    if (const auto entry = pending_requests_.find(finding.request_id);
        entry != pending_requests_.end()) {
      entry->second.findings.push_back(finding);
    }
  } else if (get_message_type(message) == MessageType::kActionTimeReply) {
    on_time_reply(load_value<ActionTimeReply>(message));
  }
}

void AdminNode::on_time_reply(const ActionTimeReply& reply) {
  if (const auto entry = time_handlers_.extract(reply.tag)) {
    entry.mapped()(reply.time);
  }
}

void AdminNode::record_reply(const AdminReply& reply) {
  const auto entry = pending_requests_.find(reply.request_id);
  if (entry == pending_requests_.end()) {
    return;
  }
  PendingRequest& request = entry->second;
  if (request.reply && reply.status == RequestStatus::kOperatorRevoked) {
    return;  // It refuses the repeat of a committed request, whose outcome stands.
  }
  uncommitted_count_ -= std::exchange(request.reply, reply) ? 0 : 1;
  if (reply.status != RequestStatus::kUnconfirmed) {
    answer_attempts(request, reply);
    // A further reply to a resent request must not be taken for that of another with its id.
    if (!request.is_resent) {
      pending_requests_.erase(entry);
    }
  }
  if (pending_requests_.size() - uncommitted_count_ > kMaxCommittedCount) {
    const auto is_committed = [](const auto& other) { return other.second.reply.has_value(); };
    fail_request(std::ranges::find_if(pending_requests_, is_committed)->first);
  }
}

void AdminNode::answer_attempts(PendingRequest& request, const AdminReply& reply) {
  refusal_count_.add(reply.status == RequestStatus::kOk || request.attempts.empty() ? 0 : 1);
  for (const Attempt& attempt : std::exchange(request.attempts, {})) {
    const bool refuses_another_operator = reply.status == RequestStatus::kOperatorRevoked &&
                                          attempt.operator_id != request.operator_id;
    attempt.on_reply(refuses_another_operator ? AdminReply{.status = RequestStatus::kUnavailable,
                                                           .request_id = reply.request_id}
                                              : reply);
  }
}

void AdminNode::fail_request(RequestId request_id) {
  const auto entry = pending_requests_.extract(request_id);
  uncommitted_count_ -= entry.mapped().reply ? 0 : 1;
  answer_attempts(entry.mapped(),
                  {.status = RequestStatus::kUnavailable, .request_id = request_id});
}

void AdminNode::fail_pending_requests() {
  while (!pending_requests_.empty()) {
    fail_request(pending_requests_.begin()->first);
  }
  for (const auto& [tag, on_time] : std::exchange(time_handlers_, {})) {
    on_time(std::nullopt);
  }
}

}  // namespace kestrel::admin
