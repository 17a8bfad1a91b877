#pragma once

#include <array>
#include <cstdint>

#include "core/completed_request.h"
#include "core/money.h"
#include "core/order.h"
#include "wire/message_type.h"

// The messages of accounts that have an engine set. See journal/engine-sets.md.

namespace kestrel {

/// An account's FenceReply counters at an engine that has left its set. No order is open there, and
/// no trade can be broken, so they stay valid until the engine is in the set again.
struct FinalCounters {
  MessageType type = MessageType::kFinalCounters;
  EngineId engine_id{};
  BreakCount break_count = 0;
  AccountId account_id{};
  MoneyCounter net_reserved;
  std::uint64_t execution_count = 0;
  MatchNumber last_match_number{};
  MoneyCounter buy_counter;
  MoneyCounter sell_counter;
};

/// Precedes the sequencer's reply to a login, a renewal or an AcquireRequest, unless the account's
/// set has all engines. The FinalCounters of the engines in neither mask follow it, except those
/// without an execution.
struct EngineScope {
  MessageType type = MessageType::kEngineScope;
  std::array<std::uint8_t, 3> padding{};
  std::uint32_t day_number = 0;  // The sequencer's.
  EngineMask engines = kAllEngines;
  EngineMask leaving_engines = 0;  // Removed from the set, but without FinalCounters yet.
};

}  // namespace kestrel
