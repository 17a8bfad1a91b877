#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "channel/channel_command.h"
#include "checker/checker.h"
#include "replication/replicated_log.h"
#include "sequencer/admin_processor.h"
#include "simulation/model_engine.h"
#include "simulation/stream_model.h"
#include "stream/server/stream_server.h"

namespace kestrel::simulation {

/// Reads what each replica has committed, in the step in which it commits. It checks that replicas
/// never disagree (P4), and passes each new command and event to the models and to `history`.
class CommitObserver {
 public:
  /// How far one replica process has been read.
  struct Cursor {
    std::optional<replication::LogIterator> entries;
    Sequence sequence{};
  };

  CommitObserver(GroundTruth& truth, history::Checker& history);

  void observe_log(NodeId node_id, const replication::ReplicatedLog& log, Cursor& cursor);
  void observe_stream(const StreamServer& server, DiskReader& disk, Cursor& cursor);
  /// A replica that has applied a kill must have its audit row, until that is released.
  void observe_kill_audit_rows(const AdminProcessor& processor) const;

  void set_trading_blocked(bool is_blocked) { is_trading_blocked_ = is_blocked; }
  /// As of the last step of a sequencer leader. See BlockageDetector.
  [[nodiscard]] bool is_trading_blocked() const { return is_trading_blocked_; }

 private:
  struct Group {
    std::vector<std::uint64_t> entry_hashes;  // Of the committed entries from index 1.
    std::array<LogPosition, kReplicaCount> highest_positions;  // That each replica has ever stored.
    std::set<NodeId> open_peers;
  };

  void check_quorum(NodeId node_id, const Group& group, LogPosition position) const;
  void apply_engine_command(EngineId engine_id, Command command, EntryTime time);
  void observe_event(const StreamEvent& event);

  GroundTruth& truth_;
  const Checks& checks_;
  history::Checker& history_;
  StreamModel stream_;
  std::deque<ModelEngine> engines_;  // An element refers to its own members.
  std::deque<AuctionPacer> pacers_;  // By engine; empty in a run without auctions.
  std::vector<Group> groups_;        // The engines, then the sequencer.
  bool is_trading_blocked_ = false;
};

}  // namespace kestrel::simulation
