#pragma once

#include "core/bytes.h"
#include "core/node_id.h"
#include "core/reference_data.h"

// Releases 0.1.0 to 0.3.1 stored a group's state flat: the payloads of the first version of each
// section, without headers. This is the only reader of that layout.

namespace kestrel {

[[nodiscard]] bool is_flat_checkpoint(Bytes state);

/// Returns the checksum-verified flat `state` of an engine or the sequencer as sections.
[[nodiscard]] ByteBuffer convert_flat_checkpoint(Bytes state, Role role, const Genesis& genesis);

}  // namespace kestrel
