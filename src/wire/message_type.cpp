#include "wire/message_type.h"

#include "wire/login_messages.h"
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

}  // namespace

constinit const std::array<std::uint8_t, 256> kMessageSizes =
    make_size_table<EnterRequest, ReplaceRequest, CancelRequest, MassCancelRequest, FenceRequest,
                    OrderResponse, OpenOrder, FenceReply, Trade, CommandApplied, EngineCommand,
                    AcquireRequest, WithdrawalDecision, AcquireReply, WithdrawalRequest,
                    AdminRequest, AdminReply, Stamp, ModifyRequest, RateLimitUpdate, DayRequest,
                    DayReply, LoginAcquireRequest, TokenAcquireRequest, TokenAcquireReply,
                    EntryStamp, CredentialRequest, CredentialReply, OrderIdRequest, OrderIdReply,
                    ConditionalLoginRequest, ConditionalLoginReply, RenewalRequest>();

}  // namespace kestrel
