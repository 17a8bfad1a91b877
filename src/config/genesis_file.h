#pragma once

#include <cstdint>
#include <filesystem>

#include "core/reference_data.h"
#include "core/result.h"

namespace kestrel {

/// Reads a genesis file after checking its version and checksum.
[[nodiscard]] Result<Genesis> load_genesis(const std::filesystem::path& path);

/// Replaces the file atomically and durably, with mode 0600.
[[nodiscard]] Result<> write_genesis(const std::filesystem::path& path, const Genesis& genesis);

/// Hashes what all nodes must agree on: the generation, `engine_count`, the instrument map, and the
/// accounts and logins. Nodes with different fingerprints refuse each other.
[[nodiscard]] std::uint64_t compute_fingerprint(const Genesis& genesis, std::size_t engine_count);

}  // namespace kestrel
