#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "core/result.h"
#include "io/http_router.h"

namespace kestrel {

/// Serves one request on each connection, from one I/O thread and the routes' worker pools. A
/// request's token and size are checked before its body is read.
class HttpServer {
 public:
  static constexpr std::size_t kMaxHeaderBytes = 16 << 10;

  HttpServer();
  ~HttpServer();

  /// For adding routes before `start`.
  [[nodiscard]] HttpRouter& get_router() { return router_; }

  /// The threads inherit the CPU affinity and signal mask of the calling thread.
  [[nodiscard]] Result<> start(const std::string& address, std::uint16_t port);
  /// Waits for running handlers.
  void stop();

  /// Valid once started, also if `port` was 0.
  [[nodiscard]] std::uint16_t get_port() const;

 private:
  class Listener;  // Keeps Beast's headers out of this one.

  HttpRouter router_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace kestrel
