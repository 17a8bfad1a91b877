#include <spdlog/spdlog.h>
#include <algorithm>

#include "simulation/fault.h"

namespace kestrel::simulation {
namespace {

using enum MessageKind;

std::set<NodeId> draw_node(SimulatedCluster& cluster) { return {draw_host(cluster).get_node_id()}; }

std::set<NodeId> list_nodes(SimulatedCluster& cluster, Role role) {
  std::set<NodeId> nodes;
  for (const Host& host : cluster.hosts) {
    if (host.get_node_id().role == role) {
      nodes.insert(host.get_node_id());
    }
  }
  return nodes;
}

NodeId draw_gateway(SimulatedCluster& cluster) {
  const std::set<NodeId> gateways = list_nodes(cluster, Role::kGateway);
  return cluster.environment.random.draw_element(gateways);
}

/// Limits `rule` to one node's input, one node's output or one kind, or leaves it global.
NetworkRule draw_scope(SimulatedCluster& cluster, NetworkRule rule) {
  Random& random = cluster.environment.random;
  if (random.draw_chance(0.4)) {
    const std::set<NodeId> node = draw_node(cluster);
    (random.draw_chance(0.5) ? rule.sources : rule.destinations) = node;
  }
  if (random.draw_chance(0.4)) {
    rule.kinds = {random.draw_value({kReplication, kChannel, kStream})};
  }
  return rule;
}

using Rules = std::vector<NetworkRule>;

Rules draw_loss(SimulatedCluster& cluster, Random& random) {
  return {draw_scope(cluster, {.drop_probability = random.draw_value({0.02, 0.2, 0.6})})};
}

Rules draw_duplication(SimulatedCluster& cluster, Random& random) {
  return {draw_scope(cluster, {.duplicate_probability = random.draw_value({0.05, 0.4})})};
}

Rules draw_corruption(SimulatedCluster& cluster, Random& /*random*/) {
  return {draw_scope(cluster, {.corruption_probability = 0.05})};
}

Rules draw_reordering(SimulatedCluster& cluster, Random& random) {
  return {draw_scope(cluster, {.jitter = random.draw_log_duration(200us, 100ms)})};
}

Rules draw_one_way_partition(SimulatedCluster& cluster, Random& random) {
  NetworkRule rule{.sources = draw_node(cluster), .drop_probability = 1};
  const double probability = random.draw_value({0.0, 0.0, 0.2, 0.5});
  for (const Host& host : cluster.hosts) {
    const bool is_source =
        rule.sources.contains(host.get_node_id()) || random.draw_chance(probability);
    (is_source ? rule.sources : rule.destinations).insert(host.get_node_id());
  }
  if (random.draw_chance(0.5)) {
    rule.sources.swap(rule.destinations);
  }
  return {rule};
}

Rules draw_partition(SimulatedCluster& cluster, Random& random) {
  const NetworkRule rule = draw_one_way_partition(cluster, random).front();
  return {rule,
          {.sources = rule.destinations, .destinations = rule.sources, .drop_probability = 1}};
}

/// Both ends still reach the third replica.
Rules draw_link_failure(SimulatedCluster& cluster, Random& random) {
  const Host& host = draw_host(cluster);
  const std::vector<Host*> group = cluster.list_group(host);
  const std::set<NodeId> ends{host.get_node_id(), random.draw_element(group)->get_node_id()};
  return {{.sources = ends, .destinations = ends, .drop_probability = 1}};
}

/// Delays one gateway's orders and fences, or its responses, at one replica group.
Rules draw_slow_channel(SimulatedCluster& cluster, Random& random) {
  NetworkRule rule{.sources = {draw_gateway(cluster)},
                   .kinds = {kChannel},
                   .delay = random.draw_log_duration(2ms, 400ms)};
  const std::size_t engine_count = cluster.environment.scenario.config.engine_count;
  const std::size_t index = random.draw_below(engine_count + 1);
  const NodeId group =
      index < engine_count ? make_engine_node(static_cast<EngineId>(index)) : make_sequencer_node();
  rule.destinations = {get_replica(group, 0), get_replica(group, 1), get_replica(group, 2)};
  if (random.draw_chance(0.5)) {
    rule.sources.swap(rule.destinations);
  }
  return {rule};
}

Rules draw_slow_stream(SimulatedCluster& cluster, Random& random) {
  return {{.destinations = {draw_gateway(cluster)},
           .kinds = {kStream},
           .delay = random.draw_log_duration(5ms, 200ms)}};
}

Rules draw_silent_stream(SimulatedCluster& cluster, Random& /*random*/) {
  return {{.destinations = {draw_gateway(cluster)}, .kinds = {kStream}, .drop_probability = 1}};
}

Rules draw_unfillable_gap(SimulatedCluster& /*cluster*/, Random& random) {
  return {{.kinds = {kStream}, .drop_probability = 0.2},
          {.kinds = {kRetransmitReply, kHistoryReply},
           .drop_probability = random.draw_value({0.7, 1.0})}};
}

Rules draw_stale_snapshots(SimulatedCluster& cluster, Random& random) {
  const Duration delay = random.draw_value({30ms, 400ms});
  if (random.draw_chance(0.3)) {
    return {{.kinds = {kSnapshotReply}, .delay = delay}};
  }
  return {{.destinations = list_nodes(cluster, Role::kAccountService),
           .kinds = {kStream, kRetransmitReply},
           .delay = delay}};
}

Rules draw_directed_link(SimulatedCluster& cluster, Random& /*random*/) {
  return {
      {.sources = draw_node(cluster), .destinations = draw_node(cluster), .drop_probability = 1}};
}

/// Cuts a host off in one direction or both: from every node, or from all but its own group.
Rules draw_host_links(SimulatedCluster& cluster, Random& random) {
  const Host& host = draw_host(cluster);
  const std::vector<Host*> group = cluster.list_group(host);
  if (group.size() == 1) {
    return {};  // No other node could do its work.
  }
  NetworkRule output{.sources = {host.get_node_id()}, .drop_probability = 1};
  const bool is_group_reachable = random.draw_chance(0.5);
  for (const Host& other : cluster.hosts) {
    if (!is_group_reachable || std::ranges::find(group, &other) == group.end()) {
      output.destinations.insert(other.get_node_id());
    }
  }
  const NetworkRule input{
      .sources = output.destinations, .destinations = output.sources, .drop_probability = 1};
  return random.draw_value({Rules{output}, Rules{input}, Rules{output, input}});
}

std::string format_nodes(const std::set<NodeId>& nodes) {
  std::string text = nodes.empty() ? " any" : "";
  for (const NodeId node_id : nodes) {
    text += " " + format_node_name(node_id);
  }
  return text;
}

Repair apply_rules(Network& network, const Rules& rules) {
  std::vector<Network::RuleHandle> handles;
  for (const NetworkRule& rule : rules) {
    spdlog::debug("network rule from{} to{}", format_nodes(rule.sources),
                  format_nodes(rule.destinations));
    handles.push_back(network.add_rule(rule));
  }
  return [&network, handles] {
    for (const auto handle : handles) {
      network.remove_rule(handle);
    }
  };
}

std::uint64_t count_elections(const SimulatedCluster& cluster) {
  std::uint64_t count = 0;
  for (const Host& host : cluster.hosts) {
    if (is_replicated(host.get_node_id().role)) {
      count += host.get_metric_value("replication_elections_won_total");
    }
  }
  return count;
}

}  // namespace

void break_links_permanently(SimulatedCluster& cluster) {
  Random& random = cluster.environment.random;
  const bool is_one_link = random.draw_chance(0.5);
  const Rules rules = (is_one_link ? draw_directed_link : draw_host_links)(cluster, random);
  apply_rules(cluster.network, rules);
  cluster.environment.coverage[is_one_link ? "fault_permanent_link" : "fault_permanent_host"] +=
      rules.empty() ? 0 : 1;
  // A gateway that cannot reach the groups keeps its clients, and refuses their requests, until its
  // channels have timed out. A new leader starts that timeout again.
  const auto is_gateway_cut = [](const NetworkRule& rule) {
    return (rule.sources.size() == 1 && rule.sources.begin()->role == Role::kGateway) ||
           (rule.destinations.size() == 1 && rule.destinations.begin()->role == Role::kGateway);
  };
  if (!is_one_link && std::ranges::any_of(rules, is_gateway_cut)) {
    Environment& environment = cluster.environment;
    const std::uint64_t election_count = count_elections(cluster);
    environment.scheduler.run_for(environment.scenario.config.channel.timeout + 1s);
    if (count_elections(cluster) != election_count) {
      environment.scheduler.run_for(environment.scenario.config.channel.timeout);
    }
  }
}

std::vector<Fault> list_network_faults(SimulatedCluster& cluster) {
  const auto make_fault = [&cluster](const char* name, auto draw_rules, Duration min_duration) {
    const auto inject = [&cluster, draw_rules](Duration /*duration*/) {
      return apply_rules(cluster.network, draw_rules(cluster, cluster.environment.random));
    };
    return Fault{name, inject, min_duration};
  };
  return {make_fault("loss", draw_loss, 20ms), make_fault("duplication", draw_duplication, 50ms),
          make_fault("corruption", draw_corruption, 5ms),
          make_fault("reordering", draw_reordering, 20ms),
          make_fault("partition", draw_partition, 10ms),
          make_fault("one_way_partition", draw_one_way_partition, 10ms),
          make_fault("link_failure", draw_link_failure, 50ms),
          make_fault("slow_channel", draw_slow_channel, 50ms),
          make_fault("slow_stream", draw_slow_stream, 50ms),
          make_fault("silent_stream", draw_silent_stream, 20ms),
          // Long enough for the journals to be trimmed past the gateway.
          make_fault("stream_outage", draw_silent_stream,
                     cluster.environment.scenario.fault_phase_duration / 2),
          make_fault("unfillable_gap", draw_unfillable_gap, 20ms),
          make_fault("stale_snapshots", draw_stale_snapshots, 200ms)};
}

}  // namespace kestrel::simulation
