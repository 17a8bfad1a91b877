#include "wire/message_type.h"

#include "wire/order_messages.h"
#include "wire/sequencer_messages.h"

namespace kestrel {
namespace {

template <WireValue... Messages>
constexpr auto make_size_table() {
  std::array<std::uint8_t, 256> sizes{};
  ((sizes[to_underlying(Messages{}.type)] = sizeof(Messages)), ...);
  return sizes;
}

constexpr auto kMessageSizes =
    make_size_table<EnterRequest, ReplaceRequest, CancelRequest, MassCancelRequest, FenceRequest,
                    OrderResponse, OpenOrder, FenceReply, Trade, CommandApplied, EngineCommand,
                    AcquireRequest, WithdrawalDecision, AcquireReply, WithdrawalRequest,
                    AdminRequest, AdminReply>();

}  // namespace

std::size_t get_message_size(MessageType type) { return kMessageSizes[to_underlying(type)]; }

}  // namespace kestrel
