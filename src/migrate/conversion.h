#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "migrate/journal_conversion.h"
#include "migrate/old_replica.h"

namespace kestrel::migrate {

/// The state of one group in the current format: a checkpoint at the end of the most recent log
/// and, for the sequencer, every event that any replica has. It never writes to its sources.
class Conversion {
 public:
  /// `replicas` are not empty, and must outlive the conversion. Without
  /// `keeps_unconfirmed_entries`, the log ends after the entries that the files show to be
  /// committed.
  [[nodiscard]] static Result<Conversion> replay(NodeId group, const ClusterConfig& config,
                                                 const Genesis& genesis,
                                                 std::span<const OldReplica> replicas,
                                                 bool keeps_unconfirmed_entries);

  /// Fills the empty `directory`, except for its replica.state, and reads it back as a replica
  /// would. Returns the events that no source has.
  [[nodiscard]] Result<std::vector<SequenceRange>> write_directory(
      const std::filesystem::path& directory);

  [[nodiscard]] LogPosition get_position() const {
    return checkpoint_ ? checkpoint_->get_position() : LogPosition{};
  }

 private:
  Conversion(NodeId group, const ClusterConfig& config, const Genesis& genesis)
      : group_{group}, config_{config}, genesis_{genesis}, journal_{config, genesis} {}

  [[nodiscard]] Result<> replay_log(const OldReplica& replica, bool keeps_unconfirmed_entries);
  [[nodiscard]] Result<> verify_checkpoint(DiskReader& disk) const;

  NodeId group_;
  const ClusterConfig& config_;
  const Genesis& genesis_;
  JournalConversion journal_;
  std::optional<replication::CheckpointImage> checkpoint_;  // Not set for an empty log.
};

/// For recovery commands: the conversion of `replicas`, in a temporary directory.
class ConvertedCopy {
 public:
  [[nodiscard]] static Result<std::shared_ptr<ConvertedCopy>> create(
      NodeId group, const ClusterConfig& config, const Genesis& genesis,
      std::span<const OldReplica> replicas, bool keeps_unconfirmed_entries);

  ConvertedCopy() = default;
  ConvertedCopy(const ConvertedCopy&) = delete;
  ConvertedCopy& operator=(const ConvertedCopy&) = delete;
  ~ConvertedCopy();

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }

 private:
  std::filesystem::path directory_;
};

[[nodiscard]] const OldReplica& find_most_recent(std::span<const OldReplica> replicas);

}  // namespace kestrel::migrate
