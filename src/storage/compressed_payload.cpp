#include "storage/compressed_payload.h"

#include <zstd.h>

#include <algorithm>
#include <memory>

namespace kestrel {
namespace {

constexpr std::size_t kMaxFrameContentSize = 1 << 20;
constexpr int kCompressionLevel = 1;

std::optional<std::size_t> sum_content_sizes(Bytes frames) {
  std::size_t total_size = 0;
  while (!frames.empty()) {
    const std::size_t frame_size = ZSTD_findFrameCompressedSize(frames.data(), frames.size());
    const std::uint64_t size = ZSTD_getFrameContentSize(frames.data(), frames.size());
    if (ZSTD_isError(frame_size) || size > kMaxFrameContentSize) {
      return std::nullopt;
    }
    total_size += size;
    frames = frames.subspan(frame_size);
  }
  return total_size;
}

}  // namespace

ByteBuffer compress_payload(Bytes payload) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx};
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ByteBuffer frame(ZSTD_compressBound(std::min(payload.size(), kMaxFrameContentSize)));
  ByteBuffer frames;
  frames.reserve(payload.size() / 2);
  while (!payload.empty()) {
    const Bytes content = payload.first(std::min(payload.size(), kMaxFrameContentSize));
    const std::size_t size =
        ZSTD_compress2(context.get(), frame.data(), frame.size(), content.data(), content.size());
    KESTREL_ASSERT(!ZSTD_isError(size), "compressing {} bytes failed: {}", content.size(),
                   ZSTD_getErrorName(size));
    append_bytes(frames, Bytes{frame}.first(size));
    payload = payload.subspan(content.size());
  }
  return frames;
}

std::optional<ByteBuffer> decompress_payload(Bytes frames) {
  const auto size = sum_content_sizes(frames);
  ByteBuffer payload(size.value_or(0));
  if (ZSTD_decompress(payload.data(), payload.size(), frames.data(), frames.size()) != size) {
    return std::nullopt;
  }
  return payload;
}

}  // namespace kestrel
