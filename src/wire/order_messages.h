#pragma once

#include <array>
#include <cstdint>

#include "core/flag.h"
#include "core/money.h"
#include "core/order.h"
#include "core/padded_text.h"
#include "core/time.h"
#include "wire/compact_rate.h"
#include "wire/execution_policy.h"
#include "wire/message_type.h"

// Messages on the channel between a gateway and an engine. The frequent ones use bit-fields, so
// that a request fits one cache line together with its ring and channel headers.

namespace kestrel {

inline constexpr int kQuantityBitCount = 20;
inline constexpr int kPriceBitCount = 31;
static_assert(kMaxQuantity >> kQuantityBitCount == 0 &&
              to_underlying(kMaxPrice) >> kPriceBitCount == 0);

/// The low 16 bits of an epoch. Fencing stays exact when two epochs have equal tags:
///
/// - An engine admits a request only from the gateway whose fence, with its whole epoch, is the
///   highest. That excludes every other gateway, whatever the tag.
/// - A channel is ordered, and a gateway queues no tagged request for an account's earlier epoch
///   behind a later fence. So the owner's requests that follow its fence are of that fence.
/// - Likewise, an epoch's responses follow its FenceReply. A gateway applies an engine's releases
///   to an epoch only after that reply.
class EpochTag {
 public:
  constexpr EpochTag(Epoch epoch = {}) : bits_{static_cast<std::uint16_t>(epoch)} {}

  bool operator==(const EpochTag&) const = default;

  /// Returns the epoch with this tag that is closest to `reference`.
  [[nodiscard]] constexpr Epoch expand(Epoch reference) const {
    const auto distance = static_cast<std::int16_t>(bits_ - EpochTag{reference}.bits_);
    return Epoch{to_underlying(reference) + distance};
  }

  [[nodiscard]] constexpr std::uint16_t get_bits() const { return bits_; }

 private:
  std::uint16_t bits_;
};

/// The low two bits of a valid Side, which differ among its four values.
enum class PackedSide : std::uint8_t {};

[[nodiscard]] constexpr PackedSide pack_side(Side side) {
  return static_cast<PackedSide>(to_underlying(side) & 3);
}

[[nodiscard]] constexpr Side unpack_side(PackedSide side) {
  constexpr std::array kSides{Side::kSellShort, Side::kSellShortExempt, Side::kBuy, Side::kSell};
  return kSides[to_underlying(side)];
}

/// Client fields that an engine stores only to restate them.
struct OrderAttributes {
  ClientOrderId client_order_id{};
  char display = 'Y';
  char capacity = 'P';
};

/// Valid OrderAttributes in 15 bytes. Two bits of each letter tell its values apart.
struct PackedAttributes {
  constexpr PackedAttributes(const OrderAttributes& attributes = {})
      : client_order_id{attributes.client_order_id},
        letters{static_cast<std::uint8_t>((attributes.display >> 1 & 0xC) |
                                          (attributes.capacity & 3))} {}

  [[nodiscard]] constexpr OrderAttributes unpack() const {
    return {client_order_id, "AN?Y"[letters >> 2 & 3], "PARO"[letters & 3]};
  }

