#pragma once

#include <map>

#include "core/serialization.h"
#include "sequencer/engine_commands.h"
#include "sequencer/exchange_state.h"
#include "wire/break_context.h"

namespace kestrel {

/// A break takes away the room that its execution made for the opposite side. This class cancels
/// that side's orders if they could now execute past a net balance or a position limit, and the
/// break's reply waits for that. It is empty before RuleVersion::kRelease041.
///
/// Each check follows the break's control at the engines, after which only orders that respect the
/// limit are accepted. See journal/trade-breaks.md.
class BreakChecks {
 public:
  /// The break of `match_number` is ordered.
  void add_context(MatchNumber match_number, const BreakContext& context) {
    contexts_.emplace(match_number, context);
  }
  /// `events` are the break's kTradeBroken events, and are forwarded to `engines`.
  void begin_checks(const ExchangeState& state, std::span<const StreamEvent, 2> events,
                    EngineMask engines, EngineCommands& commands);
  void on_usage_report(const ExchangeState& state, EngineId engine_id, const UsageReport& report,
                       EngineCommands& commands);

  [[nodiscard]] bool is_empty() const { return contexts_.empty() && measurements_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, contexts_, measurements_);
  }
  void load_state(Bytes& checkpoint) { load_fields(checkpoint, contexts_, measurements_); }

 private:
  /// Of one side of a net account.
  struct Measurement {
    BreakCancel cancel;  // What the engines get if the side exceeds the balance.
    EngineMask engines = 0;
    EngineMask awaited_engines = 0;
    MoneyCounter counter;  // The sum of the side's reported counters.
  };

  std::map<MatchNumber, BreakContext> contexts_;  // Of the pending breaks.
  std::map<Sequence, Measurement> measurements_;  // By kTradeBroken event.
};

}  // namespace kestrel
