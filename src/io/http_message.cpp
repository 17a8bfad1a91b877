#include "io/http_message.h"

#include <fmt/core.h>
#include <httplib.h>
#include <strings.h>

#include <nlohmann/json.hpp>

namespace kestrel {

QueryParameters HttpRequest::parse_query() const {
  QueryParameters parameters;
  if (const std::size_t offset = target.find('?'); offset != std::string::npos) {
    httplib::detail::parse_query_text(target.substr(offset + 1), parameters);
  }
  return parameters;
}

std::string HttpRequest::get_query_value(const std::string& name) const {
  const QueryParameters parameters = parse_query();
  const auto entry = parameters.find(name);
  return entry == parameters.end() ? "" : entry->second;
}

std::string HttpResponse::get_header_value(const std::string& name) const {
  for (const auto& [header_name, value] : headers) {
    if (::strcasecmp(header_name.c_str(), name.c_str()) == 0) {
      return value;
    }
  }
  return "";
}

HttpResponse make_json_response(int status, const nlohmann::json& body) {
  return {status,
          body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n",
          {{"Content-Type", "application/json"}}};
}

HttpResponse make_error_response(int status, const std::string& message) {
  return make_json_response(status, {{"error", message}});
}

std::string get_error_message(const HttpResponse& response) {
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  const bool has_message = body.contains("error") && body["error"].is_string();
  return has_message ? body["error"].get<std::string>()
                     : fmt::format("HTTP status {}", response.status);
}

std::string format_target(const std::string& path, const QueryParameters& parameters) {
  return httplib::append_query_params(path, parameters);
}

}  // namespace kestrel
