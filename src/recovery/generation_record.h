#pragma once

#include <optional>

#include "config/deployment.h"

// The highest generation that this host has installed, run or backed up. It is stored beside the
// cluster directory, because a restore replaces that directory and must not reuse its numbers.
// A host without a record knows nothing, so a missing record is safe and an outdated one is not.
// A generation in another parent directory outdates the record too. To show that, each generation
// leaves an empty marker in /var/tmp. Any user can create one, so a marker only invalidates a
// record, and never selects a generation. A record without its own marker is invalid too: a later
// marker may have been removed with it, or /var/tmp may be read-only or private.

namespace kestrel {

/// Returns std::nullopt if there is no record.
[[nodiscard]] Result<std::optional<unsigned>> read_highest_generation(const Deployment& deployment);

/// Fails if `min_generation` is 0 and the record is missing or invalid, because neither a backup
/// nor a data directory shows which generations have followed its `source_generation`.
[[nodiscard]] Result<> check_generation_is_known(const Deployment& deployment,
                                                 unsigned source_generation,
                                                 unsigned min_generation);

/// Durably raises the record to `generation`, or else removes it. Fails if a lower record stays.
[[nodiscard]] Result<> record_generation(const Deployment& deployment, unsigned generation);

}  // namespace kestrel
