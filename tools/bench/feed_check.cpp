#include "bench/feed_check.h"

#include <xxhash.h>

#include "channel/service_machine.h"
#include "engine/book_orders.h"
#include "replication/log_replay.h"
#include "storage/posix_disk.h"

namespace kestrel::bench {
namespace {

class DiscardingTransport final : public Transport {
  void send(NodeId /*destination*/, MessageKind /*kind*/, Bytes /*header*/,
            Bytes /*body*/) override {}
};

FeedDigest digest_records(Bytes records) {
  FeedDigest digest;
  std::uint64_t next_number = 0;  // 0 within an image.
  while (!records.empty()) {
    const Bytes record = consume_block(records);
    if (is_feed_marker(record)) {
      const auto marker = load_value<FeedMarker>(record);
      next_number =
          marker.kind == FeedMarker::Kind::kImageStart ? 0 : marker.position.message_number;
      digest = {};
    } else if (next_number != 0) {
      digest.add_message(next_number++, record);
    }
  }
  return digest;
}

}  // namespace

void FeedDigest::add_message(std::uint64_t message_number, Bytes message) {
  if ((message_number - 1) % kBlockMessageCount == 0) {
    if (block_hashes_.empty()) {
      first_block_ = (message_number - 1) / kBlockMessageCount;
    }
    block_hashes_.push_back(0);
  }
  if (!block_hashes_.empty()) {
    block_hashes_.back() += XXH3_64bits_withSeed(message.data(), message.size(), message_number);
    ++message_count_;
  }
  execution_count_ += static_cast<char>(message.front()) == itch::OrderExecuted::kType ? 1 : 0;
}

std::optional<std::uint64_t> FeedDigest::find_difference(const FeedDigest& suffix) const {
  for (std::uint64_t block = suffix.first_block_; const std::uint64_t hash : suffix.block_hashes_) {
    const std::uint64_t index = block - first_block_;
    if (index >= block_hashes_.size() || block_hashes_[index] != hash) {
      return block * kBlockMessageCount + 1;
    }
    ++block;
  }
  return std::nullopt;
}

Result<ReplayedFeed> replay_feed(const Deployment& deployment, const Genesis& genesis,
                                 const NodeConfig& replica) {
  const auto disk = open_posix_disk_reader(replica.data_directory);
  KESTREL_RETURN_IF_ERROR(disk);
  DiscardingTransport transport;
  Metrics metrics;
  ChannelTable channels;
  const NodeContext context{replica.id, 1, deployment.cluster, genesis, transport, metrics};
  const auto engine = std::make_unique<Engine>(context, channels);
  engine->get_feed().write_image({});
  ServiceMachine machine{context, channels, *engine};
  KESTREL_RETURN_IF_ERROR(replay_stored_log(**disk, machine));

  return ReplayedFeed{
      .next = engine->get_feed().get_next_position(),
      .orders = list_book_orders(*engine),
      .match_count = to_underlying(engine->get_last_match_number()) - get_engine_base(context),
      .digest = digest_records(engine->get_feed().get_records())};
}

std::vector<std::string> compare_feed(const MarketBook& book, const FeedDigest& digest,
                                      const ReplayedFeed& replayed) {
  std::vector<std::string> differences;
  const std::vector<BookOrder> orders = book.list_orders();
  if (const auto [order, logged_order] = std::ranges::mismatch(orders, replayed.orders);
      order != orders.end() || logged_order != replayed.orders.end()) {
    differences.push_back(fmt::format(
        "the book has {} orders and the log gives {}; they first differ at order {}", orders.size(),
        replayed.orders.size(), order != orders.end() ? order->id : logged_order->id));
  }
  if (digest.get_execution_count() != replayed.match_count) {
    differences.push_back(fmt::format("it has {} executions and the log gives {} matches",
                                      digest.get_execution_count(), replayed.match_count));
  }
  if (const auto message_number = digest.find_difference(replayed.digest)) {
    differences.push_back(fmt::format("the {} messages from {} differ from those of the log",
                                      FeedDigest::kBlockMessageCount, *message_number));
  }
  return differences;
}

}  // namespace kestrel::bench
