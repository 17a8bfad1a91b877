#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/bytes.h"
#include "core/time.h"
#include "wire/stream_event.h"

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
};

enum class RangeStatus : std::uint8_t {
  kOk,
  kUnavailable,  // This replica has a hole or a corrupt record there.
  kTrimmed,      // The retention limit has removed it from this replica's journal.
};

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

/// MessageKind::kRetransmitRequest. An empty range asks only for RangeHeader::last_sequence.
struct RetransmitRequest {
  MonotonicTime request_time;
  SequenceRange range;             // At most kMaxRetransmitCount sequences.
  Sequence checkpoint_sequence{};  // With an empty range: what an account service has released.
  AccountFilter accounts;
};

/// MessageKind::kRetransmitReply, kReferenceReply and the partitioned kStream. Followed, in
/// ascending order, by every event in `range` that the receiver is due.
struct RangeHeader {
  RangeStatus status{};  // Never equals the first byte of a MoldUDP64 packet.
  std::array<std::uint8_t, 7> padding{};
  MonotonicTime request_time;
  SequenceRange range;       // With kTrimmed, `last` is the newest trimmed sequence.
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
  Sequence synced_sequence{};    // The sender's trade journal is durable through this.
  Sequence required_sequence{};  // If not 0, asks for a sync through this, and for a reply.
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
/// creation, so they are stable and equal at every account service.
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
  std::uint32_t account_count = 0;             // Of the exchange.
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

[[nodiscard]] inline bool is_reference_event(const StreamEvent& event) {
  return event.type >= EventType::kInstrumentChanged;
}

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
