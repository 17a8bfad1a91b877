#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "config/deployment.h"
#include "wire/archive_manifest.h"

namespace kestrel::record {

/// Returns the name of the directories that hold the record of `genesis`.
[[nodiscard]] std::string format_generation_name(const Genesis& genesis);

/// One engine's part of a generation's archive.
struct GenerationArchive {
  std::filesystem::path directory;
  ArchiveManifest manifest;
  Genesis replay_genesis;  // Has only what a replay needs besides a checkpoint.
};

/// Finds one engine's directories in the archive, which other clusters may share. Any thread may
/// call any method, and all block.
class ArchiveCatalog {
 public:
  struct Lookup {
    std::shared_ptr<const GenerationArchive> archive;
    std::string absence_cause;  // If `archive` is null.
  };

  /// `genesis` must outlive the calls of find_archive.
  ArchiveCatalog(const Deployment& deployment, NodeId node_id, const Genesis& genesis);

  /// Of the current generation.
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] std::filesystem::path get_directory(std::uint8_t generation,
                                                    std::uint64_t genesis_id) const;
  /// Durably replaces the manifest in `directory` by an encoded ArchiveManifest.
  [[nodiscard]] Result<> store_manifest(const std::filesystem::path& directory, Bytes manifest);
  /// An earlier generation's result stays valid for as long as the catalog exists.
  [[nodiscard]] Result<Lookup> find_archive(std::uint8_t generation);
  /// Returns the genesis id of each of the generation's directories that can be this cluster's,
  /// which only another cluster's manifest rules out.
  [[nodiscard]] Result<std::vector<std::uint64_t>> list_candidate_ids(
      std::uint8_t generation) const;

 private:
  /// Each returns std::nullopt unless `directory` is known to be of this cluster.
  [[nodiscard]] Result<std::optional<ArchiveManifest>> load_manifest(
      const std::filesystem::path& directory) const;
  [[nodiscard]] Result<std::optional<ArchiveManifest>> derive_manifest(
      const std::filesystem::path& directory) const;

  const Genesis& genesis_;
  const NodeId node_id_;
  const PasswordHash cluster_tag_;
  const std::filesystem::path genesis_path_;
  const std::filesystem::path root_;
  const std::filesystem::path directory_;
  std::mutex mutex_;  // Guards the next two members.
  std::map<std::uint8_t, std::shared_ptr<const GenerationArchive>> archives_;
  std::vector<std::shared_ptr<const GenerationArchive>>
      replaced_archives_;  // Replays refer to them.
};

}  // namespace kestrel::record
