#pragma once

#include <boost/container/static_vector.hpp>

#include "channel/channel_table.h"
#include "wire/engine_progress.h"

namespace kestrel {

/// Answers an admin node's EngineProgressRequest. Ignores a malformed one.
inline void answer_progress_request(const std::map<NodeId, Channel>& channels,
                                    const Datagram& datagram, EngineProgressReply header,
                                    Transport& transport) {
  Bytes payload = datagram.payload;
  const auto request = consume_value<EngineProgressRequest>(payload);
  if (!request || payload.size() > kMaxProgressGatewayCount * sizeof(GatewayId)) {
    return;
  }
  boost::container::static_vector<ChannelPosition, kMaxProgressGatewayCount> positions;
  while (const auto gateway_id = consume_value<GatewayId>(payload)) {
    ChannelPosition& position = positions.emplace_back();
    if (const auto entry = channels.find(make_gateway_node(*gateway_id)); entry != channels.end()) {
      const ChannelState& state = entry->second.state;
      position = {state.session, state.outbound.get_end_count()};
    }
  }
  header.tag = request->tag;
  transport.send(datagram.source, kEngineProgressReplyKind, to_bytes(header),
                 std::as_bytes(std::span{positions.data(), positions.size()}));
}

}  // namespace kestrel
