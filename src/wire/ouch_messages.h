#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>

#include "core/ids.h"
#include "core/money.h"
#include "core/order.h"
#include "core/padded_text.h"
#include "core/time.h"

/// OUCH 5.0 messages in host byte order. Decoding does not validate field values: an enumeration
/// may hold any character, and a price any 64-bit value. `order_id` is the UserRefNum and
/// `account_index` the UserRefIdx. See docs/protocol.md.
namespace kestrel::ouch {

using RawPrice = std::uint64_t;   // Units of 1/10,000.
using Timestamp = std::uint64_t;  // Nanoseconds since midnight UTC.

/// For each engine id, the number of Executed and BrokenTrade reports that an account has ever had
/// there.
using ExecutionCursor = std::array<std::uint64_t, kMaxEngineCount>;
using Firm = PaddedText<4>;

inline constexpr Firm kBlankFirm = *pad_text<Firm>("");
inline constexpr Symbol kBlankSymbol = *pad_text<Symbol>("");
inline constexpr ClientOrderId kBlankClientOrderId = *pad_text<ClientOrderId>("");

inline constexpr char kPostOnly = 'P';

/// Either price makes a market order. A report has the second one for an order with a cross.
inline constexpr RawPrice kMarketPrice = 2'000'000'000;
inline constexpr RawPrice kCrossMarketPrice = 0x7FFFFFFF;

[[nodiscard]] constexpr bool is_market_price(RawPrice price) {
  return price == kMarketPrice || price == kCrossMarketPrice;
}
[[nodiscard]] constexpr bool is_same_price(RawPrice left, RawPrice right) {
  return left == right || (is_market_price(left) && is_market_price(right));
}
/// Returns whether an order with `side` and `limit` can execute at `price`.
[[nodiscard]] constexpr bool is_within_limit(RawPrice price, Side side, RawPrice limit) {
  return is_market_price(limit) || (is_buy(side) ? price <= limit : price >= limit);
}

inline constexpr std::string_view kCrossCodes = "NOCH";  // Indexed by CrossType.

[[nodiscard]] constexpr char get_cross_code(CrossType cross) {
  return kCrossCodes[static_cast<std::size_t>(cross)];
}

enum class TradingState : char {
  kTrading = 'T',
  kHalted = 'H',
  kCall = 'Q',
  kVolatilityCall = 'P',
  kClosed = 'C',  // By a closing auction, or by the end of the day during a call.
};

enum class OrderState : char { kLive = 'L', kDead = 'D' };
enum class EventCode : char { kStartOfDay = 'S', kEndOfDay = 'E' };

enum class OptionTag : std::uint8_t {
  // These are supported only with a value that changes nothing.
  kFirm = 2,
  kCustomerType = 4,
  kMaxFloor = 5,
  kPriceType = 6,
  kPegOffset = 7,
  kDiscretionPrice = 9,
  kDiscretionPriceType = 10,
  kDiscretionPegOffset = 11,
  kRandomReserves = 13,
  kRoute = 14,
  kExpireTime = 15,
  kTradeNow = 16,
  kHandleInstructions = 17,
  kGroupId = 24,
  kSharesLocated = 25,
  kLocateBroker = 26,
  kSelfMatchStrategy = 29,
  kSelfMatchGroup = 30,
  // Supported.
  kMinQuantity = 3,
  kPostOnly = 12,
  kSide = 27,
  kUserRefIndex = 28,
  // Kestrel extensions.
  kRestated = 100,
  kExecutedQuantity = 101,
  kExecutionCursor = 102,
  kHistoryUnavailable = 103,
  kBalanceQuery = 104,
  kBalance = 105,
  kReserved = 106,
  kFilled = 107,
  kStreamSequence = 108,
  kEpoch = 109,
  kTradingDay = 110,
  kCurrentDay = 111,
  kCancelOnDisconnect = 112,
  kAuctionBuy = 113,
  kMarketClosing = 114,
  kCloseDuration = 115,
  kExpiryChecksum = 116,
  kSymbol = 120,
  kExecutionTime = 121,
  kDayStartTime = 122,
  kAccountEpoch = 123,
  kDayStartSequence = 124,
  kCommitTime = 125,
  kAccountId = 126,
  kPriorEpoch = 127,
  kCursorGeneration = 128,
  kBuyExposure = 140,
  kSellExposure = 141,
  kPositionQuery = 142,
  kBoughtQuantity = 143,
  kSoldQuantity = 144,
  kBrokenTrades = 150,
  kBrokenQuantity = 151,
  kBrokenPrice = 152,
  kBrokenLiquidity = 153,
};

[[nodiscard]] inline Timestamp to_timestamp(WallTime time) {
  return (time - std::chrono::floor<std::chrono::days>(time)).count();
}

// Requests. `unsupported_option` is the first tag that the message does not support; it is
// set by the decoder and ignored by the encoder.

struct EnterOrder {
  OrderId order_id{};
  Side side = Side::kBuy;
  Quantity quantity = 0;
  Symbol symbol = kBlankSymbol;
  RawPrice price = 0;
  TimeInForce time_in_force = TimeInForce::kDay;
  char display = 'Y';
  char capacity = 'A';
  char sweep = 'N';
  char cross = 'N';
  ClientOrderId client_order_id = kBlankClientOrderId;
  std::uint8_t account_index = 0;
  std::optional<OptionTag> unsupported_option;
  bool requests_commit_time = false;
  std::uint32_t expected_day = 0;  // Unless 0, the order is rejected on any other trading day.
  std::optional<char> post_only;   // kPostOnly, or 'N'.
  Quantity minimum_quantity = 0;

