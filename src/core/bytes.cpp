#include "core/bytes.h"

namespace kestrel {

void append_bytes(ByteBuffer& buffer, Bytes bytes) {
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
}

}  // namespace kestrel
