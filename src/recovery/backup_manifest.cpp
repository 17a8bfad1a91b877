#include "recovery/backup_manifest.h"

#include <xxhash.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <vector>

#include "config/credentials.h"
#include "config/deployment_file.h"
#include "config/whole_file.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr int kBackupVersion = 2;
constexpr std::string_view kConfigMark = "# Part of a backup, whose files manifest.json lists.\n";

Result<std::string> compute_file_hash(const fs::path& path) {
  const auto stream = open_stream(path, "re");
  KESTREL_RETURN_IF_ERROR(stream);
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state{XXH3_createState(),
                                                                       &XXH3_freeState};
  XXH3_64bits_reset(state.get());
  std::vector<char> buffer(1 << 20);
  while (std::feof(stream->get()) == 0) {
    const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), stream->get());
    if (std::ferror(stream->get()) != 0) {
      return make_errno_error("cannot read {}", path.string());
    }
    XXH3_64bits_update(state.get(), buffer.data(), size);
  }
  return fmt::format("{:016x}", XXH3_64bits_digest(state.get()));
}

Result<Sequence> verify_files(const fs::path& directory, const nlohmann::json& manifest) {
  if (manifest.at("version") != kBackupVersion) {
    return make_error("{} has version {}, but this program reads version {}", kManifestName,
                      manifest.at("version").dump(), kBackupVersion);
  }
  for (const auto& [name, expected_hash] : manifest.at("xxh3").items()) {
    // Operators may delete that file once its passwords are distributed.
    if (name == kCredentialsFileName && !fs::exists(directory / name)) {
      continue;
    }
    const auto hash = compute_file_hash(directory / name);
    KESTREL_RETURN_IF_ERROR(hash);
    if (*hash != expected_hash.get<std::string>()) {
      return make_error("{} has changed since the backup", (directory / name).string());
    }
  }
  return Sequence{manifest.at("last_sequence").get<std::uint64_t>()};
}

}  // namespace

Result<> write_manifest(const fs::path& backup_directory, Sequence last_sequence) {
  nlohmann::json hashes;
  for (const auto& entry : fs::recursive_directory_iterator{backup_directory}) {
    if (entry.is_regular_file()) {
      const auto hash = compute_file_hash(entry);
      KESTREL_RETURN_IF_ERROR(hash);
      hashes[entry.path().lexically_relative(backup_directory)] = *hash;
    }
  }
  const nlohmann::json manifest{{"version", kBackupVersion},
                                {"last_sequence", to_underlying(last_sequence)},
                                {"xxh3", hashes}};
  return replace_whole_file(backup_directory / kManifestName, manifest.dump(1), kPublicFileMode);
}

Result<> write_marked_config(const fs::path& config_path, const fs::path& backup_directory) {
  return read_whole_file(config_path).and_then([&](const std::string& text) {
    return replace_whole_file(backup_directory / kConfigFileName, std::string{kConfigMark} + text,
                              kPublicFileMode);
  });
}

Result<std::optional<Sequence>> verify_manifest(const fs::path& backup_directory) {
  const auto config = read_whole_file(backup_directory / kConfigFileName);
  KESTREL_RETURN_IF_ERROR(config);
  if (!config->starts_with(kConfigMark) && !fs::exists(backup_directory / kManifestName)) {
    return std::nullopt;
  }
  const auto text = read_whole_file(backup_directory / kManifestName);
  KESTREL_RETURN_IF_ERROR(text);
  try {
    return verify_files(backup_directory, nlohmann::json::parse(*text));
  } catch (const nlohmann::json::exception& error) {
    return make_error("{} is corrupt: {}", kManifestName, error.what());
  }
}

Result<std::string> read_original_config(const fs::path& backup_directory) {
  return read_whole_file(backup_directory / kConfigFileName).map([](const std::string& text) {
    return text.substr(text.starts_with(kConfigMark) ? kConfigMark.size() : 0);
  });
}

}  // namespace kestrel
