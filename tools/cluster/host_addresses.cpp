#include "cluster/host_addresses.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <random>

#include "io/socket.h"

namespace kestrel {
namespace {

bool can_bind(const std::string& address, std::uint16_t port, int socket_type) {
  const auto endpoint = parse_socket_address(address, port);
  const auto probe = open_socket(socket_type);
  return endpoint && probe && bind_socket(*probe, *endpoint);
}

bool are_ports_free(const std::string& address, std::size_t first_port, std::size_t port_count) {
  for (std::size_t port = first_port; port < first_port + port_count; ++port) {
    if (!can_bind(address, port, SOCK_STREAM) || !can_bind(address, port, SOCK_DGRAM)) {
      return false;
    }
  }
  return true;
}

}  // namespace

Result<std::string> resolve_host_name(const std::string& name) {
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* results = nullptr;
  if (const int status = getaddrinfo(name.c_str(), nullptr, &hints, &results); status != 0) {
    return make_error("cannot resolve host \"{}\": {}", name, gai_strerror(status));
  }
  std::array<char, INET_ADDRSTRLEN> text{};
  const in_addr address = reinterpret_cast<sockaddr_in*>(results->ai_addr)->sin_addr;
  freeaddrinfo(results);
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

Result<> add_host(std::vector<HostConfig>& hosts, const std::string& host_entry) {
  const auto slash_index = host_entry.find('/');
  const bool has_site = slash_index < host_entry.find('=');
  const std::string site = has_site ? host_entry.substr(0, slash_index) : "";
  const std::string entry = host_entry.substr(has_site ? slash_index + 1 : 0);
  const auto separator_index = entry.find('=');
  if (entry.empty() || entry.starts_with('=') || entry.ends_with('=')) {
    return make_error("host \"{}\" has an empty name or address; expected NAME=ADDRESS",
                      host_entry);
  }
  if (has_site && site.empty()) {
    return make_error("host \"{}\" has an empty site; expected SITE/NAME=ADDRESS", host_entry);
  }
  const bool has_address = separator_index != std::string::npos;
  const auto address = resolve_host_name(has_address ? entry.substr(separator_index + 1) : entry);
  KESTREL_RETURN_IF_ERROR(address);
  hosts.push_back({entry.substr(0, separator_index), *address, site});
  const auto loopback_host = std::ranges::find_if(hosts, &HostConfig::is_loopback);
  if (loopback_host != hosts.end() && !std::ranges::all_of(hosts, &HostConfig::is_loopback)) {
    return make_error(
        "host \"{0}\" resolves to {1}, which other hosts cannot reach; pass {0}=ADDRESS",
        loopback_host->name, loopback_host->address);
  }
  return {};
}

bool is_local_address(const std::string& address) { return can_bind(address, 0, SOCK_DGRAM); }

Result<std::uint16_t> find_free_ports(const std::string& address, std::size_t port_count) {
  constexpr std::size_t kFirstPort = 10'000;
  constexpr std::size_t kFirstEphemeralPort = 32'768;
  constexpr int kAttemptCount = 100;
  std::random_device random_source;
  std::uniform_int_distribution<std::size_t> distribution{kFirstPort,
                                                          kFirstEphemeralPort - port_count};
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const std::size_t first_port = distribution(random_source);
    if (are_ports_free(address, first_port, port_count)) {
      return first_port;
    }
  }
  return make_error("found no {} consecutive free ports on {}; pass --base-port", port_count,
                    address);
}

}  // namespace kestrel
