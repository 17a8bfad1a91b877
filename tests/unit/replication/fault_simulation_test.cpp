#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "simulated_group.h"

namespace kestrel {
namespace {

/// Injects random faults, with at most one old, empty or corrupt disk at a time.
class FaultSimulation {
 public:
  explicit FaultSimulation(std::uint64_t seed)
      : group{seed % 3 == 0 ? Durability::kFsync : Durability::kReplicated, seed},
        overlap_probability_{std::array{1.0, 0.0, 0.25}[seed % 3]} {}

  void inject_faults(bool has_input_faults = false) {
    group.start_missing_replicas();
    for (int round = 0; round < 60 && !testing::Test::HasFailure(); ++round) {
      const auto index = static_cast<std::uint8_t>(group.draw_below(kReplicaCount));
      if (has_input_faults && group.draw_chance(0.4)) {
        inject_leader_input_fault();
      } else if (group.draw_chance(0.35)) {
        inject_data_loss(index);
      } else {
        inject_transient_fault(index);
      }
      if (group.draw_chance(0.5)) {
        group.start_missing_replicas();
      }
      if (group.draw_chance(0.3)) {
        repair_faults();
      }
      wait_for_next_fault();
      update_recovered_replicas();
    }
  }

  /// Moves a starvation between the hosts, with other faults at any step of its handovers.
  void inject_starvation() {
    group.start_missing_replicas();
    for (int round = 0; round < 12 && !testing::Test::HasFailure(); ++round) {
      for (SimulatedGroup::Host& host : group.hosts) {
        const bool is_leader = host.process->replica.is_leader();
        host.steal_share = group.draw_chance(is_leader ? 0.8 : 0.2) ? 0.6 : 0;
      }
      const std::uint64_t count = group.get_total("handovers");
      std::ignore = group.run_until([&] { return group.get_total("handovers") > count; }, 1s);
      group.run_for(group.draw_below(8) * SimulatedGroup::kStep);
      const auto index = static_cast<std::uint8_t>(group.draw_below(kReplicaCount));
      if (group.draw_chance(0.3)) {
        inject_data_loss(index);
      } else {
        inject_transient_fault(index);
      }
      wait_for_next_fault();
      repair_faults();
      update_recovered_replicas();
    }
  }

  /// Stops a replica while another has long been down, so that the third is its witness. Random
  /// faults follow, and then the stopped disk's copy may return.
  void inject_survivor_stops() {
    for (int round = 0; round < 4 && !testing::Test::HasFailure(); ++round) {
      repair_faults();
      ASSERT_TRUE(group.run_until_healthy(20s));
      const auto down_index = static_cast<std::uint8_t>(group.draw_below(kReplicaCount));
      const auto index =
          static_cast<std::uint8_t>((down_index + 1 + group.draw_below(2)) % kReplicaCount);
      const auto witness_index = static_cast<std::uint8_t>(kReplicaCount - down_index - index);
      group.kill_replica(down_index);
      group.run_for(1'400ms);
      group.get_replica(index).on_stop();
      group.draw_chance(0.5) ? group.kill_replica(index) : group.cut_power(index);
      const MemoryDisk::Image image = group.hosts[index].disk.copy_image();
      const std::function<void()> steps[] = {
          [&] { group.heal_network(); },
          [&] { group.isolate_replica(witness_index); },
          [&] { group.kill_replica(witness_index); },
          [&] { group.kill_replica(index); },
          [&] { group.start_replica(down_index); },
          [&] { group.isolate_replica(witness_index), group.start_replica(down_index); },
          [&] {
            group.kill_replica(down_index), group.replace_host(index, image), group.heal_network();
          },
      };
      for (int step = 0; step < 6; ++step) {
        steps[group.draw_below(std::size(steps))]();
        group.jitter = group.draw_below(8) * 1ms;
        group.start_replica(index);
        group.start_replica(witness_index);
        wait_for_next_fault();
      }
    }
  }

  /// Returns false if the group stays down, which only overlapping power losses may cause.
  bool check_liveness() {
    repair_faults();
    group.loss_probability = 0;
    if (group.run_until_healthy(20s)) {
      return true;
    }
    EXPECT_TRUE(has_overlapping_loss_ &&
                group.config.replication.durability == Durability::kReplicated);
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      // A start discards unreadable data only if the peers have every commit.
      const bool is_unreadable = has_bad_sector_[index] && !group.get_replica(index).is_open();
      EXPECT_EQ(group.get_state(index), is_unreadable ? "failed" : "blocked");
    }
    return false;
  }

