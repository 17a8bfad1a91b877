#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "core/bytes.h"

namespace kestrel {

/// The first byte of each channel message. It determines the message's struct and size.
/// These values are stored in replicated logs. Add a new one at the end, and to message_routes.h.
enum class MessageType : std::uint8_t {
  // Gateway to engine.
  kSupersededEnterRequest = 1,
  kReplaceRequest,
  kCancelRequest,
  kMassCancelRequest,
  kFenceRequest,
  // Engine to gateway.
  kSupersededOrderResponse,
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
  // Gateway to engine.
  kStamp,
  kModifyRequest,
  kRateLimitUpdate,
  kDayRequest,
  // Engine to gateway.
  kDayReply,
  // Gateway to sequencer.
  kLoginAcquireRequest,
  // Gateway to sequencer, and back.
  kTokenAcquireRequest,
  kTokenAcquireReply,
  // Engine to gateway.
  kEntryStamp,
  // Gateway to engine, and back.
  kCredentialRequest,
  kCredentialReply,
  kOrderIdRequest,
  kOrderIdReply,
  kEnterRequest,
  kOrderResponse,
  // Gateway to sequencer, and back.
  kConditionalLoginRequest,
  kConditionalLoginReply,
  kRenewalRequest,
  // Admin node to sequencer, and back.
  kOrderedAdminRequest,
  kActionTimeRequest,
  kActionTimeReply,
  kAuditRowPart,
  kAuditRowRelease,
  // Gateway to engine.
  kExtendedEnterRequest = 48,
  kExtendedReplaceRequest = 49,
  // Engine to gateway.
  kPagedFenceReply = 56,
  kRestatementEnd = 57,
  // Engine to sequencer.
  kStatusReport = 72,
  kUsageReport = 88,          // Engine to sequencer.
  kFirmControl = 89,          // Sequencer to engine.
  kImportFinding = 90,        // Sequencer to admin node.
  kTransferRequest = 91,      // Admin node to sequencer.
  kBreakReport = 96,          // Engine to sequencer.
  kMoveReport = 92,           // Engine to sequencer.
  kBrokenExecution = 97,      // Engine to gateway.
  kOrderLabel = 102,          // Gateway to engine.
  kInstrumentHandover = 104,  // Sequencer to engine.
  kFinalCounters = 105,       // Engine to sequencer, and sequencer to gateway.
  kEngineScope = 106,         // Sequencer to gateway.
};

/// Indexed by MessageType; 0 for a type that is not in the set.
using MessageSizes = std::array<std::uint8_t, 256>;

extern const MessageSizes kMessageSizes;  // Of every type.

/// Returns the size of a message of `type`, or 0 if `type` is unknown.
[[nodiscard]] inline std::size_t get_message_size(MessageType type) {
  return kMessageSizes[static_cast<std::uint8_t>(type)];
}

[[nodiscard]] inline MessageType get_message_type(Bytes message) {
  return load_value<MessageType>(message);
}

/// Removes the first message from `messages` and returns it. Returns an empty span if `messages`
/// is empty or does not start with a whole message of a type in `sizes`.
[[nodiscard]] inline Bytes consume_message(Bytes& messages,
                                           const MessageSizes& sizes = kMessageSizes) {
  const std::size_t size =
      messages.empty() ? 0 : sizes[static_cast<std::uint8_t>(get_message_type(messages))];
  if (size > messages.size()) {
    return {};
  }
  const Bytes message = messages.first(size);
  messages = messages.subspan(size);
  return message;
}

}  // namespace kestrel
