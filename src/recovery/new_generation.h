#pragma once

#include "cluster/local_cluster.h"
#include "recovery/journal_carryover.h"

namespace kestrel {

// Entries of a backup directory.
inline constexpr const char* kBackupSequencerName = "sequencer";
inline constexpr const char* kBackupAuditName = "audit";
inline constexpr const char* kSecretsName = "secrets.toml";
inline constexpr const char* kGenesisName = "genesis.bin";

struct GenerationSources {
  std::vector<std::filesystem::path> sequencer_directories;  // If empty, all three replicas'.
  std::vector<std::filesystem::path> audit_directories;
  unsigned min_generation = 0;
  /// The only sequencer directory is a backup's, whose whole log counts. It can lack later kills,
  /// limits and revocations, so the generation starts with a market halt that holds credentials.
  bool is_backup = false;
};

/// Derives a generation above every one that this host has run. Fails if any node of the cluster is
/// running. Changes nothing. A backup that is the only source may precede `genesis`.
[[nodiscard]] Result<SurvivingState> plan_generation(const LocalCluster& cluster,
                                                     const Genesis& genesis,
                                                     GenerationSources sources);

/// Returns a warning for each of `state.unidentified_sequences`.
[[nodiscard]] std::vector<std::string> describe_unidentified_actions(const SurvivingState& state);

/// Writes the surviving trade journals for this host's sequencer replicas, and returns the first
/// one's directory. No node uses them before install_generation.
[[nodiscard]] Result<std::filesystem::path> stage_generation(const LocalCluster& cluster,
                                                             const SurvivingState& state,
                                                             JournalTransfer transfer);

/// Stages and installs it. The replicas of other hosts copy the journals once they run.
[[nodiscard]] Result<> start_generation(const LocalCluster& cluster, const SurvivingState& state);

/// Archives the current genesis and this host's data directories, and installs `next_genesis`.
/// No old data is deleted. If it is interrupted, no node can start until it has been repeated.
[[nodiscard]] Result<> install_generation(const LocalCluster& cluster, const Genesis& next_genesis);

/// Returns whether this host has installed `generation`, and no sequencer replica here has run
/// since.
[[nodiscard]] bool is_awaiting_first_start(const LocalCluster& cluster, unsigned generation);

/// Tells an operator who repeats a completed installation how to continue.
[[nodiscard]] std::string describe_installed_generation(const std::filesystem::path& genesis_path,
                                                        unsigned generation);

/// Returns the entries of `directory` that are no directories, or none if it is missing.
[[nodiscard]] std::vector<std::filesystem::path> list_data_files(
    const std::filesystem::path& directory);

/// Returns `path` with the suffix ".generation-N".
[[nodiscard]] std::filesystem::path get_archive_path(const std::filesystem::path& path,
                                                     unsigned generation);

}  // namespace kestrel
