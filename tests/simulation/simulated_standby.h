#pragma once

#include <array>
#include <memory>

#include "simulation/simulated_cluster.h"
#include "standby/copy_source.h"
#include "standby/follower.h"
#include "standby/source_tracker.h"
#include "stream/server/lost_ranges.h"

namespace kestrel::simulation {

/// A standby that copies from the sequencer replicas over a slow and failing link, and whose own
/// process, power and disk fail. It has its own random numbers and only reads the cluster, so it
/// changes no seed's run.
class SimulatedStandby {
 public:
  /// Some runs have no standby, and then the methods do nothing.
  explicit SimulatedStandby(SimulatedCluster& cluster);

  /// Ends the standby's faults, and requires it to reach `sequence`, which every replica has
  /// stored. No simulated time passes.
  void check_catches_up(Sequence sequence);
  /// Cuts the standby's power for good, and checks what a promotion would find.
  void stop_and_check_disk();

 private:
  struct Source {
    std::uint64_t nonce = 0;  // Of the replica's process.
    std::unique_ptr<standby::CopySource> server;
  };

  void schedule_request(Duration delay);
  /// Returns false if the disk fails.
  bool open_follower();
  Result<ByteBuffer> serve_request();
  void receive_reply(const Result<ByteBuffer>& reply, MonotonicTime send_time);
  void inject_fault();
  void lose_power();
  void check_disk();
  void check_events(EventSpan events) const;

  SimulatedCluster& cluster_;
  Environment& environment_;
  Random random_;
  bool is_running_;
  Duration max_link_delay_;
  std::uint64_t max_reply_size_;
  std::array<Host*, kReplicaCount> replicas_{};
  std::array<Source, kReplicaCount> sources_;
  MemoryDisk disk_;
  bool is_losing_power_ = false;  // The disk fails after a few more operations.
  bool is_disk_full_ = false;
  std::unique_ptr<standby::Follower> follower_;
  standby::SourceTracker tracker_;
  Sequence confirmed_sequence_{};  // The highest that any of its processes has reported.
  LostRanges omitted_ranges_;      // The replicas had trimmed or lost these events.
};

}  // namespace kestrel::simulation
