#include "simulation/fault.h"

#include <spdlog/spdlog.h>
#include <algorithm>

namespace kestrel::simulation {
namespace {

/// With every fault enabled, the frequent outages would hide the effects of the subtle ones.
std::vector<Fault> draw_enabled_faults(SimulatedCluster& cluster) {
  Random& random = cluster.environment.random;
  const double probability = random.draw_value({0.12, 0.3, 0.8});
  std::vector<Fault> faults;
  for (const auto list_faults : {list_network_faults, list_host_faults, list_client_faults}) {
    for (const Fault& fault : list_faults(cluster)) {
      cluster.environment.coverage[fmt::format("fault_{}", fault.name)] = 0;
      // Takeovers are what most faults have to coincide with.
      const bool is_enabled =
          random.draw_chance(list_faults == list_client_faults ? 0.5 : probability);
      faults.insert(faults.end(), is_enabled ? random.draw_value({1, 1, 4}) : 0, fault);
    }
  }
  return faults;
}

}  // namespace

void inject_fault(Environment& environment, const Fault& fault, Duration duration) {
  if (Repair repair = fault.inject(duration)) {
    spdlog::debug("fault {} for {} us", fault.name, duration / 1us);
    ++environment.coverage[fmt::format("fault_{}", fault.name)];
    // The copy of `fault` owns state to which `repair` refers.
    environment.scheduler.schedule_task(duration, [fault, repair] { repair(); });
  }
}

Host& draw_host(SimulatedCluster& cluster) {
  Host& host = cluster.environment.random.draw_element(cluster.hosts);
  const bool is_preferred =
      host.get_state() == "leader" || host.get_node_id().role == Role::kGateway;
  return is_preferred ? host : cluster.environment.random.draw_element(cluster.hosts);
}

Duration schedule_faults(SimulatedCluster& cluster) {
  Environment& environment = cluster.environment;
  const Scenario& scenario = environment.scenario;
  Random& random = environment.random;
  const std::vector<Fault> faults = draw_enabled_faults(cluster);
  Duration end_time = scenario.fault_phase_duration;
  Duration time =
      random.draw_value({0ms, 50ms, 50ms});  // A fault at 0 overlaps the first election.
  while (!faults.empty() && (time += random.draw_duration(2 * scenario.fault_interval)) <
                                scenario.fault_phase_duration) {
    const Fault& fault = random.draw_element(faults);
    const Duration duration =
        fault.min_duration + random.draw_log_duration(1ms, scenario.max_fault_duration);
    environment.scheduler.schedule_task(
        time, [&environment, fault, duration] { inject_fault(environment, fault, duration); });
    end_time = std::max(end_time, time + duration);
  }
  return end_time;
}

}  // namespace kestrel::simulation