  SimulatedGroup group;

 private:
  void inject_transient_fault(std::uint8_t index) {
    SimulatedGroup::Host& host = group.hosts[index];
    const std::function<void()> faults[] = {
        [&] { group.kill_replica(index); },
        [&] { group.kill_with_hint(index); },
        [&] { host.disk.set_sync_failure_for(group.draw_chance(0.5) ? ".checkpoint" : ""); },
        [&] { group.isolate_replica(index); },
        [&] { host.is_link_cut[group.draw_below(kReplicaCount)] = true; },
        [&] { host.is_paused = true; },
        [&] { host.is_disk_stalled = true; },
        [&] { host.disk.set_full(true); },
        [&] { old_images_[index] = host.disk.copy_image(); },
        [&] {
          group.loss_probability = group.draw_chance(0.5) ? 0.01 * group.draw_below(30) : 0;
          group.duplicate_probability = 0.01 * group.draw_below(20);
          group.jitter = group.draw_below(8) * 1ms;
        },
    };
    faults[group.draw_below(std::size(faults))]();
  }

  void inject_leader_input_fault() {
    for (SimulatedGroup::Host& host : group.hosts) {
      if (host.process && host.process->replica.is_leader()) {
        host.input_loss_probability = group.draw_chance(0.5) ? 1 : 0;
        host.input_delay = group.draw_below(1'500) * 1ms;
      }
    }
    group.run_for(group.draw_below(600) * 1ms);
  }

  void inject_data_loss(std::uint8_t index) {
    const bool is_overlapping =
        std::ranges::count(is_recovering_, true) > (is_recovering_[index] ? 1 : 0);
    if (is_overlapping && !group.draw_chance(overlap_probability_)) {
      return;
    }
    has_overlapping_loss_ |= is_overlapping;
    is_recovering_[index] = true;
    if (faulty_disk_index_.value_or(index) == index && group.draw_chance(0.5)) {
      faulty_disk_index_ = index;
      inject_disk_fault(index);
    } else if (group.draw_chance(0.4)) {
      group.stop_replica(index);
      old_images_[index] = group.hosts[index].disk.copy_image();
    } else if (group.draw_chance(0.2)) {
      group.hosts[index].disk.set_sync_failure(true);
      group.run_for(100ms);
      group.hosts[index].disk.set_sync_failure(false);
      group.kill_replica(index);
    } else {
      group.cut_power(index,
                      group.draw_chance(0.5) ? PowerLossMode::kTear : PowerLossMode::kDiscard);
    }
  }

  void inject_disk_fault(std::uint8_t index) {
    MemoryDisk& disk = group.hosts[index].disk;
    if (group.draw_chance(0.5)) {
      group.cut_power(index);
    } else {
      group.kill_replica(index);
    }
    if (group.draw_chance(0.3)) {
      disk.corrupt_random_file();
    } else if (group.draw_chance(0.2)) {
      disk.add_random_bad_sector();
      has_bad_sector_[index] = true;
    } else {
      disk.restore_image(group.draw_chance(0.6) ? old_images_[index] : MemoryDisk::Image{});
    }
  }

  /// Some faults are timed to hit a view change.
  void wait_for_next_fault() {
    if (group.draw_chance(0.3)) {
      const std::uint64_t count = group.get_total("view_changes");
      std::ignore = group.run_until([&] { return group.get_total("view_changes") > count; }, 200ms);
      group.run_for(group.draw_below(8) * SimulatedGroup::kStep);
    } else {
      group.run_for(group.draw_below(group.draw_chance(0.5) ? 20 : 300) * 1ms);
    }
  }

  void update_recovered_replicas() {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      if (group.hosts[index].process && group.get_replica(index).is_serving()) {
        is_recovering_[index] = false;
        has_bad_sector_[index] = false;
        if (faulty_disk_index_ == index) {
          faulty_disk_index_.reset();
        }
      }
    }
  }

