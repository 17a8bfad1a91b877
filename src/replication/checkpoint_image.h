#pragma once

#include <optional>
#include <span>
#include <vector>

#include "replication/log_entry.h"
#include "storage/checkpoint_store.h"

namespace kestrel::replication {

inline constexpr const char* kStateCheckpointName = "state";
/// Since version 3, a service's state consists of sections.
inline constexpr VersionRange kCheckpointVersions{2, 3};

/// A checkpoint in memory, shared with the thread that stores it and with transfers to backups.
/// Equal states have equal bytes on all replicas.
struct CheckpointImage {
  /// Starts a checkpoint of the state after `cursor`. The result of save_state follows.
  /// `view_starts` holds the first entry of each view.
  static void write_header(CheckpointWriter& writer, LogCursor cursor,
                           std::span<const LogPosition> view_starts);

  [[nodiscard]] LogCursor get_cursor() const { return load_value<LogCursor>(bytes); }
  [[nodiscard]] LogPosition get_position() const { return get_cursor().get_position(); }
  [[nodiscard]] std::vector<LogPosition> get_view_starts() const;
  [[nodiscard]] Bytes get_state() const;
  /// Fails if the image needs a newer release.
  [[nodiscard]] Result<> check_support(const StateMachine& state_machine) const;
  /// Requires check_support.
  void load_into(StateMachine& state_machine) const;

  ByteBuffer bytes;
  std::uint64_t hash = 0;  // Written by the thread that stores it.
};

}  // namespace kestrel::replication
