#pragma once

#include "channel/channel_client.h"
#include "wire/message_type.h"

namespace kestrel::simulation {

/// Reads each message of a gateway's channel once. Poll it after every call into the gateway.
class ChannelTap {
 public:
  explicit ChannelTap(const ChannelClient& channel) : channel_{channel} {}

  /// Returns the messages that the channel has just delivered. Call it before
  /// take_queued_messages, while the datagram is valid.
  Bytes take_received_messages(const Datagram& /*datagram*/) {
    const std::uint64_t count = channel_.get_state().received_count;
    return count > std::exchange(received_count_, count) ? channel_.get_last_messages() : Bytes{};
  }

  /// Returns the messages that were queued since the last call, whether or not they were sent.
  Bytes take_queued_messages() {
    const ChannelState& state = channel_.get_state();
    if (std::exchange(was_open_, state.is_open()) && !was_open_) {
      queued_count_ = 0;
      received_count_ = 0;
    }
    queued_messages_ =
        state.outbound.copy_messages(std::exchange(queued_count_, state.outbound.get_end_count()));
    return queued_messages_;
  }

 private:
  const ChannelClient& channel_;
  ByteBuffer queued_messages_;
  std::uint64_t queued_count_ = 0;
  std::uint64_t received_count_ = 0;
  bool was_open_ = false;
};

}  // namespace kestrel::simulation
