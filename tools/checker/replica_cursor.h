#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "checker/log_reader.h"
#include "checker/retaining_disk_reader.h"
#include "config/deployment.h"

namespace kestrel::history {

/// Keeps a `Journal` open on one replica of a group, and changes replica when it stops growing. A
/// replica that was killed or lost its files looks idle, and one that was rebuilt has new files, so
/// each change reopens the journal.
template <typename Journal>
class ReplicaCursor {
 public:
  using OpenFunction = std::function<Result<Journal>(DiskReader&)>;

  ReplicaCursor(const Deployment& deployment, NodeId group, OpenFunction open_journal)
      : open_journal_{std::move(open_journal)} {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      disks_.emplace_back(deployment.find_node(get_replica(group, index))->data_directory);
    }
  }

  /// Repeats poll_journal until it fails. Returns true if it stopped at `max_count` instead.
  bool poll_records(MonotonicTime now, std::size_t max_count, auto&& read_record) {
    while (max_count > 0 && poll_journal(now, read_record)) {
      --max_count;
    }
    return max_count == 0;
  }

  /// Calls `read_record(journal)`, which returns a Result<bool> that is true if it read a record.
  bool poll_journal(MonotonicTime now, auto&& read_record) {
    const Result<bool> has_records =
        open_replica().and_then([&] { return read_record(*journal_); });
    if (has_records) {
      statuses_[replica_index_] = {};
    } else {
      statuses_[replica_index_] =
          make_error("cannot read {}: {}", disks_[replica_index_].get_directory().string(),
                     has_records.error().message);
    }
    if (has_records.value_or(false)) {
      statuses_ = {};
      idle_timeout_ = kMinIdleTimeout;
      deadline_ = now + idle_timeout_;
      return true;
    }
    if (!has_records || now >= deadline_) {
      select_next_replica();
      deadline_ = now + idle_timeout_;
      idle_timeout_ = std::min(2 * idle_timeout_, kMaxIdleTimeout);
    }
    return false;
  }

  /// Calls `visit_journal(journal)`, which returns a Result<>, for every replica.
  [[nodiscard]] Result<> visit_replicas(auto&& visit_journal) {
    for (std::size_t count = 0; count < kReplicaCount; ++count) {
      deadline_ = {};
      poll_journal(MonotonicTime{}, [&](Journal& journal) {
        return visit_journal(journal).map([] { return false; });
      });
    }
    return check_health();
  }

  /// Keeps every replica's log entries from `next_index` on readable.
  void retain_segments(std::uint64_t next_index) {
    for (RetainingDiskReader& disk : disks_) {
      disk.retain_segments(next_index);
    }
  }

  [[nodiscard]] Result<> check_health() const { return check_replicas(statuses_); }

 private:
  /// Reopening decodes up to a whole segment, so an ordinary delay of a write must not cause it.
  static constexpr Duration kMinIdleTimeout = 200ms;
  static constexpr Duration kMaxIdleTimeout = 400ms;

  Result<> open_replica() {
    if (journal_) {
      return {};
    }
    return open_journal_(disks_[replica_index_]).map([this](Journal&& journal) {
      journal_.emplace(std::move(journal));
    });
  }

  void select_next_replica() {
    journal_.reset();
    replica_index_ = (replica_index_ + 1) % kReplicaCount;
  }

  OpenFunction open_journal_;
  std::vector<RetainingDiskReader> disks_;  // Indexed by replica.
  ReplicaStatuses statuses_;
  std::size_t replica_index_ = 0;
  std::optional<Journal> journal_;
  Duration idle_timeout_ = kMinIdleTimeout;
  MonotonicTime deadline_;
};

}  // namespace kestrel::history
