#pragma once

#include <httplib.h>

#include <filesystem>

#include "admin/endpoints.h"

namespace kestrel::admin {

struct ClientOptions {
  std::filesystem::path config_path;  // Supplies the URLs and the token, unless they are set.
  std::vector<std::string> urls;
  std::string token;
  double timeout_seconds = 30;  // No further attempt starts after this.
};

/// Calls the API, and fails over between admin nodes. Thread-safe.
class ApiClient {
 public:
  [[nodiscard]] static Result<ApiClient> create(ClientOptions options);

  /// Returns the first response with a status below 500. Actions need a request_id in `values`.
  [[nodiscard]] Result<httplib::Response> call_endpoint(const Endpoint& endpoint,
                                                        const Json& values,
                                                        const std::string& upload = {});

  /// Returns the console's address at a responding node. The token is in the URL fragment, which a
  /// browser does not send.
  [[nodiscard]] Result<std::string> find_console_url();

 private:
  using Attempt = std::function<httplib::Result(httplib::Client&)>;

  explicit ApiClient(ClientOptions options) : options_{std::move(options)} {}

  Result<httplib::Response> send_with_failover(const Attempt& attempt);
  [[nodiscard]] Result<httplib::Response> send_to_node(const std::string& url,
                                                       const Attempt& attempt) const;

  ClientOptions options_;
  std::size_t url_index_ = 0;  // Of the node that answered last. Accessed atomically.
};

/// Returns the message of an error response.
[[nodiscard]] std::string get_error_message(const httplib::Response& response);

}  // namespace kestrel::admin
