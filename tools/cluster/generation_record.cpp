#include "cluster/generation_record.h"

#include <charconv>

#include "config/whole_file.h"
#include "core/directory.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

fs::path get_record_path(const Deployment& deployment) {
  const fs::path directory = (deployment.get_directory() / "").lexically_normal().parent_path();
  return directory.parent_path() / (deployment.shared_memory_prefix + ".generation");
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

Result<> record_generation(const Deployment& deployment, unsigned generation) {
  const std::optional<unsigned> recorded_generation =
      read_highest_generation(deployment).value_or(std::nullopt);
  if (recorded_generation >= generation) {
    return {};
  }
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
