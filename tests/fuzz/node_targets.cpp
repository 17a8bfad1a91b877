#include <future>
#include <set>

#include "accounts/account_service.h"
#include "engine/engine_node.h"
#include "fuzz/cluster_target.h"
#include "gateway/gateway.h"
#include "sequencer/sequencer_node.h"
#include "standby/copy_source.h"
#include "standby/follower.h"
#include "storage/checksummed_file.h"
#include "unit/gateway/test_cluster.h"

namespace kestrel::fuzz {
namespace {

using gateway::TestCluster;
using Process = TestCluster::Process;

constexpr std::size_t kChecksummedHeaderSize = 24;

StreamEvent make_deposit() {
  return make_event(EventType::kDeposit, AccountId{1}, Transfer{{}, Money{1}});
}

void run_trading_session(TestCluster& cluster) {
  Connection connection{cluster.get_gateway(0), 1, cluster.get_time()};
  connection.send_bytes(make_requests(), cluster.get_time());
  while (cluster.get_gateway(0).metrics.get_value("stream_applied_sequence") < 3) {
    KESTREL_ASSERT(cluster.get_time().monotonic < MonotonicTime{1h + 1s}, "no trade within 1 s");
    cluster.run_for(10ms);
  }
}

/// Precedes each payload chunk of a node's input.
struct DatagramHeader {
  std::uint8_t delay = 0;         // In steps of kDelayStep.
  std::uint8_t source_index = 0;  // In kNodeIds.
  std::uint8_t kind = 0;
};

constexpr Duration kDelayStep = 100us;
constexpr NodeId kGateway = make_gateway_node(GatewayId{});
constexpr NodeId kEngine = make_engine_node(EngineId{});
constexpr NodeId kSequencer = make_sequencer_node();
constexpr NodeId kAccountService = make_account_service_node(0);

/// In the order in which TestCluster assigns nonces.
constexpr std::array kNodeIds{kGateway,
                              kAccountService,
                              make_gateway_node(GatewayId{1}),
                              make_account_service_node(1),
                              kSequencer,
                              kEngine,
                              get_replica(kSequencer, 1),
                              get_replica(kEngine, 1),
                              get_replica(kSequencer, 2),
                              get_replica(kEngine, 2),
                              NodeId{Role::kAdmin}};

std::uint8_t find_node_index(NodeId node_id) {
  return std::ranges::find(kNodeIds, node_id) - kNodeIds.begin();
}

/// One node of a TestCluster, without its peers.
class IsolatedNode {
 public:
  explicit IsolatedNode(NodeId node_id)
      : context_{node_id,
                 (find_node_index(node_id) + 1ULL) << 32,
                 config_,
                 genesis_,
                 process_.transport,
                 process_.metrics} {}

  [[nodiscard]] MemoryDisk& get_disk() { return process_.disk; }

  void start_node() {
    if (context_.node_id.role == Role::kEngine) {
      process_.node = std::make_unique<EngineNode>(context_, process_.disk);
    } else if (context_.node_id.role == Role::kSequencer) {
      process_.node = std::make_unique<SequencerNode>(context_, process_.disk);
    } else if (context_.node_id.role == Role::kAccountService) {
      process_.node = std::make_unique<AccountService>(context_, process_.disk);
    } else {
      process_.node = std::make_unique<Gateway>(context_, process_.connections);
      Connection{process_, 1, now_}.send_bytes(make_requests(), now_);
    }
  }

  void run_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      now_ = {now_.monotonic + kDelayStep, now_.wall + kDelayStep};
      process_.node->on_poll(now_);
      process_.node->on_flush(now_);
      process_.transport.take_datagrams();
    }
  }

  void deliver_datagram(const Datagram& datagram) { process_.node->on_datagram(datagram, now_); }

 private:
  ClusterConfig config_ = make_config();
  Genesis genesis_ = make_genesis(1);
  ClockReading now_{MonotonicTime{1h}, WallTime{1h}};
  Process process_;
  NodeContext context_;
};

