#pragma once

#include <array>
#include <cstdint>

#include "core/reference_data.h"
#include "wire/message_type.h"

// What orders a change of an account's firm against its order events and trades. Requires
// RuleVersion::kRelease041. See journal/firm-history.md.

namespace kestrel {

/// Precedes the kFirmAssigned of an account that may have had orders, and is a control of it.
struct AccountMove {
  Sequence sequence{};  // Of its own event; a genesis keeps only the body.
  AccountId account_id{};
  FirmId previous_firm_id{};
  FirmId firm_id{};
  std::uint8_t engine_count = 0;  // These engines get it, and each reports a MoveBoundary.
  std::array<std::uint8_t, 7> padding{};
};

/// One engine's matches through `last_match_number` precede the AccountMove with `move_sequence`.
struct MoveBoundary {
  Sequence move_sequence{};
  MatchNumber last_match_number{};  // It includes the engine's id, also before its first match.
};

/// Precedes the engine's later trades.
struct MoveReport {
  MessageType type = MessageType::kMoveReport;
  std::array<std::uint8_t, 7> padding{};
  MoveBoundary boundary;
};

}  // namespace kestrel
