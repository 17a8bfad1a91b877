#pragma once

#include <string>

#include "config/deployment.h"

// Edits of a Deployment in memory; write_config validates the result. `host_entry` is the name of
// a configured host, or a new one as NAME, ADDRESS or NAME=ADDRESS.

namespace kestrel {

/// Adds the next gateway or admin node, with ports above those in use.
[[nodiscard]] Result<> add_node(Deployment& deployment, Role role, const std::string& host_entry);
/// Adds an engine, whose replicas take the hosts of `host_entries` in turn.
[[nodiscard]] Result<> add_engine(Deployment& deployment,
                                  std::span<const std::string> host_entries);

/// Assigns the node `name`, or every node of the host `name`, to another host.
[[nodiscard]] Result<> move_nodes(Deployment& deployment, const std::string& name,
                                  const std::string& host_entry);

/// Gives each host's nodes, with their ports and paths, to the entry at the same index.
[[nodiscard]] Result<> replace_hosts(Deployment& deployment,
                                     std::span<const std::string> host_entries);

}  // namespace kestrel
