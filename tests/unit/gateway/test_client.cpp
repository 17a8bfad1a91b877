#include "unit/gateway/test_client.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace kestrel::gateway {
namespace {

std::string describe_report(const ouch::TradingStatus& report) {
  return fmt::format("status {} {}", trim_text(report.symbol), to_underlying(report.state));
}

std::string describe_report(const ouch::SystemEvent& report) {
  return fmt::format("event {}", to_underlying(report.code));
}

std::string describe_report(const ouch::Accepted& report) {
  return fmt::format("{} {} {}", report.is_restated ? "open" : "accepted", report.order_id,
                     report.quantity);
}

std::string describe_report(const ouch::Replaced& report) {
  return fmt::format("replaced {}>{} {}", report.original_order_id, report.order_id,
                     report.quantity);
}

std::string describe_report(const ouch::Canceled& report) {
  return fmt::format("canceled {} {} {}", report.order_id, report.quantity,
                     to_underlying(report.reason));
}

std::string describe_report(const ouch::Modified& report) {
  return fmt::format("modified {} {} {}", report.order_id, to_underlying(report.side),
                     report.quantity);
}

std::string describe_report(const ouch::Executed& report) {
  const char* const restated_name = report.is_of_current_day ? "missed" : "missed earlier";
  return fmt::format("{} {} {}@{}", report.is_restated ? restated_name : "executed",
                     report.order_id, report.quantity, report.price);
}

std::string describe_report(const ouch::BrokenTrade& report) {
  return fmt::format("{}broken {} {}@{}", report.is_restated ? "missed " : "", report.order_id,
                     report.broken_quantity, report.broken_price);
}

std::string describe_report(const ouch::Rejected& report) {
  return fmt::format("rejected {} {}", report.order_id,
                     ouch::get_reject_reason_name(report.reason));
}

std::string describe_report(const ouch::MassCancelResponse& report) {
  return fmt::format("mass canceled {}", report.order_id);
}

std::string describe_report(const ouch::AccountQueryResponse& report) {
  if (!report.balance) {
    return fmt::format("next {}", report.next_order_id);
  }
  return fmt::format("balance {} reserved {} filled {}", report.balance->units,
                     report.reserved->units, report.filled->units);
}

}  // namespace

TestClient::TestClient(TestCluster& cluster, std::uint16_t gateway_index, TestSocket socket)
    : cluster_{cluster},
      process_{cluster.get_gateway(gateway_index)},
      gateway_{dynamic_cast<ConnectionHandler&>(*cluster.get_gateway(gateway_index).node)},
      connection_id_{
          static_cast<ConnectionId>(cluster.get_gateway(gateway_index).connections.sockets.size())},
      socket_{
          cluster.get_gateway(gateway_index).connections.sockets.emplace_back(std::move(socket))} {
  gateway_.on_connect(connection_id_, cluster_.read_clocks(process_));
}

void TestClient::send_bytes(Bytes bytes) {
  ASSERT_FALSE(socket_.is_closed);
  gateway_.on_data(connection_id_, bytes, cluster_.read_clocks(process_));
}

void TestClient::send_login(const soup::LoginRequest& request) {
  ByteBuffer bytes;
  soup::append_login_request(bytes, request);
  send_bytes(bytes);
}

void TestClient::disconnect() {
  socket_.is_closed = true;
  gateway_.on_disconnect(connection_id_, cluster_.read_clocks(process_));
}

Packets TestClient::receive_packets(Duration duration) {
  cluster_.run_for(duration);
  Packets packets;
  const auto add_packet = [&](const soup::Packet& packet) {
    if (packet.type == soup::PacketType::kServerHeartbeat) {
      ++heartbeat_count_;
    } else {
      packets.push_back(describe_packet(packet));
    }
    return true;
  };
  EXPECT_TRUE(reader_.read_packets(std::exchange(socket_.received, {}), add_packet));
  if (socket_.is_closed) {
    packets.emplace_back("closed");
  } else {
    gateway_.on_writable(connection_id_);
  }
  return packets;
}

std::string TestClient::describe_packet(const soup::Packet& packet) {
  if (packet.type == soup::PacketType::kSequencedData) {
    last_report_ = ouch::decode_report(packet.payload).value();
    if (const auto* answer = std::get_if<ouch::AccountQueryResponse>(&last_report_)) {
      query_answers_.push_back(*answer);
    }
    return std::visit([](const auto& report) { return describe_report(report); }, last_report_);
  }
  if (packet.type == soup::PacketType::kLoginAccepted) {
    const soup::LoginAccepted accepted = soup::decode_login_accepted(packet.payload).value();
    session_name_ = accepted.session_name;
    return fmt::format("login {}", accepted.sequence_number);
  }
  const std::string_view text{reinterpret_cast<const char*>(packet.payload.data()),
                              packet.payload.size()};
  return fmt::format("{}{}", to_underlying(packet.type), text);
}

}  // namespace kestrel::gateway
