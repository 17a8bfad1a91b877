#include "admin/node_http.h"

#include <httplib.h>

namespace kestrel::admin {

Result<std::string> fetch_from_node(const Deployment& deployment, const NodeConfig& node,
                                    const std::string& target, Duration timeout,
                                    const std::string& body) {
  httplib::Client client{deployment.get_address(node), node.http_port};
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  client.set_bearer_token_auth(deployment.admin_token);
  auto response =
      body.empty() ? client.Get(target) : client.Post(target, body, "application/jsonl");
  if (!response || response->status != 200) {
    return make_error("{} {} of {} failed: {}", body.empty() ? "GET" : "POST", target,
                      format_node_name(node.id),
                      response ? response->body : httplib::to_string(response.error()));
  }
  return std::move(response->body);
}

std::string format_node_url(const Deployment& deployment, const NodeConfig& node) {
  return fmt::format("http://{}:{}", deployment.get_address(node), node.http_port);
}

}  // namespace kestrel::admin