void replay_datagrams(NodeId node_id, Bytes input) {
  constexpr int kKindCount = to_underlying(MessageKind::kPositionSubscription) + 1;
  IsolatedNode node{node_id};
  node.start_node();
  while (const auto header = consume_value<DatagramHeader>(input)) {
    node.run_steps(header->delay);
    node.deliver_datagram({kNodeIds[header->source_index % kNodeIds.size()],
                           static_cast<MessageKind>(header->kind % kKindCount),
                           consume_chunk(input)});
  }
  node.run_steps(2);
}

/// Records what `node_id` receives during an election, a login and a trade.
Seeds record_datagrams(NodeId node_id) {
  TestCluster cluster{make_config(), make_genesis(1)};
  MonotonicTime previous_time = cluster.get_time().monotonic;
  ByteBuffer payload;
  ByteBuffer seed;
  cluster.set_payload_editor([&](MessageKind, ByteBuffer& sent) { payload = sent; });
  cluster.set_drop_filter([&](NodeId source, NodeId destination, MessageKind kind) {
    if (destination == node_id) {
      // Nodes poll in ascending order, so a lower source sends before this step's poll.
      const auto time = cluster.get_time().monotonic - (source < node_id ? kDelayStep : 0us);
      const std::uint8_t delay = (time - std::exchange(previous_time, time)) / kDelayStep;
      append_value(seed, DatagramHeader{delay, find_node_index(source), to_underlying(kind)});
      append_chunk(seed, payload);
    }
    return false;
  });
  cluster.send_admin_request(make_deposit());
  run_trading_session(cluster);
  replay_datagrams(node_id, seed);  // No assertion may fail on the unchanged recording.
  return {seed};
}

Target make_datagram_target(const char* name, NodeId node_id) {
  const auto run_input = [node_id](Bytes input) {
    run_with_trusted_input([&] { replay_datagrams(node_id, input); });
  };
  return {name, run_input, [node_id] { return record_datagrams(node_id); }};
}

/// Returns the files of `node_id` after trading, with checkpoints.
MemoryDisk::Image record_disk(NodeId node_id) {
  ClusterConfig config = make_config();
  config.replication.segment_bytes = 256;
  config.replication.checkpoint_interval_bytes = 256;
  config.stream.ledger_checkpoint_event_count = 1;
  TestCluster cluster{config, make_genesis(1)};
  run_trading_session(cluster);
  for (int count = 0; count < 10; ++count) {  // So that a checkpoint follows the trade.
    cluster.send_admin_request(make_deposit());
    cluster.run_for(100ms);
  }
  return cluster.get_processes().at(node_id).disk.copy_image();
}

/// Returns the name and contents of a checkpoint file that `node_id` wrote after trading.
std::pair<std::string, ByteBuffer> record_checkpoint(NodeId node_id) {
  auto image = record_disk(node_id);
  std::erase_if(image, [](const auto& file) { return !file.first.ends_with(".checkpoint"); });
  KESTREL_ASSERT(!image.empty(), "{} wrote no checkpoint", format_node_name(node_id));
  return *image.rbegin();
}

/// The input is the payload of an intact checkpoint file.
Target make_checkpoint_target(const char* name, NodeId node_id) {
  const auto file = std::async(std::launch::deferred, record_checkpoint, node_id).share();
  const auto run_input = [node_id, file](Bytes input) {
    const auto version = load_value<std::array<std::uint32_t, 2>>(file.get().second).back();
    IsolatedNode node{node_id};
    node.get_disk().restore_image({{file.get().first, encode_checksummed_file(version, input)}});
    run_with_trusted_input([&] {
      node.start_node();
      node.run_steps(2);
    });
  };
  const auto make_seeds = [file] {
    const ByteBuffer& contents = file.get().second;
    return Seeds{ByteBuffer{contents.begin() + kChecksummedHeaderSize, contents.end()}};
  };
  return {name, run_input, make_seeds};
}

