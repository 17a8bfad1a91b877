#pragma once

#include <vector>

#include "channel/channel_table.h"
#include "channel/service.h"
#include "support/recording_transport.h"
#include "wire/message_type.h"

namespace kestrel {

/// The environment of a Service, without replication: the test simulates every peer.
struct ServiceHarness {
  explicit ServiceHarness(NodeId node_id, Genesis initial_state)
      : genesis{std::move(initial_state)},
        context{node_id, 1, config, genesis, transport, metrics} {}

  void open_channel(NodeId peer) { channels.get_channel(peer).state.nonce = 1; }

  void confirm_messages(NodeId peer) {
    MessageQueue& queue = channels.get_channel(peer).state.outbound;
    queue.confirm_messages(queue.get_end_count());
  }

  /// Confirms everything queued for `peer`, and returns the messages of type `Message`.
  template <WireValue Message>
  std::vector<Message> take_messages(NodeId peer) {
    auto messages = peek_messages<Message>(peer);
    confirm_messages(peer);
    return messages;
  }

  template <WireValue Message>
  std::vector<Message> peek_messages(NodeId peer) {
    const MessageQueue& queue = channels.get_channel(peer).state.outbound;
    const ByteBuffer buffer = queue.copy_messages(queue.get_begin_count());
    Bytes bytes = buffer;
    std::vector<Message> messages;
    while (!bytes.empty()) {
      const Bytes message = consume_message(bytes);
      if (get_message_type(message) == Message{}.type) {
        messages.push_back(load_value<Message>(message));
      }
    }
    return messages;
  }

  ClusterConfig config;
  Genesis genesis;
  RecordingTransport transport;
  Metrics metrics;
  NodeContext context;
  ChannelTable channels;
};

}  // namespace kestrel
