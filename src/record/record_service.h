#pragma once

#include <bitset>
#include <condition_variable>
#include <thread>

#include "engine/engine_node.h"
#include "io/node_runtime.h"
#include "record/record_reader.h"

namespace kestrel::record {

/// An engine replica's order record: its HTTP routes, and a thread that archives, repairs and
/// limits it. Both run on the background CPUs at a low priority, and a query costs the event loop
/// one short task.
class RecordService {
 public:
  /// Call it before NodeRuntime::run. `node` uses `disk`.
  [[nodiscard]] static Result<std::unique_ptr<RecordService>> start(NodeRuntime& runtime,
                                                                    Disk& disk, EngineNode& node);

 private:
  RecordService(NodeRuntime& runtime, Disk& disk, EngineNode& node);

  void add_routes(HttpRouter& router);
  /// Fails unless the replica's files are usable.
  [[nodiscard]] Result<RecordStatus> fetch_status(bool should_confirm_leader = false);
  /// Returns whether calls have seen `synced_index` lag for kSyncStallTimeout. Call it on the event
  /// loop's thread.
  [[nodiscard]] bool detect_sync_stall(std::uint64_t synced_index);
  /// Waits briefly for the log's sync to reach `query.last_index`.
  [[nodiscard]] Result<std::uint64_t> wait_for_readable_index(const RecordQuery& query);
  [[nodiscard]] Result<std::string> serve_page(const ReceivedRequest& request, bool is_open_orders);
  [[nodiscard]] Result<std::string> serve_ranges();
  [[nodiscard]] Result<std::string> serve_archive(const ReceivedRequest& request);
  [[nodiscard]] Result<std::string> serve_manifest(const ReceivedRequest& request);
  [[nodiscard]] Result<RecordFiles> list_requested_archive(const ReceivedRequest& request);
  [[nodiscard]] Result<std::string> serve_file_list(const ReceivedRequest& request);
  [[nodiscard]] Result<std::string> serve_file_part(const ReceivedRequest& request);

  void run_maintenance(const std::stop_token& stop_token);
  [[nodiscard]] Result<> run_archive_job(ArchiveRequest job, const std::stop_token& stop_token);
  /// The stored coverage never decreases. It includes the job's only with `file_coverage`, which is
  /// that of the copied files. Those reach `last_index`.
  [[nodiscard]] Result<> store_pending_manifest(std::optional<ArchiveCoverage> file_coverage,
                                                std::uint64_t last_index);
  /// Enforces the record's limit during a copy. Returns whether the copy should stop.
  [[nodiscard]] bool poll_long_task(const std::stop_token& stop_token);
  void repair_from_peers(const std::stop_token& stop_token);

  NodeRuntime& runtime_;
  Disk& disk_;
  EngineNode& node_;
  Replica& replica_ = node_.get_replica();
  const std::shared_ptr<RecordStore> store_;  // Shared with the Disk, which outlives the service.
  Metric& filling_gauge_ = runtime_.get_context().metrics.add_gauge(
      "record_filling", "1 until the order record has first copied what only a peer has");
  bool has_filling_flag_ = false;
  std::bitset<kReplicaCount> copied_peers_;  // The replicas whose archives this process has copied.

  /// An applied index that was not yet synced, and when detect_sync_stall saw that.
  std::uint64_t unsynced_index_ = 0;
  MonotonicTime unsynced_time_;

  std::mutex reader_mutex_;
  RecordReader reader_{runtime_.get_context(), *store_};

  std::mutex job_mutex_;  // Guards the next three members.
  std::optional<ArchiveRequest> pending_job_;
  ByteBuffer pending_manifest_;  // Does not change while there is a `pending_job_`.
  std::map<ArchiveRequest, Result<>> job_results_;  // A failure is reported once.
  std::condition_variable_any job_condition_;
  std::jthread maintenance_thread_;
};

}  // namespace kestrel::record
