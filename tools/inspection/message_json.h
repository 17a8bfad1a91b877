#pragma once

#include "admin/event_json.h"

namespace kestrel {

/// Describes one whole channel message that an engine or the sequencer has received.
[[nodiscard]] Json describe_message(Bytes message);

}  // namespace kestrel
