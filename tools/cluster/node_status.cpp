#include "cluster/node_status.h"

#include <future>
#include <nlohmann/json.hpp>
#include "io/http_client.h"

namespace kestrel {

Result<NodeStatus> fetch_node_status(const Deployment& deployment, const NodeConfig& node,
                                     Duration timeout) {
  const std::string name = format_node_name(node.id);
  const auto response = fetch_status_text(format_node_url(deployment, node), timeout);
  KESTREL_RETURN_IF_ERROR(response);
  try {
    const auto body = nlohmann::json::parse(*response);
    if (body.at("name") != name) {
      return make_error("{} answered on the HTTP port of {}", body.at("name").dump(), name);
    }
    NodeStatus status{.node_id = node.id, .pid = body.at("pid").get<pid_t>()};
    body.at("state").get_to(status.state);
    body.at("healthy").get_to(status.is_healthy);
    body.at("metrics").get_to(status.metrics);
    for (const auto& [metric_name, histogram] :
         body.value("histograms", nlohmann::json::object_t{})) {
      histogram.at("counts").get_to(status.histograms[metric_name]);
    }
    return status;
  } catch (const nlohmann::json::exception& error) {
    return make_error("GET /status of {} returned an invalid body: {}", name, error.what());
  }
}

Result<> check_no_node_answers(const Deployment& deployment) {
  std::vector<std::future<bool>> answers;  // In parallel, because each can cost a timeout.
  answers.reserve(deployment.nodes.size());
  for (const NodeConfig& node : deployment.nodes) {
    answers.push_back(std::async(std::launch::async,
                                 [&] { return fetch_node_status(deployment, node).has_value(); }));
  }
  for (std::size_t index = 0; index < answers.size(); ++index) {
    if (const NodeConfig& node = deployment.nodes[index]; answers[index].get()) {
      return make_error("{} is running at {}; stop every node of that cluster first",
                        format_node_name(node.id), deployment.get_address(node));
    }
  }
  return {};
}

}  // namespace kestrel
