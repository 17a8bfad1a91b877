#include "simulation/survivor_reboot.h"

#include <algorithm>

namespace kestrel::simulation {
namespace {

bool is_serving(const Host* host) {
  return host->get_state() == "leader" || host->get_state() == "backup";
}

void wait_until_serving(Environment& environment, const std::vector<Host*>& hosts) {
  const Duration deadline = environment.scheduler.get_time() + 20s;
  const auto is_leader = [](const Host* host) { return host->get_state() == "leader"; };
  while (!(std::ranges::all_of(hosts, is_serving) && std::ranges::any_of(hosts, is_leader)) &&
         environment.checks.require(environment.scheduler.get_time() < deadline, Check::kLiveness,
                                    "{} is in state {} after a survivor's stop",
                                    hosts[0]->get_name(), hosts[0]->get_state())) {
    environment.scheduler.run_for(5ms);
  }
}

/// Every group logs a change of limits.
void change_limits(SimulatedCluster& cluster) {
  cluster.admin.submit_event(EventType::kLimitsChanged, cluster.truth.accounts.begin()->first,
                             AccountLimits{});
  cluster.environment.scheduler.run_for(500ms);
}

}  // namespace

void check_survivor_reboot(SimulatedCluster& cluster) {
  Environment& environment = cluster.environment;
  Random& random = environment.random;
  const std::vector<Host*> group = cluster.list_group(cluster.hosts.at(
      random.draw_below(kReplicaCount * (environment.scenario.config.engine_count + 1))));
  const std::size_t third_index = random.draw_below(kReplicaCount);
  const std::size_t offset = 1 + random.draw_below(2);
  Host& third = *group[third_index];
  Host& survivor = *group[(third_index + offset) % kReplicaCount];
  Host& witness = *group[(third_index + kReplicaCount - offset) % kReplicaCount];
  if (survivor.get_versions().get_active_version() < RuleVersion::kRelease041) {
    return;
  }
  ++environment.coverage["fault_survivor_reboot"];
  third.kill_process();
  environment.scheduler.run_for(500ms);
  wait_until_serving(environment, {&survivor, &witness});
  environment.scheduler.run_for(1'300ms);
  survivor.stop_process();
  const MemoryDisk::Image image = survivor.get_disk().copy_image();
  if (random.draw_chance(0.5)) {  // Otherwise it starts with its marker, but without its witness.
    survivor.get_disk().erase_marker();
    survivor.start_process();
    wait_until_serving(environment, {&survivor, &witness});
    survivor.kill_process();
  }

  std::set<NodeId> others{survivor.get_node_id(), third.get_node_id()};
  const std::array rules{
      cluster.network.add_rule(
          {.sources = {witness.get_node_id()}, .destinations = others, .drop_probability = 1}),
      cluster.network.add_rule(
          {.sources = others, .destinations = {witness.get_node_id()}, .drop_probability = 1})};
  survivor.start_process();
  third.start_process();
  change_limits(cluster);
  third.kill_process();
  survivor.kill_process();
  survivor.get_disk().restore_image(image);
  survivor.get_disk().erase_marker();
  for (const Network::RuleHandle rule : rules) {
    cluster.network.remove_rule(rule);
  }
  survivor.start_process();
  change_limits(cluster);
  third.start_process();
  wait_until_serving(environment, {&survivor, &witness, &third});
}

}  // namespace kestrel::simulation
