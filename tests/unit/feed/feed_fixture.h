#pragma once

#include <gmock/gmock.h>

#include <random>

#include "feed/feed_store.h"
#include "support/memory_disk.h"
#include "support/service_harness.h"

namespace kestrel::feed {

inline constexpr Symbol kSymbol = *pad_text<Symbol>("TEST");

inline ByteBuffer make_marker(FeedMarker::Kind kind, FeedPosition position = {}) {
  ByteBuffer blocks;
  append_block(blocks, to_bytes(FeedMarker{.kind = kind, .position = position}));
  return blocks;
}

/// Returns message `number` of every test's session: a directory entry, and then orders whose
/// prices do not compress.
inline ByteBuffer make_message(std::uint64_t number) {
  ByteBuffer message;
  if (number == 1) {
    append_value(message, itch::Directory{.header = {.type = 'R', .locate = 1}, .symbol = kSymbol});
  } else {
    const auto price = static_cast<std::uint32_t>(number * number * 0x9E37'79B9'7F4A'7C15 >> 34);
    append_value(message,
                 itch::AddOrder{{.type = 'A', .locate = 1}, number, 'B', 1, kSymbol, price});
  }
  return message;
}

inline ByteBuffer make_blocks(std::uint64_t first_number, std::uint64_t end_number) {
  ByteBuffer blocks;
  for (std::uint64_t number = first_number; number < end_number; ++number) {
    append_block(blocks, make_message(number));
  }
  return blocks;
}

/// One replica's store, which gets the records that an engine would write.
struct TestReplica {
  explicit TestReplica(std::uint64_t max_size = 1 << 30) : max_archive_size{max_size} {
    restart_at({});
    start_session(1);
  }

  /// As after loading a checkpoint.
  void restart_at(FeedPosition position) {
    store.emplace(harness.context, disk, max_archive_size);
    skip_to(position);
  }

  /// The image has the directory, and no order.
  void skip_to(FeedPosition position) {
    store->add_records(make_marker(FeedMarker::Kind::kImageStart, position));
    store->add_records(make_blocks(1, 2));
    store->add_records(make_marker(FeedMarker::Kind::kImageEnd, position));
  }

  void start_session(std::uint64_t day_number) {
    store->add_records(make_marker(FeedMarker::Kind::kSessionStart, {day_number}));
  }

  void add_until(std::uint64_t end_number) {
    store->add_records(make_blocks(store->get_next_position().message_number, end_number));
    poll();
  }

  void sync() {
    store->add_records(make_marker(FeedMarker::Kind::kSync));
    poll();
  }

  /// Starts a job, and finishes it.
  void poll() {
    store->poll(now);
    store->poll(now);
  }

  /// Returns the ranges of the session's messages that can be read, and checks their bytes.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> list_ranges(std::uint64_t day_number = 1,
                                                                   std::uint64_t end_number = 0) {
    std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
    end_number = std::max(end_number, store->get_next_position().message_number);
    for (std::uint64_t number = 1; number < end_number; ++number) {
      if (const Chunk* const chunk = store->load_chunk({day_number, number})) {
        std::size_t count = 0;
        const Bytes block = chunk->select_blocks(number, 1, UINT16_MAX, count);
        EXPECT_TRUE(std::ranges::equal(block, make_blocks(number, number + 1))) << number;
        if (ranges.empty() || ranges.back().second != number) {
          ranges.emplace_back(number, number);
        }
        ++ranges.back().second;
      }
    }
    return ranges;
  }

  std::uint64_t max_archive_size;
  ServiceHarness harness{make_engine_node(EngineId{3}), {.id = 7}};
  MemoryDisk disk;
  std::optional<FeedStore> store;
  MonotonicTime now{1h};
};

}  // namespace kestrel::feed
