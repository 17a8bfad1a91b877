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

void BarrierServer::on_poll(bool is_leader, LogProgress progress, const StreamState& state) {
  for (auto entry = requests_.rbegin(); entry != requests_.rend() && !entry->required_index;
       ++entry) {
    entry->required_index = progress.last_index;
  }
  for (; !requests_.empty(); requests_.pop_front()) {
    const auto& [source, request, required_index] = requests_.front();
    if (is_leader && progress.applied_index < required_index) {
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
