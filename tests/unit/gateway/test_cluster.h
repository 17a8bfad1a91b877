#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "channel/channel_client.h"
#include "core/connection.h"
#include "core/node_context.h"
#include "support/memory_disk.h"
#include "support/recording_transport.h"
#include "wire/sequencer_messages.h"

namespace kestrel::gateway {

struct TestSocket {
  ByteBuffer received;  // Written by the gateway and not yet read by the client.
  std::size_t capacity = SIZE_MAX;
  std::size_t write_count = 0;
  bool is_recording = true;  // Otherwise written bytes are discarded.
  bool is_paused = false;
  bool is_closed = false;
  bool has_unread_input = false;
  bool has_peer_closed = false;
};

struct TestSockets final : ConnectionTransport {
  std::size_t write(ConnectionId connection_id, Bytes bytes) override;
  void set_reading_paused(ConnectionId connection_id, bool is_paused) override {
    sockets.at(to_underlying(connection_id)).is_paused = is_paused;
  }
  bool is_connection_ready(ConnectionId /*connection_id*/) override { return !is_send_budget_used; }
  bool has_pending_connections() override { return is_accept_queue_blocked; }
  bool has_unread_input(ConnectionId connection_id) override {
    return sockets.at(to_underlying(connection_id)).has_unread_input;
  }
  bool has_peer_closed(ConnectionId connection_id) override {
    return sockets.at(to_underlying(connection_id)).has_peer_closed;
  }
  void close(ConnectionId connection_id) override;

  std::deque<TestSocket> sockets;  // Indexed by ConnectionId.
  bool is_accept_queue_blocked = false;
  bool is_send_budget_used = false;
};

/// Two gateways and their real peers in one thread, on a simulated clock and a lossless network.
class TestCluster {
 public:
  using DatagramFilter = std::function<bool(NodeId source, NodeId destination, MessageKind kind)>;

  using PayloadEditor = std::function<void(MessageKind kind, ByteBuffer& payload)>;

  struct Process {
    RecordingTransport transport;
    Metrics metrics;
    MemoryDisk disk;
    TestSockets connections;
    std::optional<NodeContext> context;
    std::unique_ptr<Node> node;
    Duration wall_clock_offset{};
    bool is_flush_paused = false;  // As in a gateway whose other sessions use up each flush.
  };

  TestCluster(const ClusterConfig& config, Genesis genesis);

  void run_for(Duration duration);
  /// Crashes every engine replica, and starts new processes after `downtime`.
  void restart_engines(Duration downtime);
  void restart_sequencers(Duration downtime);
  void restart_gateway(std::uint16_t index);
  void step_wall_clock(Duration step) { now_.wall += step; }

  /// Matching datagrams are lost.
  void set_drop_filter(DatagramFilter filter) { drop_filter_ = std::move(filter); }
  /// Matching datagrams wait until the next call.
  void set_delay_filter(DatagramFilter filter);
  /// Simulates a faulty sender: `editor` may change each datagram.
  void set_payload_editor(PayloadEditor editor) { payload_editor_ = std::move(editor); }

  RequestId send_admin_request(const StreamEvent& event, InstrumentChange change = {});
  [[nodiscard]] std::optional<RequestStatus> get_admin_status(RequestId request_id) const;

  [[nodiscard]] std::map<NodeId, Process>& get_processes() { return processes_; }
  [[nodiscard]] Process& get_gateway(std::uint16_t index) {
    return processes_.at(make_gateway_node(GatewayId{index}));
  }
  [[nodiscard]] ClockReading get_time() const { return now_; }
  [[nodiscard]] ClockReading read_clocks(const Process& process) const {
    return {now_.monotonic, now_.wall + process.wall_clock_offset};
  }

 private:
  struct Packet {
    NodeId source;
    RecordedDatagram datagram;
  };

  Process& add_process(NodeId node_id);
  template <typename ReplicaNode>
  void restart_replicas(Role role, Duration downtime);
  void renew_context(NodeId node_id, Process& process);
  void run_step();
  void route_packet(const Packet& packet);
  void on_admin_datagram(const Datagram& datagram);

  ClusterConfig config_;
  Genesis genesis_;
  ClockReading now_{MonotonicTime{1h}, WallTime{1h}};
  std::deque<Metrics> restarted_metrics_;  // Each new process needs an empty registry.
  std::map<NodeId, Process> processes_;
  std::optional<ChannelClient> admin_channel_;
  std::map<RequestId, AdminRequest> admin_requests_;
  std::map<RequestId, RequestStatus> admin_statuses_;
  DatagramFilter drop_filter_;
  DatagramFilter delay_filter_;
  PayloadEditor payload_editor_;
  std::vector<Packet> delayed_packets_;
};

}  // namespace kestrel::gateway
