#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "core/cluster_config.h"
#include "core/reference_data.h"
#include "core/result.h"
#include "recovery/journal_tail.h"
#include "replication/log_entry.h"
#include "wire/kill_audit_row.h"
#include "wire/stream_event.h"

namespace kestrel {

/// What one data directory of a sequencer replica holds.
struct SourceSummary {
  std::filesystem::path directory;
  LogPosition log_position;     // Of its last entry or checkpoint.
  Sequence journal_sequence{};  // Of its trade journal's last event; 0 for none.
};

using MatchNumbers = std::map<EngineId, MatchNumber>;

struct SurvivingState {
  Genesis next_genesis;
  Sequence last_sequence{};      // `next_genesis` reflects exactly the events through it.
  Sequence log_sequence{};       // Later events came from trade journals alone.
  LogCursor log_end;             // Of the entries that were replayed.
  Sequence readable_sequence{};  // The sources have every later event through it.
  std::vector<Sequence> unidentified_sequences;  // See JournalTail.
  std::vector<KillAuditRow> kill_audit_rows;     // `next_genesis` does not have them.
  std::vector<SourceSummary> sources;
  std::shared_ptr<void> converted_copy;         // Keeps the source that replaces those of format 1.
  std::vector<StreamEvent> unjournaled_events;  // Those that only the log had, ascending.
  Sequence checkpoint_sequence{};               // At which the replay started.
  MatchNumbers last_match_numbers;              // Of the events after `checkpoint_sequence`.
  /// The number of each engine's messages in the log. Omits a channel that log format 1 began.
  std::map<EngineId, std::uint64_t> received_counts;
};

struct RecoveryOptions {
  AuditedRequests audited_requests;
  /// Whether to apply the log's last entries also if no source shows that they were committed. A
  /// deposed leader's can have the sequences of other events, which the group did commit.
  bool keeps_unconfirmed_entries = true;
  bool is_restore = false;  // See GenesisOptions.
};

/// Raises each engine's entry to its highest match number among `events`.
void record_match_numbers(std::span<const StreamEvent> events, MatchNumbers& match_numbers);

/// Rebuilds the stream's newest state from the data directories of stopped sequencer replicas, and
/// writes nothing. It replays the most recent log onto that replica's checkpoint, as an election
/// would, and continues with any later whole commands in the trade journals.
[[nodiscard]] Result<SurvivingState> recover_surviving_state(
    const ClusterConfig& config, const Genesis& genesis,
    std::span<const std::filesystem::path> directories, const RecoveryOptions& options = {});

}  // namespace kestrel
