#pragma once

#include "config/deployment.h"

// The highest generation that a sequencer replica has run on this host. It is stored beside the
// cluster directory, because a restore replaces that directory and must not reuse its numbers.

namespace kestrel {

/// Returns 0 if there is no record.
[[nodiscard]] Result<unsigned> read_highest_generation(const Deployment& deployment);

/// Durably raises the record to `generation`.
[[nodiscard]] Result<> record_generation(const Deployment& deployment, unsigned generation);

}  // namespace kestrel
