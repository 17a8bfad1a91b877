#pragma once

#include "channel/channel_table.h"
#include "core/bytes.h"
#include "core/node_id.h"
#include "core/reference_data.h"

namespace kestrel::migrate {

/// Converts the result of V1State::save_state to input for ServiceMachine::load_state. Releases
/// from 0.1.0 to 0.3.1 appended entries to this state, so it must never change.
[[nodiscard]] ByteBuffer convert_v1_checkpoint(Bytes checkpoint, Role role, const Genesis& genesis);

/// Removes the channels from the start of `checkpoint`. Only those to groups keep their messages.
void load_v1_channels(Bytes& checkpoint, ChannelTable& channels);

/// Converts an array of ledgers to the layout of 0.1.0. No event of format 1 changes the new
/// fields, so ledgers that were converted at different sequences agree.
[[nodiscard]] ByteBuffer convert_v1_ledgers(Bytes ledgers);

}  // namespace kestrel::migrate