  void repair_faults() {
    group.heal_network();
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      SimulatedGroup::Host& host = group.hosts[index];
      host.is_paused = false;
      host.steal_share = 0;
      host.input_loss_probability = 0;
      host.input_delay = {};
      host.is_disk_stalled = false;
      host.disk.set_full(false);
      host.disk.set_sync_failure(false);
    }
    group.start_missing_replicas();
  }

  double overlap_probability_;  // Of a data loss while another replica recovers from one.
  bool has_overlapping_loss_ = false;
  std::array<bool, kReplicaCount> is_recovering_{};
  std::array<bool, kReplicaCount> has_bad_sector_{};
  std::optional<std::uint8_t> faulty_disk_index_;
  std::array<MemoryDisk::Image, kReplicaCount> old_images_;
};

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

/// Runs one simulation for each seed until one fails, and checks its digests and reads. Returns the
/// configured number of seeds.
std::uint64_t run_simulations(std::uint64_t default_seed_count,
                              const std::function<void(FaultSimulation&)>& run_simulation) {
  const std::uint64_t first_seed = read_environment_number("KESTREL_FIRST_SEED", 1);
  const std::uint64_t seed_count =
      read_environment_number("KESTREL_SEED_COUNT", default_seed_count);
  for (std::uint64_t seed = first_seed;
       seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("KESTREL_FIRST_SEED={} KESTREL_SEED_COUNT=1", seed));
    FaultSimulation simulation{seed};
    run_simulation(simulation);
    EXPECT_EQ(simulation.group.get_total("digest_mismatches"), 0);
    EXPECT_EQ(simulation.group.stale_read_count, 0);
  }
  return seed_count;
}

TEST(FaultSimulationTest, KeepsEveryCommitAndRecoversLiveness) {
  constexpr std::uint64_t kDefaultSeedCount = 60;
  std::map<std::string, std::uint64_t> totals;
  const std::uint64_t seed_count =
      run_simulations(kDefaultSeedCount, [&](FaultSimulation& simulation) {
        simulation.inject_faults();
        ++totals[simulation.check_liveness() ? "live_groups" : "blocked_groups"];
        totals["reads"] += simulation.group.read_count;
        totals["commands"] += simulation.group.history.size();
        for (const char* name :
             {"append_stalls", "corruptions", "digest_matches", "elections_won", "failures",
              "group_restarts", "installed_checkpoints", "recoveries", "resignations",
              "retransmits", "skipped_checkpoints", "truncations"}) {
          totals[name] += simulation.group.get_total(name);
        }
      });
  for (const auto& [name, total] : totals) {
    fmt::print("{} {}\n", name, total);
    EXPECT_TRUE(total > 0 || seed_count < kDefaultSeedCount) << name << " was never reached";
  }
}

TEST(FaultSimulationTest, KeepsEveryCommitWhileLeadersLoseTheirInput) {
  run_simulations(20, [&](FaultSimulation& simulation) {
    // The backups time out before such a leader resigns.
    simulation.group.config.replication.leader_timeout = 120ms;
    simulation.inject_faults(true);
    simulation.check_liveness();
  });
}

TEST(FaultSimulationTest, KeepsEveryCommitWhileSurvivorsStop) {
  std::uint64_t restart_count = 0;
  const std::uint64_t seed_count = run_simulations(20, [&](FaultSimulation& simulation) {
    simulation.inject_survivor_stops();
    simulation.check_liveness();
    restart_count += simulation.group.get_total("witnessed_restarts");
  });
  EXPECT_GE(restart_count, seed_count);
}

TEST(FaultSimulationTest, KeepsEveryCommitWhileReplicasLackCpuTime) {
  std::uint64_t handover_count = 0;
  const std::uint64_t seed_count = run_simulations(8, [&](FaultSimulation& simulation) {
    ReplicationConfig& config = simulation.group.config.replication;
    config.leader_timeout = 150ms;
    config.segment_bytes = 1 << 20;
    config.checkpoint_interval_bytes = 1 << 20;
    simulation.group.proposal_probability = 0.92;
    simulation.inject_starvation();
    simulation.check_liveness();
    handover_count += simulation.group.get_total("handovers");
  });
  EXPECT_GE(handover_count, seed_count);
}

}  // namespace
}  // namespace kestrel
