#include "simulated_group.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace kestrel {

SimulatedGroup::Process::Process(SimulatedGroup& group, std::uint8_t replica_index)
    : nonce{group.random_() | 1},
      state_machine{group.history},
      replica{{.node_id = make_sequencer_node(replica_index),
               .nonce = nonce,
               .config = group.config,
               .genesis = group.genesis,
               .transport = transport,
               .metrics = metrics,
               .is_pinned = group.is_pinned},
              group.hosts[replica_index].disk,
              state_machine} {}

SimulatedGroup::SimulatedGroup(Durability durability, std::uint64_t seed)
    : hosts{Host{MemoryDisk{seed}}, Host{MemoryDisk{seed + 1}}, Host{MemoryDisk{seed + 2}}},
      random_{seed} {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  config.mtu = 1'500;
  config.replication.durability = durability;
  config.replication.segment_bytes = 32 << 10;
  config.replication.checkpoint_interval_bytes = 48 << 10;
  for (Host& host : hosts) {
    host.disk.set_manual_completion(true);
  }
}

void SimulatedGroup::start_replica(std::uint8_t index) {
  if (!hosts[index].process) {
    hosts[index].inbox.erase(hosts[index].inbox.begin(), hosts[index].inbox.upper_bound(time_));
    hosts[index].process = std::make_unique<Process>(*this, index);
  }
}

void SimulatedGroup::start_missing_replicas() {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    start_replica(index);
  }
}

void SimulatedGroup::kill_replica(std::uint8_t index) {
  Host& host = hosts[index];
  if (host.process) {
    for (const auto& [name, metric] : host.process->metrics.get_metrics()) {
      totals_of_ended_processes_[name] += metric.get_value();
    }
  }
  host.process.reset();
  host.is_paused = false;
  host.disk.crash_process();
}

void SimulatedGroup::kill_with_hint(std::uint8_t index) {
  const std::uint64_t nonce = hosts[index].process ? hosts[index].process->nonce : 0;
  kill_replica(index);
  for (const Host& host : hosts) {
    if (host.process) {
      host.process->replica.on_peer_crashed(make_sequencer_node(index), nonce);
    }
  }
}

void SimulatedGroup::stop_with_marker(std::uint8_t index) {
  if (hosts[index].process) {
    get_replica(index).on_stop();
    route_datagrams(index);
  }
  kill_replica(index);
}

void SimulatedGroup::stop_replica(std::uint8_t index) {
  stop_with_marker(index);
  cut_power(index);
}

void SimulatedGroup::cut_power(std::uint8_t index, PowerLossMode mode) {
  kill_replica(index);
  hosts[index].disk.lose_power(mode);
}

void SimulatedGroup::replace_host(std::uint8_t index, const MemoryDisk::Image& image) {
  cut_power(index);
  hosts[index].disk.restore_image(image);
}

void SimulatedGroup::isolate_replica(std::uint8_t index) {
  hosts[index].is_link_cut.fill(true);
  for (Host& host : hosts) {
    host.is_link_cut[index] = true;
  }
}

void SimulatedGroup::heal_network() {
  for (Host& host : hosts) {
    host.is_link_cut.fill(false);
  }
}

void SimulatedGroup::run_step() {
  time_ += kStep;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    Host& host = hosts[index];
    const bool is_slow = host.write_interval > Duration{};
    // The hosts' syncs do not end together.
    if (is_slow && (time_ + index * 100 * kStep) % host.write_interval == Duration{}) {
      host.disk.complete_all_operations();
    }
    const bool is_stalled = host.is_disk_stalled || is_slow;
    while (!is_stalled && host.disk.get_pending_count() > 0 &&
           draw_chance(host.disk_completion_probability)) {
      host.disk.complete_random_operation();
    }
    while (is_stalled && host.disk.complete_next_operation(DiskQueue::kMemory)) {
    }
    if (host.process && !host.is_paused && !is_cpu_stolen(host)) {
      run_process(index);
    }
  }
}

bool SimulatedGroup::is_cpu_stolen(Host& host) {
  constexpr int kMaxSliceStepCount = 20ms / kStep;
  const double slices_per_step =
      host.steal_share / (1 - host.steal_share) / (1 + kMaxSliceStepCount / 2.0);
  if (host.steal_share > 0 && time_ > host.steal_end_time && draw_chance(slices_per_step)) {
    host.steal_end_time = time_ + (2 + draw_below(kMaxSliceStepCount - 1)) * kStep;
  }
  return time_ < host.steal_end_time;
}