  bool operator==(const EnterOrder&) const = default;
};

struct ReplaceOrder {
  OrderId original_order_id{};
  OrderId order_id{};
  Quantity quantity = 0;  // Caps the whole chain, executions included.
  RawPrice price = 0;
  TimeInForce time_in_force = TimeInForce::kDay;
  char display = 'Y';
  char sweep = 'N';
  ClientOrderId client_order_id = kBlankClientOrderId;
  std::uint8_t account_index = 0;
  std::optional<OptionTag> unsupported_option;
  std::optional<Side> unchanged_side;  // If present, it must be the original order's.
  std::optional<char> post_only;       // kPostOnly, or 'N'.
  Quantity minimum_quantity = 0;

  bool operator==(const ReplaceOrder&) const = default;
};

struct CancelOrder {
  OrderId order_id{};
  Quantity quantity = 0;  // The open quantity after the cancel.
  std::uint8_t account_index = 0;
  std::optional<OptionTag> unsupported_option;

  bool operator==(const CancelOrder&) const = default;
};

struct ModifyOrder {
  OrderId order_id{};
  Side side = Side::kBuy;
  Quantity quantity = 0;
  std::uint8_t account_index = 0;
  std::optional<OptionTag> unsupported_option;

  bool operator==(const ModifyOrder&) const = default;
};

struct MassCancel {
  OrderId order_id{};
  Firm firm = kBlankFirm;
  Symbol symbol = kBlankSymbol;  // Blank selects every instrument.
  std::uint8_t account_index = 0;
  std::optional<Side> side_filter;
  std::optional<OptionTag> unsupported_option;

  bool operator==(const MassCancel&) const = default;
};

template <char Type>
struct OrderEntryControl {
  OrderId order_id{};
  Firm firm = kBlankFirm;
  std::uint8_t account_index = 0;
  std::optional<OptionTag> unsupported_option;

  bool operator==(const OrderEntryControl&) const = default;
};

using DisableOrderEntry = OrderEntryControl<'D'>;
using EnableOrderEntry = OrderEntryControl<'E'>;

struct AccountQuery {
  std::uint8_t account_index = 0;
  bool is_restated = false;  // Requests the cursor at this session's fence.
  bool is_balance_query = false;
  std::optional<ExecutionCursor> execution_cursor;  // Requests the executions after it.
  std::optional<OptionTag> unsupported_option;
  bool is_of_current_day = false;  // With `is_restated` and no cursor, requests today's executions.
  std::optional<Symbol> position_symbol;  // Requests the day's position in it.
  bool reports_breaks = false;  // With `is_restated`: the client counts BrokenTrade in its cursor.

  bool operator==(const AccountQuery&) const = default;
};

// Reports. Decoders skip unknown options.

struct SystemEvent {
  Timestamp timestamp = 0;
  EventCode code = EventCode::kStartOfDay;

