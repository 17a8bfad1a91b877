#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "admin/audit/audit_store.h"
#include "admin/cluster_access.h"
#include "io/http_router.h"

namespace kestrel::admin {

inline constexpr const char* kSizesPath = "/internal/v1/audit-sizes";
inline constexpr const char* kLinesPath = "/internal/v1/audit-lines";

/// Answers a GET of kLinesPath.
[[nodiscard]] HttpResponse serve_audit_lines(const AuditStore& store, const HttpRequest& request);

/// Appends to `store` what the running node `peer` has and it lacks.
[[nodiscard]] Result<> copy_audit_files(const Deployment& deployment, const NodeConfig& peer,
                                        AuditStore& store);
/// Reads every line that `peer` has. A corrupt one is an error, and makes `peer` start its repair.
[[nodiscard]] Result<> verify_audit_files(const Deployment& deployment, const NodeConfig& peer);

struct AuditRepairCounts {
  std::size_t repaired_count = 0;
  std::size_t failed_count = 0;
};
/// Reads every line of `store`, and replaces the corrupt or missing ones by those of `peers`.
AuditRepairCounts repair_audit_files(const Deployment& deployment,
                                     std::span<const NodeConfig* const> peers, AuditStore& store,
                                     const std::stop_token& stop_token);

/// Makes this node's audit records durable on its own disk and on its peers', independently, and
/// copies and repairs files from the other admin nodes. No caller waits for a disk.
class AuditMirror {
 public:
  struct Copies {
    int count = 0;              // Of this node and any peer, those that have synced it.
    std::string error_message;  // Of the others.
  };

  /// Sets `failure_gauge` while the local disk fails or stalls.
  AuditMirror(AuditStore& store, ClusterAccess& cluster, NodeId node_id, Metric& failure_gauge)
      : store_{store}, cluster_{cluster}, node_id_{node_id}, failure_gauge_{failure_gauge} {}
  AuditMirror(const AuditMirror&) = delete;
  AuditMirror& operator=(const AuditMirror&) = delete;
  /// Writes the records that are only in memory.
  ~AuditMirror();

  /// Adds the routes through which peers read and append.
  void add_routes(HttpRouter& router);
  /// First appends the records of an earlier release's spool. The destructor ends the threads.
  void start_threads();

  /// As AuditStore::append_record, and starts both copies. The checks take its result as `size`.
  std::uint64_t append_record(std::uint64_t number, Json record);
  /// Makes the sequencer drop the row of `key` once a disk has the record that was appended with
  /// the result `size`. Call it after sending the row.
  void release_row_when_synced(AuditRowKey key, std::uint64_t size);
  /// These return std::nullopt while a write is in progress, unless `has_timed_out`.
  [[nodiscard]] std::optional<Result<>> check_local_copy(std::uint64_t size, bool has_timed_out);
  [[nodiscard]] std::optional<Copies> check_copies(std::uint64_t size, bool has_timed_out);
  /// Fails if the last write failed, or if the current one has stalled.
  [[nodiscard]] Result<> check_local_disk();

  /// Copies what is missing. Returns the names of the peers for which that failed.
  std::vector<std::string> copy_from_peers();
  /// Likewise from the sequencer replicas that answer: the rows of kills.
  void copy_from_sequencers();
  /// Reads every file, and replaces corrupt lines with those of a peer.
  void repair_files(const std::stop_token& stop_token = {});

  [[nodiscard]] AuditStore& get_store() const { return store_; }

 private:
  /// The progress of one disk's copy of this process's file.
  struct Destination {
    std::uint64_t synced_size = 0;
    std::uint64_t attempted_size = 0;
    std::optional<Error> error;               // Of the last attempt.
    std::optional<MonotonicTime> start_time;  // Of the current attempt.

    [[nodiscard]] Result<> check_has_synced(std::uint64_t size, const char* name) const;
  };

  void keep_copy_current(Destination& destination, const std::function<Result<>()>& write_copy,
                         const std::stop_token& stop_token);
  [[nodiscard]] bool has_line_offsets() const {
    return cluster_.get_rule_version() >= RuleVersion::kRelease041;
  }
  void recover_spooled_records();
  void import_kill_records(std::vector<Json> records);
  /// Waits for the event loop, so the caller must not hold `mutex_`.
  void release_synced_rows();
  void poll_peers(const std::stop_token& stop_token);
  /// Requires `mutex_`.
  Result<> assess_local_disk();
  Result<> copy_to_peers();
  Result<> copy_to_peer(const Deployment& deployment, const NodeConfig& peer);
  [[nodiscard]] std::vector<const NodeConfig*> list_peers(const Deployment& deployment) const;

  AuditStore& store_;
  ClusterAccess& cluster_;
  const NodeId node_id_;
  std::atomic<bool> needs_repair_ = true;  // No call of repair_files has left every file intact.

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any condition_;
  Metric& failure_gauge_;
  std::uint64_t appended_size_ = 0;
  std::optional<std::uint64_t> spooled_size_;  // Covers the spool's records, while it has any.
  std::map<AuditRowKey, std::uint64_t> unreleased_sizes_;  // Each covers the record of its row.
  std::map<AuditRowKey, std::uint64_t> imported_sizes_;    // A stale replica keeps offering a row.
  Destination local_;
  Destination peer_;
  std::vector<std::jthread> threads_;  // Last, so that they end first.
};

}  // namespace kestrel::admin
