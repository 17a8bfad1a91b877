#pragma once

#include "admin/event_json.h"

namespace kestrel {

/// Describes one whole channel message that an engine or the sequencer has received.
[[nodiscard]] Json describe_message(Bytes message);
/// The same for a message of log format 1.
[[nodiscard]] Json describe_v1_message(Bytes message);

}  // namespace kestrel
