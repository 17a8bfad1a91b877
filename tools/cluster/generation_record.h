#pragma once

#include <optional>

#include "config/deployment.h"

// The highest generation that this host has installed, run or backed up. It is stored beside the
// cluster directory, because a restore replaces that directory and must not reuse its numbers.
// A host without a record knows nothing, so a missing record is safe and an outdated one is not.

namespace kestrel {

/// Returns std::nullopt if there is no record.
[[nodiscard]] Result<std::optional<unsigned>> read_highest_generation(const Deployment& deployment);

/// Durably raises the record to `generation`, or else removes it. Fails if a lower record stays.
[[nodiscard]] Result<> record_generation(const Deployment& deployment, unsigned generation);

}  // namespace kestrel
