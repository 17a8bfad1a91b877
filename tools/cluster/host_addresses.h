#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "config/deployment.h"

namespace kestrel {

/// Returns the first IPv4 address of `name`, in dotted decimal.
[[nodiscard]] Result<std::string> resolve_host_name(const std::string& name);

/// Appends the host that `host_entry` describes as "NAME", "ADDRESS" or "NAME=ADDRESS", each
/// optionally after "SITE/".
[[nodiscard]] Result<> add_host(std::vector<HostConfig>& hosts, const std::string& host_entry);

/// Returns whether a socket on this machine can bind to `address`.
[[nodiscard]] bool is_local_address(const std::string& address);

/// Returns the first of `port_count` consecutive ports that are free for TCP and UDP on the local
/// `address`. They are below Linux's ephemeral range, so no outgoing connection takes one later.
[[nodiscard]] Result<std::uint16_t> find_free_ports(const std::string& address,
                                                    std::size_t port_count);

}  // namespace kestrel
