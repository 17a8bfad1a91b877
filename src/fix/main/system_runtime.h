#pragma once

#include "fix/gateway_resolver.h"
#include "fix/runtime.h"
#include "io/epoll.h"

namespace kestrel::fix {

/// The operating system's clocks and sockets.
class SystemRuntime final : public Runtime {
 public:
  SystemRuntime(std::vector<GatewayResolver> resolvers, Epoll epoll, std::size_t max_socket_count)
      : resolvers_{std::move(resolvers)}, epoll_{std::move(epoll)}, events_(max_socket_count) {}

  ClockReading read_clocks() override { return kestrel::read_clocks(); }
  std::uint64_t draw_run() override { return 0; }  // The library then draws it.
  std::size_t get_gateway_count() const override { return resolvers_.size(); }
  std::unique_ptr<GatewaySocket> create_gateway_socket() override;
  std::vector<ConnectionKey> list_ready_keys() override;

  /// The descriptor is readable while list_ready_keys has a result.
  [[nodiscard]] int get_descriptor() const { return epoll_.get_descriptor(); }

 private:
  std::vector<GatewayResolver> resolvers_;
  Epoll epoll_;
  std::vector<epoll_event> events_;
};

}  // namespace kestrel::fix
