#pragma once

#include <filesystem>

#include "io/node_runtime.h"
#include "replication/replica.h"

// The HTTP routes through which the cluster commands ask a running node about its storage, and
// their clients. The routes need the node token.

namespace kestrel {

class EngineNode;
class SequencerNode;

void add_data_directory_route(NodeRuntime& runtime);
/// Returns whether the process at the address of `node` has opened the configured data directory.
/// Only the last component is compared, because each host has its own cluster directory.
[[nodiscard]] Result<bool> fetch_has_configured_directory(const Deployment& deployment,
                                                          const NodeConfig& node);

void add_disk_stall_route(NodeRuntime& runtime);
/// A fault: blocks the writes and syncs of `node` for `duration`. Needs `fault_injection`.
[[nodiscard]] Result<> request_disk_stall(const Deployment& deployment, const NodeConfig& node,
                                          Duration duration);
/// Likewise: adds `delay` to each sync of `node`, until the next call.
[[nodiscard]] Result<> request_sync_delay(const Deployment& deployment, const NodeConfig& node,
                                          Duration delay);

/// `replica` must outlive NodeRuntime::run.
void add_log_position_route(NodeRuntime& runtime, const Replica& replica);
/// Returns the end of the replica's log at some time during the call. Fails unless that log has
/// every entry that the replica has acknowledged.
[[nodiscard]] Result<LogPosition> fetch_intact_position(const Deployment& deployment,
                                                        const NodeConfig& node, Duration timeout);

/// `node` must outlive NodeRuntime::run.
void add_repair_routes(NodeRuntime& runtime, SequencerNode& node);
/// Makes the sequencer replica `node` read `sequence`, and rebuild its file from the peers if that
/// fails. Does not wait for either.
[[nodiscard]] Result<> request_journal_repair(const Deployment& deployment, const NodeConfig& node,
                                              Sequence sequence);
/// Makes it store a checkpoint that covers the applied entries through `index`. Does not wait.
[[nodiscard]] Result<> request_log_repair(const Deployment& deployment, const NodeConfig& node,
                                          std::uint64_t index);

/// Of an engine's log, and of its messages to the sequencer as of `applied_index`.
struct DeliveryProgress {
  std::uint64_t applied_index = 0;
  LeaderProgress leader;
  std::uint64_t confirmed_count = 0;  // The sequencer has committed these.
  std::uint64_t queued_count = 0;     // Including the confirmed ones.
};

/// `node` must outlive NodeRuntime::run.
void add_delivery_route(NodeRuntime& runtime, EngineNode& node);
/// Fails unless the engine replica `node` is its group's confirmed leader.
[[nodiscard]] Result<DeliveryProgress> fetch_delivery_progress(const Deployment& deployment,
                                                               const NodeConfig& node);

}  // namespace kestrel
