#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/bytes.h"
#include "core/node_id.h"
#include "core/time.h"
#include "wire/event_definitions.h"

// Datagrams that repair and replay the trade stream. Each is a header and an array. Every request
// is idempotent, and its reply echoes `request_time` so that the requester can time the round trip.

namespace kestrel {

/// The sequences above `after`, through `last`.
struct SequenceRange {
  Sequence after{};
  Sequence last{};

  bool operator==(const SequenceRange&) const = default;

  [[nodiscard]] bool is_empty() const { return last <= after; }
  [[nodiscard]] std::uint64_t get_count() const { return last - after; }
  [[nodiscard]] bool contains(Sequence sequence) const {
    return sequence > after && sequence <= last;
  }
};

inline constexpr Sequence kMaxSequence{UINT64_MAX};

[[nodiscard]] constexpr std::uint8_t get_generation(Sequence sequence) {
  return static_cast<std::uint8_t>(to_underlying(sequence) / get_generation_base(1));
}

/// Returns the sequences that `generation` may use.
[[nodiscard]] constexpr SequenceRange get_generation_range(std::uint8_t generation) {
  const Sequence base{get_generation_base(generation)};
  return {base, base + (get_generation_base(1) - 1)};
}

enum class RangeStatus : std::uint8_t {
  kOk,
  kUnavailable,  // This replica has a hole or a corrupt record there.
  kTrimmed,      // The retention limit has removed it from this replica's journal.
  kLost,         // This replica lacks it, and so did both peers when it asked them.
};

/// Returns whether the replica will never have the events. After any other refusal, it may be
/// backfilling them.
[[nodiscard]] constexpr bool is_final_refusal(RangeStatus status) {
  return status == RangeStatus::kTrimmed || status == RangeStatus::kLost;
}

inline constexpr std::uint64_t kMaxRetransmitCount = 2048;

/// Selects the events without an account, and those whose account id is congruent to `remainder`.
struct AccountFilter {
  std::uint32_t modulus = 1;  // Not 0.
  std::uint32_t remainder = 0;

  [[nodiscard]] bool selects_all() const { return modulus == 1; }
  [[nodiscard]] bool selects(AccountId account_id) const {
    return selects_all() || account_id == kNoAccount ||
           to_underlying(account_id) % modulus == remainder;
  }
};

/// MessageKind::kRetransmitRequest.
struct RetransmitRequest {
  MonotonicTime request_time;
  SequenceRange range;  // From 1 to kMaxRetransmitCount sequences.
  AccountFilter accounts;
};

/// MessageKind::kRetransmitReply, kReferenceReply and the partitioned kStream. Followed, in
/// ascending order, by every event in `range` that the receiver is due.
struct RangeHeader {
  RangeStatus status{};    // Never equals the first byte of a MoldUDP64 packet.
  Flag is_packed = false;  // The events are PackedRows.
  std::array<std::uint8_t, 6> padding{};
  MonotonicTime request_time;
  SequenceRange range;       // A refusal's `last` is the end of the hole, or of the trimming.
  Sequence last_sequence{};  // The sender's newest event.
};

/// MessageKind::kReferenceRequest: one page of the compacted reference events above `after`. The
/// page whose range reaches RangeHeader::last_sequence is the final one.
struct ReferenceRequest {
  MonotonicTime request_time;
  Sequence after{};
  Sequence min_sequence{};  // A replica answers only once it has reached this; at least `after`.
};

/// MessageKind::kJournalStatus.
struct JournalStatus {
  SequenceRange synced_range;    // The sender's trade journal holds this durably.
  Sequence required_sequence{};  // If not 0, asks for a sync through this, and for a reply.
};

/// Identifies an event and all before it, also against a restored backup that reuses sequences.
struct StreamPosition {
  HistoryId history_id{};  // Of the log entry that produced the event.
  Sequence sequence{};

