#pragma once

#include <string>
#include <vector>

#include "client/market_book.h"
#include "config/deployment.h"
#include "core/reference_data.h"
#include "wire/feed_records.h"

namespace kestrel::bench {

/// Summarizes one session's messages, so that two copies of any suffix can be compared.
class FeedDigest {
 public:
  static constexpr std::uint64_t kBlockMessageCount = 1024;

  /// Takes consecutive messages.
  void add_message(std::uint64_t message_number, Bytes message);
  /// Returns the first number of a block that `suffix` has whole, and in which the two differ.
  [[nodiscard]] std::optional<std::uint64_t> find_difference(const FeedDigest& suffix) const;
  [[nodiscard]] std::uint64_t get_message_count() const { return message_count_; }
  [[nodiscard]] std::uint64_t get_execution_count() const { return execution_count_; }

 private:
  std::uint64_t first_block_ = 0;
  std::vector<std::uint64_t> block_hashes_;
  std::uint64_t message_count_ = 0;  // In those blocks.
  std::uint64_t execution_count_ = 0;
};

/// What an engine's stored log gives when it is applied, from the newest checkpoint on.
struct ReplayedFeed {
  FeedPosition next;
  std::vector<BookOrder> orders;  // From the engine's own store, by ascending reference.
  std::uint64_t match_count = 0;
  FeedDigest digest;
};

/// The replica may be running.
[[nodiscard]] Result<ReplayedFeed> replay_feed(const Deployment& deployment, const Genesis& genesis,
                                               const NodeConfig& replica);

/// `book` and `digest` are of a subscriber that has every message of the cluster's first session up
/// to `replayed.next`. Returns each difference.
[[nodiscard]] std::vector<std::string> compare_feed(const MarketBook& book,
                                                    const FeedDigest& digest,
                                                    const ReplayedFeed& replayed);

}  // namespace kestrel::bench
