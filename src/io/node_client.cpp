#include "io/node_client.h"

#include <httplib.h>

namespace kestrel {

Result<std::string> send_node_request(const Deployment& deployment, const NodeConfig& node,
                                      NodeRequest request) {
  httplib::Client client{deployment.get_address(node), node.http_port};
  client.set_connection_timeout(request.timeout);
  client.set_read_timeout(request.timeout);
  client.set_write_timeout(request.timeout);
  if (request.has_admin_token) {
    client.set_bearer_token_auth(deployment.admin_token);
  }
  httplib::Request message{
      .method = request.method, .path = request.target, .body = std::move(request.body)};
  if (!message.body.empty()) {
    message.set_header("Content-Type", request.content_type);
  }
  auto response = client.send(message);
  if (!response || response->status != 200) {
    return make_error("{} {} of {} failed: {}", request.method, request.target,
                      format_node_name(node.id),
                      response ? response->body : httplib::to_string(response.error()));
  }
  return std::move(response->body);
}

std::string format_node_url(const Deployment& deployment, const NodeConfig& node) {
  return fmt::format("http://{}:{}", deployment.get_address(node), node.http_port);
}

}  // namespace kestrel
