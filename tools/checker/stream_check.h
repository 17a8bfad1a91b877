#pragma once

#include <array>
#include <optional>

#include "checker/phase_check.h"
#include "checker/placement_check.h"

namespace kestrel::history {

/// Checks what spans accounts: contiguous sequences and match numbers, two reports that agree for
/// each match, and the phases of the instruments.
class StreamCheck {
 public:
  /// The first event is `start_sequence` + 1. Unless `starts_at_genesis`, it may be the second
  /// report of a match.
  StreamCheck(Sequence start_sequence, bool starts_at_genesis)
      : sequence_{start_sequence},
        split_match_sequence_{starts_at_genesis ? Sequence{} : start_sequence + 1} {}

  void on_event(const StreamEvent& event, CheckResult& result);
  /// Afterwards, only the order of the sequences is checked.
  void skip_through(Sequence sequence);
  /// If `may_continue`, the last event may be the first report of a match.
  void finish_checks(bool may_continue, CheckResult& result);

  [[nodiscard]] Sequence get_sequence() const { return sequence_; }
  [[nodiscard]] bool has_whole_stream() const { return has_whole_stream_; }

 private:
  struct MatchState {
    MatchNumber last_match_number{};
    std::optional<StreamEvent> unpaired_event;
  };

  void check_match(const StreamEvent& event, CheckResult& result);
  void report_unpaired_event(MatchState& match, CheckResult& result) const;

  Sequence sequence_;
  Sequence split_match_sequence_;  // The counterpart of this report may precede the history.
  bool has_whole_stream_ = true;
  PhaseCheck phases_;
  PlacementCheck placements_;
  std::array<MatchState, 256> matches_{};  // Indexed by EngineId.
};

}  // namespace kestrel::history
