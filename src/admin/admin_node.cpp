#include "admin/admin_node.h"

#include <xxhash.h>

namespace kestrel::admin {

AdminNode::AdminNode(const NodeContext& context)
    : engine_count_{static_cast<std::uint8_t>(context.config.engine_count)},
      metrics_{context.metrics},
      channel_{context, make_sequencer_node()},
      request_count_{
          metrics_.add_counter("admin_requests_total", "Requests sent to the sequencer")},
      refusal_count_{
          metrics_.add_counter("admin_refusals_total", "Sent requests that did not succeed")},
      reset_count_{metrics_.add_counter("admin_channel_resets_total",
                                        "Channels that the sequencer closed")} {}

void AdminNode::submit_batch(const RequestKey& key, std::span<const AdminRequest> batch,
                             ReplyHandler on_reply) {
  const RequestId request_id = key.id;
  // Half of the capacity is reserved for the kill switch.
  const std::size_t divisor = batch.front().event.type == EventType::kAccountKilled ? 1 : 2;
  if (pending_requests_.size() >= kMaxPendingCount / divisor ||
      channel_.get_unconfirmed_bytes() >= kMaxUnconfirmedBytes / divisor) {
    return on_reply({.status = RequestStatus::kUnavailable, .request_id = request_id});
  }
  const std::uint64_t batch_hash =
      XXH3_64bits_withSeed(batch.data(), batch.size_bytes(), key.id_high);
  const auto pending = pending_requests_.find(request_id);
  if (pending == pending_requests_.end()) {
    std::size_t remaining_count = batch.size();
    for (AdminRequest request : batch) {
      request.request_id = request_id;
      request.request_id_high = key.id_high;
      request.request_date = key.date;
      request.engine_count = engine_count_;
      request.is_continued = --remaining_count > 0;
      channel_.send_message(request);
    }
    request_count_.add();
  } else if (pending->second.batch_hash != batch_hash) {
    return on_reply({.status = RequestStatus::kRequestIdConflict, .request_id = request_id});
  }
  pending_requests_.emplace(request_id, PendingRequest{batch_hash, std::move(on_reply)});
}

std::optional<AdminReply> AdminNode::find_unconfirmed_reply(RequestId request_id) const {
  const auto entry = unconfirmed_replies_.find(request_id);
  return entry == unconfirmed_replies_.end() ? std::nullopt : std::optional{entry->second};
}

void AdminNode::on_datagram(const Datagram& datagram, ClockReading now) {
  if (datagram.kind != MessageKind::kChannel || datagram.source.role != Role::kSequencer) {
    return;
  }
  auto delivery = channel_.on_datagram(datagram, now.monotonic);
  if (delivery.is_reset) {
    reset_count_.add();
    fail_pending_requests();
  }
  while (const auto reply = consume_value<AdminReply>(delivery.messages)) {
    if (reply->status == RequestStatus::kUnconfirmed) {
      unconfirmed_replies_.insert_or_assign(reply->request_id, *reply);
    } else {
      complete_request(*reply);
    }
  }
}

void AdminNode::on_poll(ClockReading now) {
  channel_.on_poll(now);
  if (audit_failure_.get_value() != 0) {
    metrics_.set_state("failed", false);
  } else {
    metrics_.set_state(channel_.is_open() ? "ready" : "starting", channel_.is_open());
  }
}

void AdminNode::complete_request(AdminReply reply) {
  unconfirmed_replies_.erase(reply.request_id);
  refusal_count_.add(reply.status == RequestStatus::kOk ? 0 : 1);
  while (const auto entry = pending_requests_.extract(reply.request_id)) {
    entry.mapped().on_reply(reply);
    reply.is_duplicate = true;  // The audit record shows one attempt as applied.
  }
}

void AdminNode::fail_pending_requests() {
  while (!pending_requests_.empty()) {
    complete_request(
        {.status = RequestStatus::kUnavailable, .request_id = pending_requests_.begin()->first});
  }
}

}  // namespace kestrel::admin
