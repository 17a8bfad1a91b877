#pragma once

#include <optional>
#include <string>

#include "core/reference_data.h"
#include "io/http_client.h"

namespace kestrel {

inline constexpr const char* kStandbyProgressPath = "/internal/v1/standby-progress";

/// The generation that a standby's promotion has started.
struct Promotion {
  unsigned generation = 0;
  std::uint64_t genesis_id = 0;  // 0 until the promotion has derived its genesis.

  /// Returns whether a cluster of `genesis` is the site that this promotion has replaced.
  [[nodiscard]] bool supersedes(const Genesis& genesis) const {
    return generation >= genesis.generation && genesis_id != genesis.id;
  }
};

/// What a standby answers at kStandbyProgressPath.
struct StandbyProgress {
  std::string state;
  std::string error_message;  // Of its last attempt to follow, if that failed.
  std::uint64_t genesis_id = 0;
  Sequence synced_sequence{};
  std::optional<Duration> lag;  // Unknown until its process has been current once.
  std::optional<Promotion> promotion;

  /// Fails unless the standby copies the stream of `genesis`.
  [[nodiscard]] Result<> check_genesis(const Genesis& genesis) const;
  /// Fails unless its lag is at most `max_lag`.
  [[nodiscard]] Result<> check_lag(Duration max_lag) const;
};

[[nodiscard]] std::string format_standby_progress(const StandbyProgress& progress);

/// For one thread at a time.
class StandbyClient {
 public:
  /// Requires a config with a standby.
  StandbyClient(const Deployment& deployment, Duration timeout);

  [[nodiscard]] Result<StandbyProgress> fetch_progress();

 private:
  std::string url_;
  PersistentClient client_;
};

}  // namespace kestrel
