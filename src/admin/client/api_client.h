#pragma once

#include <filesystem>

#include "admin/api/endpoints.h"
#include "io/http_client.h"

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
  /// An action's refusal is returned only if no attempt of this call can have applied it.
  [[nodiscard]] Result<HttpResponse> call_endpoint(const Endpoint& endpoint, const Json& values,
                                                   const std::string& upload = {});

  /// As call_endpoint, for an ordered endpoint. Unless `values` has an issue_time, first adds
  /// that of this call, so that no retry undoes a later action. For one thread at a time.
  [[nodiscard]] Result<HttpResponse> call_ordered_endpoint(const Endpoint& endpoint, Json& values,
                                                           const std::string& upload = {});

  /// Makes the next call start at another node than the one that answered last.
  void select_next_node();

  /// Returns the console's address at a responding node. The token is in the URL fragment, which a
  /// browser does not send.
  [[nodiscard]] Result<std::string> find_console_url();

 private:
  explicit ApiClient(ClientOptions options) : options_{std::move(options)} {}

  Result<HttpResponse> send_request(const HttpRequest& request, Duration hedge_delay);

  ClientOptions options_;
  std::size_t url_index_ = 0;  // Of the node that answered last. Accessed atomically.
};

}  // namespace kestrel::admin
