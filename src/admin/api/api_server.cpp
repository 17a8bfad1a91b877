#include "admin/api/api_server.h"

#include <fmt/format.h>
#include <sodium.h>

#include <set>

#include "admin/access/access_control.h"
#include "admin/actions/action_attempt.h"
#include "admin/actions/request_id.h"
#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/audit/audit_record.h"

namespace kestrel::admin {
namespace {

constexpr std::size_t kMaxJsonBodyBytes = 8192;
constexpr std::size_t kMaxAnonymousCount = 512;

// Slow queries and imports must leave threads for the kill switch. No action waits on a thread.
constexpr WorkerPool kQueryPool{24};
constexpr WorkerPool kActionPool{16};
constexpr WorkerPool kKillSwitchPool{16};

bool has_handler(const Endpoint& endpoint, Endpoint::JsonHandler handler) {
  return std::get<Endpoint::JsonHandler>(endpoint.handler) == handler;
}

ApiResult<Json> read_query_values(const ReceivedRequest& request) {
  Json values = Json::object();
  for (const auto& [name, value] : request.parse_query()) {
    if (!values.emplace(name, value).second) {
      return make_api_error(kInvalidArgument, "parameter \"{}\" appears twice", name);
    }
    if (const auto status = check_request_id_encoding(value); name == "request_id" && !status) {
      return make_api_error(kInvalidArgument, "{}", status.error().message);
    }
  }
  return values;
}

ApiResult<Json> read_body_values(const ReceivedRequest& request) {
  if (request.target.find('?') != std::string::npos) {
    return make_api_error(kInvalidArgument,
                          "arguments belong in the body, not in the query string");
  }
  // Copying and serializing JSON recurses, so nesting is bounded too.
  constexpr int kMaxDepth = 2;
  bool is_valid = true;
  std::multiset<std::string> names;
  const auto check_element = [&](int depth, Json::parse_event_t event, Json& element) {
    if (event == Json::parse_event_t::key) {
      names.insert(element.get<std::string>());
    }
    is_valid = is_valid && depth <= kMaxDepth;
    return is_valid;
  };
  Json values = Json::parse(request.body.empty() ? "{}" : request.body, check_element, false);
  if (!is_valid || !values.is_object()) {
    return make_api_error(kInvalidArgument, "the body is not a flat JSON object");
  }
  if (const auto name = std::ranges::adjacent_find(names); name != names.end()) {
    return make_api_error(kInvalidArgument, "parameter \"{}\" appears twice", *name);
  }
  return values;
}

ApiResult<Json> read_action_values(const Endpoint& endpoint, const ReceivedRequest& request) {
  auto values = endpoint.kind == EndpointKind::kUpload ? read_query_values(request)
                                                       : read_body_values(request);
  // The caller must choose a transfer's id: with a generated one, its retry would apply again.
  const bool is_transfer = has_handler(endpoint, deposit_amount) ||
                           has_handler(endpoint, withdraw_amount) ||
                           has_handler(endpoint, move_credit);
  if (values && !is_transfer) {
    values->emplace("request_id", generate_request_id());
  }
  return values;
}

Json make_audit_record(const Endpoint& endpoint, const ReceivedRequest& request, NodeId node_id) {
  return {{"time", format_time(read_clocks().wall)},
          {"node", format_node_name(node_id)},
          {"address", request.remote_address},
          {"operator", nullptr},
          {"authenticated", false},
          {"operator_firm", nullptr},
          {"request_id", nullptr},
          {"request_key", nullptr},
          {"action", endpoint.get_command()},
          {"account_id", nullptr},
          {"outcome", "unknown"},
          {"sequence", nullptr},
          {"arguments", Json::object()},
          {"error", nullptr}};
}

void add_arguments(Json& record, const Json& values, const Caller& caller) {
  for (const auto& [name, value] : values.items()) {
    const std::string text = value.is_string() ? value.get<std::string>() : format_json(value);
    if (name == "operator" || name == "request_id") {
      record[name] = text;
    } else if (name == "account_id" && parse_unsigned(text)) {
      record[name] = *parse_unsigned(text);
    } else if (name != "issue_time") {  // A lost action is repeated from its arguments.
      record["arguments"][name] = value;
    }
  }
  if (caller.is_named()) {
    record["operator"] = trim_text(caller.name);
    record["authenticated"] = true;
    record["operator_firm"] = caller.has_firm() ? Json(caller.get_firm_text()) : Json();
  }
  if (const Json& request_id = record["request_id"]; request_id.is_string()) {
    record["request_key"] = format_request_key(
        make_request_key(request_id.get<std::string>(), caller.get_firm_text()).id);
  }
  remove_secret_request_id(record);
}

std::string compute_sha256(std::string_view text) {
  std::array<unsigned char, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const unsigned char*>(text.data()), text.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

HttpResponse make_response(const Json& body) {
  return {.body = format_json(body) + "\n", .headers = {{"Content-Type", "application/json"}}};
}

HttpResponse make_response(TradePage page) {
  return {.body = std::move(page.rows),
          .headers = {{"Content-Type", page.content_type},
                      {kLastSequenceHeader, std::to_string(to_underlying(page.last_sequence))},
                      {kEndSequenceHeader, std::to_string(to_underlying(page.end_sequence))},
                      {kPositionHeader, std::move(page.position)}}};
}

HttpResponse make_response(OrderPage page) {
  HttpResponse response{.body = std::move(page.rows),
                        .headers = {{"Content-Type", page.content_type},
                                    {kCursorHeader, page.cursor},
                                    {kAtEndHeader, page.is_at_end ? "true" : "false"},
                                    {kWarningHeader, page.warning},
                                    {kAccountHashHeader, page.account_hash},
                                    {kNextDayCursorHeader, page.next_day_cursor}}};
  if (page.previous_day_engines != 0) {
    response.headers.emplace(kPreviousDayEnginesHeader, std::to_string(page.previous_day_engines));
  }
  std::erase_if(response.headers, [](const auto& header) { return header.second.empty(); });
  return response;
}

HttpResponse make_response(CsvFile file) {
  return {.body = std::move(file.text), .headers = {{"Content-Type", "text/csv"}}};
}

HttpResponse make_response(const ApiError& error) {
  static_assert(kDeferred.http_status == HttpResponse::kDeferredStatus);
  Json body{{"error", error.message}};
  if (error.kind.code != nullptr) {
    body["code"] = error.kind.code;
  }
  HttpResponse response = make_response(body);
  response.status = error.kind.http_status;
  return response;
}

template <typename Value>
HttpResponse make_response(ApiResult<Value> result) {
  return result ? make_response(std::move(*result)) : make_response(result.error());
}

HttpResponse serve_preflight(const ReceivedRequest& /*request*/) {
  return {.headers = {{"Access-Control-Allow-Headers", "Authorization, Content-Type"},
                      {"Access-Control-Max-Age", "3600"}}};
}

}  // namespace

void ApiServer::add_routes(HttpRouter& router) {
  router.max_anonymous_count = kMaxAnonymousCount;
  // The console fails over to other admin nodes. Any origin is safe, because a browser never adds
  // the token by itself.
  router.default_headers = {{"Access-Control-Allow-Origin", "*"},
                            {"Access-Control-Expose-Headers", kAdminNodeHeader},
                            {kAdminNodeHeader, format_node_name(node_id_)},
                            {"Cache-Control", "no-store"},
                            {"X-Content-Type-Options", "nosniff"}};
  for (const EndpointGroup& group : get_endpoint_groups()) {
    for (const Endpoint& endpoint : group.endpoints) {
      router.add_route("OPTIONS", endpoint.get_path(),
                       {.handler = serve_preflight, .is_public = true, .is_external = true});
      router.add_route(endpoint.kind == EndpointKind::kQuery ? "GET" : "POST", endpoint.get_path(),
                       make_route(endpoint));
    }
  }
}

HttpRoute ApiServer::make_route(const Endpoint& endpoint) {
  const bool is_query = endpoint.kind == EndpointKind::kQuery;
  HttpRoute route{
      .handler = std::bind_front(is_query ? &ApiServer::serve_query : &ApiServer::serve_action,
                                 this, std::cref(endpoint)),
      .pool = &kQueryPool,
      .on_unauthorized =
          std::bind_front(&ApiServer::record_unauthorized_action, this, std::cref(endpoint)),
      .accepts_token =
          std::bind_front(is_issued_token, std::cref(cluster_.get_initial_deployment())),
      .is_external = true,
      .is_persistent = endpoint.get_command() == "orders export"};  // A drop copy polls it.
  if (!is_query) {
    route.pool = endpoint.is_kill_switch() ? &kKillSwitchPool : &kActionPool;
    const std::size_t max_value_size =
        std::ranges::max(endpoint.parameters, {}, &Parameter::max_size).max_size;
    route.max_body_bytes = endpoint.kind == EndpointKind::kUpload
                               ? kMaxUploadBytes
                               : std::max(kMaxJsonBodyBytes, 2 * max_value_size);
  }
  return route;
}

ApiResult<Caller> ApiServer::authenticate_request(const Endpoint& endpoint,
                                                  const ReceivedRequest& request) {
  const auto read_values = [&] { return read_action_values(endpoint, request); };
  auto caller = authenticate_caller(endpoint, request, read_values, cluster_);
  if (!caller && caller.error().kind.http_status == kUnauthorized.http_status) {
    record_unauthorized_action(endpoint, request);
  }
  return caller;
}

ApiResult<Call> ApiServer::make_call(const Endpoint& endpoint, const Caller& caller,
                                     const ApiResult<Json>& values,
                                     const ReceivedRequest& request) {
  KESTREL_RETURN_IF_ERROR(check_permission(endpoint, caller));
  KESTREL_RETURN_IF_ERROR(values);
  auto arguments = Arguments::parse(endpoint.parameters, *values);
  KESTREL_RETURN_IF_ERROR(arguments);
  Call call{std::move(*arguments), caller, request, cluster_, audit_};
  if (endpoint.kind == EndpointKind::kQuery) {
    KESTREL_RETURN_IF_ERROR(restrict_query_to_firm(endpoint, call));
  }
  return call;
}

HttpResponse ApiServer::serve_query(const Endpoint& endpoint, const ReceivedRequest& request) {
  auto call = authenticate_request(endpoint, request).and_then([&](const Caller& caller) {
    return make_call(endpoint, caller, read_query_values(request), request);
  });
  const auto serve_with = [&](auto handler) {
    auto result = call.and_then(handler);
    // The account or login can have left the caller's firm before the handler read it.
    const ApiResult<> access = result ? restrict_query_to_firm(endpoint, *call) : ApiResult<>{};
    return access ? make_response(std::move(result)) : make_response(access.error());
  };
  return std::visit(serve_with, endpoint.handler);
}

HttpResponse ApiServer::serve_action(const Endpoint& endpoint, const ReceivedRequest& request) {
  const auto caller = authenticate_request(endpoint, request);
  if (!caller) {
    return make_response(caller.error());
  }
  const auto values = read_action_values(endpoint, request);
  Json record = make_audit_record(endpoint, request, node_id_);
  add_arguments(record, values.value_or(Json::object()), *caller);
  if (endpoint.kind == EndpointKind::kUpload) {
    record["arguments"]["sha256"] = compute_sha256(request.body);
  }
  const auto attempt = std::make_shared<ActionAttempt>(
      endpoint, request, make_call(endpoint, *caller, values, request), audit_, standby_,
      std::move(record));
  return {.status = HttpResponse::kDeferredStatus, .resume = [attempt] {
            HttpResponse response = make_response(attempt->poll_result());
            response.status = attempt->is_not_copied() ? kNotCopied.http_status : response.status;
            return response;
          }};
}

// At most one action and one query a second, so that a caller without the token cannot fill the
// disk quickly.
void ApiServer::record_unauthorized_action(const Endpoint& endpoint,
                                           const ReceivedRequest& request) {
  const std::int64_t second = read_clocks().monotonic.time_since_epoch() / 1s;
  std::atomic<std::int64_t>& last_second =
      endpoint.kind == EndpointKind::kQuery ? unauthorized_query_second_ : unauthorized_second_;
  if (last_second.exchange(second) != second && audit_.check_local_disk()) {
    Json record = make_audit_record(endpoint, request, node_id_);
    record["outcome"] = "unauthorized";
    audit_.append_record(audit_.get_store().allocate_number(), std::move(record));
  }
}

}  // namespace kestrel::admin
