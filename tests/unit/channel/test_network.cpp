#include "test_network.h"

#include <stdexcept>

#include "core/checkpoint_section.h"
#include "core/serialization.h"

namespace kestrel {

void CountingService::on_messages(NodeId peer, Bytes messages, EntryTime /*time*/) {
  if (is_replicated(peer.role)) {
    append_bytes(group_messages, messages);
    return;
  }
  while (!messages.empty()) {
    const Bytes message = consume_message(messages);
    if (get_message_type(message) != MessageType::kAcquireRequest) {
      continue;
    }
    const auto request = load_value<AcquireRequest>(message);
    ++request_count;
    for (std::uint64_t index = 0; index <= to_underlying(request.expected_epoch); ++index) {
      channels_.send_message(peer, AcquireReply{.epoch = Epoch{request_count}, .tag = request.tag});
    }
    if (request.account_id != AccountId{}) {
      channels_.send_message(other_group_, CommandApplied{.sequence = Sequence{request.tag}});
    }
  }
}

const MessageSizes& CountingService::get_accepted_sizes(Role /*sender*/, Role /*receiver*/) const {
  static const MessageSizes kSizes = [] {
    MessageSizes sizes = kMessageSizes;
    sizes[to_underlying(MessageType::kDayReply)] = 0;
    return sizes;
  }();
  return kSizes;
}

void CountingService::save_state(CheckpointWriter& checkpoint) const {
  save_section(checkpoint, SectionTag::kEngineCounters, request_count, group_messages);
}

void CountingService::load_state(Bytes& checkpoint) {
  load_section(checkpoint, SectionTag::kEngineCounters, request_count, group_messages);
}

TestReplica::TestReplica(NodeId node_id, const ClusterConfig& config, std::uint64_t nonce,
                         Disk& disk)
    : harness{node_id, {}}, service{node_id, harness.channels} {
  harness.config = config;
  harness.context.nonce = nonce;
  host.emplace(harness.context, disk, harness.channels, service);
}

TestClient::TestClient(NodeId node_id, NodeId group, const ClusterConfig& config,
                       std::uint64_t nonce)
    : harness{node_id, {}} {
  harness.config = config;
  harness.context.nonce = nonce;
  channel.emplace(harness.context, group);
}

TestNetwork::TestNetwork(unsigned seed) : random{seed} {
  config.engine_count = 1;
  config.replication.segment_bytes = 1 << 20;
}

void TestNetwork::start_group(NodeId group) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    const NodeId node_id = get_replica(group, index);
    replicas[node_id] =
        std::make_unique<TestReplica>(node_id, config, random() | 1, disks[node_id]);
  }
}

void TestNetwork::stop_group(NodeId group) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    const NodeId node_id = get_replica(group, index);
    replicas.at(node_id)->host->on_stop();
    replicas.erase(node_id);
    disks[node_id].crash_process();
  }
}

TestClient& TestNetwork::add_client(NodeId node_id, NodeId group) {
  return *(clients[node_id] = std::make_unique<TestClient>(node_id, group, config, random() | 1));
}

void TestNetwork::run_step() {
  now.monotonic += kStep;
  now.wall += kStep;
  while (!arrivals_.empty() && arrivals_.begin()->first <= now.monotonic) {
    const auto arrival = arrivals_.extract(arrivals_.begin());
    deliver_datagram(arrival.mapped().first, arrival.mapped().second);
  }
  for (const auto& [node_id, client] : clients) {
    if (!client->is_paused) {
      client->channel->on_poll(now);
      collect_datagrams(client->harness);
    }
  }
  for (const auto& [node_id, replica] : replicas) {
    int poll_count = 0;
    do {
      replica->host->on_poll(read_clocks(node_id));
      replica->host->on_flush(read_clocks(node_id));
    } while (replica->host->has_deferred_work() && ++poll_count < 64);
    collect_datagrams(replica->harness);
  }
}

void TestNetwork::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool TestNetwork::run_until(const std::function<bool()>& is_done, Duration timeout) {
  for (const MonotonicTime deadline = now.monotonic + timeout; !is_done(); run_step()) {
    if (now.monotonic >= deadline) {
      return false;
    }
  }
  return true;
}

TestNetwork::Filter TestNetwork::make_lossy_filter() {
  return [this](NodeId /*source*/, const RecordedDatagram& /*datagram*/) {
    const std::uint64_t draw = random() % 10;
    std::vector<Duration> delays(draw == 0 ? 0 : (draw == 1 ? 2 : 1));
    for (Duration& delay : delays) {
      delay = kStep * (random() % 4);
    }
    return delays;
  };
}

NodeId TestNetwork::find_leader(NodeId group) const {
  return find_replica(group, &Replica::is_leader);
}

NodeId TestNetwork::find_responder(NodeId group) const {
  return find_replica(group, &Replica::is_responder);
}

NodeId TestNetwork::find_replica(NodeId group, bool (Replica::*has_role)() const) const {
  for (const auto& [node_id, replica] : replicas) {
    if (get_replica(node_id, 0) == group && (replica->host->get_replica().*has_role)()) {
      return node_id;
    }
  }
  throw std::runtime_error{"no replica of " + format_node_name(group) + " has the role"};
}

void TestNetwork::collect_datagrams(ServiceHarness& harness) {
  const NodeId source = harness.context.node_id;
  for (const RecordedDatagram& datagram : harness.transport.take_datagrams()) {
    if (datagram.payload.size() > config.get_max_payload_size()) {
      throw std::runtime_error{"a datagram exceeds the MTU"};
    }
    for (const Duration delay : filter ? filter(source, datagram) : std::vector{Duration{}}) {
      arrivals_.emplace(now.monotonic + delay, std::pair{source, datagram});
    }
  }
}

void TestNetwork::deliver_datagram(NodeId source, const RecordedDatagram& recorded) {
  const Datagram datagram{source, recorded.kind, recorded.payload};
  if (const auto replica = replicas.find(recorded.destination); replica != replicas.end()) {
    replica->second->host->on_datagram(datagram, read_clocks(replica->first));
  }
  const auto entry = clients.find(recorded.destination);
  if (entry == clients.end() || entry->second->is_paused) {
    return;
  }
  TestClient& client = *entry->second;
  auto delivery = client.channel->on_datagram(datagram, now.monotonic);
  client.reset_count += delivery.is_reset ? 1 : 0;
  while (!delivery.messages.empty()) {
    const Bytes message = consume_message(delivery.messages);
    if (get_message_type(message) == MessageType::kEntryStamp) {
      client.last_stamp = load_value<EntryStamp>(message);
      continue;
    }
    client.entry_times.push_back(client.last_stamp.time);
    client.replies.push_back(load_value<AcquireReply>(message));
    client.commit_times.push_back(delivery.commit_times.get_commit_time(message));
  }
}

}  // namespace kestrel
