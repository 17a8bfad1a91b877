#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "config/deployment.h"
#include "io/http_message.h"

namespace httplib {
class Client;
}

namespace kestrel {

struct FailoverPolicy {
  Duration timeout{};  // Limits each attempt, and the start of the last one.
  /// A server gets the request once the previous one has failed it, has failed a health probe, or
  /// has left it unanswered this long. Earlier attempts continue.
  Duration hedge_delay = Duration::max();
  std::function<void(const std::string& text)> report_progress;  // Called while the request waits.
  /// Returns whether a 4xx response is one server's refusal to process the request, which says
  /// nothing about other attempts. If any of those may have reached a server, it only ends the
  /// attempts at its own.
  std::function<bool(const HttpResponse&)> is_local_refusal;
  /// If set, a status below 400 without this header is a failure with an unknown effect, because a
  /// proxy can answer with a page of its own.
  const char* required_header = nullptr;
};

struct FailoverResult {
  HttpResponse response;
  std::size_t url_index = 0;
};

/// Returns the first response with a status below 500 from any of `urls`, which are tried in turn
/// from `first_index`. `request` must be idempotent. A URL is "http[s]://HOST:PORT". For the
/// exceptions, see FailoverPolicy::is_local_refusal and `required_header`.
[[nodiscard]] Result<FailoverResult> send_with_failover(std::span<const std::string> urls,
                                                        std::size_t first_index,
                                                        const HttpRequest& request,
                                                        const std::string& token,
                                                        const FailoverPolicy& policy);

/// Makes one attempt at the HTTP port of `node`, and returns the body of a 200 response. `timeout`
/// applies to the connection and to each read and write. `token` defaults to the node token.
[[nodiscard]] Result<std::string> send_node_request(const Deployment& deployment,
                                                    const NodeConfig& node,
                                                    const HttpRequest& request, Duration timeout,
                                                    const std::string& token = {});

/// Keeps one connection to the routes with HttpRoute::is_persistent, and reopens it when necessary.
/// For one thread at a time.
class PersistentClient {
 public:
  /// `timeout` applies to the connection and to each read and write.
  PersistentClient(const std::string& url, const std::string& token, Duration timeout);
  ~PersistentClient();

  /// Makes one attempt, and returns the body of a 200 response.
  [[nodiscard]] Result<std::string> send_request(const HttpRequest& request);
  /// Likewise, but returns any response.
  [[nodiscard]] Result<HttpResponse> fetch_response(const HttpRequest& request);

 private:
  std::unique_ptr<httplib::Client> client_;
  Duration timeout_;
};

/// Returns the body of GET /status. Sends no token, because another program may have the port.
[[nodiscard]] Result<std::string> fetch_status_text(const std::string& url, Duration timeout);

struct StatusProbe {
  Result<std::string> text;
  bool is_unanswered =
      false;  // A process has the port, but did not respond, as while it is paused.
};
/// As fetch_status_text.
[[nodiscard]] StatusProbe probe_status(const std::string& url, Duration timeout);

/// Removes a final slash from each of a user's `urls`. Fails unless each is http[s]://HOST[:PORT],
/// which the functions above require.
[[nodiscard]] Result<> normalize_server_urls(std::span<std::string> urls);

/// Returns "http://address:port".
[[nodiscard]] std::string format_node_url(const Deployment& deployment, const NodeConfig& node);

}  // namespace kestrel
