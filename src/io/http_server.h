#pragma once

#include <httplib.h>

#include <future>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "core/result.h"

namespace kestrel {

/// Serves HTTP on background threads, one request for each connection.
class HttpServer {
 public:
  explicit HttpServer(std::size_t thread_count);
  ~HttpServer() { stop(); }

  /// For adding routes before `start`.
  [[nodiscard]] httplib::Server& get_router() { return server_; }

  /// The threads inherit the CPU affinity and signal mask of the calling thread.
  [[nodiscard]] Result<> start(const std::string& address, std::uint16_t port);
  /// Waits for running handlers.
  void stop();

 private:
  httplib::Server server_;
  int listener_ = -1;  // Owned by server_.
  std::future<void> accept_loop_;
};

void set_json_response(httplib::Response& response, int status, const nlohmann::json& body);
/// The body is {"error": message}.
void set_error_response(httplib::Response& response, int status, const std::string& message);

/// Returns true if `request` has "Authorization: Bearer <token>". Otherwise sets a 401 response.
[[nodiscard]] bool authorize_request(const httplib::Request& request, const std::string& token,
                                     httplib::Response& response);

}  // namespace kestrel