  bool operator==(const StreamPosition&) const = default;
};

enum class PositionCheck : std::uint8_t {
  kContained,
  kAhead,    // This replica has not reached the sequence.
  kForeign,  // The sequence is another event here.
};

/// MessageKind::kStatusRequest. From a gateway or an account service, it renews the subscription.
struct StatusRequest {
  MonotonicTime request_time;
  StreamPosition position;       // The newest that a StatusReply has confirmed.
  Sequence applied_sequence{};   // The reply has the position of this, or else of its last.
  Sequence known_sequence{};     // The subscriber repairs its gaps before this by itself.
  Sequence released_sequence{};  // An account service's checkpoints need no event through this.
  Flag needs_push = false;       // This replica is to send an account service its shard.
  std::array<std::uint8_t, 7> padding{};
};

/// MessageKind::kStatusReply.
struct StatusReply {
  MonotonicTime request_time;
  Sequence last_sequence{};
  StreamPosition position;
  PositionCheck check{};  // Of StatusRequest::position.
  Flag is_leader = false;
  Flag is_current_backup = false;
  Flag is_solicitation = false;  // A new leader asks for a StatusRequest. No other field is set.
  /// The gateway's confirmation ends at once. That of release 0.4.0 expires instead.
  Flag is_trading_blocked = false;
  std::array<std::uint8_t, 3> padding{};
};

/// MessageKind::kBarrierRequest, to any replica. A backup forwards the request and its reply.
struct BarrierRequest {
  MonotonicTime request_time;
  NodeId requester;
  std::array<std::uint8_t, 4> padding{};
};

/// The sequence of the newest kCredentialChanged, for each class of usernames. Engine checkpoints
/// store it.
struct CredentialSequences {
  static constexpr std::size_t kClassCount = 61;

  std::array<Sequence, kClassCount> sequences{};

  void add_event(const StreamEvent& event) {
    sequences[get_index(event.get_body<Credential>().username)] = event.sequence;
  }
  [[nodiscard]] bool is_empty() const { return select_changed_classes({}) == 0; }
  /// No change of `username` is above the result.
  [[nodiscard]] Sequence get_bound(const Username& username) const {
    return sequences[get_index(username)];
  }
  /// Bit i of the result is set if class i has a change above `sequence`.
  [[nodiscard]] std::uint64_t select_changed_classes(Sequence sequence) const {
    std::uint64_t mask = 0;
    for (std::size_t index = 0; index < kClassCount; ++index) {
      mask |= std::uint64_t{sequences[index] > sequence} << index;
    }
    return mask;
  }

  [[nodiscard]] static std::size_t get_index(const Username& username) {
    std::uint64_t value = 0;
    for (const unsigned char character : username) {
      value = value << 8 | character;
    }
    return value % kClassCount;
  }
};

/// MessageKind::kBarrierReply.
struct BarrierReply {
  MonotonicTime request_time;
  Sequence last_sequence{};  // No event that was committed before the request is above this.
  Sequence last_reference_sequence{};  // Likewise, of the reference events; 0 if there is none.
  NodeId requester;
  std::array<std::uint8_t, 4> padding{};
  CredentialSequences credentials;
};

/// What a run of an account's events does to its amounts.
struct AccountChange {
  Money balance;
  Money filled;            // Added by the events after the last reset.
  Flag has_reset = false;  // The run has a kFilledReset.
  std::array<std::uint8_t, 7> padding{};
};

enum class AccountQuery : std::uint32_t {
  kEvents,     // The account's events from the start of the range, oldest first.
  kChange,     // Their sum from the end of the range, back to at most one reset.
  kLastEvent,  // The newest of them.
};

/// MessageKind::kAccountRequest: a query of the journal's account index. The reply covers as much
/// of `range` as a bounded amount of work allows.
struct AccountRequest {
  SequenceRange range;
  AccountId account_id{};
  AccountQuery query{};