  bool operator==(const SystemEvent&) const = default;
};

struct Accepted {
  Timestamp timestamp = 0;
  OrderId order_id{};
  Side side = Side::kBuy;
  Quantity quantity = 0;  // The open quantity if `is_restated`.
  Symbol symbol = kBlankSymbol;
  RawPrice price = 0;
  TimeInForce time_in_force = TimeInForce::kDay;
  char display = 'Y';
  std::uint64_t order_reference = 0;
  char capacity = 'A';
  char sweep = 'N';
  char cross = 'N';
  OrderState state = OrderState::kLive;
  ClientOrderId client_order_id = kBlankClientOrderId;
  std::uint8_t account_index = 0;
  bool is_restated = false;
  Quantity executed_quantity = 0;  // Of the replace chain; only if `is_restated`.
  /// If the order requested it and is not restated. Nanoseconds since the Unix epoch.
  std::uint64_t commit_time = 0;
  std::optional<char> post_only;  // kPostOnly, or 'N'.
  Quantity minimum_quantity = 0;

  bool operator==(const Accepted&) const = default;
};

struct Replaced {
  Timestamp timestamp = 0;
  OrderId original_order_id{};
  OrderId order_id{};
  Side side = Side::kBuy;
  Quantity quantity = 0;  // The open quantity.
  Symbol symbol = kBlankSymbol;
  RawPrice price = 0;
  TimeInForce time_in_force = TimeInForce::kDay;
  char display = 'Y';
  std::uint64_t order_reference = 0;
  char capacity = 'A';
  char sweep = 'N';
  char cross = 'N';
  OrderState state = OrderState::kLive;
  ClientOrderId client_order_id = kBlankClientOrderId;
  std::uint8_t account_index = 0;
  std::optional<char> post_only;  // kPostOnly, or 'N'.
  Quantity minimum_quantity = 0;

  bool operator==(const Replaced&) const = default;
};

struct Canceled {
  Timestamp timestamp = 0;
  OrderId order_id{};
  Quantity quantity = 0;  // Removed by this report.
  CancelReason reason = CancelReason::kUser;
  std::uint8_t account_index = 0;

  bool operator==(const Canceled&) const = default;
};

struct Modified {
  Timestamp timestamp = 0;
  OrderId order_id{};
  Side side = Side::kBuy;
  Quantity quantity = 0;  // The open quantity.
  std::uint8_t account_index = 0;

  bool operator==(const Modified&) const = default;
};

struct Executed {
  Timestamp timestamp = 0;
  OrderId order_id{};
  Quantity quantity = 0;  // Filled by this report.
  RawPrice price = 0;
  Liquidity liquidity = Liquidity::kAdded;
  MatchNumber match_number{};
  std::uint8_t account_index = 0;
  bool is_restated = false;
  bool is_of_current_day = false;  // Only if `is_restated`. Another day may reuse `order_id`.
  // These identify the order of an execution that was restated from a cursor.
  std::optional<Side> order_side;
  std::optional<Symbol> order_symbol;
  std::uint32_t execution_day = 0;     // Of an earlier trading day, if the gateway knows it.
  std::uint64_t execution_time = 0;    // Nanoseconds since the Unix epoch.
  std::optional<Epoch> account_epoch;  // When the trade was sequenced, if the gateway knows it.
  /// The index of its generation among the kept ones, as an ExecutionCursor numbers them.
  std::optional<std::uint8_t> cursor_generation;
  bool is_auction_buy = false;  // Both sides of an auction's match have the same `liquidity`.

  bool operator==(const Executed&) const = default;

  /// Returns a value that differs between the two reports of a match, as on the trade stream.
  [[nodiscard]] Liquidity get_sided_liquidity() const {
    return Liquidity{static_cast<char>(static_cast<char>(liquidity) | (is_auction_buy ? ' ' : 0))};
  }
  void set_sided_liquidity(Liquidity value) {
    is_auction_buy = (static_cast<char>(value) & ' ') != 0;
    liquidity = Liquidity{static_cast<char>(static_cast<char>(value) & ~' ')};
  }
};

/// The exchange has voided an execution. Its order keeps its open and executed quantities.
struct BrokenTrade {
  Timestamp timestamp = 0;
  OrderId order_id{};
  MatchNumber match_number{};
  char reason = 'S';                                    // Supervisory.
  ClientOrderId client_order_id = kBlankClientOrderId;  // Always blank.
  std::uint8_t account_index = 0;
  bool is_restated = false;
  bool is_of_current_day = false;  // Only if `is_restated`.
  // The terms of the execution.
  Side side = Side::kBuy;
  Symbol symbol = kBlankSymbol;
  Quantity broken_quantity = 0;
  RawPrice broken_price = 0;
  Liquidity sided_liquidity = Liquidity::kAdded;  // See Executed::get_sided_liquidity.
  std::optional<std::uint8_t> cursor_generation;  // As in Executed, of the break.

