#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "core/reference_data.h"
#include "migrate/old_log.h"
#include "replication/messages.h"

namespace kestrel::migrate {

inline constexpr const char* kStateFileName = "replica.state";
/// Of that file, from 0.4.0 on. No directory with it has anything of format 1.
inline constexpr std::uint32_t kMigratedStateVersion = 5;

/// The payload of versions 1 to 5 of replica.state. See replication::DurableState::Record.
struct StateRecord {
  std::uint64_t log_id = 0;
  std::uint64_t view = 0;
  std::uint64_t voter_view = 0;
  std::uint64_t last_view = 0;
  std::uint64_t last_index = 0;
  NodeId node_id;
  std::uint8_t generation = 0;
  replication::Integrity integrity = replication::Integrity::kEmpty;
  Flag has_diverged = false;
  std::uint8_t log_version = 0;
  std::uint64_t genesis_id = 0;  // Absent in version 1.
};

struct StateFile {
  std::uint32_t version = 0;
  StateRecord record;
};

/// Returns std::nullopt if the file is missing or corrupt.
[[nodiscard]] std::optional<StateFile> read_state_file(const std::filesystem::path& directory);

/// Returns whether the replica's data directory has a log, checkpoint or journal file of format 1.
[[nodiscard]] bool has_v1_data(const std::filesystem::path& directory);

/// The data directory of a stopped replica of 0.3.1 or earlier.
struct OldReplica {
  /// Reads the whole log. Fails if the directory is not of `genesis`.
  [[nodiscard]] static Result<OldReplica> open(const std::filesystem::path& directory,
                                               const Genesis& genesis);

  /// Returns what a start would tell an election. A marker of format 1 at `marker_path` proves that
  /// a crash was no power loss.
  [[nodiscard]] replication::Status assess_status(const std::filesystem::path& marker_path) const;

  std::filesystem::path directory;
  std::unique_ptr<DiskReader> disk;
  std::optional<StateRecord> record;
  bool has_v1_segments = false;
  OldLogEnd log_end;
};

}  // namespace kestrel::migrate
