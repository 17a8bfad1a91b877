#pragma once

#include <array>
#include <cstdint>

#include "core/flag.h"
#include "migrate/v1/message_type.h"
#include "migrate/v1/stream_event.h"

// Messages on the sequencer's channels to engines, gateways and admin nodes.

namespace kestrel::v1 {

struct TradeParty {
  AccountId account_id{};
  OrderId order_id{};
  Price reserve_price{};
};

struct Trade {
  MessageType type = MessageType::kTrade;
  Side maker_side{};
  Side taker_side{};
  std::array<std::uint8_t, 3> padding{};
  InstrumentId instrument_id{};
  MatchNumber match_number{};
  WallTime time;
  Quantity quantity = 0;
  Price price{};
  TradeParty maker;
  TradeParty taker;
};

/// Forwards kInstrumentChanged, kMarketChanged, kAccountKilled or kMassCancelOrdered.
struct EngineCommand {
  MessageType type = MessageType::kEngineCommand;
  std::array<std::uint8_t, 7> padding{};
  StreamEvent event;
};

/// Follows every trade that the engine made before it applied the command of `sequence`.
struct CommandApplied {
  MessageType type = MessageType::kCommandApplied;
  std::array<std::uint8_t, 7> padding{};
  Sequence sequence{};
};

struct AcquireRequest {
  MessageType type = MessageType::kAcquireRequest;
  std::array<std::uint8_t, 3> padding{};
  AccountId account_id{};
  Epoch expected_epoch{};  // If non-zero, grant only if no later session has the account.
  std::uint64_t tag = 0;   // Echoed.
};

/// The only way in which a gateway learns that an epoch is its own.
struct AcquireReply {
  MessageType type = MessageType::kAcquireReply;
  RequestStatus status{};  // kOk, kUnknownAccount, kAccountKilled or kStaleEpoch.
  std::uint16_t padding = 0;
  AccountId account_id{};
  Epoch epoch{};  // The account's epoch after the request, granted or not.
  std::uint64_t tag = 0;
  Sequence grant_sequence{};
};

/// Asks a gateway to reserve `amount`. A gateway that does not hold `epoch` first acquires the
/// account, with `epoch` as the expected epoch.
struct WithdrawalRequest {
  MessageType type = MessageType::kWithdrawalRequest;
  std::array<std::uint8_t, 3> padding{};
  AccountId account_id{};
  Epoch epoch{};  // Never zero.
  RequestId request_id{};
  Money amount;
  Sequence sequence{};  // The account's newest event, which the decision must reflect.
};

/// The sequencer answers each kOk decision with an AdminReply on the same channel. If that reply is
/// kOk, this decision committed, and its stream event releases the reservation. Otherwise it never
/// will, and the reply releases it.
struct WithdrawalDecision {
  MessageType type = MessageType::kWithdrawalDecision;
  RequestStatus status{};  // kOk (reserved), kInsufficientBalance or kUnavailable.
  std::uint16_t padding = 0;
  AccountId account_id{};
  Epoch epoch{};  // Under which the gateway decided.
  RequestId request_id{};
  Money amount;
};

/// Which part of an existing instrument a kInstrumentChanged request replaces.
enum class InstrumentChange : std::uint8_t { kAdd, kSetHalted, kSetBands };

/// The fields of AccountLimits or of a Credential that a request leaves at their current values.
struct KeptFields {
  static constexpr std::uint8_t kMaxOrderNotional = 1 << 0;
  static constexpr std::uint8_t kMaxOrderQuantity = 1 << 1;
  static constexpr std::uint8_t kMaxOpenOrders = 1 << 2;
  static constexpr std::uint8_t kMaxMessagesPerSecond = 1 << 3;
  static constexpr std::uint8_t kSelfTradePrevention = 1 << 4;
  static constexpr std::uint8_t kIsEnabled = 1 << 5;
  static constexpr std::uint8_t kCancelOnDisconnect = 1 << 6;
  static constexpr std::uint8_t kPasswordHash = 1 << 7;

  std::uint8_t mask = 0;
};

/// Bounds the time for which one batch occupies the sequencer.
inline constexpr std::size_t kMaxAdminBatchSize = 100'000;

/// Asks the sequencer to validate, complete and publish `event`. Every outcome but kUnavailable is
/// final for `request_id`: a duplicate gets the original status and sequence.
///
/// Consecutive requests with one id form a batch, which applies entirely or not at all. Only
/// accounts, limits, instruments, credentials and bindings can be batched.
///
/// kInstrumentChanged selects by symbol; the sequencer sets `id` and `highest_upper_band`.
/// kAccountBound appends the account to the login; the sequencer sets `user_ref_index`.
/// kMarketChanged with kClosing ends the day, and with kOpen starts the next.
struct AdminRequest {
  MessageType type = MessageType::kAdminRequest;
  InstrumentChange instrument_change{};
  KeptFields kept_fields;
  Flag is_new_login = false;  // kCredentialChanged fails if the login exists.
  Flag is_continued = false;  // The next request belongs to the same batch.
  std::array<std::uint8_t, 3> padding{};
  RequestId request_id{};
  StreamEvent event;
};

/// Sent once the request has taken effect at every engine that it concerns.
struct AdminReply {
  MessageType type = MessageType::kAdminReply;
  RequestStatus status{};
  Flag is_duplicate = false;
  std::uint8_t padding = 0;
  std::uint32_t refused_index = 0;  // Within the batch.
  RequestId request_id{};
  Sequence sequence{};
};

}  // namespace kestrel::v1
