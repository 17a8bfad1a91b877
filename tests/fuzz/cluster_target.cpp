#include "fuzz/cluster_target.h"

namespace kestrel::fuzz {
namespace {

void check_report(const ouch::Report& report) {
  const auto* const answer = std::get_if<ouch::AccountQueryResponse>(&report);
  if (answer != nullptr && answer->balance) {
    KESTREL_ASSERT(
        *answer->reserved >= Money{} && *answer->reserved + *answer->filled <= *answer->balance,
        "reserved {}, filled {}", answer->reserved->units, answer->filled->units);
  }
}

}  // namespace

ClusterConfig make_config() {
  ClusterConfig config{.engine_count = 1, .mtu = 1'500};
  config.replication.segment_bytes = 64 << 10;
  config.stream.retention_event_count = 1'024;
  config.gateway.resume_timeout = 10ms;
  return config;
}

ByteBuffer make_requests() {
  ByteBuffer packets;
  const auto append_requests = [&](const auto&... requests) {
    (ouch::append_packet(packets, requests), ...);
  };
  append_requests(ouch::EnterOrder{OrderId{1}, Side::kBuy, 9, kSymbol, 100},
                  ouch::EnterOrder{OrderId{2}, Side::kSell, 2, kSymbol, 99},
                  ouch::ReplaceOrder{OrderId{1}, OrderId{3}, 8, 101},
                  ouch::CancelOrder{OrderId{3}, 1}, ouch::ModifyOrder{OrderId{3}},
                  ouch::MassCancel{.order_id = OrderId{4}, .side_filter = Side::kSell},
                  ouch::DisableOrderEntry{OrderId{5}},
                  ouch::AccountQuery{0, true, true, ouch::ExecutionCursor{}});
  soup::append_packet(packets, soup::PacketType::kClientHeartbeat);
  return packets;
}

Connection::Connection(gateway::TestCluster::Process& process, std::uint32_t account_id,
                       ClockReading now, const soup::LoginAccepted& resumed_session)
    : handler_{dynamic_cast<ConnectionHandler&>(*process.node)},
      id_{static_cast<ConnectionId>(process.connections.sockets.size())},
      socket_{process.connections.sockets.emplace_back()} {
  handler_.on_connect(id_, now);
  ByteBuffer login;
  soup::append_login_request(login,
                             {*pad_text<Username>(std::to_string(account_id)), kPassword,
                              resumed_session.session_name, resumed_session.sequence_number});
  send_bytes(account_id == 0 ? Bytes{} : login, now);
}

void Connection::send_bytes(Bytes bytes, ClockReading now) {
  if (!socket_.is_closed && !bytes.empty()) {
    handler_.on_data(id_, bytes, now);
  }
}

void Connection::set_read_limit(std::size_t byte_count) {
  has_limited_reads_ = true;
  socket_.capacity = socket_.received.size() + byte_count;
  if (!socket_.is_closed) {
    handler_.on_writable(id_);
  }
}

void Connection::disconnect(ClockReading now) {
  if (!std::exchange(socket_.is_closed, true)) {
    handler_.on_disconnect(id_, now);
  }
}

void Connection::check_output() const {
  Bytes output = socket_.received;
  while (const auto packet = soup::PacketReader::consume_packet(output)) {
    if (packet->type == soup::PacketType::kSequencedData) {
      check_report(ouch::decode_report(packet->payload).value());
    }
  }
  KESTREL_ASSERT(output.empty() || has_limited_reads_, "{} bytes of output are not a packet",
                 output.size());
}

soup::LoginAccepted Connection::get_session() const {
  Bytes output = socket_.received;
  const auto packet = soup::PacketReader::consume_packet(output);
  const bool is_accepted = packet && packet->type == soup::PacketType::kLoginAccepted;
  return is_accepted ? soup::decode_login_accepted(packet->payload).value() : soup::LoginAccepted{};
}

}  // namespace kestrel::fuzz
