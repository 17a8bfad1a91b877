#include "admin/api_server.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include "admin/call.h"
#include "admin/handlers.h"
#include "admin/request_id.h"

namespace kestrel::admin {
namespace {

using httplib::Request;
using httplib::Response;

constexpr std::size_t kMaxJsonBodyBytes = 8192;

bool has_handler(const Endpoint& endpoint, Endpoint::JsonHandler handler) {
  return std::get<Endpoint::JsonHandler>(endpoint.handler) == handler;
}

ApiResult<Json> read_query_values(const Request& request) {
  // Request::params also has the body's fields if the client declared a form, as curl does.
  httplib::Params fields;
  const std::size_t offset = request.target.find('?');
  if (offset != std::string::npos) {
    httplib::detail::parse_query_text(request.target.substr(offset + 1), fields);
  }
  Json values = Json::object();
  for (const auto& [name, value] : fields) {
    if (!values.emplace(name, value).second) {
      return make_api_error(kInvalidArgument, "parameter \"{}\" appears twice", name);
    }
  }
  return values;
}

ApiResult<Json> read_body_values(const Request& request) {
  if (request.target.find('?') != std::string::npos) {
    return make_api_error(kInvalidArgument,
                          "arguments belong in the body, not in the query string");
  }
  // Copying and serializing JSON recurses, so nesting is bounded too.
  constexpr int kMaxDepth = 2;
  bool is_valid = request.body.size() <= kMaxJsonBodyBytes;
  const auto check_depth = [&](int depth, Json::parse_event_t, Json&) {
    is_valid = is_valid && depth <= kMaxDepth;
    return is_valid;
  };
  Json values = is_valid
                    ? Json::parse(request.body.empty() ? "{}" : request.body, check_depth, false)
                    : Json();
  if (!is_valid || !values.is_object()) {
    return make_api_error(kInvalidArgument,
                          "the body is not a flat JSON object of at most {} bytes",
                          kMaxJsonBodyBytes);
  }
  return values;
}

ApiResult<Json> read_action_values(const Endpoint& endpoint, const Request& request) {
  auto values = endpoint.kind == EndpointKind::kUpload ? read_query_values(request)
                                                       : read_body_values(request);
  // The caller must choose a transfer's id: with a generated one, its retry would apply again.
  const bool is_transfer =
      has_handler(endpoint, deposit_amount) || has_handler(endpoint, withdraw_amount);
  if (values && !is_transfer) {
    values->emplace("request_id", generate_request_id());
  }
  return values;
}

Json make_audit_record(const Endpoint& endpoint, const Request& request, NodeId node_id) {
  return {{"time", format_time(read_clocks().wall)},
          {"node", format_node_name(node_id)},
          {"address", request.remote_addr},
          {"operator", nullptr},
          {"request_id", nullptr},
          {"request_key", nullptr},
          {"action", endpoint.group_name + " " + endpoint.name},
          {"account_id", nullptr},
          {"outcome", "unknown"},
          {"sequence", nullptr},
          {"arguments", Json::object()},
          {"error", nullptr}};
}

void add_arguments(Json& record, const Json& values) {
  for (const auto& [name, value] : values.items()) {
    const std::string text = value.is_string() ? value.get<std::string>() : format_json(value);
    if (name == "operator" || name == "request_id") {
      record[name] = text;
    } else if (name == "account_id" && parse_unsigned(text)) {
      record[name] = *parse_unsigned(text);
    } else {
      record["arguments"][name] = value;
    }
  }
  if (const Json& request_id = record["request_id"]; request_id.is_string()) {
    record["request_key"] = format_request_key(make_request_key(request_id.get<std::string>()).id);
  }
}

void add_outcome(Json& record, const ApiResult<Json>& result) {
  if (result) {
    record["outcome"] = result->at("duplicate").get<bool>() ? "duplicate" : "applied";
    record["sequence"] = result->at("sequence");
  } else {
    record["outcome"] =
        result.error().kind.http_status == kOutcomeUnknown.http_status ? "unknown" : "refused";
    record["error"] = result.error().message.substr(0, kMaxJsonBodyBytes);
  }
}

std::string compute_sha256(std::string_view text) {
  std::array<unsigned char, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const unsigned char*>(text.data()), text.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

void set_content(Response& response, const Json& body) {
  response.set_content(format_json(body) + "\n", "application/json");
}

void set_content(Response& response, TradePage page) {
  response.body = std::move(page.rows);
  response.set_header("Content-Type", page.content_type);
  response.set_header(kLastSequenceHeader, std::to_string(to_underlying(page.last_sequence)));
  response.set_header(kEndSequenceHeader, std::to_string(to_underlying(page.end_sequence)));
}

template <typename Value>
void set_result(Response& response, ApiResult<Value> result) {
  response.set_header("Cache-Control", "no-store");
  response.status = result ? 200 : result.error().kind.http_status;
  if (result) {
    set_content(response, std::move(*result));
  } else {
    set_content(response,
                Json{{"error", result.error().message}, {"code", result.error().kind.code}});
  }
}

}  // namespace

void ApiServer::add_routes(httplib::Server& router) {
  router.set_payload_max_length(kMaxUploadBytes);
  // The console fails over to other admin nodes. Any origin is safe, because a browser never adds
  // the token by itself.
  router.set_default_headers(
      {{"Access-Control-Allow-Origin", "*"}, {"X-Content-Type-Options", "nosniff"}});
  router.Options("/api/v1/[a-z]{1,16}/[a-z-]{1,16}", [](const Request&, Response& response) {
    response.set_header("Access-Control-Allow-Headers", "Authorization, Content-Type");
    response.set_header("Access-Control-Max-Age", "3600");
  });
  for (const EndpointGroup& group : get_endpoint_groups()) {
    for (const Endpoint& endpoint : group.endpoints) {
      if (endpoint.kind == EndpointKind::kQuery) {
        router.Get(endpoint.get_path(), [&](const Request& request, Response& response) {
          serve_query(endpoint, request, response);
        });
      } else {
        router.Post(endpoint.get_path(), [&](const Request& request, Response& response) {
          serve_action(endpoint, request, response);
        });
      }
    }
  }
}

template <typename Value>
ApiResult<Value> ApiServer::call_handler(const Endpoint& endpoint,
                                         ApiResult<Value> (*handler)(Call&), const Json& values,
                                         std::string_view body) {
  auto arguments = Arguments::parse(endpoint.parameters, values);
  KESTREL_RETURN_IF_ERROR(arguments);
  Call call{std::move(*arguments), body, cluster_, audit_};
  return handler(call);
}

void ApiServer::serve_query(const Endpoint& endpoint, const Request& request, Response& response) {
  if (!authorize_request(request, cluster_.get_initial_deployment().admin_token, response)) {
    return;
  }
  auto values = read_query_values(request);
  if (++query_count_ > kMaxQueryCount) {
    values = make_api_error(kUnavailable, "the limit is {} concurrent queries", kMaxQueryCount);
  }
  const auto finish_query = [](ApiServer* server) { --server->query_count_; };
  const std::unique_ptr<ApiServer, decltype(finish_query)> guard{this, finish_query};
  const auto serve_with = [&](auto handler) {
    set_result(response, values.and_then([&](const Json& object) {
      return call_handler(endpoint, handler, object, {});
    }));
  };
  std::visit(serve_with, endpoint.handler);
}

// The attempt is durable before the sequencer sees it, and its outcome is on two nodes before the
// caller sees it.
void ApiServer::serve_action(const Endpoint& endpoint, const Request& request, Response& response) {
  Json record = make_audit_record(endpoint, request, node_id_);
  if (!authorize_request(request, cluster_.get_initial_deployment().admin_token, response)) {
    return record_unauthorized_action(std::move(record));
  }
  const auto values = read_action_values(endpoint, request);
  add_arguments(record, values.value_or(Json::object()));
  if (endpoint.kind == EndpointKind::kUpload) {
    record["arguments"]["sha256"] = compute_sha256(request.body);
  }
  AuditStore& store = audit_.get_store();
  const std::uint64_t number = store.allocate_number();
  // A full disk must not disable the kill switch.
  if (const auto written = store.write_record(number, record);
      !written && !has_handler(endpoint, kill_account)) {
    return set_result<Json>(response, make_api_error(kUnavailable, "cannot record the action: {}",
                                                     written.error().message));
  }
  auto result = values.and_then([&](const Json& object) {
    return call_handler(endpoint, std::get<Endpoint::JsonHandler>(endpoint.handler), object,
                        request.body);
  });
  add_outcome(record, result);
  if (const auto written = store.write_record(number, record); !written) {
    spdlog::error("cannot record {}: {}", format_json(record), written.error().message);
  } else if (const auto copied = audit_.replicate_own_records(); !copied) {
    spdlog::warn("only this node has {}: {}", format_json(record), copied.error().message);
  }
  set_result(response, std::move(result));
}

// At most one a second, so that a caller without the token cannot fill the disk quickly.
void ApiServer::record_unauthorized_action(Json record) {
  const std::int64_t second = read_clocks().monotonic.time_since_epoch() / 1s;
  if (unauthorized_second_.exchange(second) != second) {
    record["outcome"] = "unauthorized";
    AuditStore& store = audit_.get_store();
    std::ignore = store.write_record(store.allocate_number(), std::move(record));
  }
}

}  // namespace kestrel::admin
