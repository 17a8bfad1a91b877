#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>

#include "hash_chain.h"
#include "replication/replica.h"
#include "support/memory_disk.h"
#include "support/recording_transport.h"

namespace kestrel {

/// Three replicas on a seeded network, in simulated time.
class SimulatedGroup {
 public:
  static constexpr Duration kStep = 500us;

  struct Process {
    Process(SimulatedGroup& group, std::uint8_t replica_index);

    std::uint64_t nonce;
    Metrics metrics;
    RecordingTransport transport;
    HashChain state_machine;
    Replica replica;
    ReadIndex read_index;             // A new read begins whenever one is confirmed.
    std::uint64_t min_read_view = 0;  // It had a leader when the read began.
  };

  struct Host {
    MemoryDisk disk;
    std::unique_ptr<Process> process;
    bool is_paused = false;
    /// The process does not run for this share of the time, in slices of 1 to 20 ms.
    double steal_share = 0;
    Duration steal_end_time{};
    bool is_disk_stalled = false;
    /// If set, the disk is stalled, but ends its pending operations at each multiple of this time.
    Duration write_interval{};
    double disk_completion_probability = 0.6;  // Of each further operation in one step.
    Duration link_time_per_byte{};             // Added to the group's, for what this host sends.
    double input_loss_probability = 0;
    double output_loss_probability = 0;
    Duration input_delay{};
    Duration wall_clock_offset{};
    Duration monotonic_clock_offset{};
    std::array<bool, kReplicaCount> is_link_cut{};          // By destination.
    std::array<Duration, kReplicaCount> link_idle_times{};  // By destination.
    std::multimap<Duration, std::pair<std::uint8_t, ByteBuffer>> inbox;
  };

  explicit SimulatedGroup(Durability durability = Durability::kReplicated, std::uint64_t seed = 1);

  void start_replica(std::uint8_t index);
  void start_missing_replicas();
  void kill_replica(std::uint8_t index);
  /// Also gives the peers the crash hint.
  void kill_with_hint(std::uint8_t index);
  /// A clean stop, which the replica announces to its peers.
  void stop_with_marker(std::uint8_t index);
  /// A clean stop, after which the host reboots.
  void stop_replica(std::uint8_t index);
  void cut_power(std::uint8_t index, PowerLossMode mode = PowerLossMode::kDiscard);
  /// Moves the replica to a new host whose disk holds `image`.
  void replace_host(std::uint8_t index, const MemoryDisk::Image& image = {});
  void isolate_replica(std::uint8_t index);
  void heal_network();

  void run_step();
  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout);
  /// Runs until a command that is proposed from now on commits.
  [[nodiscard]] bool run_until_commit(Duration timeout);
  /// Runs until all three serve and have applied a command that is proposed from now on.
  [[nodiscard]] bool run_until_healthy(Duration timeout = 10s);

  [[nodiscard]] bool draw_chance(double probability);
  [[nodiscard]] std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  [[nodiscard]] Replica& get_replica(std::uint8_t index) { return hosts[index].process->replica; }
  [[nodiscard]] HashChain& get_chain(std::uint8_t index) {
    return hosts[index].process->state_machine;
  }
  /// Each host's monotonic clock has another origin.
  [[nodiscard]] ClockReading read_clocks(std::uint8_t index) const {
    return {MonotonicTime{time_ + index * 100h + hosts[index].monotonic_clock_offset},
            get_wall_time() + hosts[index].wall_clock_offset};
  }
  [[nodiscard]] WallTime get_wall_time() const { return WallTime{time_ + 1000h}; }
  [[nodiscard]] std::string get_state(std::uint8_t index) const;
  /// Returns the sum of counter "replication_<name>_total" over all processes so far.
  [[nodiscard]] std::uint64_t get_total(const std::string& name) const;

  ClusterConfig config;
  Genesis genesis;
  bool is_pinned = false;  // See NodeContext.
  CommitHistory history;
  std::array<Host, kReplicaCount> hosts;
  double proposal_probability = 0.5;  // Of each further proposal in one step.
  double loss_probability = 0;
  double duplicate_probability = 0;
  Duration delay = kStep;
  Duration jitter{};
  Duration link_time_per_byte{};  // Each direction of each link has its own queue.
  std::size_t link_queue_bytes = 2 << 20;
  Duration max_queue_delay{};
  std::uint64_t datagram_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t stale_read_count = 0;

 private:
  [[nodiscard]] bool run_until_applied_by(std::ptrdiff_t replica_count, Duration timeout);
  [[nodiscard]] bool is_cpu_stolen(Host& host);
  void run_process(std::uint8_t index);
  void propose_commands(Replica& replica, ClockReading now);
  void answer_read(Process& process, ClockReading now);
  void route_datagrams(std::uint8_t source_index);

  std::mt19937_64 random_;
  Duration time_ = 1s;
  std::uint64_t proposal_count_ = 0;
  std::uint64_t max_leader_view_ = 0;
  std::map<std::string, std::uint64_t> totals_of_ended_processes_;
};

}  // namespace kestrel