  ClientOrderId client_order_id;
  std::uint8_t letters;
};

/// What the gateway knew when it approved the requests that follow on its channel. It is part of
/// the ordered messages, so a retransmission does not renew it.
struct Stamp {
  MessageType type = MessageType::kStamp;
  std::array<std::uint8_t, 7> padding{};
  LogTime log_time;     // The newest that this engine has sent, rounded down to kStampResolution.
  Sequence sequence{};  // The checks reflected every event up to it, except trade reports.
};

inline constexpr Duration kStampResolution = 10ms;

/// An Enter or Replace expires if its log entry is later than its stamp by more than this. The
/// value decides replicated outcomes, so it belongs to the log's version.
inline constexpr Duration kOrderDeadline = 1s;

/// The gateway has reserved `reserve_price` * `quantity`.
struct EnterRequest {
  MessageType type = MessageType::kEnterRequest;
  Quantity quantity : kQuantityBitCount = 0;
  PackedSide side : 2 {};
  SelfTradePrevention self_trade_prevention : 2 {};
  AccountId account_id{};
  OrderId order_id{};
  InstrumentId instrument_id{};
  EpochTag epoch;
  Price price{};
  Price reserve_price{};  // The highest execution price. At least `price`; equal to it for a buy.
  PackedAttributes attributes;
  ExecutionPolicy policy;
};
static_assert(sizeof(EnterRequest) == 40);

/// The gateway has reserved `additional_reserved`. The engine rejects the request with
/// kReplaceNotAllowed unless that amount and the original order's remaining reservation cover
/// `reserve_price` * the new open quantity.
struct ReplaceRequest {
  MessageType type = MessageType::kReplaceRequest;
  ExecutionPolicy policy;
  EpochTag epoch;
  AccountId account_id{};
  OrderId order_id{};
  OrderId original_order_id{};
  Quantity quantity = 0;  // Caps the chain: includes what it has already executed.
  Price price{};
  Price reserve_price{};
  SelfTradePrevention self_trade_prevention{};
  Flag reports_chain = false;  // See TradeReport::chain_quantity. Older logs have false.
  /// The sell has reserved only its limit, although more might fit. In a call it gets
  /// kStaleControl, because an auction at a higher price would cancel it.
  Flag assumes_no_call = false;
  std::uint8_t padding = 0;
  Money additional_reserved;
  OrderAttributes attributes;
};
static_assert(sizeof(ReplaceRequest) == 56);

/// An Enter or Replace with terms that few orders have, so that the other orders do not grow.
template <typename Request, MessageType Type>
struct ExtendedRequest : Request {
  constexpr ExtendedRequest() { this->type = Type; }
  constexpr ExtendedRequest(const Request& request, Quantity minimum)
      : Request{request}, minimum_quantity{minimum} {
    this->type = Type;
  }

