#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "core/time.h"

namespace kestrel {

using QueryParameters = std::multimap<std::string, std::string>;

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // The path, and any query string.
  std::string body;
  std::string content_type = "application/json";  // Sent with a non-empty `body`.

  [[nodiscard]] std::string get_path() const { return target.substr(0, target.find('?')); }
  [[nodiscard]] QueryParameters parse_query() const;
  /// Returns an empty string if the query string has no parameter `name`.
  [[nodiscard]] std::string get_query_value(const std::string& name) const;
};

/// The milliseconds for which the client waits for the response.
inline constexpr const char* kTimeoutHeader = "Kestrel-Timeout-Ms";

/// A request as the server passes it to a handler.
struct ReceivedRequest : HttpRequest {
  std::string remote_address;
  std::string token;  // From "Authorization: Bearer <token>".
  bool is_encrypted = false;
  MonotonicTime receive_time;
  Duration client_timeout = Duration::max();  // From kTimeoutHeader.
  /// Returns whether the client has closed its connection. Valid during the handler's call.
  std::function<bool()> is_abandoned;
};

struct HttpResponse {
  /// A handler's status for "nothing to send yet". The server calls `resume`, or else the handler,
  /// again shortly, and meanwhile the request occupies no thread.
  static constexpr int kDeferredStatus = 0;

  int status = 200;
  std::string body;
  std::map<std::string, std::string> headers;
  /// With kDeferredStatus: replaces the handler for the rest of this request.
  std::function<HttpResponse()> resume;

  /// Returns an empty string if there is no such header. Ignores the case of `name`.
  [[nodiscard]] std::string get_header_value(const std::string& name) const;
};

/// Compares in constant time. An empty `token` matches nothing.
[[nodiscard]] bool contains_token(std::span<const std::string> tokens, std::string_view token);

[[nodiscard]] HttpResponse make_json_response(int status, const nlohmann::json& body);
/// The body is {"error": message}.
[[nodiscard]] HttpResponse make_error_response(int status, const std::string& message);
/// Returns the message of an error response, or else its status as text.
[[nodiscard]] std::string get_error_message(const HttpResponse& response);

/// Returns `path` with a percent-encoded query string.
[[nodiscard]] std::string format_target(const std::string& path, const QueryParameters& parameters);

}  // namespace kestrel
