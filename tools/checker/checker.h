#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "checker/check_result.h"
#include "checker/checker_config.h"
#include "checker/checker_shard.h"
#include "checker/log_router.h"
#include "core/result.h"

namespace kestrel::history {

/// Recomputes every account from what clients sent and received and from the committed logs, and
/// checks the promises. It is deterministic and starts no thread. Each shard and the router may be
/// fed by a thread of its own. The logs may lead or lag the clients by any amount.
class Checker {
 public:
  /// With a `reserve`, the shards' threads wait until end_deferral, or until it is exhausted.
  explicit Checker(CheckerConfig config, std::unique_ptr<BacklogReserve> reserve = nullptr);

  // Any thread may call these.
  [[nodiscard]] bool is_deferring() const { return deferral_.is_active(); }
  void end_deferral() { deferral_.has_ended = true; }

  /// Also writes all input to `directory`, for verify_history. Call before any input. Fails if
  /// `directory` already contains a history.
  [[nodiscard]] Result<> record_history(const std::filesystem::path& directory);

  [[nodiscard]] CheckerShard& get_shard(std::size_t index) { return *shards_.at(index); }
  [[nodiscard]] LogRouter& get_router() { return router_; }

  /// Publishes the router's batch and applies all batches. No other thread may use the checker.
  void drain_logs();

  /// Returns true if a client has seen something that the logs have yet to show. Scans all orders.
  /// No other thread may use the checker.
  [[nodiscard]] bool is_awaiting_logs() const;

  /// Runs the checks that need the whole history. Call once, after the logs have been fed to their
  /// committed end and all other threads have stopped. Fails only if recording failed.
  [[nodiscard]] Result<CheckResult> finish_checks();

 private:
  CheckerConfig config_;
  Deferral deferral_;
  LogRouter router_;
  std::vector<std::unique_ptr<CheckerShard>> shards_;
};

}  // namespace kestrel::history