  /// The order executes at least this quantity on arrival, or nothing. It is immediate or cancel.
  /// For a Replace, a lower open quantity is the minimum instead.
  Quantity minimum_quantity = 0;
  std::uint32_t reserved = 0;  // An engine rejects any other value.
};

using ExtendedEnterRequest = ExtendedRequest<EnterRequest, MessageType::kExtendedEnterRequest>;
using ExtendedReplaceRequest =
    ExtendedRequest<ReplaceRequest, MessageType::kExtendedReplaceRequest>;
static_assert(sizeof(ExtendedEnterRequest) == 48 && sizeof(ExtendedReplaceRequest) == 64);

struct CancelRequest {
  MessageType type = MessageType::kCancelRequest;
  CancelReason reason = CancelReason::kUser;
  EpochTag epoch;
  AccountId account_id{};
  OrderId order_id{};
  Quantity quantity = 0;  // The open quantity to leave.
};
static_assert(sizeof(CancelRequest) == 16);

/// Reduces an order or changes it among the sell sides, and keeps its priority. The answer is
/// kIgnored if the order is gone, if `side` is on the other side of the book, or if nothing
/// changes.
struct ModifyRequest {
  MessageType type = MessageType::kModifyRequest;
  Side side{};
  EpochTag epoch;
  AccountId account_id{};
  OrderId order_id{};
  Quantity quantity = 0;  // The open quantity to leave. A higher value leaves it as it is.
};

/// Has the whole epoch, because a gateway may send it for an epoch that it no longer holds.
struct MassCancelRequest {
  MessageType type = MessageType::kMassCancelRequest;
  CancelReason reason = CancelReason::kUser;
  InstrumentId instrument_id = kNoInstrument;  // kNoInstrument selects all.
  AccountId account_id{};
  Epoch epoch{};
  OrderId order_id{};  // The number that the request uses up; 0 for none.
  Side side{};         // Side{} selects all.
  std::array<std::uint8_t, 3> padding{};
};

struct FenceRequest {
  MessageType type = MessageType::kFenceRequest;
  Flag cancel_on_disconnect = false;  // Cancel the account's orders if this gateway is silent.
  Flag is_sessionless = false;  // The account was acquired for a withdrawal: restate no order.
  /// `epoch` is that of a committed kill, or the engine is leaving the account's set. The engine
  /// cancels any order of the account, and replies without making the sender the owner.
  Flag is_kill = false;
  AccountId account_id{};
  Epoch epoch{};
};

/// Accompanies each Enter and Replace of an account with a message rate limit, so that the engine
/// can pass the state of the token bucket to the next owner. It gets no response.
struct RateLimitUpdate {
  MessageType type = MessageType::kRateLimitUpdate;
  std::uint8_t padding = 0;
  EpochTag epoch;
  AccountId account_id{};
  std::uint32_t refill_milliseconds = 0;  // Until the bucket is full again.
  CompactRate refill_rate;                // Of its used tokens.
  std::uint16_t tail_padding = 0;
};

/// The stream can announce a market open before an engine has applied it.
struct DayRequest {
  MessageType type = MessageType::kDayRequest;
  std::array<std::uint8_t, 7> padding{};
};

struct DayReply {
  MessageType type = MessageType::kDayReply;
  std::array<std::uint8_t, 3> padding{};
  std::uint32_t day_number = 0;  // Of the newest market open that the engine has applied.
};

/// The time of the log entry that caused the messages that follow on its channel. Unlike a commit
/// time, it is equal on all replicas, so it follows the log across a change of responder.
struct EntryStamp {
  MessageType type = MessageType::kEntryStamp;
  std::array<std::uint8_t, 7> padding{};
  WallTime time;
};

/// Asks which logins have changed above `sequence`. A change is confirmed only once every engine
/// has applied it, so one engine's reply has all that were confirmed before the request.
struct CredentialRequest {
  MessageType type = MessageType::kCredentialRequest;
  std::array<std::uint8_t, 7> padding{};
  Sequence sequence{};
};

struct CredentialReply {
  MessageType type = MessageType::kCredentialReply;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t changed_classes = 0;  // See CredentialSequences.
};

/// Reads an account's highest order id without a fence. It changes no state.
struct OrderIdRequest {
  MessageType type = MessageType::kOrderIdRequest;
  std::array<std::uint8_t, 3> padding{};
  AccountId account_id{};
  std::uint64_t tag = 0;  // Echoed.
};

struct OrderIdReply {
  MessageType type = MessageType::kOrderIdReply;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t tag = 0;
  Epoch epoch{};               // Of the newest fence; 0 for none.
  OrderId highest_order_id{};  // Of the day `day_number`.
  std::uint32_t day_number = 0;
};

/// Each comment names the OrderResponse fields that the outcome sets. See `operand` for two of
/// them.
enum class Outcome : std::uint8_t {
  kAccepted,  // quantity; reference is the order reference number.
  kReplaced,  // original_order_id; quantity now open, before any execution; reference.
  kExecuted,  // quantity, price; reference is the match number; code is the Liquidity.
  kCanceled,  // quantity removed, which had reserved price; code is the CancelReason.
  kRejected,  // code is the RejectReason. Any request, a fence too, can get kStaleEpoch.
  kIgnored,   // The request changed nothing. For a mass cancel, code is the MassCancelProgress.
  kModified,  // quantity now open; code is the Side.
  /// A sell that awaits an auction, or has outlasted one, now reserves price for each open share.
  /// Until then, a resting order reserves its limit. No client gets a report.
  kReserved,
};

/// The mass cancel of a large book has two answers, and later requests are answered between them.
enum class MassCancelProgress : std::uint8_t {
  kWhole,     // The only answer, which follows the cancels.
  kStarted,   // It keeps the order of the answers.
  kFinished,  // It follows the cancels, and is for the account's oldest started mass cancel.
};

/// A committed change to an order. It has the epoch of the account's current fence and goes to
/// that fence's gateway; only a kStaleEpoch reject echoes the request's epoch to its sender.
struct OrderResponse {
  MessageType type = MessageType::kOrderResponse;
  /// Set on the last response to each request, to the type of that request; else MessageType{}.
  MessageType completed_request : 7 {};
  bool is_buy : 1 = false;  // The order's side. Not set for kRejected and kIgnored.
  EpochTag epoch;
  AccountId account_id{};
  OrderId order_id{};
  InstrumentId instrument_id = kNoInstrument;  // Of kRejected and kIgnored, only for an Enter.
  std::uint16_t code = 0;
  Quantity quantity : 24 = 0;
  Outcome outcome : 8 {};
  /// The price, or else the original order id, which a Replace's kRejected and kIgnored have too.
  std::uint32_t operand = 0;
  /// To subtract from net_reserved, whatever the outcome. When a sell starts to rest, the last
  /// response to its request includes its surplus, also if that is the self-trade cancel of a buy.
  Money released;
  std::uint64_t reference = 0;

