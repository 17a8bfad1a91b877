#include "cluster/generation_record.h"

#include <charconv>

#include "config/whole_file.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

fs::path get_record_path(const Deployment& deployment) {
  const fs::path directory = (deployment.get_directory() / "").lexically_normal().parent_path();
  return directory.parent_path() / (deployment.shared_memory_prefix + ".generation");
}

}  // namespace

Result<unsigned> read_highest_generation(const Deployment& deployment) {
  const fs::path path = get_record_path(deployment);
  if (std::error_code error; !fs::exists(path, error) && !error) {
    return 0;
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
  if (read_highest_generation(deployment).value_or(0) >= generation) {
    return {};
  }
  return replace_whole_file(get_record_path(deployment), fmt::format("{}\n", generation),
                            kPublicFileMode);
}

}  // namespace kestrel
