#include "io/http_server.h"

#include <sodium.h>

#include <nlohmann/json.hpp>

#include "core/time.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxRequestBodyBytes = 1 << 20;
constexpr time_t kRequestTimeoutSeconds = 1;

}  // namespace

HttpServer::HttpServer(std::size_t thread_count) {
  server_.new_task_queue = [thread_count] { return new httplib::ThreadPool{thread_count}; };
  // An open connection occupies a thread, so none may stay idle.
  server_.set_keep_alive_max_count(1);
  server_.set_keep_alive_timeout(kRequestTimeoutSeconds);
  server_.set_read_timeout(kRequestTimeoutSeconds);
  server_.set_payload_max_length(kMaxRequestBodyBytes);
  server_.set_tcp_nodelay(true);
  // The library has no other switch for compression, and it uses Brotli's slowest level.
  server_.set_pre_routing_handler([](const httplib::Request& request, httplib::Response&) {
    const_cast<httplib::Request&>(request).headers.erase("Accept-Encoding");
    return httplib::Server::HandlerResponse::Unhandled;
  });
  // Replaces the library's SO_REUSEPORT, with which two nodes could share a port unnoticed.
  server_.set_socket_options([this](int socket) {
    listener_ = socket;
    const int is_enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
}

Result<> HttpServer::start(const std::string& address, std::uint16_t port) {
  // The second listen call raises the library's backlog of 5.
  if (!server_.bind_to_port(address, port) || ::listen(listener_, SOMAXCONN) != 0) {
    return make_errno_error("cannot serve HTTP on {}:{}", address, port);
  }
  accept_loop_ = std::async(std::launch::async, [this] { server_.listen_after_bind(); });
  // Server::stop has no effect until the accept loop runs.
  while (!server_.is_running()) {
    if (accept_loop_.wait_for(100us) == std::future_status::ready) {
      return make_error("the HTTP server on {}:{} stopped at startup", address, port);
    }
  }
  return {};
}

void HttpServer::stop() {
  if (accept_loop_.valid()) {
    server_.stop();
    std::exchange(accept_loop_, {}).wait();
  }
}

void set_json_response(httplib::Response& response, int status, const nlohmann::json& body) {
  response.status = status;
  response.set_content(body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n",
                       "application/json");
}

void set_error_response(httplib::Response& response, int status, const std::string& message) {
  set_json_response(response, status, {{"error", message}});
}

bool authorize_request(const httplib::Request& request, const std::string& token,
                       httplib::Response& response) {
  const std::string expected = "Bearer " + token;
  const std::string actual = request.get_header_value("Authorization");
  if (!token.empty() && actual.size() == expected.size() &&
      sodium_memcmp(actual.data(), expected.data(), expected.size()) == 0) {
    return true;
  }
  response.set_header("WWW-Authenticate", "Bearer");
  set_error_response(response, 401, "expected the header \"Authorization: Bearer <admin_token>\"");
  return false;
}

}  // namespace kestrel
