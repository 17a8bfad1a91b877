#pragma once

#include "config/deployment.h"

namespace kestrel {

struct NodeRequest {
  const char* method = "GET";
  std::string target;
  Duration timeout{};  // Applies to the connection and to each read and write.
  std::string body;
  const char* content_type = "application/json";  // Of a non-empty `body`.
  bool has_admin_token = true;
};

/// Sends `request` to the HTTP port of `node`, and returns the body of a 200 response.
[[nodiscard]] Result<std::string> send_node_request(const Deployment& deployment,
                                                    const NodeConfig& node, NodeRequest request);

/// Returns "http://address:port".
[[nodiscard]] std::string format_node_url(const Deployment& deployment, const NodeConfig& node);

}  // namespace kestrel
