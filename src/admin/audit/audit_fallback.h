#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "admin/cluster_access.h"
#include "admin/event_json.h"
#include "io/http_router.h"

// A kill needs no admin disk, but it is confirmed only once two sequencer replicas have synced it.
// Their disks therefore take the records that no admin disk does. Each replica appends them to an
// audit file of its own, outside the replicated state, which the admin nodes copy like a peer's.

namespace kestrel::admin {

/// Returns where a sequencer replica keeps those files. It exists only after the first record.
[[nodiscard]] std::filesystem::path get_fallback_directory(
    const std::filesystem::path& data_directory);

/// For a sequencer replica. `file_name` is unique to its process.
void add_fallback_routes(HttpRouter& router, const std::filesystem::path& data_directory,
                         std::string file_name);

/// Sends records to every sequencer replica until it has stored them. Thread-safe, and no call
/// waits for a replica.
class FallbackSender {
 public:
  explicit FallbackSender(ClusterAccess& cluster) : cluster_{cluster} {}

  /// The destructor ends them.
  void start_threads();
  /// `record` has an "attempt", so its copies are listed once. Returns a number from 1.
  std::uint64_t send_record(const Json& record);
  /// Returns whether any replica has synced the record with that `record_number`.
  [[nodiscard]] bool is_stored(std::uint64_t record_number);

 private:
  void send_queued_records(std::uint8_t replica_index, const std::stop_token& stop_token);

  ClusterAccess& cluster_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any condition_;
  std::uint64_t record_count_ = 0;
  std::array<std::deque<std::string>, kReplicaCount> queues_;  // The newest records, by replica.
  std::vector<std::jthread> threads_;                          // Last, so that they end first.
};

}  // namespace kestrel::admin
