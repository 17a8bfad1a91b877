#include "feed/archive_repair.h"
#include "feed_fixture.h"

namespace kestrel::feed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

/// Makes one pass. A null peer is down.
void repair_store(TestReplica& replica, std::array<TestReplica*, 2> peers) {
  ArchiveRepair repair;
  while (const auto request = repair.find_request(*replica.store)) {
    TestReplica* const peer = peers.at(request->peer_offset - 1);
    repair.on_reply(*replica.store, *request,
                    peer != nullptr ? peer->store->export_chunk(request->position) : ByteBuffer{});
  }
}

TEST(FeedStoreTest, SyncedMessagesSurviveAPowerLossAndTheLogRepeatsTheRest) {
  TestReplica replica;
  replica.add_until(20'000);
  replica.sync();
  EXPECT_EQ(replica.store->get_synced_position(), (FeedPosition{1, 20'000}));
  replica.add_until(60'000);
  replica.disk.lose_power(PowerLossMode::kTear);
  replica.restart_at({1, 19'000});
  replica.add_until(60'000);
  replica.sync();
  replica.restart_at({1, 60'000});
  EXPECT_THAT(replica.list_ranges(), ElementsAre(Pair(1, 60'000)));
}

TEST(FeedStoreTest, SyncIsConfirmedOnlyOnceTheDiskAcceptsIt) {
  TestReplica replica;
  replica.disk.set_full(true);
  replica.add_until(100);
  replica.sync();
  EXPECT_EQ(replica.store->get_synced_position(), FeedPosition{});
  EXPECT_THAT(replica.store->export_chunk({1, 1}), testing::Not(IsEmpty()));
  replica.disk.set_full(false);
  replica.now += 1s;
  replica.poll();
  EXPECT_EQ(replica.store->get_synced_position(), (FeedPosition{1, 100}));
  replica.disk.lose_power();
  replica.restart_at({1, 100});
  EXPECT_THAT(replica.list_ranges(), ElementsAre(Pair(1, 100)));
}

TEST(FeedStoreTest, KeepsTheNewestMessagesWithinItsSizeAndCopiesNoOlderOnes) {
  constexpr std::uint64_t kMaxSize = 50'000;
  TestReplica peer;
  peer.add_until(50'000);
  TestReplica replica{kMaxSize};
  for (std::uint64_t end_number = 500; end_number <= 50'000; end_number += 500) {
    replica.add_until(end_number);
    replica.sync();
    ASSERT_LE(replica.disk.get_used_bytes(), kMaxSize);
  }
  const std::uint64_t first_number = replica.store->find_first_complete_number();
  EXPECT_THAT(first_number, testing::AllOf(testing::Gt(30'000), testing::Lt(45'000)));
  repair_store(replica, {&peer, &peer});
  EXPECT_THAT(replica.list_ranges(), ElementsAre(Pair(first_number, 50'000)));
}

TEST(FeedStoreTest, KeepsOnlyTheCurrentAndThePreviousSession) {
  TestReplica replica;
  for (std::uint64_t day_number = 2; day_number <= 3; ++day_number) {
    replica.add_until(10);
    replica.start_session(day_number);
  }
  replica.sync();
  replica.restart_at({3, 1});
  EXPECT_THAT(replica.list_ranges(1, 10), IsEmpty());
  EXPECT_THAT(replica.list_ranges(2, 10), ElementsAre(Pair(1, 10)));
}

TEST(FeedStoreTest, FillsEachHoleFromThePeerThatHasIt) {
  TestReplica replica;
  TestReplica first_peer;
  TestReplica second_peer;
  replica.add_until(100);
  replica.skip_to({1, 40'000});
  replica.add_until(40'010);
  first_peer.skip_to({1, 25'000});
  first_peer.add_until(50'000);
  second_peer.add_until(20'000);
  repair_store(replica, {nullptr, nullptr});
  EXPECT_EQ(replica.store->find_first_complete_number(), 40'000);
  repair_store(replica, {&first_peer, &second_peer});
  EXPECT_THAT(replica.list_ranges(), ElementsAre(Pair(1, 20'000), Pair(25'000, 40'010)));
  second_peer.add_until(30'000);
  repair_store(replica, {&first_peer, &second_peer});
  replica.sync();
  replica.restart_at({1, 40'010});
  EXPECT_THAT(replica.list_ranges(), ElementsAre(Pair(1, 40'010)));
}

TEST(FeedStoreTest, CopiesThePreviousSessionThroughItsLastMessage) {
  TestReplica replica;
  TestReplica lagging_peer;
  TestReplica peer;
  lagging_peer.add_until(20'000);
  peer.add_until(40'000);
  ByteBuffer last_block;
  append_block(last_block, to_bytes(itch::SystemEvent{.code = itch::SystemCode::kLastMessage}));
  peer.store->add_records(last_block);
  peer.start_session(2);
  peer.add_until(10);
  replica.skip_to({2, 10});
  repair_store(replica, {&lagging_peer, nullptr});
  EXPECT_THAT(replica.list_ranges(1, 40'000), ElementsAre(Pair(1, 20'000)));
  repair_store(replica, {&lagging_peer, &peer});
  replica.sync();
  replica.restart_at({2, 10});
  EXPECT_THAT(replica.list_ranges(1, 40'000), ElementsAre(Pair(1, 40'000)));
  EXPECT_NE(replica.store->load_chunk({1, 40'000}), nullptr);
  EXPECT_THAT(replica.list_ranges(2), ElementsAre(Pair(1, 10)));
  EXPECT_FALSE(ArchiveRepair{}.find_request(*replica.store));
}

TEST(FeedStoreTest, CorruptSegmentIsNeverServedAndIsCopiedAgain) {
  TestReplica replica;
  TestReplica peer;
  replica.add_until(100);
  peer.add_until(100);
  replica.sync();
  replica.disk.corrupt_file(replica.disk.list_files()->at(0), 200);
  replica.restart_at({1, 100});
  EXPECT_THAT(replica.store->export_chunk({1, 1}), IsEmpty());
  EXPECT_EQ(replica.store->find_first_complete_number(), 100);
  repair_store(replica, {&peer, nullptr});
  replica.sync();
  replica.restart_at({1, 100});
  EXPECT_THAT(replica.list_ranges(), ElementsAre(Pair(1, 100)));
}

TEST(FeedStoreTest, UnreadableChunkIsAHoleOnlyUntilAReadSucceeds) {
  TestReplica replica;
  replica.add_until(40'000);
  replica.sync();
  replica.restart_at({1, 40'000});
  replica.disk.set_read_failure(true);
  EXPECT_THAT(replica.store->export_chunk({1, 1}), IsEmpty());
  EXPECT_EQ(replica.store->find_hole({1, 1}), (FeedPosition{1, 1}));
  repair_store(replica, {nullptr, nullptr});
  replica.sync();
  replica.disk.set_read_failure(false);
  EXPECT_THAT(replica.list_ranges(), ElementsAre(Pair(1, 40'000)));
  EXPECT_EQ(replica.store->find_first_complete_number(), 1);
}

TEST(FeedStoreTest, BadSectorIsRepairedFromAPeer) {
  for (const std::size_t offset : {0, 2000}) {  // A header is read at the start.
    TestReplica replica;
    TestReplica peer;
    for (TestReplica* const each : {&replica, &peer}) {
      each->add_until(40'000);
      each->sync();
    }
    replica.disk.add_bad_sector(replica.disk.list_files()->at(0), offset);
    replica.restart_at({1, 40'000});
    EXPECT_THAT(replica.store->export_chunk({1, 1}), IsEmpty());
    repair_store(replica, {&peer, nullptr});
    replica.sync();
    replica.restart_at({1, 40'000});
    EXPECT_THAT(replica.list_ranges(), ElementsAre(Pair(1, 40'000))) << offset;
  }
}

TEST(FeedStoreTest, NoFailedCallOfALoadOrReadLosesAMessage) {
  for (std::size_t call_index = 0, call_count = 1; call_index < call_count; ++call_index) {
    TestReplica replica{200'000};  // Each chunk has its own file.
    for (const std::uint64_t end_number : {3000, 6000, 9000}) {
      replica.add_until(end_number);
      replica.sync();
    }
    const std::size_t first_call = replica.disk.get_call_count();
    replica.disk.fail_calls(call_index);
    replica.restart_at({1, 9000});
    for (const std::uint64_t number : {1, 3000, 6000}) {
      std::ignore = replica.store->export_chunk({1, number});
    }
    call_count = std::max(call_count, replica.disk.get_call_count() - first_call);
    replica.disk.fail_calls(0, 0);
    replica.poll();
    ASSERT_THAT(replica.list_ranges(), ElementsAre(Pair(1, 9000))) << call_index;
  }
}

TEST(FeedStoreTest, StalledReadDelaysNoRecordAndAnswersALaterRequest) {
  TestReplica replica;
  replica.add_until(40'000);
  replica.sync();
  replica.restart_at({1, 40'000});
  replica.store->get_archive().set_read_timeout(1ms);
  replica.disk.set_manual_completion(true);
  for (const std::uint64_t number : {1, 1, 20'000}) {
    EXPECT_EQ(replica.store->load_chunk({1, number}), nullptr);
  }
  EXPECT_EQ(replica.disk.get_pending_count(), 1);
  EXPECT_EQ(replica.store->find_first_complete_number(), 1);
  replica.disk.complete_all_operations();
  EXPECT_NE(replica.store->load_chunk({1, 1}), nullptr);
}

TEST(FeedStoreTest, WritesOfAFailedSyncAreRepeated) {
  TestReplica replica;
  replica.add_until(20'000);
  replica.disk.set_sync_failure(true);
  replica.sync();
  replica.disk.set_sync_failure(false);
  replica.now += 1s;
  replica.poll();
  ASSERT_EQ(replica.store->get_synced_position(), (FeedPosition{1, 20'000}));
  replica.disk.lose_power();
  replica.restart_at({1, 20'000});
  EXPECT_THAT(replica.list_ranges(), ElementsAre(Pair(1, 20'000)));
}

TEST(FeedStoreTest, UsesNoMessageOfAnotherCluster) {
  TestReplica replica;
  TestReplica peer;
  replica.add_until(100);
  peer.add_until(100);
  replica.sync();
  replica.harness.genesis.id = 8;
  replica.restart_at({1, 100});
  repair_store(replica, {&peer, &peer});
  replica.poll();
  EXPECT_THAT(replica.list_ranges(), IsEmpty());
  EXPECT_THAT(replica.disk.list_files().value(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::feed
