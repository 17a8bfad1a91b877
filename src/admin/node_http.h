#pragma once

#include "config/deployment.h"

namespace kestrel::admin {

/// Sends an authorized GET to `node`, or a POST if `body` is not empty, and returns the body of a
/// 200 response. `timeout` applies to the connection and to each read and write.
[[nodiscard]] Result<std::string> fetch_from_node(const Deployment& deployment,
                                                  const NodeConfig& node, const std::string& target,
                                                  Duration timeout, const std::string& body = {});

/// Returns "http://address:port".
[[nodiscard]] std::string format_node_url(const Deployment& deployment, const NodeConfig& node);

}  // namespace kestrel::admin
