#include "io/http_message.h"

#include <fmt/core.h>
#include <httplib.h>
#include <sodium.h>
#include <strings.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

namespace kestrel {

QueryParameters HttpRequest::parse_query() const {
  QueryParameters parameters;
  if (const std::size_t offset = target.find('?'); offset != std::string::npos) {
    // The library's parser takes only what follows the last "=" of a pair.
    std::istringstream query{target.substr(offset + 1)};
    for (std::string pair; std::getline(query, pair, '&');) {
      const std::size_t name_size = std::min(pair.find('='), pair.size());
      if (!pair.empty()) {
        parameters.emplace(
            httplib::detail::decode_url(pair.substr(0, name_size), true),
            httplib::detail::decode_url(pair.substr(std::min(name_size + 1, pair.size())), true));
      }
    }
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

bool contains_token(std::span<const std::string> tokens, std::string_view token) {
  return !token.empty() && std::ranges::any_of(tokens, [&](const std::string& expected) {
    return token.size() == expected.size() &&
           sodium_memcmp(token.data(), expected.data(), expected.size()) == 0;
  });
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
