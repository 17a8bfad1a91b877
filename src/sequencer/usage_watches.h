#pragma once

#include <map>

#include "core/serialization.h"
#include "sequencer/engine_commands.h"
#include "sequencer/retained_credits.h"

namespace kestrel {

/// Repeats each measurement that has retained credit for open orders. Its sum counts an order twice
/// if the account moves it between two engines' reports. The repeat adds the lowest counters of the
/// engines' ExposureWatches, which cannot. It is empty before RuleVersion::kRelease041.
class UsageWatches {
 public:
  /// `report` has completed a measurement of `credits`.
  void on_measurement(const ExchangeState& state, const UsageReport& report,
                      RetainedCredits& credits, EngineCommands& commands);
  /// Takes each report first. Returns true if it only confirms the start of a watch.
  [[nodiscard]] bool consume_report(EngineId engine_id, const UsageReport& report,
                                    EngineCommands& commands);
  [[nodiscard]] bool has_watch(Sequence sequence) const { return watches_.contains(sequence); }

  [[nodiscard]] bool is_empty() const { return watches_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, watches_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, watches_); }

 private:
  /// It runs to its end also if a later event replaces the measurement.
  struct Watch {
    EngineMask engines = 0;
    EngineMask unstarted_engines = 0;
    EngineMask unfinished_engines = 0;
  };

  std::map<Sequence, Watch> watches_;  // By the measured event.
};

}  // namespace kestrel
