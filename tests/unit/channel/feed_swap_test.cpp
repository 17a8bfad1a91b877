#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "engine/feed_output.h"
#include "test_network.h"

namespace kestrel {
namespace {

constexpr Duration kBatchInterval = 1ms;

/// The live feed of one backup, which adds the number of each message that it sends to a set.
class BackupFeed final : private FeedSink {
 public:
  BackupFeed(const Replica& replica, std::set<std::uint64_t>& sent_numbers)
      : sent_numbers_{sent_numbers},
        output_{engine_, replica, *this, harness_.context, {.batch_interval = kBatchInterval},
                1 << 20} {
    engine_.get_feed().start_session(1, {});
  }

  void write_message() { engine_.get_feed().write_system_event({}); }
  void flush(ClockReading now) { output_.flush(now); }

 private:
  std::size_t write_records(Bytes records, FeedRole /*role*/) override { return records.size(); }
  void send_packet(Bytes packet) override {
    const auto header = load_value<MoldHeader>(packet);
    for (std::uint16_t index = 0; index < header.count; ++index) {
      sent_numbers_.insert(header.message_number + index);
    }
  }
  std::size_t get_max_packet_size() const override { return kMaxFeedPacketSize; }
  FeedPosition get_synced_position() const override { return {}; }

  std::set<std::uint64_t>& sent_numbers_;
  ServiceHarness harness_{kEngine, {}};
  Engine engine_{harness_.context, harness_.channels};
  FeedOutput output_;
};

/// Adds the messages that neither backup sends to `skipped_count`. The feeds start after `delay`.
void swap_backups(Duration delay, std::uint64_t& skipped_count) {
  TestNetwork network;
  network.start_group(kEngine);
  network.run_for(2s);
  const auto find_replica = [&](NodeId node_id) -> const Replica& {
    return network.replicas.at(node_id)->host->get_replica();
  };
  const Replica& leader = find_replica(network.find_leader(kEngine));

  // A responder that was silent becomes the standby, and later gets its role back.
  const NodeId standby_id = network.find_responder(kEngine);
  const Replica& standby = find_replica(standby_id);
  network.filter = [&](NodeId source, const RecordedDatagram&) {
    return std::vector<Duration>(source == standby_id ? 0 : 1);
  };
  ASSERT_TRUE(network.run_until([&] { return !standby.is_responder(); }, 1s));
  network.filter = {};
  network.run_for(10ms);
  ASSERT_TRUE(network.run_until([&] { return !leader.is_leading_without_standby(); }, 5s));
  network.run_for(delay);
  ASSERT_FALSE(standby.is_responder());

  std::set<std::uint64_t> sent_numbers;
  BackupFeed standby_feed{standby, sent_numbers};
  const Replica& responder = find_replica(network.find_responder(kEngine));
  BackupFeed responder_feed{responder, sent_numbers};
  const auto write_messages = [&] {
    for (BackupFeed* feed : {&standby_feed, &responder_feed}) {
      feed->write_message();
      feed->flush(network.now);
    }
    EXPECT_FALSE(leader.is_leading_without_standby()) << "the leader would publish";
  };
  const auto count_skipped_messages = [&] {
    return *sent_numbers.rbegin() + 1 - *sent_numbers.begin() - sent_numbers.size();
  };
  for (const MonotonicTime deadline = network.now.monotonic + 10s;
       responder.is_responder() && !standby.is_responder(); network.run_step()) {
    ASSERT_TRUE(network.now.monotonic < deadline) << "the backups have not swapped their roles";
    write_messages();
  }
  ASSERT_FALSE(sent_numbers.empty());
  ASSERT_EQ(count_skipped_messages(), 0U);

  const std::size_t end_count = sent_numbers.size() + 100;
  ASSERT_TRUE(
      network.run_until([&] { return write_messages(), sent_numbers.size() > end_count; }, 1s));
  skipped_count += count_skipped_messages();
}

/// Expected to fail: bench-feed-loss in journal/bugs.
TEST(FeedSwapTest, KnownBugBackupsThatSwapRolesSendEveryMessage) {
  std::uint64_t skipped_count = 0;
  // The swap occurs at each step of a batch.
  for (Duration delay{}; delay < kBatchInterval; delay += TestNetwork::kStep) {
    ASSERT_NO_FATAL_FAILURE(swap_backups(delay, skipped_count));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(skipped_count, 0U), "skipped_count");
}

}  // namespace
}  // namespace kestrel
