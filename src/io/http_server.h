#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "core/result.h"
#include "io/http_router.h"

namespace kestrel {

class TlsContext;

/// Serves one request on each connection, except for HttpRoute::is_persistent, from one I/O thread
/// and the routes' worker pools. A request's token and size are checked before its body is read.
class HttpServer {
 public:
  static constexpr std::size_t kMaxHeaderBytes = 16 << 10;

  HttpServer();
  ~HttpServer();

  /// For adding routes before `start`.
  [[nodiscard]] HttpRouter& get_router() { return router_; }

  /// The threads inherit the CPU affinity and signal mask of the calling thread.
  [[nodiscard]] Result<> start(const std::string& address, std::uint16_t port);
  /// Has `start` also listen on `port`, with TLS, for the routes with HttpRoute::is_external.
  [[nodiscard]] Result<> add_tls_port(std::uint16_t port,
                                      const std::filesystem::path& certificate_path,
                                      const std::filesystem::path& key_path);
  /// Waits for running handlers.
  void stop();

  /// Valid once started, also if `port` was 0.
  [[nodiscard]] std::uint16_t get_port() const;

 private:
  class Listener;  // Keeps Beast's headers out of this one.

  HttpRouter router_;
  std::uint16_t tls_port_ = 0;
  std::unique_ptr<TlsContext> tls_context_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace kestrel
