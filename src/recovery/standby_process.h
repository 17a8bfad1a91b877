#pragma once

#include <filesystem>

#include "io/node_runtime.h"
#include "standby/messages.h"

// A standby's directory has the layout of a backup, without a manifest. See docs/sites.md.
// While a promotion has the lock of that directory, the standby releases that of its `sequencer`.

namespace kestrel {

inline constexpr const char* kPromotionName = "promoted";

/// Lets a standby copy the data directory of the sequencer replica of `runtime`.
[[nodiscard]] Result<> add_standby_route(NodeRuntime& runtime);

/// Returns the request for that route.
[[nodiscard]] HttpRequest make_http_request(const standby::CopyRequest& request);

/// Loads the config in `directory`, with the genesis and the secrets beside it, whatever paths the
/// config gives for those. Fails if it names no standby.
[[nodiscard]] Result<Deployment> load_standby_deployment(const std::filesystem::path& directory);

/// Follows the cluster until SIGTERM or SIGINT. After a promotion, it only reports that. After
/// a refused one, it follows again.
[[nodiscard]] Result<> run_standby(const std::filesystem::path& directory);

}  // namespace kestrel
