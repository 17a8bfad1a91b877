#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

#include "core/flag.h"
#include "wire/message_type.h"
#include "wire/operator.h"
#include "wire/stream_event.h"
#include "wire/trade_break.h"
#include "wire/trading_events.h"

// Messages on the sequencer's channels to engines, gateways and admin nodes.

namespace kestrel {

struct TradeParty {
  AccountId account_id{};
  OrderId order_id{};
  /// If Trade has the party's chain flag, this holds TradeReport::chain_quantity instead, and the
  /// reserve price is the trade's price.
  Price reserve_price{};
};

struct Trade {
  MessageType type = MessageType::kTrade;
  Side maker_side{};
  Side taker_side{};
  Flag has_maker_chain = false;
  Flag has_taker_chain = false;
  CrossType cross{};  // In an auction, the maker is the seller.
  InstrumentId instrument_id{};
  MatchNumber match_number{};
  WallTime time;
  Quantity quantity = 0;
  Price price{};
  TradeParty maker;
  TradeParty taker;
};

/// The engine has applied a kBreakOrdered. It is in order with the engine's trades.
struct BreakReport {
  MessageType type = MessageType::kBreakReport;
  std::array<std::uint8_t, 7> padding{};
  MatchNumber break_number{};
  WallTime time;
  BreakOrder order;

  /// Returns the kTradeBroken events, the maker's first.
  [[nodiscard]] std::array<StreamEvent, 2> make_events() const;
};

/// Forwards an event that has an EngineRouting. No two commands share a sequence.
struct EngineCommand {
  MessageType type = MessageType::kEngineCommand;
  std::array<std::uint8_t, 7> padding{};
  StreamEvent event;
};

/// Only kApplied is in the order of the sequences. The others require RuleVersion::kRelease041.
enum class CommandProgress : std::uint8_t {
  kApplied,
  kStarted,  // Precedes the command's kApplied. Its work continues until a kFinished.
  kFinished,
};

/// Follows every trade that the engine made before it applied the command of `sequence`.
struct CommandApplied {
  MessageType type = MessageType::kCommandApplied;
  CommandProgress progress{};
  std::array<std::uint8_t, 6> padding{};
  Sequence sequence{};
};

/// An account's FenceReply counters when the engine applied the kBalanceSet or kExposureModeSet of
/// `sequence`. It precedes the CommandApplied.
struct UsageReport {
  MessageType type = MessageType::kUsageReport;
  std::array<std::uint8_t, 3> padding{};
  AccountId account_id{};
  Sequence sequence{};
  MoneyCounter buy_counter;
  MoneyCounter sell_counter;

  /// Returns what the account's orders reserve. The executions cancel out.
  [[nodiscard]] Money get_open_amount() const {
    return Money{static_cast<std::int64_t>(buy_counter.units + sell_counter.units)};
  }
};

/// Moves an instrument while the market is closed. Its previous engine drops it. Its new one takes
/// this state, and then gets the kInstrumentChanged.
struct InstrumentHandover {
  MessageType type = MessageType::kInstrumentHandover;
  std::array<std::uint8_t, 7> padding{};
  Instrument instrument;
  Price last_price{};  // 0 for none.
  InstrumentStatus status;
};

/// Applies the kFirmChanged of `sequence`, which blocks a firm, as a control to some of its
/// accounts. All of them precede the event's EngineCommand, so no engine stores memberships.
struct FirmControl {
  MessageType type = MessageType::kFirmControl;
  Flag cancels_orders = false;
  std::uint8_t account_count = 0;
  std::array<std::uint8_t, 5> padding{};
  Sequence sequence{};
  std::array<AccountId, 58> account_ids{};

