#include "cluster/link_faults.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

namespace kestrel {
namespace {

constexpr std::string_view kLinkGaugeInfix = "link_down{peer=\"";

/// Returns the name of the host or node by which links are grouped.
using NameGetter = std::function<std::string(NodeId)>;

/// A channel with a group that has no leader makes no progress, whatever its links do.
bool lacks_leader(std::span<const NodeStatus> statuses, NodeId node_id) {
  return is_replicated(node_id.role) &&
         std::ranges::none_of(statuses, [&](const NodeStatus& member) {
           return member.node_id.role == node_id.role && member.node_id.index == node_id.index &&
                  member.state == "leader";
         });
}

std::vector<LinkFault> collect_links(std::span<const NodeStatus> statuses) {
  std::set<LinkFault> links;
  for (const NodeStatus& status : statuses) {
    for (const auto& [name, value] : status.metrics) {
      const std::size_t offset = name.find(kLinkGaugeInfix);
      if (value == 0 || offset == std::string::npos) {
        continue;
      }
      const auto is_peer =
          [&, label = name.substr(offset + kLinkGaugeInfix.size())](const NodeStatus& peer) {
            return label == format_node_name(peer.node_id) + "\"}" && peer.state != "stopped";
          };
      const auto peer = std::ranges::find_if(statuses, is_peer);
      if (peer != statuses.end() &&
          !(name.starts_with("channel_") &&
            (lacks_leader(statuses, status.node_id) || lacks_leader(statuses, peer->node_id)))) {
        links.insert(std::minmax(status.node_id, peer->node_id));
      }
    }
  }
  return {links.begin(), links.end()};
}

/// Describes and removes the links of each host or node that has faults with several others.
void extract_common_ends(const char* kind, const NameGetter& get_name,
                         std::vector<LinkFault>& links, std::vector<std::string>& descriptions) {
  while (true) {
    std::map<std::string, std::set<std::string>> peers;
    for (const auto& [node, peer] : links) {
      if (get_name(node) != get_name(peer)) {
        peers[get_name(node)].insert(get_name(peer));
        peers[get_name(peer)].insert(get_name(node));
      }
    }
    const auto worst =
        std::ranges::max_element(peers, {}, [](const auto& entry) { return entry.second.size(); });
    if (worst == peers.end() || worst->second.size() < 2) {
      return;
    }
    descriptions.push_back(fmt::format("{} {} has broken links with {}", kind, worst->first,
                                       fmt::join(worst->second, ", ")));
    std::erase_if(links, [&](const LinkFault& link) {
      return get_name(link.first) == worst->first || get_name(link.second) == worst->first;
    });
  }
}

/// Describes and removes the links of each pair of hosts that has several.
void extract_host_pairs(const NameGetter& get_host, std::vector<LinkFault>& links,
                        std::vector<std::string>& descriptions) {
  const auto get_pair = [&](const LinkFault& link) {
    return std::pair<std::string, std::string>{
        std::minmax(get_host(link.first), get_host(link.second))};
  };
  std::map<std::pair<std::string, std::string>, std::size_t> link_counts;
  for (const LinkFault& link : links) {
    ++link_counts[get_pair(link)];
  }
  std::erase_if(link_counts, [](const auto& entry) {
    return entry.second < 2 || entry.first.first == entry.first.second;
  });
  for (const auto& [hosts, link_count] : link_counts) {
    descriptions.push_back(fmt::format("hosts {} and {} have {} broken links between them",
                                       hosts.first, hosts.second, link_count));
  }
  std::erase_if(links, [&](const LinkFault& link) { return link_counts.contains(get_pair(link)); });
}

/// Returns whether one node is an end of every link, and so explains them better than its host.
bool have_common_node(const std::vector<LinkFault>& links) {
  const auto is_in_all = [&](NodeId node_id) {
    return std::ranges::all_of(links, [&](const LinkFault& link) {
      return link.first == node_id || link.second == node_id;
    });
  };
  return !links.empty() && (is_in_all(links.front().first) || is_in_all(links.front().second));
}

}  // namespace

LinkReport diagnose_links(const Deployment& deployment, std::span<const NodeStatus> statuses) {
  LinkReport report{collect_links(statuses)};
  const auto get_host = [&](NodeId node_id) { return deployment.find_node(node_id)->host; };
  std::vector<LinkFault> links = report.links;
  if (!have_common_node(links)) {
    extract_common_ends("host", get_host, links, report.descriptions);
    extract_host_pairs(get_host, links, report.descriptions);
  }
  extract_common_ends("node", format_node_name, links, report.descriptions);
  for (const auto& [node, peer] : links) {
    report.descriptions.push_back(fmt::format(
        "the link between {} on host {} and {} on host {} is broken", format_node_name(node),
        get_host(node), format_node_name(peer), get_host(peer)));
  }
  return report;
}

}  // namespace kestrel
