#include "bench/fault_catalog.h"

#include "bench/fault_context.h"

namespace kestrel::bench {
namespace {

constexpr Duration kFaultDuration = 2s;
constexpr Duration kRestartDelay = 1s;
constexpr Duration kDiskStallDuration = 10s;
constexpr Duration kSlowDiskDuration = 60s;
constexpr Duration kSlowSyncDelay = 2s;
constexpr Duration kStarvationDuration = 5s;
constexpr Duration kSnapshotAge = 400ms;

FaultRule make_stream_loss_rule() { return {.kinds = {MessageKind::kStream}, .drop = 0.01}; }

NodeIds list_peers(const NodeIds& replicas) {
  NodeIds peers;
  for (const NodeId replica : replicas) {
    peers.push_back(get_replica(replica, (replica.replica_index + 1) % kReplicaCount));
    peers.push_back(get_replica(replica, (replica.replica_index + 2) % kReplicaCount));
  }
  return peers;
}

std::function<void()> expect_election(FaultContext& context, const NodeIds& leader) {
  return context.expect_increase(list_peers(leader), "replication_elections_won_total");
}

void pause_gateway(FaultContext& context) {
  const NodeIds gateway = context.choose_node(Role::kGateway, "ready");
  context.pause_nodes(gateway);
  sleep_unless_interrupted(kFaultDuration);
  context.resume_nodes(gateway);
}

void crash_nodes(FaultContext& context, const NodeIds& node_ids, Duration restart_delay) {
  context.kill_nodes(node_ids);
  sleep_unless_interrupted(restart_delay);
  context.start_nodes(node_ids);
}

void crash_gateway(FaultContext& context) {
  crash_nodes(context, context.choose_node(Role::kGateway, "ready"), kRestartDelay);
}

void crash_account_services(FaultContext& context) {
  crash_nodes(context, context.list_nodes(Role::kAccountService), kFaultDuration);
}

void crash_cluster(FaultContext& context) { crash_nodes(context, context.list_nodes(), 0s); }

/// Restarts a killed `replica` with an empty disk, and waits until it has caught up.
void rebuild_replica(FaultContext& context, const NodeIds& replica) {
  context.delete_files(replica);
  sleep_unless_interrupted(kRestartDelay);
  const std::string metric_name = "replication_commit_index";
  std::uint64_t commit_index = 1;
  for (const NodeId peer : list_peers(replica)) {
    commit_index = std::max(commit_index, context.sum_metric({peer}, metric_name));
  }
  context.start_nodes(replica);
  context.confirm_condition(
      fmt::format("the replica caught up from an empty disk to index {}", commit_index),
      [&] { return context.sum_metric(replica, metric_name) >= commit_index; });
}

template <Role kRole>
void crash_leader(FaultContext& context) {
  const NodeIds leader = context.choose_node(kRole, "leader");
  const auto confirm_election = expect_election(context, leader);
  context.kill_nodes(leader);
  confirm_election();
  rebuild_replica(context, leader);
}

template <Role kRole>
void crash_backup(FaultContext& context) {
  const NodeIds backup = context.choose_node(kRole, "backup");
  context.kill_nodes(backup);
  rebuild_replica(context, backup);
}

template <Role kRole>
void pause_leader(FaultContext& context) {
  const NodeIds leader = context.choose_node(kRole, "leader");
  const auto confirm_election = expect_election(context, leader);
  context.pause_nodes(leader);
  sleep_unless_interrupted(kFaultDuration);
  confirm_election();
  context.resume_nodes(leader);
}

/// Withholds CPU time from a leader, or from the replica `kOffset` after it: 1 is its responder.
template <Role kRole, std::uint8_t kOffset>
void starve_replica(FaultContext& context) {
  for (const NodeId leader : context.choose_node(kRole, "leader")) {
    context.starve_node(get_replica(leader, (leader.replica_index + kOffset) % kReplicaCount),
                        kStarvationDuration);
  }
}

/// Delays the account services' input, so that their snapshots lag the stream during the logins.
template <std::size_t kSessionStride>
void log_in_with_stale_snapshots(FaultContext& context) {
  const NodeIds services = context.list_nodes(Role::kAccountService);
  const auto confirm_delay = context.expect_increase(services, "fault_delayed_total");
  context.set_rules(services, {{.kinds = {MessageKind::kStream, MessageKind::kRetransmitReply},
                                .delay_ms = kSnapshotAge / 1.0ms}});
  confirm_delay();
  sleep_unless_interrupted(kSnapshotAge);
  const auto confirm_replay =
      context.expect_increase(context.list_nodes(Role::kGateway), "snapshot_replayed_events_total");
  context.move_sessions(kSessionStride);
  confirm_replay();
  context.set_rules(services, {});
}

/// Applies `rule` for kFaultDuration, which `wait_for` must take, and until each of the counters
/// `metric_names` has risen.
void apply_rule(FaultContext& context, const NodeIds& node_ids, const FaultRule& rule,
                std::initializer_list<const char*> metric_names,
                const std::function<void(Duration)>& wait_for = sleep_unless_interrupted) {
  std::vector<std::function<void()>> confirmations;
  for (const char* name : metric_names) {
    confirmations.push_back(context.expect_increase(node_ids, name));
  }
  context.set_rules(node_ids, {rule});
  wait_for(kFaultDuration);
  for (const auto& confirm_increase : confirmations) {
    confirm_increase();
  }
  context.set_rules(node_ids, {});
}

void impair_all_links(FaultContext& context) {
  apply_rule(context, context.list_nodes(),
             {.drop = 0.01, .duplicate = 0.01, .reorder = 0.01, .corrupt = 0.005},
             {"fault_dropped_total", "fault_duplicated_total", "fault_reordered_total",
              "fault_corrupted_total"});
}

void drop_stream_datagrams(FaultContext& context) {
  apply_rule(context, context.list_nodes(Role::kGateway), make_stream_loss_rule(),
             {"fault_dropped_total", "stream_gaps_total"});
}

/// Gives one gateway a gap that no sequencer replica repairs, until it refuses orders.
void block_retransmits(FaultContext& context) {
  const NodeIds gateway = context.choose_node(Role::kGateway, "ready");
  const NodeIds sequencers = context.list_nodes(Role::kSequencer);
  const auto confirm_outage = context.expect_increase(sequencers, "fault_dropped_total");
  context.set_rules(sequencers,
                    {{.kinds = {MessageKind::kRetransmitRequest, MessageKind::kHistoryRequest},
                      .sources = {get_role_name(Role::kGateway)},
                      .drop = 1}});
  apply_rule(context, gateway, make_stream_loss_rule(), {"gateway_stream_gap_rejects_total"},
             [&](Duration duration) {
               for (const NodeId node_id : gateway) {
                 context.check_gaps(node_id, duration);
               }
             });
  confirm_outage();
  context.set_rules(sequencers, {});
}

/// Separates the leader of an engine or of the sequencer from all other nodes.
void isolate_leader(FaultContext& context, bool blocks_input, bool blocks_output) {
  const Role role = context.get_random().draw_index(2) == 0 ? Role::kEngine : Role::kSequencer;
  for (const NodeId leader : context.choose_node(role, "leader")) {
    NodeIds other_nodes = context.list_nodes();
    std::erase(other_nodes, leader);
    const auto confirm_drops = context.expect_increase(
        blocks_output ? other_nodes : NodeIds{leader}, "fault_dropped_total");
    const auto confirm_election = expect_election(context, {leader});
    if (blocks_input) {
      context.set_rules({leader}, {{.drop = 1}});
    }
    if (blocks_output) {
      context.set_rules(other_nodes, {{.sources = {format_node_name(leader)}, .drop = 1}});
    }
    sleep_unless_interrupted(kFaultDuration);
    confirm_drops();
    confirm_election();
    context.set_rules(context.list_nodes(), {});
  }
}

void partition_both_ways(FaultContext& context) { isolate_leader(context, true, true); }

void partition_one_way(FaultContext& context) {
  const bool blocks_input = context.get_random().draw_index(2) == 0;
  isolate_leader(context, blocks_input, !blocks_input);
}

NodeIds list_nodes_with_disks(const FaultContext& context) {
  NodeIds node_ids;
  for (const Role role : {Role::kEngine, Role::kSequencer, Role::kAccountService}) {
    std::ranges::copy(context.list_nodes(role), std::back_inserter(node_ids));
  }
  return node_ids;
}

std::uint64_t sum_unsynced_bytes(const FaultContext& context) {
  return context.sum_metric(list_nodes_with_disks(context), "replication_unsynced_bytes");
}

/// `unsynced_bytes` was read when the fault had lasted for `duration`.
void confirm_backlog_drains(FaultContext& context, std::uint64_t unsynced_bytes,
                            Duration duration) {
  context.confirm_condition(
      fmt::format("the logs had {} unsynced bytes after {} s, and then fewer than half as many",
                  unsynced_bytes, duration / 1s),
      [&] { return sum_unsynced_bytes(context) < unsynced_bytes / 2; });
}

void stall_all_disks(FaultContext& context) {
  context.stall_disks(list_nodes_with_disks(context), kDiskStallDuration);
  sleep_unless_interrupted(kDiskStallDuration / 2);
  // Read while nothing can sync, so that the next sync confirms both the stall and its end.
  const std::uint64_t stalled_bytes = sum_unsynced_bytes(context);
  sleep_unless_interrupted(kDiskStallDuration / 2);
  confirm_backlog_drains(context, stalled_bytes, kDiskStallDuration / 2);
}

void slow_all_disks(FaultContext& context) {
  context.delay_syncs(list_nodes_with_disks(context), kSlowSyncDelay);
  sleep_unless_interrupted(kSlowDiskDuration);
  const std::uint64_t unsynced_bytes = sum_unsynced_bytes(context);
  context.delay_syncs(list_nodes_with_disks(context), {});
  confirm_backlog_drains(context, unsynced_bytes, kSlowDiskDuration);
}

constexpr unsigned kDiskResources = kEngineResource | kSequencerResource | kAccountServiceResource;
constexpr unsigned kSnapshotResources = kNetworkResource | kAccountServiceResource;
constexpr unsigned kPartitionResources = kNetworkResource | kEngineResource | kSequencerResource;

constexpr auto kFaults = std::to_array<Fault>({
    {"gateway-pause", kGatewayResource, pause_gateway},
    {"gateway-crash", kGatewayResource, crash_gateway},
    {"engine-crash", kEngineResource, crash_leader<Role::kEngine>},
    {"engine-pause", kEngineResource, pause_leader<Role::kEngine>},
    {"backup-crash", kEngineResource, crash_backup<Role::kEngine>},
    {"sequencer-crash", kSequencerResource, crash_leader<Role::kSequencer>},
    {"sequencer-pause", kSequencerResource, pause_leader<Role::kSequencer>},
    {"sequencer-backup-crash", kSequencerResource, crash_backup<Role::kSequencer>},
    {"account-service-crash", kAccountServiceResource, crash_account_services},
    {"stale-snapshot", kSnapshotResources, log_in_with_stale_snapshots<4>},
    {"login-storm", kSnapshotResources, log_in_with_stale_snapshots<1>},
    {"datagram-loss", kNetworkResource, impair_all_links},
    {"stream-loss", kNetworkResource, drop_stream_datagrams},
    {"retransmit-outage", kNetworkResource | kGatewayResource | kSequencerResource,
     block_retransmits},
    {"partition", kPartitionResources, partition_both_ways},
    {"partition-one-way", kPartitionResources, partition_one_way},
    {"cluster-crash", kAllResources, crash_cluster},
    // From here on, `random` omits them.
    {"engine-slow", kEngineResource, starve_replica<Role::kEngine, 0>},
    {"responder-slow", kEngineResource, starve_replica<Role::kEngine, 1>},
    {"sequencer-slow", kSequencerResource, starve_replica<Role::kSequencer, 0>},
    {"disk-stall", kDiskResources, stall_all_disks},
    {"disk-slow", kDiskResources, slow_all_disks},
    {"cpu-contention", kAllResources, [](FaultContext& context) { context.contend_for_cpus(); }},
});

}  // namespace

std::span<const Fault> list_faults() { return kFaults; }

std::span<const Fault> list_random_faults() { return list_faults().first(kFaults.size() - 6); }

}  // namespace kestrel::bench
