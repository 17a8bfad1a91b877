#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "replication/replica.h"
#include "storage/posix_disk.h"

// Three replicas on one thread, with real files. Set TMPDIR to the disk to measure.

namespace kestrel {
namespace {

constexpr std::size_t kOrderSize = 40;

struct CommandCounter final : Application, StateMachine {
  CommandCounter() : StateMachine{static_cast<Application&>(*this)} {}

  Result<> apply_command(const Command& /*command*/, EntryTime /*time*/) override {
    ++count;
    return {};
  }
  bool can_leader_defer_apply() const override { return true; }
  void save_state(CheckpointWriter& /*checkpoint*/) const override {}
  void load_state(Bytes /*checkpoint*/) override {}

  std::uint64_t count = 0;
};

class Group {
 public:
  explicit Group(Durability durability) : config_{.replication = {.durability = durability}} {
    spdlog::set_level(spdlog::level::err);
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      members_.emplace_back(*this, index);
    }
    while (!members_[1].replica.is_responder()) {
      run_round(0);
    }
  }

  ~Group() {
    members_.clear();
    std::filesystem::remove_all(directory_);
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      std::filesystem::remove(get_marker_path(index));
    }
  }

  /// Polls each replica once. Each one's time includes one reading of the clocks.
  void run_round(std::size_t proposal_count) {
    const std::array<std::byte, kOrderSize> order{};
    for (Member& member : members_) {
      const ClockReading now = std::exchange(now_, {});
      member.receive_datagrams(now);
      for (; proposal_count > 0 && member.replica.propose(0, order, now); --proposal_count) {
        ++proposed_count;
      }
      member.replica.on_poll(now);
      member.replica.on_flush(now);
      now_ = read_clocks();
      member.busy_time += now_.monotonic - now.monotonic;
    }
  }

  [[nodiscard]] std::uint64_t get_answered_count() const {
    return std::max(members_[1].counter.count, members_[2].counter.count);
  }
  [[nodiscard]] Duration take_busy_time(std::size_t index) {
    return std::exchange(members_[index].busy_time, {});
  }

  std::uint64_t proposed_count = 0;

 private:
  struct Member final : Transport {
    Member(Group& owner, std::uint8_t index)
        : group{owner},
          node_id{make_sequencer_node(index)},
          disk{open_posix_disk(owner.directory_ / std::to_string(index),
                               owner.get_marker_path(index))
                   .value()},
          replica{{node_id, index + 1U, owner.config_, owner.genesis_, *this, metrics},
                  *disk,
                  counter} {}

    void send(NodeId destination, MessageKind /*kind*/, Bytes header, Bytes body) override {
      ByteBuffer& bytes = group.members_[destination.replica_index].inbox;
      append_value(bytes, node_id);
      append_value(bytes, static_cast<std::uint32_t>(header.size() + body.size()));
      append_bytes(bytes, header);
      append_bytes(bytes, body);
    }

    void receive_datagrams(ClockReading now) {
      Bytes bytes = inbox;
      while (const auto source = consume_value<NodeId>(bytes)) {
        const std::uint32_t size = *consume_value<std::uint32_t>(bytes);
        replica.on_datagram({*source, MessageKind::kReplication, bytes.first(size)}, now);
        bytes = bytes.subspan(size);
      }
      inbox.clear();
    }

    Group& group;
    NodeId node_id;
    Metrics metrics;
    CommandCounter counter;
    std::unique_ptr<Disk> disk;
    Replica replica;
    ByteBuffer inbox;
    Duration busy_time{};
  };

  [[nodiscard]] std::string get_marker_path(std::uint8_t index) const {
    return fmt::format("/dev/shm/{}-{}.marker", directory_.filename().string(), index);
  }

  std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / fmt::format("kestrel-replication-{}", ::getpid());
  ClusterConfig config_;
  Genesis genesis_;
  ClockReading now_ = read_clocks();
  std::deque<Member> members_;
};

std::int64_t get_page_fault_count() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

/// Each replica's time for one entry, with a state machine that does nothing.
void benchmark_entry_cost(benchmark::State& state) {
  Group group{Durability::kReplicated};
  const std::int64_t initial_fault_count = get_page_fault_count();
  for (std::size_t index = 0; index < kReplicaCount; ++index) {
    std::ignore = group.take_busy_time(index);
  }
  for ([[maybe_unused]] const auto iteration : state) {
    group.run_round(state.range(0));
  }
  const std::array names{"leader_ns", "responder_ns", "backup_ns"};
  for (std::size_t index = 0; index < names.size(); ++index) {
    state.counters[names[index]] =
        static_cast<double>(group.take_busy_time(index).count()) / group.proposed_count;
  }
  state.counters["page_faults"] = get_page_fault_count() - initial_fault_count;
}

BENCHMARK(benchmark_entry_cost)->ArgName("batch")->Arg(1)->Arg(8)->Iterations(200'000);

/// The time from a proposal until a backup has applied it in fsync mode, one at a time.
void benchmark_fsync_commit(benchmark::State& state) {
  Group group{Durability::kFsync};
  std::vector<Duration> latencies;
  for ([[maybe_unused]] const auto iteration : state) {
    const MonotonicTime start_time = read_clocks().monotonic;
    group.run_round(1);
    while (group.get_answered_count() < group.proposed_count) {
      group.run_round(0);
    }
    latencies.push_back(read_clocks().monotonic - start_time);
  }
  std::ranges::sort(latencies);
  state.counters["p50_us"] = to_microseconds(latencies[latencies.size() / 2]);
  state.counters["p99_us"] = to_microseconds(latencies[latencies.size() * 99 / 100]);
}

BENCHMARK(benchmark_fsync_commit)->Iterations(2'000);

}  // namespace
}  // namespace kestrel
