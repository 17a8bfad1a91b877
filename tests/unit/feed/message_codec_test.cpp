#include "feed/message_codec.h"

#include "feed_fixture.h"

namespace kestrel::feed {
namespace {

/// Each message has a known type and size, or any others. Most of its bytes repeat the previous
/// message's, so that both small and extreme differences occur.
ByteBuffer draw_blocks(std::mt19937_64& random, std::size_t count) {
  constexpr std::array<std::pair<char, std::size_t>, 8> kShapes{
      {{'A', 36}, {'D', 19}, {'E', 31}, {'U', 35}, {'X', 23}, {'I', 50}, {'A', 35}, {'a', 1}}};
  std::array<std::uint8_t, 50> message{};
  ByteBuffer blocks;
  for (; count > 0; --count) {
    const auto [type, size] = kShapes[random() % kShapes.size()];
    for (std::size_t change_count = random() % 8; change_count > 0; --change_count) {
      message[random() % message.size()] = random() % 3 == 0 ? 0xFF : random();
    }
    message[0] = type;
    if (random() % 16 != 0) {
      message[3] = message[4] = 0;
      message[19] = random() % 2 == 0 ? 'B' : 'S';
    }
    append_block(blocks, std::as_bytes(std::span{message}.first(size)));
  }
  return blocks;
}

TEST(MessageCodecTest, RestoresAnyMessages) {
  std::mt19937_64 random{1};
  for (const std::size_t count : {0, 1, 2, 3, 100, 20'000}) {
    const ByteBuffer blocks = draw_blocks(random, count);
    EXPECT_EQ(decompress_messages(compress_messages(blocks)).value(), blocks) << count;
  }
}

TEST(MessageCodecTest, RefusesEveryTruncation) {
  std::mt19937_64 random{2};
  const ByteBuffer compressed = compress_messages(draw_blocks(random, 50));
  for (std::size_t size = 0; size < compressed.size(); ++size) {
    EXPECT_FALSE(decompress_messages(Bytes{compressed}.first(size))) << size;
  }
}

}  // namespace
}  // namespace kestrel::feed
