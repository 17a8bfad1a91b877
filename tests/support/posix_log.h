#pragma once

#include <gtest/gtest.h>

#include "replication/replicated_log.h"
#include "storage/posix_disk.h"
#include "support/recording_transport.h"

namespace kestrel::replication {

/// A log on real files, without the rest of a replica. Each entry's body repeats its index.
class PosixLog {
 public:
  PosixLog(const std::filesystem::path& directory, const ClusterConfig& config)
      : group_{{make_sequencer_node(), 1, config, genesis_, transport_, metrics_}},
        disk_{open_posix_disk(directory / "data", directory / "marker").value()} {
    EXPECT_TRUE(state_.load_file() && log.scan(nullptr) && log.finish_recovery());
  }

  void append_entry() {
    const std::uint64_t index = log.get_last_index() + 1;
    const LogContext context{.view = 1, .history_id = HistoryId{1}, .commit_index = index - 1};
    const std::vector<std::uint64_t> body(index % 50, index);
    while (!(index % 100 == 1 ? log.append_new_entry(kContextTag, {}, to_bytes(context), {})
                              : log.append_new_entry(0, {}, std::as_bytes(std::span{body}), {}))) {
      EXPECT_TRUE(log.sync_and_wait());
    }
    group_.active_time += 100us;
    log.poll();
  }

 private:
  Genesis genesis_;
  RecordingTransport transport_;
  Metrics metrics_;
  GroupContext group_;
  std::unique_ptr<Disk> disk_;
  Marker marker_{*disk_};
  DurableState state_{group_, *disk_, marker_};

 public:
  ReplicatedLog log{group_, *disk_, marker_, state_};
};

}  // namespace kestrel::replication
