#include "migrate/v1/message_type.h"

#include "migrate/v1/order_messages.h"
#include "migrate/v1/sequencer_messages.h"

namespace kestrel::v1 {
namespace {

template <WireValue... Messages>
constexpr auto make_size_table() {
  std::array<std::uint8_t, 256> sizes{};
  ((sizes[to_underlying(Messages{}.type)] = sizeof(Messages)), ...);
  return sizes;
}

}  // namespace

constinit const std::array<std::uint8_t, 256> kMessageSizes =
    make_size_table<EnterRequest, ReplaceRequest, CancelRequest, MassCancelRequest, FenceRequest,
                    OrderResponse, OpenOrder, FenceReply, Trade, CommandApplied, EngineCommand,
                    AcquireRequest, WithdrawalDecision, AcquireReply, WithdrawalRequest,
                    AdminRequest, AdminReply>();

}  // namespace kestrel::v1