/// A sequencer replica's files, and a new standby.
class StandbyLink {
 public:
  explicit StandbyLink(const MemoryDisk::Image& image) { source_disk_.restore_image(image); }

  Result<ByteBuffer> serve_request(const standby::CopyRequest& request) {
    return source_.serve_request(request, {.is_healthy = true});
  }
  Result<> apply_reply(Bytes reply) {
    const auto header = consume_value<standby::ReplyHeader>(reply);
    return header ? follower_->apply_reply(*header, reply) : make_error("the reply has no header");
  }
  [[nodiscard]] const standby::Follower& get_follower() const { return *follower_; }

 private:
  ClusterConfig config_ = make_config();
  Genesis genesis_ = make_genesis(1);
  MemoryDisk source_disk_;
  MemoryDisk follower_disk_;
  standby::CopySource source_{source_disk_, genesis_};
  std::unique_ptr<standby::Follower> follower_ =
      standby::Follower::open(follower_disk_, config_, genesis_).value();
};

/// Returns the disks of a sequencer replica with its whole log, and of one with a trimmed log.
const std::array<MemoryDisk::Image, 2>& get_source_images() {
  static const std::array images = [] {
    const MemoryDisk::Image image = record_disk(kSequencer);
    MemoryDisk::Image trimmed_image = image;
    trimmed_image.erase(replication::kSegmentNames.format_name(1));
    return std::array{image, trimmed_image};
  }();
  return images;
}

void run_standby_requests(Bytes input) {
  for (const MemoryDisk::Image& image : get_source_images()) {
    StandbyLink link{image};
    for (Bytes rest = input; const auto request = consume_value<standby::CopyRequest>(rest);) {
      std::ignore = link.serve_request(*request);
    }
  }
}

/// Each chunk is one reply. A standby stops at the first that it refuses.
void run_standby_replies(Bytes input) {
  StandbyLink link{{}};
  run_with_trusted_input([&] {
    while (!input.empty() && link.apply_reply(consume_chunk(input))) {
    }
  });
}

/// Returns the replies, or else the requests, with which a standby catches up with each source.
Seeds record_standby_messages(bool selects_replies) {
  Seeds seeds;
  std::set<standby::ReplyKind> reply_kinds;
  for (const MemoryDisk::Image& image : get_source_images()) {
    StandbyLink link{image};
    ByteBuffer& seed = seeds.emplace_back();
    for (int count = 0; count < 8; ++count) {
      const standby::CopyRequest request = link.get_follower().make_request(200);
      const ByteBuffer reply = link.serve_request(request).value();
      KESTREL_ASSERT(link.apply_reply(reply).has_value(), "reply {} was refused", count);
      reply_kinds.insert(load_value<standby::ReplyHeader>(reply).kind);
      selects_replies ? append_chunk(seed, reply) : append_value(seed, request);
    }
  }
  KESTREL_ASSERT(reply_kinds.size() == 3, "the seeds have {} kinds of replies", reply_kinds.size());
  return seeds;
}

}  // namespace

std::vector<Target> list_node_targets() {
  return {
      make_datagram_target("account_service_datagrams", kAccountService),
      make_datagram_target("engine_backup_datagrams", get_replica(kEngine, 1)),
      make_datagram_target("engine_leader_datagrams", kEngine),
      make_datagram_target("gateway_datagrams", kGateway),
      make_datagram_target("sequencer_datagrams", kSequencer),
      make_checkpoint_target("account_service_checkpoint", kAccountService),
      make_checkpoint_target("engine_checkpoint", kEngine),
      make_checkpoint_target("sequencer_checkpoint", kSequencer),
      {"standby_replies", run_standby_replies, [] { return record_standby_messages(true); }},
      {"standby_requests", run_standby_requests, [] { return record_standby_messages(false); }}};
}

}  // namespace kestrel::fuzz
