#include "wire/mold.h"

#include <boost/endian/conversion.hpp>

#include "core/node.h"

namespace kestrel {
namespace {

using boost::endian::big_to_native;
using boost::endian::native_to_big;
using Session = std::array<char, 10>;

constexpr std::size_t kNumberOffset = 10;
constexpr std::size_t kCountOffset = 18;
constexpr std::uint16_t kMessageLength = sizeof(StreamEvent);
constexpr std::size_t kPlaceholderPacketSize = kMoldHeaderSize + sizeof(kMessageLength);

Session make_session(Sequence sequence) {
  const std::uint64_t generation = to_underlying(sequence) / get_generation_base(1);
  const auto get_digit = [&](std::uint64_t power) {
    return static_cast<char>('0' + generation / power % 10);
  };
  return {'K', 'E', 'S', 'T', 'R', 'E', 'L', get_digit(100), get_digit(10), get_digit(1)};
}

template <WireValue Value>
std::byte* write_value(std::byte* output, const Value& value) {
  std::memcpy(output, &value, sizeof(value));
  return output + sizeof(value);
}

std::byte* write_header(std::byte* output, Sequence after, Sequence first, std::uint16_t count) {
  output = write_value(output, make_session(after));
  output = write_value(output, native_to_big(to_underlying(first)));
  return write_value(output, native_to_big(count));
}

bool is_generation_base(Sequence sequence) {
  return to_underlying(sequence) % get_generation_base(1) == 0;
}

}  // namespace

bool is_mold_packet(Bytes payload) { return !payload.empty() && load_value<char>(payload) == 'K'; }

void encode_mold_packet(Sequence after, std::span<const StreamEvent> events,
                        std::size_t max_payload_size, ByteBuffer& packet) {
  if (events.empty() && is_generation_base(after)) [[unlikely]] {
    packet.resize(kPlaceholderPacketSize);
    const std::uint16_t length = compute_trailer_size(packet.size(), max_payload_size);
    write_value(write_header(packet.data(), after, after, 1), native_to_big(length));
    return;
  }
  packet.resize(kMoldHeaderSize + events.size() * kMoldBlockSize);
  std::byte* output = write_header(packet.data(), after, after + 1, events.size());
  for (const StreamEvent& event : events) {
    output = write_value(output, native_to_big(kMessageLength));
    output = write_value(output, event);
  }
  if (!events.empty()) {
    const std::uint16_t length =
        kMessageLength + compute_trailer_size(packet.size(), max_payload_size);
    write_value(output - kMoldBlockSize, native_to_big(length));
  }
}

std::optional<SequenceRange> decode_mold_packet(Bytes packet, std::vector<StreamEvent>& events) {
  if (packet.size() < kMoldHeaderSize) {
    return std::nullopt;
  }
  const Sequence first{big_to_native(load_value<std::uint64_t>(packet.subspan(kNumberOffset)))};
  const std::size_t count = big_to_native(load_value<std::uint16_t>(packet.subspan(kCountOffset)));
  if (packet.size() == kPlaceholderPacketSize && count == 1 && is_generation_base(first) &&
      load_value<Session>(packet) == make_session(first)) [[unlikely]] {
    events.clear();
    return SequenceRange{first, first};
  }
  Bytes blocks = packet.subspan(kMoldHeaderSize);
  SequenceRange range{first - 1, first - 1};
  if (first == Sequence{} || load_value<Session>(packet) != make_session(range.after) ||
      blocks.size() != count * kMoldBlockSize) {
    return std::nullopt;
  }
  events.resize(count);
  for (StreamEvent& event : events) {
    const std::uint16_t length = big_to_native(load_value<std::uint16_t>(blocks));
    std::memcpy(&event, blocks.data() + sizeof(length), sizeof(event));
    blocks = blocks.subspan(kMoldBlockSize);
    range.last = range.last + 1;
    if ((length != kMessageLength && !blocks.empty()) || event.sequence != range.last) {
      return std::nullopt;
    }
  }
  return range;
}

}  // namespace kestrel
