#include "gateway/session/report_log.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::gateway {
namespace {

constexpr std::size_t kWindowBytes = 8192;

TEST(ReportLogTest, MatchesUnboundedLogWithinItsWindow) {
  ReportMemory memory;
  ReportLog log{kWindowBytes, memory};
  ByteBuffer expected;
  std::vector<std::size_t> packet_offsets{0};
  std::size_t sent_offset = 0;
  std::mt19937 random{1};
  const auto append_report = [&](const auto& report) {
    log.append_report(report);
    ouch::append_packet(expected, report);
    packet_offsets.push_back(expected.size());
  };
  for (std::uint64_t step = 0; step < 20'000; ++step) {
    if (random() % 10 == 0) {
      append_report(ouch::AccountQueryResponse{.timestamp = step});
    } else {
      append_report(ouch::Accepted{.timestamp = step});
    }
    if (random() % 100 == 0) {
      const std::size_t index =
          packet_offsets.size() - 1 - random() % std::min<std::size_t>(300, step + 1);
      const bool is_retained = log.seek_to(index + 1);
      ASSERT_TRUE(is_retained || expected.size() - packet_offsets[index] > kWindowBytes / 2);
      sent_offset = is_retained ? packet_offsets[index] : sent_offset;
    }
    const Bytes backlog = log.peek_backlog();
    ASSERT_TRUE(std::ranges::equal(backlog, Bytes{expected}.subspan(sent_offset, backlog.size())));
    const std::size_t byte_count = std::min(backlog.size(), random() % 1000);
    log.mark_sent(byte_count);
    sent_offset += byte_count;
    ASSERT_EQ(log.has_backlog(), sent_offset < expected.size());
    ASSERT_LE(memory.allocated_bytes, 2 * kWindowBytes);
  }
  EXPECT_FALSE(log.seek_to(1));
}

TEST(ReportLogTest, SharedLimitsBoundHistoryAndBacklog) {
  ReportMemory memory{.history_limit_bytes = 16 << 10, .backlog_limit_bytes = 64 << 10};
  {
    ReportLog log{1 << 20, memory};
    for (int count = 0; count < 10'000; ++count) {
      log.append_report(ouch::Accepted{});
      log.mark_sent(log.peek_backlog().size());
      ASSERT_LE(memory.allocated_bytes, 2 * memory.history_limit_bytes);
    }
    for (int count = 0; count < 1100; ++count) {
      log.append_report(ouch::Accepted{});
    }
    EXPECT_TRUE(memory.is_exhausted());
    log.exempt_restated_bytes(log.get_backlog_size());
    EXPECT_FALSE(memory.is_exhausted());
    while (log.has_backlog()) {
      log.mark_sent(log.peek_backlog().size());
    }
    EXPECT_EQ(memory.restated_bytes, 0);
  }
  EXPECT_EQ(memory.allocated_bytes, 0);
}

}  // namespace
}  // namespace kestrel::gateway
