#include "admin/client/api_client.h"

#include <fmt/format.h>

#include <atomic>

#include "admin/actions/issue_time.h"
#include "admin/client/progress_reporter.h"

namespace kestrel::admin {
namespace {

/// A node can be healthy by its own account and yet unable to complete a kill switch.
constexpr Duration kKillSwitchHedgeDelay = 400ms;

HttpRequest make_request(const Endpoint& endpoint, const Json& values, const std::string& upload) {
  if (endpoint.kind == EndpointKind::kAction || endpoint.kind == EndpointKind::kSetting) {
    return {"POST", endpoint.get_path(), format_json(values)};
  }
  QueryParameters parameters;
  for (const auto& [name, value] : values.items()) {
    parameters.emplace(name, value.is_string() ? value.get<std::string>() : value.dump());
  }
  return {endpoint.kind == EndpointKind::kUpload ? "POST" : "GET",
          format_target(endpoint.get_path(), parameters), upload, "text/csv"};
}

/// A refusal without a code, such as that of the token, comes from one node's HTTP server or from a
/// proxy. It is not the outcome of the request id.
bool is_local_refusal(const HttpResponse& response) {
  return response.status != 200 && (response.get_header_value(kAdminNodeHeader).empty() ||
                                    !Json::parse(response.body, nullptr, false).contains("code"));
}

/// Returns the first rule version under which every admin node accepts the action's `issue_time`.
RuleVersion get_issue_time_version(const Endpoint& endpoint, const Json& values) {
  constexpr std::array kCommands{"account import", "instrument add", "instrument import",
                                 "instrument move", "operator create"};
  return std::ranges::count(kCommands, endpoint.get_command()) > 0 && !values.contains("update")
             ? RuleVersion::kRelease041
             : RuleVersion::kRelease040;
}

/// The monotonic clock stands still while the host is suspended, and the wall clock can step back.
Duration get_elapsed_time(ClockReading start, ClockReading end) {
  return std::max(end.monotonic - start.monotonic, end.wall - start.wall);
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

/// Returns the address of the `tls_port` of the node at `url`, or `url` if it has none.
std::string select_tls_url(const Deployment& deployment, const std::string& url) {
  for (const NodeConfig& node : deployment.nodes) {
    if (node.tls_port != 0 && format_node_url(deployment, node) == url) {
      return fmt::format("https://{}:{}", deployment.get_address(node), node.tls_port);
    }
  }
  return url;
}

}  // namespace

Result<ApiClient> ApiClient::create(ClientOptions options) {
  if (!options.config_path.empty()) {
    KESTREL_RETURN_IF_ERROR(add_config_defaults(options));
  }
  if (options.urls.empty() || options.token.empty()) {
    return make_error("pass --config, or pass --url and set KESTREL_ADMIN_TOKEN");
  }
  KESTREL_RETURN_IF_ERROR(normalize_server_urls(options.urls));
  return ApiClient{std::move(options)};
}

Result<HttpResponse> ApiClient::call_endpoint(const Endpoint& endpoint, const Json& values,
                                              const std::string& upload) {
  return send_request(make_request(endpoint, values, upload),
                      endpoint.is_kill_switch() ? kKillSwitchHedgeDelay : Duration::max());
}

Result<HttpResponse> ApiClient::call_ordered_endpoint(const Endpoint& endpoint, Json& values,
                                                      const std::string& upload) {
  constexpr double kMinTimeoutSeconds = 0.1;
  const ClockReading issue_instant = read_clocks();
  ApiClient client = *this;  // All requests share the timeout.
  IssueTimeEstimate estimate;
  for (ClockReading send_instant = issue_instant; !values.contains("issue_time");) {
    const std::string age = std::to_string(get_elapsed_time(issue_instant, send_instant) / 1ms);
    auto response = client.send_request(
        {"GET", format_target("/api/v1/action/time", {{"age_ms", age}})}, Duration::max());
    if (!response || response->status != 200) {
      return response;
    }
    const ClockReading now = read_clocks();
    const Json body = Json::parse(response->body);
    if (body.value("rule_version", RuleVersion::kRelease040) <
        get_issue_time_version(endpoint, values)) {
      break;
    }
    const auto reading = parse_issue_time(body.at("issue_time").get<std::string>());
    if (!reading) {
      return make_error("{}", reading.error().message);
    }
    if (const auto issue_time =
            estimate.add_reading(*reading, get_elapsed_time(std::exchange(send_instant, now), now),
                                 body.at("duration_ms").get<std::int64_t>() * 1ms)) {
      values["issue_time"] = format_issue_time(*issue_time);
    }
    client.options_.timeout_seconds =
        std::max(kMinTimeoutSeconds,
                 options_.timeout_seconds - to_seconds(now.monotonic - issue_instant.monotonic));
  }
  return client.call_endpoint(endpoint, values, upload);
}

void ApiClient::select_next_node() {
  const std::atomic_ref index{url_index_};
  index.store((index.load() + 1) % options_.urls.size());
}

Result<std::string> ApiClient::find_console_url() {
  KESTREL_RETURN_IF_ERROR(send_request({"HEAD", "/"}, Duration::max()));
  std::string suffix = format_target("/", {{"token", options_.token}});
  std::ranges::replace(suffix, '?', '#');
  const std::string& url = options_.urls[std::atomic_ref{url_index_}];
  if (options_.config_path.empty()) {
    return url + suffix;
  }
  return load_deployment(options_.config_path).map([&](const Deployment& deployment) {
    return select_tls_url(deployment, url) + suffix;
  });
}

Result<HttpResponse> ApiClient::send_request(const HttpRequest& request, Duration hedge_delay) {
  ProgressReporter progress;
  const std::chrono::duration<double> timeout{options_.timeout_seconds};
  const FailoverPolicy policy{std::chrono::duration_cast<Duration>(timeout), hedge_delay,
                              [&](const std::string& text) { progress.report_progress(text); },
                              request.method == "POST" ? is_local_refusal : nullptr,
                              kAdminNodeHeader};
  auto result = send_with_failover(options_.urls, std::atomic_ref{url_index_}, request,
                                   options_.token, policy);
  KESTREL_RETURN_IF_ERROR(result);
  std::atomic_ref{url_index_}.store(result->url_index);
  return std::move(result->response);
}

}  // namespace kestrel::admin
