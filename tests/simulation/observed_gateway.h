#pragma once

#include <map>
#include <vector>

#include "gateway/gateway.h"
#include "simulation/channel_tap.h"
#include "simulation/decision_checker.h"
#include "simulation/login_tap.h"
#include "simulation/tcp_listener.h"
#include "wire/soup.h"

namespace kestrel::simulation {

/// A Gateway with its client port. Passes its input and output to a DecisionChecker and a LoginTap,
/// and checks the snapshots that it gets (P3).
class ObservedGateway final : public Node, private ConnectionHandler, private ConnectionTransport {
 public:
  ObservedGateway(const NodeContext& context, GroundTruth& truth, TcpListener& listener,
                  Poller& poller);
  ~ObservedGateway() override { listener_.stop_listening(); }

  void on_datagram(const Datagram& datagram, ClockReading now) override;
  /// Also delivers the clients' input, as a batch of its own.
  void on_poll(ClockReading now) override;
  void on_flush(ClockReading now) override;
  bool has_deferred_work() const override { return gateway_.has_deferred_work(); }
  void on_stop() override { gateway_.on_stop(); }

 private:
  struct Connection {
    soup::PacketReader input_reader;
    soup::PacketReader output_reader;
    Username username{};
  };

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId connection_id) override { gateway_.on_writable(connection_id); }
  void on_disconnect(ConnectionId connection_id, ClockReading now) override {
    gateway_.on_disconnect(connection_id, now);
  }
  std::size_t write(ConnectionId connection_id, Bytes bytes) override;
  bool has_pending_connections() override { return listener_.has_pending_connections(); }
  bool has_unread_input(ConnectionId connection_id) override {
    return listener_.has_unread_input(connection_id);
  }
  bool has_peer_closed(ConnectionId connection_id) override {
    return listener_.has_peer_closed(connection_id);
  }
  void set_reading_paused(ConnectionId connection_id, bool is_paused) override {
    listener_.set_reading_paused(connection_id, is_paused);
  }
  void close(ConnectionId connection_id) override { listener_.close(connection_id); }

  /// Must follow each call into the gateway, before the next datagram.
  void check_queued_messages();
  void check_snapshots(Bytes payload);

  GroundTruth& truth_;
  TcpListener& listener_;
  DecisionChecker checker_{truth_};
  LoginTap login_tap_{truth_};
  Gateway gateway_;
  std::vector<ChannelTap> channel_taps_;  // The sequencer's is the first.
  std::map<ConnectionId, Connection> connections_;
  bool has_datagram_batch_ = false;
};

}  // namespace kestrel::simulation
