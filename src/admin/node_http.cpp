#include "admin/node_http.h"

#include <httplib.h>

namespace kestrel::admin {

Result<std::string> fetch_from_node(const Deployment& deployment, const NodeConfig& node,
                                    const std::string& target, Duration timeout) {
  httplib::Client client{deployment.get_address(node), node.http_port};
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_bearer_token_auth(deployment.admin_token);
  auto response = client.Get(target);
  if (!response || response->status != 200) {
    return make_error("GET {} of {} failed: {}", target, format_node_name(node.id),
                      response ? response->body : httplib::to_string(response.error()));
  }
  return std::move(response->body);
}

std::string format_node_url(const Deployment& deployment, const NodeConfig& node) {
  return fmt::format("http://{}:{}", deployment.get_address(node), node.http_port);
}

}  // namespace kestrel::admin
