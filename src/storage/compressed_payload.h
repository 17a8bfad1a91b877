#pragma once

#include <optional>

#include "core/bytes.h"

// A compressed payload is a series of Zstandard frames, each with its size and checksum.

namespace kestrel {

[[nodiscard]] ByteBuffer compress_payload(Bytes payload);

/// Returns std::nullopt unless `frames` is a result of compress_payload.
[[nodiscard]] std::optional<ByteBuffer> decompress_payload(Bytes frames);

}  // namespace kestrel
