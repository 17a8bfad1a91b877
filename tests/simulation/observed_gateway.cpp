#include "simulation/observed_gateway.h"

#include <utility>

#include "wire/ouch.h"

namespace kestrel::simulation {
namespace {

void read_packets(soup::PacketReader& reader, Bytes bytes, const auto& on_packet) {
  const auto result = reader.read_packets(bytes, [&](const soup::Packet& packet) {
    on_packet(packet);
    return true;
  });
  KESTREL_ASSERT(result.has_value(), "{}", soup::get_error_message(result.error()));
}

}  // namespace

ObservedGateway::ObservedGateway(const NodeContext& context, GroundTruth& truth,
                                 TcpListener& listener, Poller& poller)
    : truth_{truth}, listener_{listener}, gateway_{context, *this} {
  channel_taps_.emplace_back(gateway_.get_sequencer_channel());
  for (const gateway::EngineLink& engine : gateway_.get_engines()) {
    channel_taps_.emplace_back(engine.get_channel());
  }
  listener.start_listening(poller);
}

void ObservedGateway::on_datagram(const Datagram& datagram, ClockReading now) {
  if (datagram.kind == MessageKind::kSnapshotReply) {
    check_snapshots(datagram.payload);
  }
  checker_.set_time(now.monotonic);
  login_tap_.set_time(now.monotonic);
  checker_.on_datagram(datagram);
  gateway_.on_datagram(datagram, now);
  for (Bytes messages = channel_taps_.front().take_received_messages(datagram);
       !messages.empty();) {
    const Bytes message = consume_message(messages);
    checker_.on_sequencer_message(message);
    login_tap_.on_sequencer_message(message);
  }
  check_queued_messages();
  has_datagram_batch_ = true;
}

void ObservedGateway::on_poll(ClockReading now) {
  checker_.set_time(now.monotonic);
  login_tap_.set_time(now.monotonic);
  if (std::exchange(has_datagram_batch_, false)) {
    gateway_.on_poll(now);
    on_flush(now);
  }
  listener_.deliver_events(*this, now);
  gateway_.on_poll(now);
}

void ObservedGateway::on_flush(ClockReading now) {
  gateway_.on_flush(now);
  check_queued_messages();
}

void ObservedGateway::on_connect(ConnectionId connection_id, ClockReading now) {
  connections_[connection_id] = {};
  login_tap_.on_connect(connection_id, listener_.get_connection(connection_id));
  gateway_.on_connect(connection_id, now);
}

void ObservedGateway::on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) {
  Connection& connection = connections_.at(connection_id);
  const auto on_packet = [&](const soup::Packet& packet) {
    login_tap_.on_input(connection_id, packet);
    if (packet.type == soup::PacketType::kLoginRequest) {
      connection.username = soup::decode_login_request(packet.payload).value().username;
    } else if (packet.type == soup::PacketType::kUnsequencedData) {
      checker_.on_client_request(ouch::decode_request(packet.payload).value(),
                                 truth_.login_accounts.at(connection.username));
    }
  };
  login_tap_.on_read();
  read_packets(connection.input_reader, bytes, on_packet);
  gateway_.on_data(connection_id, bytes, now);
}

std::size_t ObservedGateway::write(ConnectionId connection_id, Bytes bytes) {
  const auto on_packet = [&](const soup::Packet& packet) {
    login_tap_.on_output(connection_id, packet);
    if (packet.type == soup::PacketType::kSequencedData) {
      const ouch::Report report = ouch::decode_report(packet.payload).value();
      if (const auto* rejected = std::get_if<ouch::Rejected>(&report)) {
        checker_.on_rejected(*rejected);
      }
    }
  };
  const std::size_t size = listener_.write(connection_id, bytes);
  read_packets(connections_.at(connection_id).output_reader, bytes.first(size), on_packet);
  return size;
}

void ObservedGateway::check_queued_messages() {
  for (ChannelTap& tap : channel_taps_) {
    for (Bytes messages = tap.take_queued_messages(); !messages.empty();) {
      const Bytes message = consume_message(messages);
      checker_.on_queued_message(message);
      login_tap_.on_queued_message(message);
    }
  }
  login_tap_.check_output();
}

void ObservedGateway::check_snapshots(Bytes payload) {
  const Sequence sequence = consume_value<SnapshotReply>(payload).value().sequence;
  while (const auto ledger = consume_value<AccountLedger>(payload)) {
    truth_.check_amounts("a snapshot", ledger->account_id, sequence, ledger->balance,
                         ledger->filled);
  }
}

}  // namespace kestrel::simulation