  bool operator==(const AccountRequest&) const = default;
};

/// MessageKind::kAccountReply. Followed, unless it is for kChange, by the account's events in
/// `range`.
struct AccountReply {
  AccountRequest request;
  SequenceRange
      range;  // For kChange, `after` is the account's previous event, if it had any in `range`.
  AccountChange change;
  // Of a final refusal: the end of the trimming or hole, and the first known day start after the
  // refused event.
  Sequence refused_end{};
  Sequence next_day_start = kMaxSequence;
  RangeStatus status{};
  Flag is_last_part = true;
  std::array<std::uint8_t, 6> padding{};
};

inline constexpr std::size_t kMaxHistoryQueryCount = 32;
inline constexpr std::uint32_t kMaxHistoryEventCount = 512;

/// Selects an account's chain, from its event `range.last` backwards.
struct HistoryQuery {
  SequenceRange range;
  AccountId account_id{};
  std::uint32_t max_event_count = 0;  // At most kMaxHistoryEventCount.
};

/// MessageKind::kHistoryRequest: followed by at most kMaxHistoryQueryCount queries.
/// MessageKind::kHistoryReply: followed by the queries' events, each chain newest first, or, unless
/// `status` is kOk, by the queries that failed, with `range.last` set to the missing event.
struct HistoryHeader {
  RangeStatus status{};
  std::array<std::uint8_t, 7> padding{};
  MonotonicTime request_time;
};

inline constexpr std::size_t kMaxSnapshotCount = 256;
inline constexpr std::uint32_t kNoLedgerIndex = UINT32_MAX;

/// MessageKind::kSnapshotRequest: followed by at most kMaxSnapshotCount account ids.
struct SnapshotRequest {
  MonotonicTime request_time;
};

/// MessageKind::kLedgerTransfer: asks for ledgers by index. Indexes follow the order of account
/// creation, so they are stable and equal at every account service of a shard.
struct LedgerPageRequest {
  MonotonicTime request_time;
  std::uint32_t first_index = 0;
  std::uint32_t ledger_count = kMaxSnapshotCount;  // At most kMaxSnapshotCount.
};

/// MessageKind::kSnapshotReply, for both requests; a reply can take several datagrams. Followed by
/// AccountLedger values as of `sequence`. An account that does not exist has epoch 0.
struct SnapshotReply {
  MonotonicTime request_time;
  Sequence sequence{};
  std::uint32_t first_index = kNoLedgerIndex;  // Set in reply to a LedgerPageRequest.
  std::uint32_t account_count = 0;             // Of the shard.
  Flag is_ready = true;  // A service that is not ready answers only a request without accounts.
  std::array<std::uint8_t, 7> padding{};
};

/// Replaces `values` with the array in `bytes`. Returns false if `bytes` ends inside a value.
template <WireValue Value>
[[nodiscard]] bool decode_array(Bytes bytes, std::vector<Value>& values) {
  values.resize(bytes.size() / sizeof(Value));
  if (!values.empty()) {
    std::memcpy(static_cast<void*>(values.data()), bytes.data(), values.size() * sizeof(Value));
  }
  return bytes.size() % sizeof(Value) == 0;
}

/// Decodes a RangeHeader and its events. Returns std::nullopt if the payload is malformed.
[[nodiscard]] std::optional<RangeHeader> decode_range_packet(Bytes payload,
                                                             std::vector<StreamEvent>& events);

[[nodiscard]] inline bool is_transfer(const StreamEvent& event) {
  return event.type == EventType::kDeposit || event.type == EventType::kWithdrawal;
}

/// Returns the gateway whose epoch `event` ends, or kNoGateway.
[[nodiscard]] inline GatewayId get_previous_owner(const StreamEvent& event) {
  const bool changes_epoch =
      event.type == EventType::kEpochGranted || event.type == EventType::kAccountKilled;
  return changes_epoch ? event.get_body<EpochChange>().previous_owner : kNoGateway;
}

/// A gateway's partition is the reference data, and each account's events from its grant to that
/// gateway through the event that takes it away.
[[nodiscard]] inline bool is_in_partition(const StreamEvent& event, GatewayId gateway_id) {
  return event.owner == gateway_id ||
         (event.type != EventType::kTradeReport &&
          (is_reference_event(event) || get_previous_owner(event) == gateway_id));
}

}  // namespace kestrel
