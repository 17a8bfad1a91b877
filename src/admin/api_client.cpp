#include "admin/api_client.h"

#include <fmt/format.h>

#include <atomic>
#include <future>
#include <regex>

#include "admin/progress_reporter.h"
#include "io/node_client.h"

namespace kestrel::admin {
namespace {

constexpr Duration kProbeInterval = 250ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kRetryInterval = 100ms;

httplib::Client make_http_client(const std::string& url, Duration read_timeout) {
  httplib::Client client{url};
  client.set_connection_timeout(kProbeTimeout);
  client.set_read_timeout(read_timeout);
  client.set_tcp_nodelay(true);
  return client;
}

std::string make_target(const Endpoint& endpoint, const Json& values) {
  httplib::Params fields;
  for (const auto& [name, value] : values.items()) {
    fields.emplace(name, value.is_string() ? value.get<std::string>() : value.dump());
  }
  return httplib::append_query_params(endpoint.get_path(), fields);
}

Result<> add_config_defaults(ClientOptions& options) {
  const auto deployment = load_deployment(options.config_path);
  KESTREL_RETURN_IF_ERROR(deployment);
  if (options.token.empty()) {
    options.token = deployment->admin_token;
  }
  if (!options.urls.empty()) {
    return {};
  }
  for (const NodeConfig& node : deployment->nodes) {
    if (node.id.role == Role::kAdmin) {
      options.urls.push_back(format_node_url(*deployment, node));
    }
  }
  return options.urls.empty() ? make_error("{} has no admin node", deployment->config_path.native())
                              : Result<>{};
}

}  // namespace

Result<ApiClient> ApiClient::create(ClientOptions options) {
  if (!options.config_path.empty()) {
    KESTREL_RETURN_IF_ERROR(add_config_defaults(options));
  }
  if (options.urls.empty() || options.token.empty()) {
    return make_error("pass --config, or pass --url and set KESTREL_ADMIN_TOKEN");
  }
  const std::regex url_pattern{R"((https?://[\w.-]+(:\d{1,5})?)/?)"};
  for (std::string& url : options.urls) {
    std::smatch match;
    if (!std::regex_match(url, match, url_pattern)) {
      return make_error("URL \"{}\" is not of the form http://HOST:PORT", url);
    }
    url = match.str(1);
  }
  return ApiClient{std::move(options)};
}

Result<httplib::Response> ApiClient::call_endpoint(const Endpoint& endpoint, const Json& values,
                                                   const std::string& upload) {
  return send_with_failover([&](httplib::Client& client) {
    if (endpoint.kind == EndpointKind::kAction) {
      return client.Post(endpoint.get_path(), format_json(values), "application/json");
    }
    const std::string target = make_target(endpoint, values);
    return endpoint.kind == EndpointKind::kUpload ? client.Post(target, upload, "text/csv")
                                                  : client.Get(target);
  });
}

Result<std::string> ApiClient::find_console_url() {
  KESTREL_RETURN_IF_ERROR(
      send_with_failover([](httplib::Client& client) { return client.Head("/"); }));
  return fmt::format("{}/#token={}", options_.urls[std::atomic_ref{url_index_}],
                     httplib::detail::encode_query_param(options_.token));
}

Result<httplib::Response> ApiClient::send_with_failover(const Attempt& attempt) {
  const auto deadline =
      read_clocks().monotonic + std::chrono::duration<double>{options_.timeout_seconds};
  const std::vector<std::string>& urls = options_.urls;
  ProgressReporter progress;
  while (true) {
    std::vector<std::string> errors;
    for (std::size_t index = std::atomic_ref{url_index_}; errors.size() < urls.size();
         index = (index + 1) % urls.size()) {
      auto response = send_to_node(urls[index], attempt);
      if (response) {
        std::atomic_ref{url_index_}.store(index);
        return response;
      }
      errors.push_back(fmt::format("{}: {}", urls[index], response.error().message));
    }
    if (read_clocks().monotonic >= deadline) {
      return make_error("{}", fmt::join(errors, "; "));
    }
    progress.report_progress("retrying: no admin node has completed the request");
    std::this_thread::sleep_for(kRetryInterval);
  }
}

// A valid request can be slow, so a separate probe detects whether the node has failed.
Result<httplib::Response> ApiClient::send_to_node(const std::string& url,
                                                  const Attempt& attempt) const {
  const std::chrono::duration<double> timeout{options_.timeout_seconds};
  httplib::Client client = make_http_client(url, std::chrono::duration_cast<Duration>(timeout));
  client.set_bearer_token_auth(options_.token);
  auto future = std::async(std::launch::async, attempt, std::ref(client));
  ProgressReporter progress;
  while (future.wait_for(kProbeInterval) != std::future_status::ready) {
    progress.report_progress(fmt::format("waiting for {}", url));
    if (!make_http_client(url, kProbeTimeout).Get("/health")) {
      client.stop();
    }
  }
  httplib::Result result = future.get();
  if (!result) {
    return make_error("no response ({} error)", httplib::to_string(result.error()));
  }
  if (result->status >= 500) {
    return make_error("{}", get_error_message(*result));
  }
  return std::move(*result);
}

std::string get_error_message(const httplib::Response& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  const std::string fallback = fmt::format("HTTP status {}", response.status);
  return body.is_object() ? body.value("error", fallback) : fallback;
}

}  // namespace kestrel::admin
