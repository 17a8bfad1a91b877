#pragma once

#include <memory>

#include "checker/log_router.h"
#include "config/deployment.h"

namespace kestrel::history {

/// Reads one committed log of a running cluster, from whichever replica has it.
class LogReader {
 public:
  virtual ~LogReader() = default;

  [[nodiscard]] virtual LogSource get_source() const = 0;

  /// Feeds a bounded number of records to `router`. Returns true if more may be ready.
  virtual bool poll_log(LogRouter& router, MonotonicTime now) = 0;

  /// Prevents the loss of the records that exist and have not been read. Called at intervals, also
  /// while poll_log is not.
  virtual void retain_records() {}

  /// Returns whether records are known to exist that have yet to arrive.
  [[nodiscard]] virtual bool is_fetching() const { return false; }

  /// Returns an error while the reader cannot determine whether more records exist, or cannot get
  /// them.
  [[nodiscard]] virtual Result<> check_health(MonotonicTime now) const = 0;
};

class StreamReader : public LogReader {
 public:
  [[nodiscard]] LogSource get_source() const final { return LogSource::kStream; }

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

}  // namespace kestrel::history
