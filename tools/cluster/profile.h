#pragma once

#include <cstddef>
#include <string_view>

#include "cluster/cluster_options.h"
#include "core/result.h"

namespace kestrel {

/// The size of a cluster.
struct Profile {
  std::string_view name;
  std::size_t gateway_count = 0;
  std::size_t engine_count = 0;
  std::size_t account_count = 0;
  std::size_t instrument_count = 0;
  bool is_polling = false;  // Order-path nodes poll on assigned CPUs if the host has enough.
  std::size_t account_service_count = 2;
  std::size_t admin_count = 2;  // The kill switch and the audit record survive the loss of one.
};

/// Returns the profile that `options` names, with its overrides of the counts applied.
[[nodiscard]] Result<Profile> resolve_profile(const ClusterOptions& options);

}  // namespace kestrel
