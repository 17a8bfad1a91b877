#include "config/deployment.h"

#include <algorithm>

#include "core/assert.h"

namespace kestrel {
namespace {

template <typename Element>
const Element* find_element(const std::vector<Element>& elements, const auto& key, auto get_key) {
  const auto position = std::ranges::find(elements, key, get_key);
  return position == elements.end() ? nullptr : &*position;
}

}  // namespace

const NodeConfig* Deployment::find_node(NodeId node_id) const {
  return find_element(nodes, node_id, &NodeConfig::id);
}

const NodeConfig* Deployment::find_node(std::string_view name) const {
  return find_element(nodes, name, [](const auto& node) { return format_node_name(node.id); });
}

const HostConfig* Deployment::find_host(std::string_view name) const {
  return find_element(hosts, name, &HostConfig::name);
}

const std::string& Deployment::get_address(const NodeConfig& node) const {
  const HostConfig* host = find_host(node.host);
  KESTREL_ASSERT(host != nullptr, "host {} was not validated", node.host.c_str());
  return host->address;
}

std::size_t Deployment::count_nodes(Role role) const {
  return std::ranges::count(nodes, role, [](const auto& node) { return node.id.role; });
}

Durability Deployment::get_default_durability() const {
  const bool is_one_machine =
      hosts.size() == 1 || std::ranges::all_of(hosts, &HostConfig::is_loopback);
  return is_one_machine ? Durability::kFsync : Durability::kReplicated;
}

const char* get_transport_name(TransportKind transport) {
  return transport == TransportKind::kUdp ? "udp" : "shm";
}

}  // namespace kestrel