  [[nodiscard]] std::span<const AccountId> get_account_ids() const {
    return std::span{account_ids}.first(std::min<std::size_t>(account_count, account_ids.size()));
  }
};

struct StatusReport {
  MessageType type = MessageType::kStatusReport;
  std::array<std::uint8_t, 7> padding{};
  InstrumentStatus status;
};

/// Returns a description of `status` for error messages.
[[nodiscard]] const char* describe_status(RequestStatus status);

/// Requests an account for a withdrawal. Before 0.4.0, sessions used it too.
struct AcquireRequest {
  MessageType type = MessageType::kAcquireRequest;
  Flag is_sessionless = false;
  // Only the logs of these releases set them.
  Flag uses_v3_rules = false;   // 0.3.0 and 0.3.1.
  Flag uses_grant_age = false;  // 0.3.1.
  AccountId account_id{};
  Epoch expected_epoch{};  // If non-zero, grant only if no later session has the account.
  std::uint64_t tag = 0;   // Echoed.
};

/// The only way in which a gateway learns that an epoch is its own.
struct AcquireReply {
  MessageType type = MessageType::kAcquireReply;
  RequestStatus status{};  // kOk, kUnknownAccount, kAccountKilled, kStaleEpoch or kConflict.
  std::uint16_t conflict_age_ms = 0;  // Only LastLogins sets it.
  AccountId account_id{};
  Epoch epoch{};  // The account's epoch after the request; 0 for a superseded login.
  std::uint64_t tag = 0;
  Sequence grant_sequence{};
  Sequence previous_sequence{};  // No gateway reads it; stored logs replay to it.
};

/// Asks a gateway to reserve `amount`. A gateway that does not hold `epoch` first acquires the
/// account, with `epoch` as the expected epoch.
struct WithdrawalRequest {
  MessageType type = MessageType::kWithdrawalRequest;
  Flag is_forwarded = false;  // See WithdrawalDecision::should_forward.
  std::array<std::uint8_t, 2> padding{};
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
  /// With kUnavailable: no session here has the account, so the next gateway is to try.
  Flag should_forward = false;
  std::uint8_t padding = 0;
  AccountId account_id{};
  Epoch epoch{};  // Under which the gateway decided.
  RequestId request_id{};
  Money amount;
  Sequence sequence{};  // The request's.
};

/// Which part of an existing instrument a kInstrumentChanged request replaces.
enum class InstrumentChange : std::uint8_t {
  kAdd,
  kSetHalted,
  kSetBands,
  kSetTickSize,
  kDelist,
  kSetEngine
};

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

/// Bounds the memory of a batch, and the time for which it delays trade reports.
inline constexpr std::size_t kMaxAdminBatchSize = 400'000;

/// Half the period of a daily job, so that a run counts for the nearer of two days.
inline constexpr std::chrono::hours kDayStartRepeatWindow{12};

/// See sequencer/import_validation.h.
enum class ImportMode : std::uint8_t { kNone, kCreate, kUpdate };

/// Turns a kCredentialChanged into the deletion of its login, and a kAccountBound into an
/// unbinding.
enum class Removal : std::uint8_t { kNone, kRemove, kRemoveAndRenumber };

/// Asks the sequencer to validate, complete and publish `event`. Every outcome but kUnavailable is
/// final for the request's id: a duplicate gets the original status and sequence.
///
/// Consecutive requests with one id form a batch, which applies entirely or not at all. Only
/// accounts, limits, instruments, credentials and bindings can be batched.
///
/// kInstrumentChanged selects by symbol; the sequencer sets `id` and `highest_upper_band`.
/// kAccountBound appends the account to the login; the sequencer sets `user_ref_index`.
/// kOperatorChanged selects by name, and revokes the operator or else sets its token.
/// kMarketChanged with kClosing ends the day, and with kOpen starts the next.
struct AdminRequest {
  MessageType type = MessageType::kAdminRequest;
  InstrumentChange instrument_change{};
  KeptFields kept_fields;
  Flag is_new_login = false;    // Creates the login or the operator, and fails if it exists.
  Flag is_continued = false;    // The next request belongs to the same batch.
  Flag has_day_number = false;  // kMarketChanged fails unless it ends or starts that day.
  /// By the sender's clock; 0 in the logs of earlier releases. A start of a day is unnamed if it
  /// has neither a day number nor a chosen id. Within kDayStartRepeatWindow of the last unnamed or
  /// numbered one, it is a rerun, and gets kRepeatedDayStart if it would reset any `filled`.
  CyclicHour request_hour{};
  RequestId request_id{};
  OperatorId operator_id{};  // Who asked. It is not hashed, so any operator can retry an id.
  ImportMode import_mode{};  // Equal in all requests of a batch, as is `is_dry_run`.
  Flag is_dry_run = false;   // Of an import: changes nothing, and stores no outcome.
  Removal removal{};
  /// Only asks for the id's outcome. A new id gets kRequestIdConflict, and stays unused. Not
  /// hashed.
  Flag is_repeat_only = false;
  std::uint32_t precondition_hash = 0;     // Of what the sender has checked. It is only hashed.
  std::array<std::uint8_t, 4> reserved{};  // The sequencer refuses any value but 0.
  RequestedEvent event;
  // CompletedRequest::request_hash covers no field below, as in the first release.
  std::uint64_t request_id_high = 0;  // See CompletedRequest.
  Date request_date{};
  std::uint8_t engine_count = 0;  // In the sender's config. A market open adds the new engines.
  Flag is_date_recent = false;    // By the sender's clock, `request_date` has not expired.
  /// Tells the attempt that applied from its repeats. 0 in the logs of earlier releases.
  std::uint32_t attempt_id = 0;
};

static_assert(sizeof(AdminRequest) == 96, "stored logs and checkpoints have this size");

/// Returns whether `request` has a BreakContext, for the kBreakOrdered that precedes it.
[[nodiscard]] inline bool is_break_context(const AdminRequest& request) {
  return request.event.type == EventType::kTradeBroken && request.event.account_id == kNoAccount;
}

/// Returns the part of `request` that tells a duplicate from another request with the same id.
[[nodiscard]] inline auto get_hashed_bytes(AdminRequest request) {
  constexpr std::size_t kSize = offsetof(AdminRequest, request_id_high);
  request.request_hour = {};
  request.operator_id = {};
  request.is_repeat_only = false;
  if (request.event.type == EventType::kBreakOrdered) {  // A later day has no terms for the match.
    request.event = make_event(request.event.type, request.event.account_id,
                               request.event.get_body<MatchNumber>());
    request.is_continued = false;
  }
  const Bytes bytes = to_bytes(request).first(is_break_context(request) ? 0 : kSize);
  return boost::container::static_vector<std::byte, kSize>{bytes.begin(), bytes.end()};
}

/// The final reply is sent once the request has taken effect at every engine that it concerns.
/// Until then, a reply with kUnconfirmed reports each change of `unconfirmed_engines`.
struct AdminReply {
  MessageType type = MessageType::kAdminReply;
  RequestStatus status{};
  Flag is_duplicate = false;
  std::uint8_t padding = 0;
  std::uint32_t refused_index = 0;  // Within the batch. With kOk, see CompletedRequest.
  RequestId request_id{};
  Sequence sequence{};
  EngineMask unconfirmed_engines = 0;
};

/// MessageKind::kOutcomeRequest. A replica that has the final outcome of the id, confirmed by the
/// engines, answers with MessageKind::kOutcomeReply: the CompletedRequest.
struct OutcomeRequest {
  RequestId request_id{};
  std::uint64_t request_id_high = 0;
};

}  // namespace kestrel
