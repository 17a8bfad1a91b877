#include "storage/crc32c.h"

#include <cpuid.h>
#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(Crc32cTest, MatchesStandardCheckValueInOneOrTwoParts) {
  const Bytes digits = std::as_bytes(std::span{"123456789", 9});
  EXPECT_EQ(compute_crc32c(digits), 0xE3069283);
  EXPECT_EQ(compute_crc32c(digits.subspan(4), compute_crc32c(digits.first(4))), 0xE3069283);
}

TEST(Crc32cTest, LeavesUpperVectorRegistersUnused) {
  constexpr unsigned kXsaveLeaf = 0xD;
  constexpr unsigned kInUseQueryBit = 1U << 2;
  constexpr unsigned kUpperStateMask = (1U << 2) | (1U << 6);  // Of YMM and ZMM 0 to 15.
  unsigned features = 0;
  unsigned unused = 0;
  __get_cpuid_count(kXsaveLeaf, 1, &features, &unused, &unused, &unused);
  if ((features & kInUseQueryBit) == 0) {
    GTEST_SKIP() << "XGETBV cannot report the state in use";
  }
  const std::uint32_t checksum = compute_crc32c(ByteBuffer(8000));
  unsigned state_mask = 0;
  asm volatile("xgetbv" : "=a"(state_mask), "=d"(unused) : "c"(1), "r"(checksum));
  EXPECT_EQ(state_mask & kUpperStateMask, 0);
}

}  // namespace
}  // namespace kestrel
