#pragma once

#include "channel/channel_client.h"
#include "wire/message_type.h"

namespace kestrel::simulation {

/// Reads each message of a gateway's channel once. Poll it after every call into the gateway.
class ChannelTap {
 public:
  explicit ChannelTap(const ChannelClient& channel) : state_{channel.get_state()} {}

  /// Returns the messages that the channel has just taken from `datagram`. Call it before
  /// take_queued_messages.
  Bytes take_received_messages(const Datagram& datagram) {
    if (state_.received_offset <= received_offset_) {
      return {};
    }
    const std::size_t size =
        state_.received_offset - std::exchange(received_offset_, state_.received_offset);
    return datagram.payload.last(size);
  }

  /// Returns the messages that were queued since the last call, whether or not they were sent.
  Bytes take_queued_messages() {
    if (std::exchange(was_open_, state_.is_open()) && !was_open_) {
      queued_offset_ = 0;
      received_offset_ = 0;
    }
    const std::uint64_t offset = std::exchange(queued_offset_, state_.outbound.get_end_offset());
    return offset == queued_offset_ ? Bytes{}
                                    : state_.outbound.get_messages(offset, queued_offset_ - offset);
  }

 private:
  const ChannelState& state_;
  std::uint64_t queued_offset_ = 0;
  std::uint64_t received_offset_ = 0;
  bool was_open_ = false;
};

}  // namespace kestrel::simulation
