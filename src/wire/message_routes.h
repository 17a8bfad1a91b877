#pragma once

#include <string>

#include "core/node_id.h"
#include "wire/account_move.h"
#include "wire/admin_messages.h"
#include "wire/engine_set_messages.h"
#include "wire/event_definitions.h"
#include "wire/legacy_login_messages.h"
#include "wire/login_messages.h"
#include "wire/order_label.h"
#include "wire/order_messages.h"
#include "wire/sequencer_messages.h"
#include "wire/superseded_messages.h"
#include "wire/transfer_request.h"

// Which role sends each channel message to which. A leader commits only these messages, a replica
// stops on any other, and a group's service needs a handler for each of them to compile.

namespace kestrel {

template <WireValue... Messages>
struct MessageList {
  /// Calls `visitor` with the struct of the whole `message`. Returns false if it is not listed.
  static bool visit_message(Bytes message, auto&& visitor) {
    const MessageType type = get_message_type(message);
    return ((type == kTypeOf<Messages> && (visitor(load_value<Messages>(message)), true)) || ...);
  }

  [[nodiscard]] static constexpr MessageSizes add_sizes(MessageSizes sizes = {}) {
    static_assert(((sizeof(Messages) <= UINT8_MAX) && ...));
    ((sizes[to_underlying(kTypeOf<Messages>)] = sizeof(Messages)), ...);
    return sizes;
  }

 private:
  template <typename Message>
  static constexpr MessageType kTypeOf = Message{}.type;
};

using GatewayToEngine =
    MessageList<EnterRequest, CancelRequest, ReplaceRequest, Stamp, ModifyRequest,
                MassCancelRequest, FenceRequest, RateLimitUpdate, DayRequest, CredentialRequest,
                OrderIdRequest, ExtendedEnterRequest, ExtendedReplaceRequest,
                SupersededEnterRequest, OrderLabel>;
using SequencerToEngine = MessageList<EngineCommand, FirmControl, InstrumentHandover>;

using EngineToSequencer = MessageList<Trade, CommandApplied, StatusReport, UsageReport, BreakReport,
                                      FinalCounters, MoveReport>;
using GatewayToSequencer =
    MessageList<ConditionalLoginRequest, RenewalRequest, AcquireRequest, LoginAcquireRequest,
                TokenAcquireRequest, WithdrawalDecision>;
using AdminToSequencer = MessageList<AdminRequest, OrderedAdminRequest, ActionTimeRequest,
                                     AuditRowPart, AuditRowRelease, TransferRequest>;

using EngineToGateway = MessageList<OrderResponse, OpenOrder, FenceReply, EntryStamp, DayReply,
                                    CredentialReply, OrderIdReply, SupersededOrderResponse,
                                    PagedFenceReply, RestatementEnd, BrokenExecution>;
using SequencerToGateway = MessageList<ConditionalLoginReply, AcquireReply, TokenAcquireReply,
                                       WithdrawalRequest, AdminReply, EngineScope, FinalCounters>;
using SequencerToAdmin = MessageList<AdminReply, ActionTimeReply, ImportFinding>;

/// Returns the messages that a group of the role `receiver` takes from `sender`.
[[nodiscard]] const MessageSizes& get_input_sizes(Role sender, Role receiver);

/// Like consume_message, but an EngineCommand must also have an event that engines know.
[[nodiscard]] inline Bytes consume_known_message(Bytes& messages, const MessageSizes& sizes) {
  if (!messages.empty() && get_message_type(messages) == MessageType::kEngineCommand &&
      messages.size() >= sizeof(EngineCommand) &&
      get_event_traits(load_value<EngineCommand>(messages).event.type).routing ==
          EngineRouting::kNone) [[unlikely]] {
    return {};
  }
  return consume_message(messages, sizes);
}

/// Names the first of `messages`, which consume_known_message has refused.
[[nodiscard]] std::string describe_unknown_message(Bytes messages);

}  // namespace kestrel
