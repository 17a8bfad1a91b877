#pragma once

#include <vector>

#include "cluster/profile.h"
#include "config/credentials.h"
#include "core/cluster_config.h"

namespace kestrel {

struct InitialData {
  Genesis genesis;
  std::vector<ClientCredential> credentials;  // In the order of genesis.logins.
};

/// Loads or generates accounts and instruments, then generates one login for each account. Test
/// accounts also get broker logins, which together cover each account once more.
[[nodiscard]] Result<InitialData> build_initial_data(const Profile& profile,
                                                     const ClusterOptions& options,
                                                     const SecretKey& password_key);

}  // namespace kestrel
