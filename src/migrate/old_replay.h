#pragma once

#include <memory>

#include "channel/service_machine.h"
#include "migrate/old_log.h"
#include "migrate/v1_state.h"
#include "sequencer/replayed_sequencer.h"

namespace kestrel::migrate {

/// Replays a group's log, each entry under its own format's rules, to a current checkpoint.
class OldReplay {
 public:
  /// `sink` gets the sequencer's events. `config` and `genesis` must outlive the replay.
  OldReplay(NodeId node_id, const ClusterConfig& config, const Genesis& genesis, EventSink sink);

  /// Precedes every entry, if the log has a checkpoint.
  [[nodiscard]] Result<> load_checkpoint(const replication::CheckpointImage& image);
  [[nodiscard]] Result<> apply_entry(const OldEntry& entry);
  /// Ends the replay. The position is that of the last entry, with a history id if it had none.
  [[nodiscard]] replication::CheckpointImage take_checkpoint();

  /// After the last entry.
  [[nodiscard]] const LogCursor& get_cursor() const { return cursor_; }

 private:
  void upgrade_state(RuleVersion version);
  void finish_command();

  DiscardingTransport transport_;
  Metrics metrics_;
  NodeContext context_;
  ChannelTable channels_;
  std::unique_ptr<Service> service_;
  ServiceMachine machine_;
  V1State v1_state_;
  LogCursor cursor_;
  std::vector<LogPosition> view_starts_;
};

}  // namespace kestrel::migrate