  bool operator==(const BrokenTrade&) const = default;
};

struct Rejected {
  Timestamp timestamp = 0;
  OrderId order_id{};
  RejectReason reason = RejectReason::kUnavailable;
  ClientOrderId client_order_id = kBlankClientOrderId;
  std::uint8_t account_index = 0;
  std::optional<Sequence> stream_sequence;  // With kInsufficientBalance.

  bool operator==(const Rejected&) const = default;
};

struct MassCancelResponse {
  Timestamp timestamp = 0;
  OrderId order_id{};
  Firm firm = kBlankFirm;
  Symbol symbol = kBlankSymbol;
  std::uint8_t account_index = 0;
  std::optional<Side> side_filter;

  bool operator==(const MassCancelResponse&) const = default;
};

struct AccountQueryResponse {
  Timestamp timestamp = 0;
  OrderId next_order_id{};
  std::uint8_t account_index = 0;
  bool is_history_unavailable = false;
  std::optional<ExecutionCursor> execution_cursor;  // At this session's fence.
  // The response to a balance query has all of the following.
  std::optional<Money> balance;
  std::optional<Money> reserved;
  std::optional<Money> filled;
  std::optional<Sequence> stream_sequence;
  std::optional<Epoch> epoch;
  std::uint32_t trading_day = 0;          // From 1; only in the response to a Kestrel extension.
  bool has_cancel_on_disconnect = false;  // Likewise.
  /// Likewise, if the start of `trading_day` is known. Nanoseconds since the Unix epoch.
  std::uint64_t day_start_time = 0;
  std::optional<Epoch> account_epoch;  // With `execution_cursor`: this session's, or a kill's.
  std::optional<Sequence> day_start_sequence;  // Likewise, if the stream has it.
  /// Likewise, if the login had a client token: no other client has had a later epoch.
  std::optional<Epoch> prior_epoch;
  std::optional<AccountId> account_id;  // With `prior_epoch`.
  // In the response to a balance query, if the account is in net mode.
  std::optional<Money> buy_exposure;
  std::optional<Money> sell_exposure;
  // In the response to a position query, as of `stream_sequence`.
  std::optional<std::uint64_t> bought_quantity;
  std::optional<std::uint64_t> sold_quantity;
  /// With `trading_day`: engines may have expired orders, although no System Event has ended the
  /// day.
  bool is_market_closing = false;
  /// With `day_start_time`: the previous day had ended this many nanoseconds before it, or earlier.
  std::uint64_t close_duration = 0;
  std::uint32_t expiry_checksum = 0;  // With `execution_cursor`. See compute_expiry_term.

  bool operator==(const AccountQueryResponse&) const = default;
};

/// A Kestrel extension, which only a session that has asked for it gets.
struct TradingStatus {
  Timestamp timestamp = 0;
  Symbol symbol = kBlankSymbol;  // Blank ends the list of the instruments that are not kTrading.
  TradingState state = TradingState::kTrading;
  char cross = 'N';            // Of a call.
  RawPrice auction_price = 0;  // Of the newest auction; with kClosed, the official closing price.

  bool operator==(const TradingStatus&) const = default;
};

using Request = std::variant<EnterOrder, CancelOrder, ReplaceOrder, MassCancel, AccountQuery,
                             ModifyOrder, DisableOrderEntry, EnableOrderEntry>;
using Report =
    std::variant<Accepted, Executed, Canceled, Replaced, Rejected, MassCancelResponse,
                 AccountQueryResponse, SystemEvent, Modified, TradingStatus, BrokenTrade>;

}  // namespace kestrel::ouch
