#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "channel/channel_client.h"
#include "channel/service_host.h"
#include "support/memory_disk.h"
#include "support/service_harness.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

inline constexpr NodeId kSequencer = make_sequencer_node();
inline constexpr NodeId kEngine = make_engine_node(EngineId{0});
inline constexpr NodeId kGateway = make_gateway_node(GatewayId{3});

/// Answers an AcquireRequest with its tag and the number of requests so far, 1 + `expected_epoch`
/// times. If its account is not 0, it also sends the tag to the other group.
class CountingService final : public Service {
 public:
  CountingService(NodeId node_id, ChannelTable& channels)
      : other_group_{node_id.role == Role::kEngine ? kSequencer : kEngine}, channels_{channels} {}

  void on_messages(NodeId peer, Bytes messages, EntryTime time) override;
  void set_rule_version(RuleVersion /*version*/) override {}
  /// Accepts every message but a DayReply.
  const MessageSizes& get_accepted_sizes(Role sender, Role receiver) const override;
  bool has_urgent_message(Bytes /*messages*/) const override { return has_urgent_messages; }
  bool has_unfinished_command() const override { return has_long_commands; }
  void on_peer_silent(NodeId /*peer*/) override { ++silence_count; }
  void on_channel_closed(NodeId /*peer*/) override { ++close_count; }
  void save_state(CheckpointWriter& checkpoint) const override;
  void load_state(Bytes& checkpoint) override;

  std::uint64_t request_count = 0;
  ByteBuffer group_messages;
  bool has_long_commands = false;  // None finishes while this is set.
  bool has_urgent_messages = false;
  int silence_count = 0;
  int close_count = 0;

 private:
  NodeId other_group_;
  ChannelTable& channels_;
};

struct TestReplica {
  TestReplica(NodeId node_id, const ClusterConfig& config, std::uint64_t nonce, Disk& disk);

  ServiceHarness harness;
  CountingService service;
  std::optional<ServiceHost> host;
};

struct TestClient {
  TestClient(NodeId node_id, NodeId group, const ClusterConfig& config, std::uint64_t nonce);

  ServiceHarness harness;
  std::optional<ChannelClient> channel;
  bool is_paused = false;
  std::vector<AcquireReply> replies;
  std::vector<WallTime> commit_times;
  std::vector<WallTime> entry_times;
  EntryStamp last_stamp;
  int reset_count = 0;
};

/// A sequencer group and an engine group that run CountingService, their clients, and the network.
class TestNetwork {
 public:
  static constexpr Duration kStep = 200us;

  /// Returns the delay of each copy of a datagram from `source`: none to drop it.
  using Filter = std::function<std::vector<Duration>(NodeId source, const RecordedDatagram&)>;

  explicit TestNetwork(unsigned seed = 1);

  void start_group(NodeId group);
  /// Stops the replicas cleanly, and keeps their disks.
  void stop_group(NodeId group);
  TestClient& add_client(NodeId node_id, NodeId group);

  void run_step();
  void run_for(Duration duration);
  /// Returns false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& is_done, Duration timeout);

  /// Drops a tenth of the datagrams, duplicates a tenth and reorders.
  [[nodiscard]] Filter make_lossy_filter();

  [[nodiscard]] NodeId find_leader(NodeId group) const;
  [[nodiscard]] NodeId find_responder(NodeId group) const;
  [[nodiscard]] TestReplica& get_leader(NodeId group) { return *replicas.at(find_leader(group)); }

  ClusterConfig config;
  std::mt19937_64 random;
  ClockReading now{MonotonicTime{1h}, WallTime{1000h}};
  Filter filter;
  std::map<NodeId, Duration> wall_clock_offsets;  // Of replicas.
  std::map<NodeId, MemoryDisk> disks;
  std::map<NodeId, std::unique_ptr<TestReplica>> replicas;
  std::map<NodeId, std::unique_ptr<TestClient>> clients;

 private:
  [[nodiscard]] ClockReading read_clocks(NodeId node_id) {
    return {now.monotonic, now.wall + wall_clock_offsets[node_id]};
  }
  [[nodiscard]] NodeId find_replica(NodeId group, bool (Replica::*has_role)() const) const;
  void collect_datagrams(ServiceHarness& harness);
  void deliver_datagram(NodeId source, const RecordedDatagram& recorded);

  std::multimap<MonotonicTime, std::pair<NodeId, RecordedDatagram>> arrivals_;
};

}  // namespace kestrel
