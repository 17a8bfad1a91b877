#pragma once

#include "central_check/order_interceptor.h"
#include "gateway/gateway.h"
#include "io/network_transport.h"

namespace kestrel::central_check {

/// The production gateway, with an OrderInterceptor between it and the network.
class CheckedGateway final : public Node, private ConnectionTransport {
 public:
  CheckedGateway(const NodeContext& context, ConnectionTransport& connections, CheckClient& client)
      : network_{dynamic_cast<NetworkTransport&>(context.transport)},
        connections_{connections},
        interceptor_{context, client},
        gateway_{{context.node_id, context.nonce, context.config, context.genesis, interceptor_,
                  context.metrics},
                 *this} {}

  [[nodiscard]] ConnectionHandler& get_connection_handler() { return gateway_; }

  void on_datagram(const Datagram& datagram, ClockReading now) override {
    gateway_.on_datagram(interceptor_.on_datagram(datagram), now);
  }

  void on_poll(ClockReading now) override {
    poll_time_ = now.monotonic;
    exchange_operations();
    gateway_.on_poll(now);
    interceptor_.flush_operations(poll_time_);
  }

  void on_flush(ClockReading now) override { gateway_.on_flush(now); }
  bool has_deferred_work() const override { return gateway_.has_deferred_work(); }
  void on_stop() override { gateway_.on_stop(); }

 private:
  void exchange_operations() {
    interceptor_.forward_checked_orders();
    network_.flush();
    interceptor_.flush_operations(poll_time_);
  }

  // Reservations and checked orders leave before reports do, as orders do in production.
  std::size_t write(ConnectionId connection_id, Bytes bytes) override {
    exchange_operations();
    return connections_.write(connection_id, bytes);
  }
  bool has_pending_connections() override { return connections_.has_pending_connections(); }
  bool has_unread_input(ConnectionId connection_id) override {
    return connections_.has_unread_input(connection_id);
  }
  void close(ConnectionId connection_id) override { connections_.close(connection_id); }

  NetworkTransport& network_;
  ConnectionTransport& connections_;
  MonotonicTime poll_time_;
  OrderInterceptor interceptor_;
  Gateway gateway_;
};

}  // namespace kestrel::central_check
