#pragma once

#include <string>
#include <vector>

#include "client/market_book.h"
#include "config/deployment.h"
#include "core/reference_data.h"
#include "wire/feed_records.h"

namespace kestrel::bench {

/// Summarizes some of one session's messages, so that two partial copies can be compared.
class FeedDigest {
 public:
  static constexpr std::uint64_t kBlockMessageCount = 256;

  /// Takes ascending numbers.
  void add_message(std::uint64_t message_number, Bytes message);

  struct Comparison {
    std::uint64_t message_count = 0;
    std::optional<std::uint64_t> different_block_start;
  };
  /// Compares the blocks of which both have the same messages.
  [[nodiscard]] Comparison compare_blocks(const FeedDigest& other) const;

 private:
  struct Block {
    std::uint64_t hash = 0;
    std::uint64_t prefix_count = 0;  // The hash ends at the block's first missing message.
  };

  std::vector<Block> blocks_;
};

/// What an engine's stored log gives when it is applied, from the newest checkpoint on.
struct ReplayedFeed {
  FeedPosition next;
  std::vector<BookOrder> orders;  // From the engine's own store, by ascending reference.
  FeedDigest digest;
};

/// The replica may be running.
[[nodiscard]] Result<ReplayedFeed> replay_feed(const Deployment& deployment, const Genesis& genesis,
                                               const NodeConfig& replica);

/// `book` has the messages up to `replayed.next`. Fails if it has other orders.
[[nodiscard]] Result<> compare_book(const MarketBook& book, const ReplayedFeed& replayed);

}  // namespace kestrel::bench
