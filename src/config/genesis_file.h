#pragma once

#include <cstdint>
#include <filesystem>

#include "config/deployment.h"
#include "core/reference_data.h"
#include "core/result.h"

namespace kestrel {

/// Reads a genesis file after checking its version and checksum. `engine_count` is the config's,
/// and may exceed the file's. A file of version 3 has none: it gets `engine_count`, and an id that
/// covers it, so stored state refuses any other count until upgrade_genesis has run.
[[nodiscard]] Result<Genesis> load_genesis(const std::filesystem::path& path,
                                           std::size_t engine_count);
[[nodiscard]] Result<Genesis> load_genesis(const Deployment& deployment);

/// Returns whether the file's header has a version that records the engine count.
[[nodiscard]] bool is_genesis_upgraded(const std::filesystem::path& path);

/// Rewrites a file of version 3, and keeps its id. Call it only once the cluster has run
/// with `deployment`, because it makes that engine count permanent.
[[nodiscard]] Result<> upgrade_genesis(const Deployment& deployment);

/// Replaces the file atomically and durably, with mode 0600. A hash replaces an `id` of 0.
[[nodiscard]] Result<> write_genesis(const std::filesystem::path& path, const Genesis& genesis);

/// Returns the id for a derived `genesis`. It covers the cluster's `identity_key`, without which
/// the genesis's password hashes are useless.
[[nodiscard]] std::uint64_t compute_genesis_id(const Genesis& genesis,
                                               const SecretKey& identity_key);

/// Returns whether the id of `genesis` covers another key than `identity_key`. The id of generation
/// 0, or of a file of 0.2.0 or earlier, covers none.
[[nodiscard]] bool is_foreign_genesis(const Genesis& genesis, const SecretKey& identity_key);

/// Hashes what all nodes must agree on: the generation, its first engine count, the instrument map,
/// and the accounts and logins. Nodes with different fingerprints refuse each other.
[[nodiscard]] std::uint64_t compute_fingerprint(const Genesis& genesis);

}  // namespace kestrel
