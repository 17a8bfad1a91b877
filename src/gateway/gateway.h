#pragma once

#include "core/connection.h"
#include "core/node.h"
#include "core/node_context.h"

namespace kestrel {

/// The gateway role: client sessions, account ownership, risk checks and order routing.
class Gateway final : public Node, public ConnectionHandler {
 public:
  Gateway(const NodeContext& context, ConnectionTransport& connection_transport);

  void on_datagram(const Datagram& datagram, ClockReading now) override;
  void on_poll(ClockReading now) override;

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId connection_id) override;
  void on_disconnect(ConnectionId connection_id, ClockReading now) override;
};

}  // namespace kestrel
