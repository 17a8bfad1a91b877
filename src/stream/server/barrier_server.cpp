#include "stream/server/barrier_server.h"

namespace kestrel {
namespace {

/// Further requests are dropped, and their senders retry.
constexpr std::size_t kMaxPendingRequestCount = 4096;

}  // namespace

BarrierServer::BarrierServer(const NodeContext& context)
    : transport_{context.transport}, node_id_{context.node_id} {}

bool BarrierServer::on_request(const Datagram& datagram) {
  Bytes payload = datagram.payload;
  const auto request = consume_value<BarrierRequest>(payload);
  if (!request || !payload.empty() ||
      (request->requester != datagram.source && datagram.source.role != Role::kSequencer)) {
    return false;
  }
  if (requests_.size() < kMaxPendingRequestCount) {
    requests_.push_back({datagram.source, *request});
    ++new_request_count_;
  }
  return true;
}

bool BarrierServer::on_reply(const Datagram& datagram) {
  Bytes payload = datagram.payload;
  const auto reply = consume_value<BarrierReply>(payload);
  if (!reply || !payload.empty() || datagram.source.role != Role::kSequencer ||
      reply->requester.role == Role::kSequencer) {
    return false;
  }
  transport_.send(reply->requester, MessageKind::kBarrierReply, datagram.payload, {});
  return true;
}

void BarrierServer::on_poll(bool is_leader, const LogProgress& progress, const StreamState& state) {
  for (; new_request_count_ > 0; --new_request_count_) {
    requests_[requests_.size() - new_request_count_].read_index.add_progress(progress.leader);
  }
  for (; !requests_.empty(); requests_.pop_front()) {
    auto& [source, request, read_index] = requests_.front();
    read_index.add_progress(progress.leader);
    if (is_leader && !read_index.is_reached(progress.applied_index)) {
      return;
    }
    if (is_leader) {
      const BarrierReply reply{request.request_time,
                               state.get_last_sequence(),
                               state.get_last_reference_sequence(),
                               request.requester,
                               {},
                               state.get_credential_sequences()};
      transport_.send(source, MessageKind::kBarrierReply, to_bytes(reply), {});
    } else if (source.role != Role::kSequencer) {
      forward_request(request);
    }
  }
}

void BarrierServer::forward_request(const BarrierRequest& request) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    if (index != node_id_.replica_index) {
      transport_.send(make_sequencer_node(index), MessageKind::kBarrierRequest, to_bytes(request),
                      {});
    }
  }
}

}  // namespace kestrel