void SimulatedGroup::run_process(std::uint8_t index) {
  const ClockReading now = read_clocks(index);
  Replica& replica = get_replica(index);
  auto& inbox = hosts[index].inbox;
  while (!inbox.empty() && inbox.begin()->first <= time_) {
    const auto& [source_index, payload] = inbox.begin()->second;
    replica.on_datagram({make_sequencer_node(source_index), MessageKind::kReplication, payload},
                        now);
    inbox.erase(inbox.begin());
  }
  propose_commands(replica, now);
  replica.on_poll(now);
  replica.on_flush(now);
  answer_read(*hosts[index].process, now);
  route_datagrams(index);
}

void SimulatedGroup::answer_read(Process& process, ClockReading now) {
  const LeaderProgress progress = process.replica.get_leader_progress(now);
  max_leader_view_ = std::max(max_leader_view_, progress.view);
  process.read_index.add_progress(progress);
  if (process.read_index.is_confirmed()) {
    ++read_count;
    stale_read_count += progress.view < process.min_read_view ? 1 : 0;
    process.read_index = {};
    process.min_read_view = max_leader_view_;
  }
}

void SimulatedGroup::propose_commands(Replica& replica, ClockReading now) {
  const std::size_t max_body_size = Replica::get_max_command_size(config) - sizeof(proposal_count_);
  bool is_accepted = replica.is_leader();
  while (is_accepted && draw_chance(proposal_probability)) {
    const ByteBuffer body(draw_chance(0.05) ? max_body_size : draw_below(100));
    const CommandTag tag = ++proposal_count_ % 500 == 0 ? HashChain::kLongCommandTag : 0;
    is_accepted = replica.propose(tag, to_bytes(proposal_count_), body, now);
  }
}

void SimulatedGroup::route_datagrams(std::uint8_t source_index) {
  Host& source = hosts[source_index];
  for (const RecordedDatagram& datagram : source.process->transport.take_datagrams()) {
    ASSERT_LE(datagram.payload.size(), config.get_max_payload_size());
    ++datagram_count;
    const std::uint8_t destination_index = datagram.destination.replica_index;
    if (source.is_link_cut[destination_index] ||
        draw_chance(std::max({loss_probability, source.output_loss_probability,
                              hosts[destination_index].input_loss_probability}))) {
      continue;
    }
    Duration& idle_time = source.link_idle_times[destination_index];
    const Duration queue_delay = std::max(idle_time - time_, Duration{});
    const Duration time_per_byte = link_time_per_byte + source.link_time_per_byte;
    if (queue_delay > time_per_byte * link_queue_bytes) {
      continue;
    }
    max_queue_delay = std::max(max_queue_delay, queue_delay);
    idle_time = time_ + queue_delay + time_per_byte * std::ssize(datagram.payload);
    auto& inbox = hosts[destination_index].inbox;
    const Duration arrival_time = idle_time + delay + hosts[destination_index].input_delay +
                                  Duration(draw_below(jitter.count() + 1));
    inbox.emplace(arrival_time, std::pair{source_index, datagram.payload});
    if (draw_chance(duplicate_probability)) {
      // Late enough to outlive a view or a process.
      inbox.emplace(arrival_time + draw_below(400) * 1ms,
                    std::pair{source_index, datagram.payload});
    }
  }
}

void SimulatedGroup::run_for(Duration duration) {
  for (const Duration end_time = time_ + duration; time_ < end_time;) {
    run_step();
  }
}

bool SimulatedGroup::run_until(const std::function<bool()>& predicate, Duration timeout) {
  for (const Duration deadline = time_ + timeout; time_ < deadline && !predicate();) {
    run_step();
  }
  return predicate();
}

bool SimulatedGroup::run_until_commit(Duration timeout) { return run_until_applied_by(1, timeout); }

bool SimulatedGroup::run_until_healthy(Duration timeout) {
  return run_until_applied_by(kReplicaCount, timeout);
}

bool SimulatedGroup::run_until_applied_by(std::ptrdiff_t replica_count, Duration timeout) {
  const auto has_applied = [start_time = get_wall_time()](const Host& host) {
    return host.process && host.process->replica.is_serving() &&
           host.process->state_machine.get_last_time().wall > start_time;
  };
  return run_until([&] { return std::ranges::count_if(hosts, has_applied) >= replica_count; },
                   timeout);
}

bool SimulatedGroup::draw_chance(double probability) {
  return static_cast<double>(random_() >> 11) * 0x1p-53 < probability;
}

std::string SimulatedGroup::get_state(std::uint8_t index) const {
  return hosts[index].process ? hosts[index].process->metrics.get_state() : "down";
}

std::uint64_t SimulatedGroup::get_total(const std::string& name) const {
  const std::string metric_name = "replication_" + name + "_total";
  const auto ended = totals_of_ended_processes_.find(metric_name);
  std::uint64_t total = ended == totals_of_ended_processes_.end() ? 0 : ended->second;
  for (const Host& host : hosts) {
    total += host.process ? host.process->metrics.get_value(metric_name) : 0;
  }
  return total;
}

}  // namespace kestrel
