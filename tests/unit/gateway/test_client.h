#pragma once

#include <string>
#include <vector>

#include "unit/gateway/test_cluster.h"
#include "wire/ouch.h"

namespace kestrel::gateway {

using Packets = std::vector<std::string>;

/// One raw connection to a gateway. It describes what it receives as text, such as "canceled 1 5
/// U".
class TestClient {
 public:
  TestClient(TestCluster& cluster, std::uint16_t gateway_index, TestSocket socket = {});

  void send_bytes(Bytes bytes);
  void send_login(const soup::LoginRequest& request);
  void disconnect();

  /// Sends `requests` in one segment.
  void send_requests(const auto&... requests) {
    ByteBuffer bytes;
    (ouch::append_packet(bytes, requests), ...);
    send_bytes(bytes);
  }

  /// Runs the cluster for `duration`, then returns the new packets other than heartbeats.
  Packets receive_packets(Duration duration = 20ms);

  Packets execute_requests(const auto&... requests) {
    send_requests(requests...);
    return receive_packets();
  }

  [[nodiscard]] TestSocket& get_socket() { return socket_; }
  [[nodiscard]] soup::SessionName get_session_name() const { return session_name_; }
  [[nodiscard]] std::size_t get_heartbeat_count() const { return heartbeat_count_; }
  [[nodiscard]] const std::vector<ouch::AccountQueryResponse>& get_query_answers() const {
    return query_answers_;
  }
  template <typename Report>
  [[nodiscard]] Report get_last_report() const {
    return std::get<Report>(last_report_);
  }

 private:
  std::string describe_packet(const soup::Packet& packet);

  TestCluster& cluster_;
  const TestCluster::Process& process_;
  ConnectionHandler& gateway_;
  ConnectionId connection_id_;
  TestSocket& socket_;
  soup::PacketReader reader_;
  soup::SessionName session_name_{};
  std::size_t heartbeat_count_ = 0;
  ouch::Report last_report_;
  std::vector<ouch::AccountQueryResponse> query_answers_;
};

}  // namespace kestrel::gateway
