#include "recovery/generation_record.h"

#include <fcntl.h>

#include <charconv>

#include "config/whole_file.h"
#include "core/directory.h"
#include "core/file_descriptor.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

fs::path get_record_path(const Deployment& deployment) {
  const fs::path directory = (deployment.get_directory() / "").lexically_normal().parent_path();
  return directory.parent_path() / (deployment.shared_memory_prefix + ".generation");
}

fs::path get_marker_path(const Deployment& deployment, unsigned generation) {
  return fmt::format("/var/tmp/{}.generation-{}", deployment.shared_memory_prefix, generation);
}

/// Ignores errors, because a host without a writable /var/tmp must still be able to recover.
void create_marker(const fs::path& path) {
  const FileDescriptor file{
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kPublicFileMode)};
  if (file.get() >= 0) {
    std::ignore = sync_parent_directory(path);
  }
}

std::optional<unsigned> find_highest_marked_generation(const Deployment& deployment) {
  for (int generation = UINT8_MAX; generation >= 0; --generation) {
    if (std::error_code error; fs::exists(get_marker_path(deployment, generation), error)) {
      return generation;
    }
  }
  return std::nullopt;
}

}  // namespace

Result<std::optional<unsigned>> read_highest_generation(const Deployment& deployment) {
  const fs::path path = get_record_path(deployment);
  if (std::error_code error; !fs::exists(path, error) && !error) {
    return std::nullopt;
  }
  const auto text = read_whole_file(path);
  KESTREL_RETURN_IF_ERROR(text);
  std::uint8_t generation = 0;
  if (std::from_chars(text->data(), text->data() + text->size(), generation).ec != std::errc{}) {
    return make_error("{} does not hold a generation from 0 to 255", path.string());
  }
  return generation;
}

Result<> check_generation_is_known(const Deployment& deployment, unsigned source_generation,
                                   unsigned min_generation) {
  const auto recorded_generation = read_highest_generation(deployment);
  KESTREL_RETURN_IF_ERROR(recorded_generation);
  const std::optional<unsigned> marked_generation = find_highest_marked_generation(deployment);
  if (min_generation > 0 || (marked_generation && *recorded_generation == marked_generation)) {
    return {};
  }
  std::string problem = *recorded_generation ? "outdated" : "missing";
  if (*recorded_generation > marked_generation) {
    problem = fmt::format("unconfirmed without {}",
                          get_marker_path(deployment, **recorded_generation).string());
  }
  const unsigned known_generation = std::max(
      {source_generation, recorded_generation->value_or(0), marked_generation.value_or(0)});
  return make_error(
      "the generation record {} is {}; pass --generation {} if no restore or new generation has "
      "followed generation {} on any host, and otherwise a number above all of them",
      get_record_path(deployment).string(), problem, known_generation + 1, known_generation);
}

Result<> record_generation(const Deployment& deployment, unsigned generation) {
  const std::optional<unsigned> recorded_generation =
      read_highest_generation(deployment).value_or(std::nullopt);
  if (recorded_generation >= generation) {
    return {};  // A removed marker stays removed, because a later one may have gone with it.
  }
  create_marker(get_marker_path(deployment, generation));
  const fs::path path = get_record_path(deployment);
  const auto result = replace_whole_file(path, fmt::format("{}\n", generation), kPublicFileMode);
  if (result || !recorded_generation) {
    return {};
  }
  std::error_code error;
  fs::remove(path, error);
  if (error) {
    return make_error(
        "{}; write {} into that file or remove it, because a restore would repeat generation {}",
        result.error().message, generation, generation);
  }
  return sync_parent_directory(path);
}

}  // namespace kestrel
