#include "bench/stall_floor.h"

#include <algorithm>

#include "io/http_client.h"

namespace kestrel::bench {
namespace {

constexpr Duration kHopDuration = 500ns;
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kMaxTickDuration = 80us;
constexpr Duration kMaxBacklogDuration = 20ms;

WallTime get_end_time(const Stall& stall) { return stall.start_time + Duration{stall.duration_ns}; }

/// Returns the first of `stalls`, which are disjoint and sorted, that ends after `time`.
auto find_stall(const std::vector<Stall>& stalls, WallTime time) {
  return std::ranges::upper_bound(stalls, time, {}, get_end_time);
}

const Stall* find_overlap(const std::vector<Stall>& stalls, const Stall& stall) {
  const auto other = find_stall(stalls, stall.start_time);
  return other != stalls.end() && other->start_time < get_end_time(stall) ? &*other : nullptr;
}

std::array<NodeId, 3> list_path_nodes(const OrderSample& order) {
  return {make_gateway_node(order.gateway_id), make_engine_node(order.engine_id, 0),
          make_engine_node(order.engine_id, 1)};
}

const char* describe_stall(const Stall& stall) {
  constexpr std::array kEventNames{"", "page_fault", "sleep", "preemption"};
  if (stall.event != ThreadEvent::kNone) {
    return kEventNames.at(to_underlying(stall.event));
  }
  return stall.was_idle ? "idle_stall" : "busy_stall";
}

}  // namespace

StallFloor::StallFloor(std::map<NodeId, std::vector<Stall>> stalls) : stalls_{std::move(stalls)} {
  for (auto& [node_id, node_stalls] : stalls_) {
    std::ranges::sort(node_stalls, {}, &Stall::start_time);
  }
  const auto is_host_stall = [&](const Stall& stall) {
    return std::ranges::any_of(stalls_, [&](const auto& entry) {
      const Stall* const other = find_overlap(entry.second, stall);
      return other != nullptr && other->was_idle;
    });
  };
  for (const auto& [node_id, node_stalls] : stalls_) {
    std::ranges::copy_if(node_stalls, std::back_inserter(host_stalls_[node_id]), is_host_stall);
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

bool StallFloor::is_explained(const OrderSample& order) const {
  WallTime time = order.send_time;
  for (const NodeId node_id : list_path_nodes(order)) {
    const std::vector<Stall>& stalls = host_stalls_.at(node_id);
    time += kHopDuration;
    for (auto stall = find_stall(stalls, time); stall != stalls.end() && stall->start_time <= time;
         ++stall) {
      time = get_end_time(*stall);
    }
  }
  return time - order.send_time > kLatencyGoal;
}

std::optional<StallFloor::Delay> StallFloor::find_longest_delay(const OrderSample& order) const {
  constexpr std::array kRoleNames{"gateway", "leader", "responder"};
  const std::array nodes = list_path_nodes(order);
  const WallTime leader_time = order.send_time + order.phases[1];
  const WallTime accept_time = leader_time + order.phases[2];
  const Stall* longest = nullptr;
  std::size_t longest_index = 0;
  Duration longest_delay = order.get_accept_latency() / 4;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const WallTime start_time = index == 2 ? leader_time : order.send_time;
    const WallTime end_time = index == 0 ? leader_time : accept_time;
    const std::vector<Stall>& stalls = stalls_.at(nodes[index]);
    for (auto stall = find_stall(stalls, start_time - kMaxBacklogDuration);
         stall != stalls.end() && stall->start_time < end_time; ++stall) {
      // The wait falls from the stall's duration at its start to 0 at the end of its backlog.
      const Duration duration{stall->duration_ns};
      const Duration elapsed = std::max(start_time - stall->start_time, Duration{});
      const Duration delay = std::min(duration - elapsed / 3, end_time - start_time);
      if (delay > longest_delay) {
        std::tie(longest, longest_index, longest_delay) = std::tuple{&*stall, index, delay};
      }
    }
  }
  if (longest == nullptr) {
    return std::nullopt;
  }
  const Duration overlap = std::min(get_end_time(*longest), accept_time) -
                           std::max(longest->start_time, order.send_time);
  return Delay{is_tick(*longest)
                   ? "tick"
                   : fmt::format("{}_{}", kRoleNames[longest_index], describe_stall(*longest)),
               overlap < order.get_accept_latency() / 2};
}

bool StallFloor::is_tick(const Stall& stall) const {
  const auto is_stalled = [&](const auto& entry) { return find_overlap(entry.second, stall); };
  return Duration{stall.duration_ns} <= kMaxTickDuration &&
         2 * std::ranges::count_if(stalls_, is_stalled) > std::ssize(stalls_);
}

}  // namespace kestrel::bench
