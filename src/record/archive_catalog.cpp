#include "record/archive_catalog.h"

#include <cstdlib>

#include "config/genesis_file.h"
#include "config/whole_file.h"
#include "core/directory.h"
#include "core/password.h"
#include "storage/checksummed_file.h"
#include "storage/posix_disk.h"

namespace kestrel::record {
namespace {

namespace fs = std::filesystem;

// The file's payload is the cluster's tag, and then an ArchiveManifest.
constexpr const char* kManifestName = "manifest";
constexpr std::uint32_t kManifestVersion = 1;

std::string format_generation_prefix(std::uint8_t generation) {
  return fmt::format("generation-{}-", generation);
}

std::string format_engine_name(unsigned index) { return fmt::format("engine-{}", index); }

/// A missing `directory` has no entries.
Result<std::vector<fs::path>> list_entries(const fs::path& directory, std::string_view prefix) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry{directory, error}, end; entry != end; entry.increment(error)) {
    if (entry->path().filename().native().starts_with(prefix)) {
      paths.push_back(entry->path());
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error("cannot list {}: {}", directory.native(), error.message());
  }
  return paths;
}

Result<ChecksummedFile> read_manifest_file(const fs::path& directory) {
  if (std::error_code error; !fs::exists(directory, error) && !error) {
    return ChecksummedFile{FileStatus::kMissing};
  }
  return open_posix_disk_reader(directory).and_then([](const auto& disk) {
    return read_checksummed_file(*disk, kManifestName, kManifestVersion);
  });
}

}  // namespace

std::string format_generation_name(const Genesis& genesis) {
  return fmt::format("{}{:016x}", format_generation_prefix(genesis.generation), genesis.id);
}

// No login has an empty username, so the tag is no login's password hash.
ArchiveCatalog::ArchiveCatalog(const Deployment& deployment, NodeId node_id, const Genesis& genesis)
    : genesis_{genesis},
      node_id_{node_id},
      cluster_tag_{
          hash_password(deployment.get_identity_key(), {}, *pad_text<Password>("archive"))},
      genesis_path_{deployment.genesis_path},
      root_{deployment.record.archive_directory},
      directory_{get_directory(genesis.generation, genesis.id)} {}

fs::path ArchiveCatalog::get_directory(std::uint8_t generation, std::uint64_t genesis_id) const {
  return root_ / format_generation_name({.generation = generation, .id = genesis_id}) /
         format_engine_name(node_id_.index);
}

Result<> ArchiveCatalog::store_manifest(const fs::path& directory, Bytes manifest) {
  ByteBuffer payload;
  append_value(payload, cluster_tag_);
  append_bytes(payload, manifest);
  const ByteBuffer content = encode_checksummed_file(kManifestVersion, payload);
  KESTREL_RETURN_IF_ERROR(create_durable_directories(directory));
  KESTREL_RETURN_IF_ERROR(replace_whole_file(
      directory / kManifestName, {reinterpret_cast<const char*>(content.data()), content.size()},
      kPrivateFileMode));
  const ArchiveManifest decoded = ArchiveManifest::decode(manifest);
  const std::scoped_lock lock{mutex_};
  for (auto& [generation, archive] : archives_) {
    if (archive->directory == directory) {
      replaced_archives_.push_back(archive);
      archive = std::make_shared<GenerationArchive>(directory, decoded, archive->replay_genesis);
    }
  }
  return {};
}

