#pragma once

#include <array>
#include <cstdint>

#include "wire/stream_messages.h"

// An account service's positions, since RuleVersion::kRelease041. See
// journal/position-snapshots.md.

namespace kestrel {

/// An account's executions of one instrument in one day.
struct PositionEntry {
  std::uint32_t id = 0;  // 1 + the InstrumentId.
  EngineId engine_id{};  // Of the counted executions.
  std::array<std::uint8_t, 3> padding{};
  std::uint64_t execution_count = 0;  // This generation's trade reports and breaks.
  std::uint64_t bought_quantity = 0;
  std::uint64_t sold_quantity = 0;
};

/// MessageKind::kPositionRequest.
struct PositionRequest {
  MonotonicTime request_time;
  AccountId account_id{};
  std::uint32_t padding = 0;
};

/// MessageKind::kPositionReply; a reply can take several datagrams. Followed by some of the
/// account's PositionEntry values.
struct PositionReply {
  MonotonicTime request_time;
  Sequence last_sequence{};  // The account's newest event that the entries reflect.
  AccountId account_id{};
  std::uint32_t entry_count = 0;  // Of all datagrams.
  Flag is_refusal = false;        // The service lacks the account's positions.
  std::array<std::uint8_t, 7> padding{};
};

/// MessageKind::kPositionSubscription. Followed by the ids of accounts whose positions the
/// destination is to keep from now on.
struct PositionSubscription {
  Sequence day_start{};          // The trades of the sender's day follow it.
  Flag is_list_request = false;  // A starting service asks a peer for the accounts that it keeps.
  Flag is_list_end = false;      // The last datagram of the answer.
  std::array<std::uint8_t, 6> padding{};
};

}  // namespace kestrel
