#include "migrate/installation.h"

#include <vector>

#include "config/whole_file.h"
#include "core/directory.h"
#include "migrate/old_replica.h"

namespace kestrel::migrate {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStagingName = "migration.new";
constexpr const char* kVerifiedName = "migration.verified";
constexpr const char* kInstallingName = "migration.installing";
/// A copy of the old replica.state, which every start and stop of a replica rewrites.
constexpr const char* kSourceStateName = "source.state";

Result<> sync_directory(const fs::path& directory) {
  return sync_parent_directory(directory / "entry");
}

Result<> rename_subdirectory(const fs::path& directory, const char* name, const char* new_name) {
  fs::rename(directory / name, directory / new_name);
  return sync_directory(directory);
}

/// Leaves the subdirectories of `source`.
Result<> move_files(const fs::path& source, const fs::path& destination) {
  KESTREL_RETURN_IF_ERROR(create_durable_directories(destination));
  for (const fs::path& path : std::vector<fs::path>{fs::directory_iterator{source}, {}}) {
    if (!fs::is_directory(path)) {
      fs::rename(path, destination / path.filename());
    }
  }
  return sync_directory(destination).and_then([&] { return sync_directory(source); });
}

/// The old release can still start on a directory in step 1, or at the start of step 2.
Result<> check_source_is_unchanged(const fs::path& directory) {
  const auto state = read_whole_file(directory / kStateFileName);
  for (const char* name : {kStagingName, kVerifiedName}) {
    if (state && fs::exists(directory / name) &&
        *state != read_whole_file(directory / name / kSourceStateName).value_or("")) {
      return make_error(
          "a replica has run in {} since the migration was interrupted; move each directory of its "
          "group aside that lacks replica.state or has a subdirectory {}, remove the "
          "subdirectories "
          "migration.* of the others, and repeat the migration",
          directory.string(), kOriginalsName);
    }
  }
  return {};
}

}  // namespace

bool is_being_installed(const fs::path& directory) {
  std::error_code ignored_error;
  return fs::exists(directory / kVerifiedName, ignored_error) ||
         fs::exists(directory / kInstallingName, ignored_error);
}

Result<fs::path> create_staging_directory(const fs::path& directory) {
  fs::path path = directory / kStagingName;
  fs::remove_all(path);
  KESTREL_RETURN_IF_ERROR(create_durable_directories(path));
  KESTREL_RETURN_IF_ERROR(replace_whole_file(
      path / kSourceStateName, read_whole_file(directory / kStateFileName).value_or(""),
      kPrivateFileMode));
  return path;
}

Result<> install_staged_files(std::span<const fs::path> directories) {
  for (const fs::path& directory : directories) {
    KESTREL_RETURN_IF_ERROR(check_source_is_unchanged(directory));
    KESTREL_RETURN_IF_ERROR(sync_directory(directory));  // An interrupted step may not have.
  }
  for (const fs::path& directory : directories) {
    if (fs::exists(directory / kStagingName)) {
      KESTREL_RETURN_IF_ERROR(rename_subdirectory(directory, kStagingName, kVerifiedName));
    }
  }
  for (const fs::path& directory : directories) {
    if (fs::exists(directory / kVerifiedName)) {
      KESTREL_RETURN_IF_ERROR(move_files(directory, directory / kOriginalsName));
      KESTREL_RETURN_IF_ERROR(rename_subdirectory(directory, kVerifiedName, kInstallingName));
    }
    if (fs::exists(directory / kInstallingName)) {
      fs::remove(directory / kInstallingName / kSourceStateName);
      KESTREL_RETURN_IF_ERROR(move_files(directory / kInstallingName, directory));
      fs::remove(directory / kInstallingName);
      KESTREL_RETURN_IF_ERROR(sync_directory(directory));
    }
  }
  return {};
}

}  // namespace kestrel::migrate
