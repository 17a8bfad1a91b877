#include "recovery/trade_delivery.h"

#include <map>
#include <thread>

#include "cluster/storage_routes.h"
#include "cluster/stored_replica.h"
#include "replication/restart_rule.h"
#include "storage/posix_disk.h"

namespace kestrel {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kDeliveryTimeout = 20s;  // Without progress.
constexpr std::size_t kQuorumSize = kReplicaCount - 1;
constexpr const char* kRemedy =
    "run `kestrel cluster up` on every host, and repeat the backup once the engine and the "
    "sequencer have leaders; if the engine stays blocked or crashes again, start a new generation "
    "first";

bool is_replica_of(NodeId node_id, EngineId engine_id) {
  return node_id.role == Role::kEngine && node_id.index == to_underlying(engine_id);
}

/// Returns false if none of `replicas` has answered as the leader.
Result<bool> wait_for_engine(const Deployment& deployment,
                             std::span<const NodeConfig* const> replicas) {
  ReadIndex read_index;
  std::optional<std::uint64_t> target_count;
  std::uint64_t confirmed_count = 0;
  for (MonotonicTime deadline = read_clocks().monotonic + kDeliveryTimeout;
       read_clocks().monotonic < deadline; std::this_thread::sleep_for(kPollInterval)) {
    for (const NodeConfig* replica : replicas) {
      const auto progress = fetch_delivery_progress(deployment, *replica);
      if (!progress) {
        continue;
      }
      read_index.add_progress(progress->leader);
      if (!target_count && read_index.is_reached(progress->applied_index)) {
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
  if (!read_index.is_confirmed()) {
    return false;
  }
  return make_error("engine-{} has not delivered its trades to the sequencer for {} s",
                    replicas.front()->id.index, kDeliveryTimeout / 1s);
}

/// Every commit is in two logs, so the more recent of two intact ones has them all. Only a marker
/// shows that a log is intact: an old or corrupt disk looks like that of a replica that lagged.
/// Without two markers, the most recent log is needed, and the group's own restart rule decides.
Result<LogPosition> find_commit_bound(std::span<const NodeConfig* const> local_replicas,
                                      const Genesis& genesis) {
  replication::GroupStatus statuses;
  std::vector<LogPosition> intact_positions;
  for (const NodeConfig* replica : local_replicas) {
    const auto& status = statuses.at(replica->id.replica_index) =
        read_stored_status(*replica, genesis);
    if (status.integrity == replication::Integrity::kIntact) {
      intact_positions.push_back(status.last_position);
    }
  }
  if (intact_positions.size() >= kQuorumSize) {
    std::ranges::sort(intact_positions);
    return intact_positions[kQuorumSize - 1];
  }
  if (local_replicas.size() < kReplicaCount) {
    return make_error("this host has {} of its {} replicas", local_replicas.size(), kReplicaCount);
  }
  KESTREL_RETURN_IF_ERROR(replication::check_group_restart(statuses));
  return std::ranges::max(statuses, {}, &replication::Status::last_position).last_position;
}

/// Precedes the copy of the sequencer, which therefore has all that these logs show as confirmed.
LeaderlessEngine read_engine_logs(const LocalCluster& cluster, const Genesis& genesis,
                                  EngineId engine_id) {
  const Deployment& deployment = cluster.get_deployment();
  std::vector<const NodeConfig*> replicas;
  for (const NodeId node_id : cluster.get_local_nodes()) {
    if (is_replica_of(node_id, engine_id)) {
      replicas.push_back(deployment.find_node(node_id));
    }
  }
  const auto bound = find_commit_bound(replicas, genesis);
  std::multimap<LogPosition, std::filesystem::path, std::greater<>> directories;
  for (const NodeConfig* replica : replicas) {
    const auto position =
        open_posix_disk_reader(replica->data_directory).and_then([&](const auto& disk) {
          return read_log_position(*disk, genesis);
        });
    if (position) {
      directories.emplace(*position, replica->data_directory);
    }
  }
  LeaderlessEngine engine{engine_id};
  LogPosition replayed_position;
  std::optional<Error> replay_error;  // Of the most recent log.
  for (const auto& [position, directory] : directories) {
    const auto matches = find_unconfirmed_matches(deployment.cluster, genesis, directory, engine_id,
                                                  bound.value_or(position).index);
    if (matches) {
      engine.unconfirmed_matches = *matches;
      replayed_position = position;
      break;
    }
    replay_error = replay_error.value_or(matches.error());
  }
  if (!bound) {
    engine.completeness = tl::unexpected{bound.error()};
  } else if (replayed_position < *bound) {
    engine.completeness =
        make_error("no readable log file reaches view {} index {}{}", bound->view, bound->index,
                   replay_error ? fmt::format(" ({})", replay_error->message) : "");
  }
  return engine;
}

}  // namespace

Result<std::vector<LeaderlessEngine>> wait_for_trade_delivery(const LocalCluster& cluster,
                                                              const Genesis& genesis) {
  const Deployment& deployment = cluster.get_deployment();
  const std::vector<NodeStatus> statuses = cluster.fetch_statuses();
  const std::size_t sequencer_count = std::ranges::count_if(statuses, [](const NodeStatus& status) {
    return status.node_id.role == Role::kSequencer && status.pid;
  });
  std::vector<LeaderlessEngine> leaderless_engines;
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
      leaderless_engines.push_back(read_engine_logs(cluster, genesis, engine_id));
    }
  }
  return leaderless_engines;
}

Result<> check_logged_trades(const Genesis& genesis, const SurvivingState& state,
                             std::span<const LeaderlessEngine> engines) {
  for (const auto& [engine_id, matches, completeness] : engines) {
    const auto match_count = matches ? count_unsequenced_matches(genesis, state, *matches) : 0;
    if (match_count.value_or(0) > 0) {
      return make_error("engine-{} has {} matches that the sequencer lacks; {}", engine_id,
                        *match_count, kRemedy);
    }
    if (!completeness || !match_count) {
      return make_error(
          "cannot tell whether the sequencer has every trade of engine-{}: {}; {}", engine_id,
          (completeness ? match_count.error() : completeness.error()).message, kRemedy);
    }
  }
  return {};
}

}  // namespace kestrel
