#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <memory>

#include "simulation/fault.h"

#include "stream/journal/journal_layout.h"

namespace kestrel::simulation {
namespace {

/// What a host's disk may have lost, in rising order of severity.
enum class DataLoss : std::uint8_t { kNone, kUnsyncedWrites, kSyncedWrites };

Repair combine_repairs(std::vector<Repair> repairs) {
  return [repairs = std::move(repairs)] {
    for (const Repair& repair : repairs) {
      repair();
    }
  };
}

/// Injects host faults, and keeps them within the failure model: a group has at most one member
/// that has not recovered from data loss. In fsync mode, unsynced writes do not count.
class HostFaults {
 public:
  explicit HostFaults(SimulatedCluster& cluster)
      : cluster_{cluster},
        scenario_{cluster.environment.scenario},
        random_{cluster.environment.random} {}

  using Injector = Repair (HostFaults::*)(Host&);

  Repair inject_fault(Injector injector) {
    for (Host& host : cluster_.hosts) {
      if (HostState& state = get_state(host); !state.is_faulted && host.is_healthy()) {
        state.data_loss = DataLoss::kNone;
      }
    }
    Host& host = draw_host(cluster_);
    return get_state(host).is_faulted ? Repair{} : (this->*injector)(host);
  }

  Repair pause_process(Host& host) {
    spdlog::debug("{}: pausing", host.get_name());
    get_state(host).is_faulted = true;
    host.get_poller().set_paused(true);
    return [this, &host] {
      get_state(host).is_faulted = false;
      host.get_poller().set_paused(false);
    };
  }

  Repair kill_process(Host& host) { return kill_processes({&host}); }

  Repair stop_process(Host& host) {
    host.stop_process();
    get_state(host).old_image = host.get_disk().copy_image();
    return kill_process(host);
  }

  Repair kill_group(Host& host) { return kill_processes(cluster_.list_group(host)); }

  Repair kill_cluster(Host& /*host*/) {
    std::vector<Host*> hosts;
    hosts.reserve(cluster_.hosts.size());
    for (Host& host : cluster_.hosts) {
      hosts.push_back(&host);
    }
    return kill_processes(hosts);
  }

  Repair step_clocks(Host& host) {
    const Duration monotonic_step = random_.draw_log_duration(1ms, 60s);
    spdlog::debug("{}: stepping the clock by {} ms", host.get_name(), monotonic_step / 1ms);
    host.step_clocks(monotonic_step, random_.draw_duration(48h) - 24h);
    return [] {};
  }

  Repair stall_disk(Host& host) {
    spdlog::debug("{}: stalling the disk", host.get_name());
    host.set_disk_stalled(true);
    return [&host] { host.set_disk_stalled(false); };
  }

  Repair stall_group_disks(Host& host) {
    std::vector<Repair> repairs;
    for (Host* member : cluster_.list_group(host)) {
      repairs.push_back(stall_disk(*member));
    }
    return combine_repairs(std::move(repairs));
  }

  Repair slow_group_disks(Host& host) {
    const std::vector<Host*> group = cluster_.list_group(host);
    const Duration interval = random_.draw_log_duration(20ms, 1s);
    for (Host* member : group) {
      member->set_slow_disk_interval(interval);
    }
    return [group] {
      for (Host* member : group) {
        member->set_slow_disk_interval({});
      }
    };
  }

  Repair fill_disk(Host& host) { return fail_disk(host, &MemoryDisk::set_full); }

  Repair fail_syncs(Host& host) {
    return admit_data_loss(host, DataLoss::kUnsyncedWrites)
               ? fail_disk(host, &MemoryDisk::set_sync_failure)
               : Repair{};
  }

  Repair cut_host_power(Host& host) {
    return admit_data_loss(host, DataLoss::kUnsyncedWrites) ? cut_power({&host}) : Repair{};
  }

  Repair cut_group_power(Host& host) {
    const bool exceeds_model = is_replicated(host.get_node_id().role) && !is_fsync();
    if (exceeds_model && !scenario_.may_exceed_failure_model) {
      return {};
    }
    const std::vector<Host*> group = cluster_.list_group(host);
    for (Host* member : group) {
      get_state(*member).data_loss =
          std::max(get_state(*member).data_loss, DataLoss::kUnsyncedWrites);
    }
    if (exceeds_model) {
      cluster_.groups_beyond_failure_model.insert(get_replica(host.get_node_id(), 0));
    }
    return cut_power(group);
  }

  Repair corrupt_file(Host& host) {
    return inject_disk_fault(host, [](MemoryDisk& disk) {
      const auto name = disk.corrupt_random_file();
      spdlog::debug("corrupted {}", name.value_or("no file"));
    });
  }

  Repair add_bad_sector(Host& host) {
    return inject_disk_fault(host, &MemoryDisk::add_random_bad_sector);
  }