Result<ArchiveCatalog::Lookup> ArchiveCatalog::find_archive(std::uint8_t generation) {
  const std::scoped_lock lock{mutex_};
  if (const auto entry = archives_.find(generation); entry != archives_.end()) {
    return Lookup{entry->second};
  }
  const auto directories = list_entries(root_, format_generation_prefix(generation));
  KESTREL_RETURN_IF_ERROR(directories);
  std::vector<GenerationArchive> archives;
  for (const fs::path& directory : *directories) {
    const fs::path engine_directory = directory / format_engine_name(node_id_.index);
    auto manifest = load_manifest(engine_directory);
    if (manifest && !*manifest) {
      manifest = derive_manifest(directory);
    }
    KESTREL_RETURN_IF_ERROR(manifest);
    if (*manifest) {
      archives.push_back(
          {engine_directory,
           **manifest,
           {.generation = generation, .instruments = (*manifest)->first_instruments}});
    }
  }
  if (archives.size() == 1) {
    const auto archive = std::make_shared<GenerationArchive>(std::move(archives.front()));
    return Lookup{generation == genesis_.generation ? archive : archives_[generation] = archive};
  }
  std::string cause = fmt::format("{} has {} archives of this cluster's generation {}",
                                  root_.native(), archives.size(), generation);
  if (archives.empty() && !directories->empty()) {
    cause += fmt::format(
        "; if 0.4.0 wrote one, copy that generation's genesis to {}.generation-{} on each engine's "
        "host",
        genesis_path_.native(), generation);
  }
  return Lookup{.absence_cause = std::move(cause)};
}

Result<std::vector<std::uint64_t>> ArchiveCatalog::list_candidate_ids(
    std::uint8_t generation) const {
  const std::string prefix = format_generation_prefix(generation);
  const auto directories = list_entries(root_, prefix);
  KESTREL_RETURN_IF_ERROR(directories);
  std::vector<std::uint64_t> genesis_ids;
  for (const fs::path& directory : *directories) {
    const std::uint64_t id =
        std::strtoull(directory.filename().c_str() + prefix.size(), nullptr, 16);
    const auto file = read_manifest_file(get_directory(generation, id));
    KESTREL_RETURN_IF_ERROR(file);
    Bytes payload = file->payload;
    if (file->status != FileStatus::kValid ||
        consume_value<PasswordHash>(payload) == cluster_tag_) {
      genesis_ids.push_back(id);
    }
  }
  return genesis_ids;
}

Result<std::optional<ArchiveManifest>> ArchiveCatalog::load_manifest(
    const fs::path& directory) const {
  const auto file = read_manifest_file(directory);
  KESTREL_RETURN_IF_ERROR(file);
  Bytes payload = file->payload;
  if (consume_value<PasswordHash>(payload) != cluster_tag_) {
    return std::nullopt;
  }
  return ArchiveManifest::decode(payload);
}

/// An archive of 0.4.0 has no manifest. A new generation keeps the earlier genesis files, and the
/// generation's successor has the instruments and engines that it added, unless they are void.
Result<std::optional<ArchiveManifest>> ArchiveCatalog::derive_manifest(
    const fs::path& directory) const {
  const auto paths =
      list_entries(genesis_path_.parent_path(), genesis_path_.filename().native() + ".generation-");
  KESTREL_RETURN_IF_ERROR(paths);
  std::vector<Genesis> geneses{genesis_};
  for (const fs::path& path : *paths) {
    // An unusable file leaves the archive or some of its instruments unknown, which is refused.
    if (auto genesis = load_genesis(path, kMaxEngineCount)) {
      geneses.push_back(std::move(*genesis));
    }
  }
  const auto first =
      std::ranges::find(geneses, directory.filename().native(), format_generation_name);
  if (first == geneses.end()) {
    return std::nullopt;
  }
  auto last = std::ranges::find_if(geneses, [&](const Genesis& genesis) {
    return is_parent_generation(genesis, first->generation);
  });
  last = last == geneses.end() ? first : last;
  const auto engine_directories = list_entries(directory, "engine-");
  KESTREL_RETURN_IF_ERROR(engine_directories);
  std::uint8_t engine_count = last->engine_count;
  for (std::uint8_t index = engine_count; index < kMaxEngineCount; ++index) {
    if (std::ranges::count(*engine_directories, directory / format_engine_name(index)) > 0) {
      engine_count = index + 1;
    }
  }
  return ArchiveManifest::create(*first, last->instruments, engine_count);
}

}  // namespace kestrel::record
