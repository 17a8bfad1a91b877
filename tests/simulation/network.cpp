#include "simulation/network.h"

#include "simulation/packet_corruption.h"

namespace kestrel::simulation {
namespace {

/// Long enough for a duplicate to outlive a view, a channel session or a process.
constexpr Duration kMaxDuplicateDelay = 800ms;

bool matches_set(const auto& values, auto value) {
  return values.empty() || values.contains(value);
}

bool matches_rule(const NetworkRule& rule, NodeId destination, const Packet& packet) {
  return matches_set(rule.kinds, packet.kind) && matches_set(rule.sources, packet.source) &&
         matches_set(rule.destinations, destination);
}

}  // namespace

std::vector<NodeId> Network::list_node_ids() const {
  std::vector<NodeId> node_ids;
  node_ids.reserve(receivers_.size());
  for (const auto& [node_id, receiver] : receivers_) {
    node_ids.push_back(node_id);
  }
  return node_ids;
}

void Network::send_packet(NodeId destination, const PacketPointer& packet) {
  const std::size_t max_size = environment_.scenario.config.get_max_payload_size();
  environment_.checks.require(packet->payload.size() <= max_size, Check::kProtocol,
                              "a datagram of kind {} has {} bytes; the limit is {}", packet->kind,
                              packet->payload.size(), max_size);
  environment_.record_traffic(packet->payload);
  if (destination != kAllSubscribers) {
    route_packet(destination, receivers_.at(destination), packet);
    return;
  }
  for (const auto& [node_id, receiver] : receivers_) {
    if (node_id.role == Role::kGateway || node_id.role == Role::kAccountService) {
      route_packet(node_id, receiver, packet);
    }
  }
}

void Network::route_packet(NodeId destination, const Receiver& receiver,
                           const PacketPointer& packet) {
  Random& random = environment_.random;
  const Scenario& scenario = environment_.scenario;
  Duration delay = scenario.network_delay + random.draw_duration(scenario.network_jitter);
  bool is_duplicated = false;
  for (const NetworkRule& rule : rules_) {
    if (!matches_rule(rule, destination, *packet)) {
      continue;
    }
    if (random.draw_chance(rule.drop_probability)) {
      ++dropped_count_;
      return;
    }
    if (random.draw_chance(rule.corruption_probability)) {
      ++corrupted_count_;
      check_corruption_is_detected(environment_, destination, *packet);
      return;
    }
    is_duplicated |= random.draw_chance(rule.duplicate_probability);
    delay += rule.delay + random.draw_duration(rule.jitter);
  }
  schedule_delivery(delay, receiver, packet);
  if (is_duplicated) {
    ++duplicated_count_;
    schedule_delivery(delay + random.draw_log_duration(10us, kMaxDuplicateDelay), receiver, packet);
  }
}

void Network::schedule_delivery(Duration delay, const Receiver& receiver,
                                const PacketPointer& packet) {
  environment_.scheduler.schedule_task(delay, [&receiver, packet] { receiver(packet); });
}

}  // namespace kestrel::simulation
