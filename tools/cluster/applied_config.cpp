#include "cluster/applied_config.h"

#include "config/whole_file.h"

namespace kestrel {
namespace {

std::filesystem::path get_copy_path(std::filesystem::path config_path) {
  return config_path += ".applied";
}

}  // namespace

Result<> save_applied_config(const Deployment& deployment) {
  const auto text = read_whole_file(deployment.config_path);
  KESTREL_RETURN_IF_ERROR(text);
  const std::filesystem::path path = get_copy_path(deployment.config_path);
  if (read_whole_file(path).value_or("") == *text) {
    return {};
  }
  return replace_whole_file(path, *text, kPublicFileMode);
}

Result<UsableLayout> load_usable_layout(const std::filesystem::path& path) {
  auto deployment = load_layout(path);
  if (deployment) {
    return UsableLayout{std::move(*deployment)};
  }
  if (auto copy = load_layout(get_copy_path(resolve_config_path(path)))) {
    return UsableLayout{std::move(*copy), deployment.error()};
  }
  return tl::unexpected{deployment.error()};
}

}  // namespace kestrel
