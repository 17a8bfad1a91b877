#pragma once

#include <future>
#include <mutex>

#include "admin/admin_node.h"
#include "admin/audit/lost_requests.h"
#include "admin/queries/cluster_reader.h"
#include "admin/queries/day_index.h"
#include "admin/queries/firm_members.h"
#include "admin/queries/stream_end_cache.h"
#include "stream/reference_data.h"
#include "stream/trading_day.h"

namespace kestrel {
class EventLoop;
}

namespace kestrel::admin {

/// Passes a reply from the event loop to the HTTP thread that polls for it.
class PendingReply {
 public:
  void set_reply(const AdminReply& reply, std::span<const ImportFinding> findings = {}) {
    const std::lock_guard lock{mutex_};
    findings_.assign(findings.begin(), findings.end());
    reply_ = reply;
  }
  [[nodiscard]] std::optional<AdminReply> get_reply() {
    const std::lock_guard lock{mutex_};
    return reply_;
  }
  /// Valid once get_reply has returned one.
  [[nodiscard]] std::span<const ImportFinding> get_findings() const { return findings_; }

 private:
  std::mutex mutex_;
  std::vector<ImportFinding> findings_;
  std::optional<AdminReply> reply_;
};

/// Connects HTTP threads to the cluster. All methods are thread-safe.
class ClusterAccess {
 public:
  ClusterAccess(const Deployment& deployment, const Genesis& genesis, EventLoop& loop,
                AdminNode& node);

  /// The reader returns to a pool when the pointer is released.
  [[nodiscard]] ApiResult<std::shared_ptr<ClusterReader>> acquire_reader();

  /// Does not wait. The result gets the sequencer's final reply, or kUnavailable.
  [[nodiscard]] std::shared_ptr<PendingReply> submit_batch(const RequestKey& key,
                                                           std::span<const AdminRequest> batch,
                                                           std::string_view audit_row);
  /// For a preparatory request, which has no audit row. Returns the final reply, or kUnavailable.
  [[nodiscard]] AdminReply submit_and_wait(std::span<const AdminRequest> batch);
  void release_audit_rows(std::span<const AuditRowKey> keys);
  /// Does not wait. As AdminNode::request_action_time.
  [[nodiscard]] std::future<std::optional<LogTime>> request_action_time();
  /// As AdminNode::announce_urgent_action.
  void announce_urgent_action(OperatorId operator_id, const StreamEvent& subject);
  /// Says what a request without a final reply is waiting for.
  [[nodiscard]] ApiError describe_timeout(RequestId request_id);
  /// As AdminNode::find_unconfirmed_reply.
  [[nodiscard]] std::optional<AdminReply> find_unconfirmed_reply(RequestId request_id);

  /// Calls `visit` with reference data that reflects at least `min_sequence`. Returns the sequence
  /// at which it is exact.
  [[nodiscard]] ApiResult<Sequence> visit_reference_data(
      ClusterReader& reader, Sequence min_sequence,
      const std::function<void(const ReferenceData&)>& visit);

  /// Advances the reference data to that of any replica that has reached `min_sequence`.
  [[nodiscard]] ApiResult<> load_reference_data(ClusterReader& reader, Sequence min_sequence);

  /// Returns the day at `min_sequence` or a later one.
  [[nodiscard]] ApiResult<TradingDay> fetch_trading_day(ClusterReader& reader,
                                                        Sequence min_sequence);

  /// Has the config file's current hosts and nodes, so that added ones appear without a restart.
  /// The settings are those with which this node started.
  [[nodiscard]] std::shared_ptr<const Deployment> load_current_deployment();
  [[nodiscard]] const Deployment& get_initial_deployment() const { return initial_deployment_; }
  [[nodiscard]] const Genesis& get_genesis() const { return genesis_; }
  [[nodiscard]] RuleVersion get_rule_version() const { return node_.get_rule_version(); }
  [[nodiscard]] StreamEndCache& get_stream_end_cache() { return stream_end_cache_; }
  [[nodiscard]] LostRequests& get_lost_requests() { return lost_requests_; }
  [[nodiscard]] FirmDirectory& get_firm_directory() { return firm_directory_; }
  [[nodiscard]] DayIndex& get_day_index() { return day_index_; }

 private:
  const Deployment& initial_deployment_;
  const Genesis& genesis_;
  const std::uint64_t fingerprint_;
  EventLoop& loop_;
  AdminNode& node_;
  StreamEndCache stream_end_cache_;
  LostRequests lost_requests_{genesis_};
  FirmDirectory firm_directory_;
  DayIndex day_index_{genesis_};

  std::mutex deployment_mutex_;  // Guards the next three members.
  std::filesystem::file_time_type config_time_;
  std::shared_ptr<const Deployment> deployment_;
  std::vector<std::unique_ptr<ClusterReader>> idle_readers_;  // At most one for each HTTP thread.

  std::mutex reference_mutex_;  // Guards the next three members.
  ReferenceData reference_data_;
  TradingDay trading_day_{genesis_};
  Sequence reference_sequence_;
};

}  // namespace kestrel::admin
