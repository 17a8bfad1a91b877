#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstdint>

#include "core/bytes.h"

// What an engine replica gives to its market data feed: MoldUDP64 blocks, each a big-endian length
// of 2 bytes and then an ITCH message or a FeedMarker. Markers never leave the process.

namespace kestrel {

inline constexpr std::size_t kBlockLengthSize = 2;

/// Each trading day is one session, whose messages are numbered from 1.
struct FeedPosition {
  std::uint64_t day_number = 0;  // 0 until the first session starts.
  std::uint64_t message_number = 1;

  auto operator<=>(const FeedPosition&) const = default;
};

struct FeedMarker {
  static constexpr char kType = '#';

  enum class Kind : std::uint8_t {
    kSessionStart,  // The book is empty. The previous session, if any, has ended.
    kImageStart,    // The following messages have no numbers, and describe the whole book.
    kImageEnd,
    kSync,  // The earlier messages are to be made durable.
  };

  char type = kType;
  Kind kind{};
  std::array<std::uint8_t, 6> padding{};
  FeedPosition position;  // Of the next numbered message.
};

[[nodiscard]] inline bool is_feed_marker(Bytes record) {
  return static_cast<char>(record.front()) == FeedMarker::kType;
}

/// Removes the first block from `blocks`, and returns its content. Returns no bytes, and removes
/// nothing, if that block is incomplete or empty.
[[nodiscard]] inline Bytes consume_block(Bytes& blocks) {
  if (blocks.size() < kBlockLengthSize) {
    return {};
  }
  const std::size_t size = boost::endian::big_to_native(load_value<std::uint16_t>(blocks));
  if (size == 0 || kBlockLengthSize + size > blocks.size()) {
    return {};
  }
  const Bytes content = blocks.subspan(kBlockLengthSize, size);
  blocks = blocks.subspan(kBlockLengthSize + size);
  return content;
}

inline void append_block(ByteBuffer& blocks, Bytes content) {
  append_value(blocks, boost::endian::native_to_big(static_cast<std::uint16_t>(content.size())));
  append_bytes(blocks, content);
}

/// What a replica's feed needs to know of its role.
struct alignas(4) FeedRole {
  bool is_serving = false;  // Otherwise its feed may be far behind.
  bool is_responder = false;
  bool should_sink_publish = false;

  bool operator==(const FeedRole&) const = default;
};

/// Takes one replica's records. Only the event loop calls it, and no call blocks.
class FeedSink {
 public:
  virtual ~FeedSink() = default;

  /// Takes whole blocks from the start of `records`, as many as fit, and returns their size.
  [[nodiscard]] virtual std::size_t write_records(Bytes records, FeedRole role) = 0;
  /// Sends a MoldUDP64 packet to the subscribers. It may make system calls.
  virtual void send_packet(Bytes packet) = 0;
  [[nodiscard]] virtual std::size_t get_max_packet_size() const = 0;
  /// Returns the position of the last kSync marker that has taken effect.
  [[nodiscard]] virtual FeedPosition get_synced_position() const = 0;
};

}  // namespace kestrel
