#pragma once

#include "core/bytes.h"

namespace kestrel {

/// Removes an engine's state of format version 1 from `checkpoint`, and returns it as the input of
/// Engine::load_state. What version 1 did not store starts as follows:
///
/// - Bands admit every price and the day number is 0, until the sequencer repeats them.
/// - Every execution counts as the current day's, until the next market open.
/// - The net exposure counters cover the resting orders and all later executions. They are
///   therefore complete from the next market open, which sets `carried_counter`.
[[nodiscard]] ByteBuffer convert_v1_engine_checkpoint(Bytes& checkpoint);

}  // namespace kestrel
