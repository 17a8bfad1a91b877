#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/reference_data.h"
#include "io/http_client.h"

namespace kestrel {

inline constexpr const char* kStandbyProgressPath = "/internal/v1/standby-progress";
/// A query parameter of that path: an action waits, so the standby copies the audit record at once.
inline constexpr const char* kAwaitedParameter = "awaited";

/// The generation that a standby's promotion has started.
struct Promotion {
  unsigned generation = 0;
  std::uint64_t genesis_id = 0;  // 0 if a promotion of 0.4.0 has failed before it derived one.

  /// Returns whether a cluster of `genesis` is the site that this promotion has replaced.
  [[nodiscard]] bool supersedes(const Genesis& genesis) const {
    return generation >= genesis.generation && genesis_id != genesis.id;
  }
};

/// The parts of a config and its secrets that can change within a generation. The log has neither,
/// so a promotion uses the standby's own files.
struct FileSummary {
  std::size_t engine_count = 0;
  std::vector<std::string> password_key_fingerprints;  // The first is that of the key in use.
  std::string secrets_fingerprint;

  /// Fails if a cluster with these files would lose an action of one with `cluster_files`. Files
  /// that are one step of a rotation apart pass.
  [[nodiscard]] Result<> check_supports(const FileSummary& cluster_files) const;
  /// Also fails for any other difference in the secrets, such as a token that was retired.
  [[nodiscard]] Result<> check_is_current(const FileSummary& cluster_files) const;
};

[[nodiscard]] FileSummary summarize_files(const Deployment& deployment);

/// Returns a hash of the config file's bytes.
[[nodiscard]] Result<std::string> compute_config_fingerprint(const Deployment& deployment);

/// What a standby answers at kStandbyProgressPath.
struct StandbyProgress {
  std::string state;
  std::string error_message;  // Of its last attempt to follow, if that failed.
  std::uint64_t genesis_id = 0;
  Sequence synced_sequence{};
  std::optional<Duration> lag;  // Unknown until its process has been current once.
  std::optional<Promotion> promotion;
  FileSummary files;
  std::map<std::string, std::uint64_t> audit_file_sizes;  // Synced bytes, by file name.
  std::string config_fingerprint;                         // Empty for a standby of 0.4.0.

  /// Fails unless the standby copies the stream of `genesis`.
  [[nodiscard]] Result<> check_genesis(const Genesis& genesis) const;
  /// Fails if it has started with another config than the file of `deployment`.
  [[nodiscard]] Result<> check_config(const Deployment& deployment) const;
  /// Fails unless its lag is at most `max_lag`.
  [[nodiscard]] Result<> check_lag(Duration max_lag) const;
};

[[nodiscard]] std::string format_standby_progress(const StandbyProgress& progress);

/// For one thread at a time.
class StandbyClient {
 public:
  /// Requires a config with a standby.
  StandbyClient(const Deployment& deployment, Duration timeout);

  [[nodiscard]] Result<StandbyProgress> fetch_progress(bool is_awaited = false);

 private:
  std::string url_;
  PersistentClient client_;
};

}  // namespace kestrel
