#include "unit/gateway/test_cluster.h"

#include "accounts/account_service.h"
#include "engine/engine_node.h"
#include "gateway/gateway.h"
#include "sequencer/sequencer_node.h"

namespace kestrel::gateway {
namespace {

constexpr Duration kStepDuration = 100us;

}  // namespace

std::size_t TestSockets::write(ConnectionId connection_id, Bytes bytes) {
  TestSocket& socket = sockets.at(to_underlying(connection_id));
  KESTREL_ASSERT(!socket.is_closed, "write to closed connection {}", connection_id);
  const std::size_t byte_count = std::min(bytes.size(), socket.capacity - socket.received.size());
  if (socket.is_recording) {
    append_bytes(socket.received, bytes.first(byte_count));
  }
  ++socket.write_count;
  return byte_count;
}

void TestSockets::close(ConnectionId connection_id) {
  sockets.at(to_underlying(connection_id)).is_closed = true;
}

TestCluster::TestCluster(const ClusterConfig& config, Genesis genesis)
    : config_{config}, genesis_{std::move(genesis)} {
  genesis_.engine_count =
      std::min(genesis_.engine_count, static_cast<std::uint8_t>(config.engine_count));
  for (std::uint16_t index = 0; index < 2; ++index) {
    Process& gateway = add_process(make_gateway_node(GatewayId{index}));
    gateway.node = std::make_unique<Gateway>(*gateway.context, gateway.connections);
    Process& service = add_process({Role::kAccountService, 0, index});
    service.node = std::make_unique<AccountService>(*service.context, service.disk);
  }
  for (std::uint8_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
    Process& sequencer = add_process(make_sequencer_node(replica_index));
    sequencer.node = std::make_unique<SequencerNode>(*sequencer.context, sequencer.disk);
    for (std::size_t index = 0; index < config_.engine_count; ++index) {
      Process& engine = add_process(make_engine_node(static_cast<EngineId>(index), replica_index));
      engine.node = std::make_unique<EngineNode>(*engine.context, engine.disk);
    }
  }
  admin_channel_.emplace(*add_process({Role::kAdmin}).context, make_sequencer_node());
}

void TestCluster::run_for(Duration duration) {
  for (const auto end_time = now_.monotonic + duration; now_.monotonic < end_time;) {
    run_step();
  }
}

template <typename ReplicaNode>
void TestCluster::restart_replicas(Role role, Duration downtime) {
  for (auto& [node_id, process] : processes_) {
    if (node_id.role == role) {
      process.node.reset();
    }
  }
  run_for(downtime);
  for (auto& [node_id, process] : processes_) {
    if (node_id.role == role) {
      renew_context(node_id, process);
      process.node = std::make_unique<ReplicaNode>(*process.context, process.disk);
    }
  }
}

void TestCluster::renew_context(NodeId node_id, Process& process) {
  process.context.emplace(NodeContext{node_id, process.context->nonce + 1, config_, genesis_,
                                      process.transport, restarted_metrics_.emplace_back()});
}

void TestCluster::restart_gateway(std::uint16_t index) {
  Process& gateway = get_gateway(index);
  gateway.node.reset();
  renew_context(make_gateway_node(GatewayId{index}), gateway);
  gateway.node = std::make_unique<Gateway>(*gateway.context, gateway.connections);
}

void TestCluster::restart_engines(Duration downtime) {
  restart_replicas<EngineNode>(Role::kEngine, downtime);
}

void TestCluster::restart_sequencers(Duration downtime) {
  restart_replicas<SequencerNode>(Role::kSequencer, downtime);
}

void TestCluster::set_delay_filter(DatagramFilter filter) {
  delay_filter_ = std::move(filter);
  for (const Packet& packet : std::exchange(delayed_packets_, {})) {
    route_packet(packet);
  }
}

RequestId TestCluster::send_admin_request(const StreamEvent& event, InstrumentChange change) {
  const RequestId request_id{admin_requests_.size() + 1};
  admin_requests_[request_id] = {.instrument_change = change,
                                 .request_hour = get_cyclic_hour(now_.wall),
                                 .request_id = request_id,
                                 .event = event};
  admin_channel_->send_message(admin_requests_[request_id]);
  return request_id;
}

std::optional<RequestStatus> TestCluster::get_admin_status(RequestId request_id) const {
  const auto entry = admin_statuses_.find(request_id);
  return entry == admin_statuses_.end() ? std::nullopt : std::optional{entry->second};
}

TestCluster::Process& TestCluster::add_process(NodeId node_id) {
  Process& process = processes_[node_id];
  process.context.emplace(NodeContext{node_id, processes_.size() << 32, config_, genesis_,
                                      process.transport, process.metrics});
  return process;
}

void TestCluster::run_step() {
  now_.monotonic += kStepDuration;
  now_.wall += kStepDuration;
  admin_channel_->on_poll(now_);
  for (auto& [node_id, process] : processes_) {
    if (process.node) {
      process.node->on_poll(read_clocks(process));
      if (!process.is_flush_paused) {
        process.node->on_flush(read_clocks(process));
      }
    }
    for (RecordedDatagram& datagram : process.transport.take_datagrams()) {
      if (payload_editor_) {
        payload_editor_(datagram.kind, datagram.payload);
      }
      route_packet({node_id, std::move(datagram)});
    }
  }
}

void TestCluster::route_packet(const Packet& packet) {
  const auto& [destination, kind, payload] = packet.datagram;
  if (destination == kAllSubscribers) {
    for (const auto& [node_id, process] : processes_) {
      if (node_id.role == Role::kGateway || node_id.role == Role::kAccountService) {
        route_packet({packet.source, {node_id, kind, payload}});
      }
    }
  } else if (drop_filter_ && drop_filter_(packet.source, destination, kind)) {
    return;
  } else if (delay_filter_ && delay_filter_(packet.source, destination, kind)) {
    delayed_packets_.push_back(packet);
  } else if (destination.role == Role::kAdmin) {
    on_admin_datagram({packet.source, kind, payload});
  } else if (const Process& process = processes_.at(destination); process.node) {
    process.node->on_datagram({packet.source, kind, payload}, read_clocks(process));
  }
}

void TestCluster::on_admin_datagram(const Datagram& datagram) {
  Bytes messages = admin_channel_->on_datagram(datagram, now_.monotonic).messages;
  while (const auto reply = consume_value<AdminReply>(messages)) {
    const AdminRequest& request = admin_requests_.at(reply->request_id);
    if (reply->status == RequestStatus::kUnavailable &&
        request.event.type == EventType::kAccountReinstated) {
      admin_channel_->send_message(request);  // The admin node retries too.
    } else if (reply->status != RequestStatus::kUnconfirmed) {
      admin_statuses_[reply->request_id] = reply->status;
    }
  }
}

}  // namespace kestrel::gateway
