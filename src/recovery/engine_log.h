#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "core/node_context.h"
#include "storage/disk.h"
#include "wire/stream_event.h"

namespace kestrel {

/// A trade or a break, as the stream would have had it.
struct Match {
  MatchNumber match_number{};
  InstrumentId instrument_id{};
  std::array<StreamEvent, 2> events;
};

/// A committed entry can make an engine fail an assertion or fault, in every replay.
struct EngineCrash {
  std::uint64_t index = 0;  // Of the entry; 0 before the first one that follows the checkpoint.
  int signal_number = 0;

  [[nodiscard]] std::string describe() const;
};

/// An engine's state at the end of a replay. Its match numbers are consecutive.
struct EngineProgress {
  MatchNumber base_match_number{};  // Precedes the generation's first.
  MatchNumber last_match_number{};
  bool is_confirmed = false;                       // The sequencer has confirmed every message.
  std::optional<MatchNumber> last_received_match;  // By the surviving sequencer's log.
};

/// What one replica's log shows. After a crash, it ends with the last complete slice, whose output
/// a replica may have sent.
struct EngineLog : EngineProgress {
  std::vector<Match> trades;  // Ascending. Trimmed ones are missing.
  std::optional<EngineCrash> crash;
};

/// Replays the log from its oldest usable checkpoint, at most through `last_index`, in a child
/// process. `received_count` is the number of this engine's messages that the sequencer has.
[[nodiscard]] Result<EngineLog> replay_engine(const ClusterConfig& config, const Genesis& genesis,
                                              EngineId engine_id, DiskReader& disk,
                                              std::optional<std::uint64_t> received_count,
                                              std::uint64_t last_index = UINT64_MAX);

}  // namespace kestrel
