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
  const std::uint64_t index = (message_number - 1) / kBlockMessageCount;
  if (index >= blocks_.size()) [[unlikely]] {
    blocks_.resize(index + 1);
  }
  if (Block& block = blocks_[index];
      block.prefix_count == (message_number - 1) % kBlockMessageCount) {
    block.hash += XXH3_64bits_withSeed(message.data(), message.size(), message_number);
    ++block.prefix_count;
  }
}

FeedDigest::Comparison FeedDigest::compare_blocks(const FeedDigest& other) const {
  Comparison comparison;
  for (std::size_t index = 0; index < std::min(blocks_.size(), other.blocks_.size()); ++index) {
    if (blocks_[index].prefix_count == other.blocks_[index].prefix_count) {
      comparison.message_count += blocks_[index].prefix_count;
      if (blocks_[index].hash != other.blocks_[index].hash && !comparison.different_block_start) {
        comparison.different_block_start = index * kBlockMessageCount + 1;
      }
    }
  }
  return comparison;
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

  return ReplayedFeed{.next = engine->get_feed().get_next_position(),
                      .orders = list_book_orders(*engine),
                      .digest = digest_records(engine->get_feed().get_records())};
}

Result<> compare_book(const MarketBook& book, const ReplayedFeed& replayed) {
  const std::vector<BookOrder> orders = book.list_orders();
  const auto [order, logged_order] = std::ranges::mismatch(orders, replayed.orders);
  if (order == orders.end() && logged_order == replayed.orders.end()) {
    return {};
  }
  return make_error("the book has {} orders and the log gives {}; they first differ at order {}",
                    orders.size(), replayed.orders.size(),
                    order != orders.end() ? order->id : logged_order->id);
}

}  // namespace kestrel::bench