  /// Restarts a group whose replicas share a disk, on which every read fails until the repair.
  Repair fail_group_reads(Host& host) {
    if (!is_replicated(host.get_node_id().role)) {
      return {};
    }
    std::vector<Host*> group = cluster_.list_group(host);
    erase_faulted_hosts(group);
    std::vector<Repair> repairs;
    for (Host* member : group) {
      member->kill_process();
      repairs.push_back(fail_disk(*member, &MemoryDisk::set_read_failure));
      member->start_process();
    }
    return combine_repairs(std::move(repairs));
  }

  Repair remove_journal_file(Host& host) {
    if (host.get_node_id().role != Role::kSequencer) {
      return {};
    }
    return inject_disk_fault(host, [this](MemoryDisk& disk) {
      std::vector<std::string> names = disk.list_files().value();
      std::erase_if(names, std::not_fn(is_trade_journal_file));
      if (!names.empty()) {
        const std::string& name = random_.draw_element(names);
        KESTREL_ASSERT(disk.unlink_file(name), "cannot remove {}", name);
      }
    });
  }

  /// A group takes its checkpoints together, so they also fail together.
  Repair fail_checkpoint_syncs(Host& host) {
    std::vector<Host*> group = cluster_.list_group(host);
    erase_faulted_hosts(group);
    for (Host* member : group) {
      member->get_disk().set_sync_failure_for(".checkpoint");
    }
    return [group] {
      for (Host* member : group) {
        member->get_disk().set_sync_failure(false);
      }
    };
  }

  Repair change_config(Host& host) {
    ReplicationConfig& config = host.get_config().replication;
    config.checkpoint_interval_bytes = random_.draw_value({4 << 10, 64 << 10, 256 << 20});
    config.segment_bytes = scenario_.config.mtu + random_.draw_value({18 << 10, 1 << 20});
    return kill_process(host);
  }

  /// Starts a replica on another replica's files, or on its own with another cluster's genesis.
  Repair start_on_foreign_directory(Host& host) {
    Host& other = draw_host(cluster_);
    const auto is_healthy_replica = [](const Host& candidate) {
      return is_replicated(candidate.get_node_id().role) && candidate.is_healthy();
    };
    if (!is_healthy_replica(host) || !is_healthy_replica(other)) {
      return {};
    }
    Repair restart = kill_process(host);
    MemoryDisk::Image own_image = host.get_disk().copy_image();
    MemoryDisk::Image image = other.get_disk().copy_image();
    host.get_disk().restore_image(image);
    foreign_genesis_.id = scenario_.genesis.id + 1;
    host.start_with_genesis(&other == &host ? foreign_genesis_ : scenario_.genesis);
    return [=, this, &host] {
      cluster_.environment.checks.require(
          !host.is_healthy() && host.get_disk().copy_image() == image, Check::kProtocol,
          "{} used or changed a foreign data directory", host.get_name());
      host.kill_process();
      host.get_disk().restore_image(own_image);
      restart();
    };
  }

  Repair erase_disk(Host& host) { return inject_disk_fault(host, &MemoryDisk::erase_files); }

  Repair restore_old_disk(Host& host) {
    std::optional<MemoryDisk::Image>& image = get_state(host).old_image;
    if (!image || random_.draw_chance(0.2)) {
      image = host.get_disk().copy_image();
      return {};
    }
    return inject_disk_fault(host, [&](MemoryDisk& disk) { disk.restore_image(*image); });
  }

  /// A process starts with an earlier marker, or with none, as after a change of `marker_path`.
  Repair exchange_marker(Host& host) {
    if (!is_replicated(host.get_node_id().role) ||
        !admit_data_loss(host, DataLoss::kUnsyncedWrites)) {
      return {};
    }
    Repair repair = kill_process(host);
    MemoryDisk& disk = host.get_disk();
    ByteBuffer marker;
    append_bytes(marker, disk.map_marker(1).value()->get_bytes());
    std::swap(marker, get_state(host).other_marker);
    disk.erase_marker();
    std::ranges::copy(marker, disk.map_marker(marker.size() + 1).value()->get_bytes().begin());
    return repair;
  }

  /// Erases the other two replicas of the group, which is beyond the failure model.
  Repair erase_two_disks(Host& host) {
    std::vector<Host*> peers = cluster_.list_group(host);
    std::erase_if(peers, [&](Host* peer) { return peer == &host || get_state(*peer).is_faulted; });
    if (!scenario_.may_exceed_failure_model || !is_replicated(host.get_node_id().role) ||
        peers.size() < 2 || get_state(host).data_loss != DataLoss::kNone) {
      return {};
    }
    cluster_.groups_beyond_failure_model.insert(get_replica(host.get_node_id(), 0));
    Repair repair = cut_power(peers);
    for (Host* peer : peers) {
      get_state(*peer).data_loss = DataLoss::kSyncedWrites;
      peer->get_disk().erase_files();
    }
    return repair;
  }

 private:
  struct HostState {
    bool is_faulted = false;  // A pending repair controls the process.
    DataLoss data_loss = DataLoss::kNone;
    std::optional<MemoryDisk::Image> old_image;
    ByteBuffer other_marker;
  };

  HostState& get_state(const Host& host) { return states_[host.get_node_id()]; }
  [[nodiscard]] bool is_fsync() const {
    return scenario_.config.replication.durability == Durability::kFsync;
  }

