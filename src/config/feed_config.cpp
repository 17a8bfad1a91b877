#include "config/feed_config.h"

#include <arpa/inet.h>

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "config/deployment.h"

namespace kestrel {
namespace {

constexpr const char* kFallbackGroup = "239.192.0.1";
constexpr unsigned kFallbackPort = 16'000;
constexpr unsigned kAddressBitCount = 32;

/// An address, a separator and a number.
struct AddressEntry {
  std::string text;
  std::uint32_t address = 0;  // In host byte order.
  unsigned number = 0;
};

std::optional<AddressEntry> parse_entry(const std::string& entry, char separator) {
  const std::size_t separator_index = entry.find(separator);
  AddressEntry result{entry.substr(0, separator_index)};
  in_addr address{};
  if (separator_index == std::string::npos ||
      inet_pton(AF_INET, result.text.c_str(), &address) != 1) {
    return std::nullopt;
  }
  result.address = ntohl(address.s_addr);
  const char* const end = entry.data() + entry.size();
  const auto parsed = std::from_chars(entry.data() + separator_index + 1, end, result.number);
  return parsed.ec == std::errc{} && parsed.ptr == end ? std::optional{result} : std::nullopt;
}

std::vector<std::string> split_list(const std::string& text) {
  std::vector<std::string> entries;
  boost::split(entries, text, boost::is_any_of(", "));
  std::erase(entries, "");
  return entries;
}

FeedDestination get_default_destination(const Deployment& deployment, EngineId engine_id) {
  const auto group = parse_entry(deployment.multicast_group + ":0", ':');
  const bool has_ports =
      deployment.multicast_port != 0 && deployment.multicast_port + kMaxEngineCount <= UINT16_MAX;
  const unsigned first_port = has_ports ? deployment.multicast_port + 1 : kFallbackPort;
  return {group && IN_MULTICAST(group->address) ? group->text : kFallbackGroup,
          static_cast<std::uint16_t>(first_port + to_underlying(engine_id))};
}

}  // namespace

Result<std::vector<FeedDestination>> list_feed_destinations(const Deployment& deployment,
                                                            EngineId engine_id) {
  std::vector<FeedDestination> destinations;
  const unsigned max_port = UINT16_MAX - to_underlying(engine_id);
  for (const std::string& text : split_list(deployment.feed.destinations)) {
    const auto entry = parse_entry(text, ':');
    if (!entry || entry->address == INADDR_ANY || entry->number == 0 || entry->number > max_port) {
      return make_error(
          "feed.destinations has \"{}\"; expected an IPv4 address, a colon and a port from 1 to {}",
          text, max_port);
    }
    destinations.push_back(
        {entry->text, static_cast<std::uint16_t>(entry->number + to_underlying(engine_id))});
  }
  if (destinations.empty()) {
    destinations.push_back(get_default_destination(deployment, engine_id));
  }
  return destinations;
}

std::string get_feed_interface(const Deployment& deployment, const NodeConfig& node) {
  return deployment.feed.is_local() ? "127.0.0.1" : deployment.get_address(node);
}

Result<std::vector<AddressRange>> list_subscriber_networks(const Deployment& deployment) {
  std::vector<std::string> texts = split_list(deployment.feed.subscriber_networks);
  texts.emplace_back("127.0.0.0/8");
  for (const HostConfig& host : deployment.hosts) {
    texts.push_back(host.address + "/32");
  }
  std::vector<AddressRange> networks;
  for (const std::string& text : texts) {
    const auto entry = parse_entry(text, '/');
    if (!entry || entry->number > kAddressBitCount) {
      return make_error(
          "feed.subscriber_networks has \"{}\"; expected an IPv4 address, a slash and a prefix "
          "length from 0 to 32",
          text);
    }
    networks.push_back({entry->address, static_cast<std::uint32_t>(
                                            UINT64_MAX << (kAddressBitCount - entry->number))});
  }
  return networks;
}

FeedPorts get_feed_ports(const Deployment& deployment, const NodeConfig& node) {
  if (node.feed_port != 0) {
    return {node.feed_port, node.feed_port};
  }
  FeedPorts ports{.request_port = node.http_port, .snapshot_port = node.udp_port};
  for (const NodeConfig& other : deployment.nodes) {
    if (other.host != node.host) {
      continue;
    }
    if (other.udp_port == node.http_port || other.feed_port == node.http_port) {
      ports.request_port = 0;
    }
    if (other.http_port == node.udp_port || other.client_port == node.udp_port ||
        other.feed_port == node.udp_port) {
      ports.snapshot_port = 0;
    }
  }
  return ports;
}

Result<> validate_feed(const Deployment& deployment) {
  KESTREL_RETURN_IF_ERROR(list_subscriber_networks(deployment));
  for (const NodeConfig& node : deployment.nodes) {
    if (node.id.role == Role::kEngine) {
      KESTREL_RETURN_IF_ERROR(
          list_feed_destinations(deployment, static_cast<EngineId>(node.id.index)));
    } else if (node.feed_port != 0) {
      return make_error("node {}: only an engine has a feed_port", format_node_name(node.id));
    }
  }
  return {};
}

}  // namespace kestrel
