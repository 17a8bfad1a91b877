#pragma once

#include "core/bytes.h"
#include "core/result.h"

// Compresses MoldUDP64 blocks of ITCH messages. The fields of order messages become differences
// from earlier ones, each kind of field goes into a column of its own, and each column is
// compressed. Any other message is kept as it is. journal/market-data.md has the sizes and the
// alternatives.

namespace kestrel::feed {

/// `blocks` holds whole blocks, none of them empty.
[[nodiscard]] ByteBuffer compress_messages(Bytes blocks);
[[nodiscard]] Result<ByteBuffer> decompress_messages(Bytes compressed);

}  // namespace kestrel::feed
