#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "core/bytes.h"

namespace kestrel::v1 {

/// The first byte of each channel message. It determines the message's struct and size.
/// These values are stored in replicated logs: add new ones at the end.
enum class MessageType : std::uint8_t {
  // Gateway to engine.
  kEnterRequest = 1,
  kReplaceRequest,
  kCancelRequest,
  kMassCancelRequest,
  kFenceRequest,
  // Engine to gateway.
  kOrderResponse,
  kOpenOrder,
  kFenceReply,
  // Engine to sequencer.
  kTrade,
  kCommandApplied,
  // Sequencer to engine.
  kEngineCommand,
  // Gateway to sequencer.
  kAcquireRequest,
  kWithdrawalDecision,
  // Sequencer to gateway.
  kAcquireReply,
  kWithdrawalRequest,
  // Admin node to sequencer, and back.
  kAdminRequest,
  kAdminReply,
};

extern const std::array<std::uint8_t, 256> kMessageSizes;  // Indexed by MessageType.

/// Returns the size of a message of `type`, or 0 if `type` is unknown.
[[nodiscard]] inline std::size_t get_message_size(MessageType type) {
  return kMessageSizes[static_cast<std::uint8_t>(type)];
}

[[nodiscard]] inline MessageType get_message_type(Bytes message) {
  return load_value<MessageType>(message);
}

/// Removes the first message from `messages` and returns it. Returns an empty span if `messages`
/// is empty or does not start with a whole message of a known type.
[[nodiscard]] inline Bytes consume_message(Bytes& messages) {
  const std::size_t size = messages.empty() ? 0 : get_message_size(get_message_type(messages));
  if (size > messages.size()) {
    return {};
  }
  const Bytes message = messages.first(size);
  messages = messages.subspan(size);
  return message;
}

}  // namespace kestrel::v1
