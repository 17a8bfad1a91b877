#pragma once

#include <algorithm>
#include <array>
#include <memory>

#include "checker/log_router.h"
#include "config/deployment.h"
#include "replication/committed_log_reader.h"

namespace kestrel::history {

/// Whether each replica of a group has failed since the last record was read.
using ReplicaStatuses = std::array<Result<>, kReplicaCount>;

/// Any two replicas together have every committed record, so one may fail.
[[nodiscard]] inline Result<> check_replicas(const ReplicaStatuses& statuses) {
  const auto has_failed = [](const Result<>& status) { return !status; };
  return std::ranges::count_if(statuses, has_failed) > 1
             ? *std::ranges::find_if(statuses, has_failed)
             : Result<>{};
}

/// Returns whether LogRouter::on_engine_messages takes the command of `entry`.
[[nodiscard]] bool has_channel_messages(const LogEntry& entry);

/// Reads one committed log of a running cluster, from whichever replica has it.
class LogReader {
 public:
  virtual ~LogReader() = default;

  [[nodiscard]] virtual LogSource get_source() const = 0;

  /// Feeds a bounded number of records to `router`. Returns true if more may be ready.
  virtual bool poll_log(LogRouter& router, MonotonicTime now) = 0;

  /// Returns the last entry index or sequence that poll_log has fed to `router`.
  [[nodiscard]] virtual std::uint64_t get_position(const LogRouter& router) const = 0;

  /// Makes poll_log stop after the entry index or the sequence `position`. Only the readers of
  /// files on this host support it.
  void set_end_position(std::uint64_t position) { end_position_ = position; }

  /// Prevents the loss of the records that exist and have not been read. Called at intervals, also
  /// while poll_log is not.
  virtual void retain_records() {}

  /// Returns whether records are known to exist that have yet to arrive.
  [[nodiscard]] virtual bool is_fetching() const { return false; }

  /// Returns an error while the reader cannot determine whether more records exist, or cannot get
  /// them.
  [[nodiscard]] virtual Result<> check_health(MonotonicTime now) const = 0;

 protected:
  [[nodiscard]] std::uint64_t get_end_position() const { return end_position_; }

 private:
  std::uint64_t end_position_ = UINT64_MAX;
};

class StreamReader : public LogReader {
 public:
  [[nodiscard]] LogSource get_source() const final { return LogSource::kStream; }
  [[nodiscard]] std::uint64_t get_position(const LogRouter& router) const final {
    return to_underlying(router.get_stream_sequence());
  }

  /// Returns the newest sequence that any replica has. Call before the first poll_log.
  [[nodiscard]] virtual Result<Sequence> find_last_sequence() = 0;
  virtual void start_after(Sequence sequence) = 0;
};

// These need all replicas of the group on this host.
[[nodiscard]] std::unique_ptr<StreamReader> make_journal_stream_reader(const Deployment& deployment,
                                                                       std::uint8_t generation);
/// Starts at the current end of the log.
[[nodiscard]] Result<std::unique_ptr<LogReader>> open_engine_log_reader(
    const Deployment& deployment, EngineId engine_id);

[[nodiscard]] Result<std::unique_ptr<StreamReader>> open_network_stream_reader(
    const Deployment& deployment, const Genesis& genesis, AccountFilter accounts);
/// Starts at the current end of the log.
[[nodiscard]] Result<std::unique_ptr<LogReader>> open_network_engine_log_reader(
    const Deployment& deployment, EngineId engine_id, AccountFilter accounts);

}  // namespace kestrel::history
