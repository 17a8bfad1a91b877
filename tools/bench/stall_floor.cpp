#include "bench/stall_floor.h"

#include <algorithm>

#include "io/http_client.h"

namespace kestrel::bench {
namespace {

constexpr Duration kHopDuration = 500ns;
constexpr Duration kFetchTimeout = 5s;

WallTime get_end_time(const Stall& stall) { return stall.start_time + Duration{stall.duration_ns}; }

/// Returns the first of `stalls`, which are disjoint and sorted, that ends after `time`.
auto find_stall(const std::vector<Stall>& stalls, WallTime time) {
  return std::ranges::upper_bound(stalls, time, {}, get_end_time);
}

bool overlaps_idle_stall(const std::vector<Stall>& stalls, const Stall& stall) {
  const auto other = find_stall(stalls, stall.start_time);
  return other != stalls.end() && other->was_idle && other->start_time < get_end_time(stall);
}

}  // namespace

StallFloor::StallFloor(std::map<NodeId, std::vector<Stall>> stalls) {
  for (auto& [node_id, node_stalls] : stalls) {
    std::ranges::sort(node_stalls, {}, &Stall::start_time);
  }
  const auto is_host_stall = [&](const Stall& stall) {
    return std::ranges::any_of(
        stalls, [&](const auto& entry) { return overlaps_idle_stall(entry.second, stall); });
  };
  for (const auto& [node_id, node_stalls] : stalls) {
    std::ranges::copy_if(node_stalls, std::back_inserter(stalls_[node_id]), is_host_stall);
  }
}

std::optional<StallFloor> StallFloor::fetch(const Deployment& deployment) {
  std::map<NodeId, std::vector<Stall>> stalls;
  for (const NodeConfig& node : deployment.nodes) {
    if (node.id.role != Role::kGateway &&
        (node.id.role != Role::kEngine || node.id.replica_index == 2)) {
      continue;
    }
    if (node.idle_mode != IdleMode::kSpin) {
      return std::nullopt;
    }
    const auto body = send_node_request(deployment, node, {"GET", "/stalls"}, kFetchTimeout);
    if (!body) {
      return std::nullopt;
    }
    std::vector<Stall>& node_stalls = stalls[node.id];
    Bytes bytes = std::as_bytes(std::span{*body});
    while (const auto stall = consume_value<Stall>(bytes)) {
      node_stalls.push_back(*stall);
    }
  }
  return StallFloor{std::move(stalls)};
}

bool StallFloor::is_explained(const SlowOrder& order) const {
  WallTime time = order.send_time;
  for (const NodeId node_id :
       {make_gateway_node(order.gateway_id), make_engine_node(order.engine_id, 0),
        make_engine_node(order.engine_id, 1)}) {
    const std::vector<Stall>& stalls = stalls_.at(node_id);
    time += kHopDuration;
    for (auto stall = find_stall(stalls, time); stall != stalls.end() && stall->start_time <= time;
         ++stall) {
      time = get_end_time(*stall);
    }
  }
  return time - order.send_time > kLatencyGoal;
}

}  // namespace kestrel::bench
