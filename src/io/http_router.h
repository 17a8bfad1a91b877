#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "io/http_message.h"

namespace kestrel {

/// Threads for handlers that block. Requests in one pool never delay those in another.
struct WorkerPool {
  std::size_t thread_count = 0;
};

struct HttpRoute {
  std::function<HttpResponse(const ReceivedRequest&)> handler;
  /// Routes with the same pointer share threads. Without a pool, `handler` runs on the server's
  /// only I/O thread and must not block.
  const WorkerPool* pool = nullptr;
  bool is_public = false;  // Otherwise the request needs "Authorization: Bearer <token>".
  std::size_t max_body_bytes = 0;
  /// Called on the I/O thread for a request without the token. Its body is never read.
  std::function<void(const ReceivedRequest&)> on_unauthorized;
  /// If set, replaces HttpRouter::tokens. It runs on the I/O thread.
  std::function<bool(std::string_view token)> accepts_token;
  bool is_external = false;  // The TLS port serves it too.
  /// The connection then takes another request. Over a long link, a new one would cost a round trip
  /// and a TCP slow start.
  bool is_persistent = false;
};

/// What an HttpServer serves. It must not change once the server has started.
struct HttpRouter {
  std::map<std::pair<std::string, std::string>, HttpRoute> routes;  // By method and path.
  std::vector<std::string> tokens;
  std::map<std::string, std::string> default_headers;  // Of every response.
  /// Connections that have not presented the token. One more closes the oldest of them.
  std::size_t max_anonymous_count = 32;

  void add_route(const std::string& method, const std::string& path, HttpRoute route) {
    routes.insert_or_assign({method, path}, std::move(route));
  }
};

}  // namespace kestrel
