#pragma once

#include <filesystem>
#include <optional>

#include "config/deployment.h"

// A copy of the config that was last applied on this host. With it, nodes can be inspected and
// stopped after an edit has made the config invalid.

namespace kestrel {

struct UsableLayout {
  Deployment deployment;              // Without secrets.
  std::optional<Error> config_error;  // If set, `deployment` comes from the copy.
};

/// Writes the copy beside the config, so that its relative paths keep their meaning.
[[nodiscard]] Result<> save_applied_config(const Deployment& deployment);

/// Loads the config at `path`, or else its copy. Fails with the config's error if neither loads.
[[nodiscard]] Result<UsableLayout> load_usable_layout(const std::filesystem::path& path);

}  // namespace kestrel