  /// Each requires an outcome that sets it.
  [[nodiscard]] Price get_price() const { return Price{operand}; }
  [[nodiscard]] OrderId get_original_order_id() const { return OrderId{operand}; }
};
static_assert(sizeof(OrderResponse) == 40);

// Clang cannot evaluate this check on bit-fields. A one-bit `bool` has no invalid value.
template <>
consteval bool check_any_bytes_are_valid<EnterRequest>() {
  return true;
}
template <>
consteval bool check_any_bytes_are_valid<ExtendedEnterRequest>() {
  return true;
}
template <>
consteval bool check_any_bytes_are_valid<OrderResponse>() {
  return true;
}

/// One side of a broken match. Like an execution, it goes to the gateway of the account's fence. It
/// is no OrderResponse, because it changes no order and releases nothing.
struct BrokenExecution {
  MessageType type = MessageType::kBrokenExecution;
  Side side{};
  Liquidity liquidity{};
  std::uint8_t padding = 0;
  AccountId account_id{};
  Epoch epoch{};
  MatchNumber match_number{};  // Of the broken match.
  OrderId order_id{};
  Quantity quantity = 0;
  Price price{};
  InstrumentId instrument_id{};
  /// Of a killed account: the engine has had no owner in this many epochs, through `epoch`.
  std::uint16_t ownerless_epoch_count = 0;
};

/// One of the resting orders that precede a FenceReply or follow a PagedFenceReply.
struct OpenOrder {
  MessageType type = MessageType::kOpenOrder;
  Side side{};
  InstrumentId instrument_id{};
  AccountId account_id{};
  Epoch epoch{};
  OrderId order_id{};
  Quantity open_quantity : 24 = 0;
  std::uint32_t policy_bits : 8 = 0;  // Of its ExecutionPolicy.
  Quantity executed_quantity = 0;     // Of its replace chain.
  Price price{};                      // Also its reserve price, unless Outcome::kReserved follows.
  std::uint64_t order_reference = 0;
  OrderAttributes attributes;
};

template <>
consteval bool check_any_bytes_are_valid<OpenOrder>() {
  return true;
}

/// The account's counters at one engine, at the log position of the fence.
struct FenceReply {
  MessageType type = MessageType::kFenceReply;
  Flag is_kill = false;     // Of the request. No order of the account is open.
  CompactRate refill_rate;  // Of the newest RateLimitUpdate.
  AccountId account_id{};
  Epoch epoch{};
  MoneyCounter net_reserved;
  std::uint64_t execution_count =
      0;                            // The account's trade reports and breaks at this engine, ever.
  MatchNumber last_match_number{};  // Of the newest of them; 0 for none.
  OrderId highest_order_id{};       // Of the day `day_number`.
  std::uint32_t day_number = 0;
  std::uint64_t day_execution_count = 0;  // That day's share of `execution_count`.
  /// The sum of compute_expiry_term over the account's expired orders, ever. It is 0 under
  /// RuleVersion::kRelease040, and before that the estimate of a RequestCounter.
  std::uint32_t expiry_checksum = 0;
  std::uint16_t refill_milliseconds = 0;  // What remains of the newest RateLimitUpdate's.
  BreakCount break_count = 0;             // The breaks in `execution_count`.
  /// For net exposure: what one side has reserved, less what it has released, less the value that
  /// the other side has executed. The day's exposure is `buy_counter` - `carried_counter` for buys,
  /// and `sell_counter` + `carried_counter` for sells.
  MoneyCounter buy_counter;
  MoneyCounter sell_counter;
  MoneyCounter carried_counter;  // Executed buys less executed sells, before `day_number`.
};

/// The reply to the fence of a large book, whose OpenOrders follow it, until a RestatementEnd. The
/// epoch's responses may come between them, each after the OpenOrder of its order.
struct PagedFenceReply : FenceReply {
  constexpr explicit PagedFenceReply(const FenceReply& reply) : FenceReply{reply} {
    type = MessageType::kPagedFenceReply;
  }
  constexpr PagedFenceReply() : PagedFenceReply{FenceReply{}} {}
};

struct RestatementEnd {
  MessageType type = MessageType::kRestatementEnd;
  std::array<std::uint8_t, 3> padding{};
  AccountId account_id{};
  Epoch epoch{};
};

}  // namespace kestrel