  /// Records `data_loss` and returns true, unless the failure model forbids it now.
  bool admit_data_loss(Host& host, DataLoss data_loss) {
    // The sequencer's files can rebuild both account services.
    const bool relies_on_peers = is_replicated(host.get_node_id().role);
    const DataLoss harmless_loss = is_fsync() ? DataLoss::kUnsyncedWrites : DataLoss::kNone;
    const auto has_lost_data = [&](const Host* peer) {
      return peer != &host && get_state(*peer).data_loss > harmless_loss;
    };
    if (relies_on_peers && data_loss > harmless_loss &&
        std::ranges::any_of(cluster_.list_group(host), has_lost_data)) {
      return false;
    }
    get_state(host).data_loss = std::max(get_state(host).data_loss, data_loss);
    return true;
  }

  Repair kill_processes(std::vector<Host*> hosts) {
    erase_faulted_hosts(hosts);
    for (Host* host : hosts) {
      get_state(*host).is_faulted = true;
      host->kill_process();
    }
    return [this, hosts] {
      for (Host* host : hosts) {
        get_state(*host).is_faulted = false;
        host->start_process();
      }
    };
  }

  Repair cut_power(std::vector<Host*> hosts) {
    erase_faulted_hosts(hosts);
    std::ranges::for_each(hosts, [this](Host* host) { drop_connections(*host); });
    Repair repair = kill_processes(hosts);
    for (Host* host : hosts) {
      host->get_disk().lose_power(
          random_.draw_value({PowerLossMode::kDiscard, PowerLossMode::kTear}));
    }
    return repair;
  }

  /// A host without power does not close its connections, so clients have to time out.
  void drop_connections(const Host& host) {
    if (host.get_node_id().role == Role::kGateway) {
      for (const auto& connection :
           cluster_.listeners[host.get_node_id().index].list_connections()) {
        connection->reset_connection(1s);
      }
    }
  }

  Repair inject_disk_fault(Host& host, const std::function<void(MemoryDisk&)>& apply_fault) {
    if (!admit_data_loss(host, DataLoss::kSyncedWrites)) {
      return {};
    }
    Repair repair = random_.draw_chance(0.5) ? cut_power({&host}) : kill_process(host);
    apply_fault(host.get_disk());
    return repair;
  }

  Repair fail_disk(Host& host, void (MemoryDisk::*set_failure)(bool)) {
    spdlog::debug("{}: failing the disk", host.get_name());
    get_state(host).is_faulted = true;
    (host.get_disk().*set_failure)(true);
    return [this, &host, set_failure] {
      get_state(host).is_faulted = false;
      (host.get_disk().*set_failure)(false);
    };
  }

  void erase_faulted_hosts(std::vector<Host*>& hosts) {
    std::erase_if(hosts, [this](const Host* host) { return get_state(*host).is_faulted; });
  }

  SimulatedCluster& cluster_;
  const Scenario& scenario_;
  Random& random_;
  Genesis foreign_genesis_ = scenario_.genesis;
  std::map<NodeId, HostState> states_;
};

}  // namespace

std::vector<Fault> list_host_faults(SimulatedCluster& cluster) {
  const auto faults = std::make_shared<HostFaults>(cluster);
  const auto make_fault = [&](const char* name, HostFaults::Injector injector) {
    return Fault{
        name, [faults, injector](Duration /*duration*/) { return faults->inject_fault(injector); }};
  };
  return {make_fault("pause", &HostFaults::pause_process),
          make_fault("crash", &HostFaults::kill_process),
          make_fault("clean_stop", &HostFaults::stop_process),
          make_fault("group_crash", &HostFaults::kill_group),
          make_fault("cluster_crash", &HostFaults::kill_cluster),
          make_fault("clock_step", &HostFaults::step_clocks),
          make_fault("disk_stall", &HostFaults::stall_disk),
          make_fault("group_disk_stall", &HostFaults::stall_group_disks),
          make_fault("slow_group_disks", &HostFaults::slow_group_disks),
          make_fault("disk_full", &HostFaults::fill_disk),
          make_fault("sync_failure", &HostFaults::fail_syncs),
          make_fault("power_loss", &HostFaults::cut_host_power),
          make_fault("group_power_loss", &HostFaults::cut_group_power),
          make_fault("corrupt_file", &HostFaults::corrupt_file),
          make_fault("bad_sector", &HostFaults::add_bad_sector),
          make_fault("group_read_failure", &HostFaults::fail_group_reads),
          make_fault("lost_journal_file", &HostFaults::remove_journal_file),
          make_fault("checkpoint_sync_failure", &HostFaults::fail_checkpoint_syncs),
          make_fault("changed_config", &HostFaults::change_config),
          make_fault("foreign_directory", &HostFaults::start_on_foreign_directory),
          make_fault("empty_disk", &HostFaults::erase_disk),
          make_fault("old_disk", &HostFaults::restore_old_disk),
          make_fault("other_marker", &HostFaults::exchange_marker),
          make_fault("two_empty_disks", &HostFaults::erase_two_disks)};
}

}  // namespace kestrel::simulation
