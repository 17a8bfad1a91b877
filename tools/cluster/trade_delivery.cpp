#include "cluster/trade_delivery.h"

#include <thread>

#include "cluster/storage_routes.h"
#include "cluster/stored_replica.h"
#include "cluster/voided_executions.h"

namespace kestrel {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kDeliveryTimeout = 20s;  // Without progress.
constexpr std::size_t kQuorumSize = kReplicaCount - 1;

bool is_replica_of(NodeId node_id, EngineId engine_id) {
  return node_id.role == Role::kEngine && node_id.index == to_underlying(engine_id);
}

/// Returns false if none of `replicas` has answered as the leader.
Result<bool> wait_for_engine(const Deployment& deployment,
                             std::span<const NodeConfig* const> replicas) {
  std::optional<std::uint64_t> target_index;
  std::optional<std::uint64_t> target_count;
  std::uint64_t confirmed_count = 0;
  for (MonotonicTime deadline = read_clocks().monotonic + kDeliveryTimeout;
       read_clocks().monotonic < deadline; std::this_thread::sleep_for(kPollInterval)) {
    for (const NodeConfig* replica : replicas) {
      const auto progress = fetch_delivery_progress(deployment, *replica);
      if (!progress) {
        continue;
      }
      target_index = target_index.value_or(progress->last_index);
      if (!target_count && progress->applied_index >= *target_index) {
        target_count = progress->queued_count;
      }
      if (target_count && progress->confirmed_count >= *target_count) {
        return true;
      }
      if (std::exchange(confirmed_count, progress->confirmed_count) < progress->confirmed_count) {
        deadline = read_clocks().monotonic + kDeliveryTimeout;
      }
    }
  }
  if (!target_index) {
    return false;
  }
  return make_error("engine-{} has not delivered its trades to the sequencer for {} s",
                    replicas.front()->id.index, kDeliveryTimeout / 1s);
}

}  // namespace

Result<std::vector<EngineId>> wait_for_trade_delivery(const LocalCluster& cluster) {
  const Deployment& deployment = cluster.get_deployment();
  const std::vector<NodeStatus> statuses = cluster.fetch_statuses();
  const std::size_t sequencer_count = std::ranges::count_if(statuses, [](const NodeStatus& status) {
    return status.node_id.role == Role::kSequencer && status.pid;
  });
  std::vector<EngineId> leaderless_ids;
  for (std::size_t index = 0; index < deployment.cluster.engine_count; ++index) {
    const auto engine_id = static_cast<EngineId>(index);
    std::vector<const NodeConfig*> replicas;
    for (const NodeStatus& status : statuses) {
      if (is_replica_of(status.node_id, engine_id) && status.pid) {
        replicas.push_back(deployment.find_node(status.node_id));
      }
    }
    const Result<bool> has_delivered = std::min(replicas.size(), sequencer_count) >= kQuorumSize
                                           ? wait_for_engine(deployment, replicas)
                                           : false;
    KESTREL_RETURN_IF_ERROR(has_delivered);
    if (!*has_delivered) {
      leaderless_ids.push_back(engine_id);
    }
  }
  return leaderless_ids;
}

Result<std::vector<std::string>> check_logged_trades(const LocalCluster& cluster,
                                                     const Genesis& genesis,
                                                     const SurvivingState& state,
                                                     std::span<const EngineId> engine_ids) {
  const Deployment& deployment = cluster.get_deployment();
  std::vector<std::string> warnings;
  for (const EngineId engine_id : engine_ids) {
    EngineDirectories directories;
    std::size_t intact_count = 0;
    for (const NodeId node_id : cluster.get_local_nodes()) {
      if (is_replica_of(node_id, engine_id)) {
        const auto& directory = deployment.find_node(node_id)->data_directory;
        directories.emplace(engine_id, directory);
        intact_count += read_intact_position(directory, genesis) ? 1 : 0;
      }
    }
    // A corrupt log can look like a shorter intact one, so no log shows that a match in another
    // is uncommitted. Each log is replayed, because the newest can be unreadable.
    for (const auto& entry : directories) {
      const auto unsequenced_count =
          count_unsequenced_matches(deployment.cluster, genesis, state, {entry}, engine_id);
      if (unsequenced_count.value_or(0) > 0) {
        return make_error(
            "engine-{} has {} matches that the sequencer lacks; start both groups, and repeat the "
            "backup",
            engine_id, *unsequenced_count);
      }
    }
    const auto match_count =
        count_unsequenced_matches(deployment.cluster, genesis, state, directories, engine_id);
    if (!match_count || intact_count < kQuorumSize) {
      warnings.push_back(fmt::format(
          "the backup may lack the last trades of engine-{}: it has no leader, and {}", engine_id,
          match_count ? "fewer than two of its replicas here stopped cleanly"
                      : match_count.error().message));
    }
  }
  return warnings;
}

}  // namespace kestrel
