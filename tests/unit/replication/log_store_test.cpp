#include "replication/log_store.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <optional>
#include <random>
#include <utility>
#include <vector>

#include "replication/log_iterator.h"
#include "storage/crc32c.h"
#include "support/memory_disk.h"
#include "support/recording_transport.h"

namespace kestrel::replication {
namespace {

using Entries = std::map<std::uint64_t, ByteBuffer>;  // By index.

/// Applies random operations and crashes to one replica's store, and compares it with a model. In a
/// group, the peers would repair what the store has lost.
class LogStoreModel {
 public:
  LogStoreModel(std::uint64_t seed, std::size_t segment_bytes) : random_{seed}, disk_{seed} {
    config_.replication.segment_bytes = segment_bytes;
    config_.replication.durability = seed % 2 == 0 ? Durability::kFsync : Durability::kReplicated;
    disk_.set_manual_completion(true);
    reopen_store();
    start_view();
  }

  void run_step() {
    const std::uint64_t choice = random_() % 100;
    if (choice < 45) {
      append_command();
    } else if (choice < 46 && random_() % 8 == 0) {
      stall_disk();
    } else if (choice < 82) {
      poll_store();
    } else if (choice < 84) {
      fail_next_sync();
    } else if (choice < 88) {
      truncate_suffix();
    } else if (choice < 90) {
      trim_prefix();
    } else if (choice < 91) {
      reset_store();
    } else if (choice < 93) {
      crash_process();
    } else if (choice < 96) {
      lose_power();
    } else {
      ASSERT_EQ(read_entries(), entries_);
    }
  }

  /// Returns the error of a start after a reboot, if the segment has another version.
  std::string open_with_version(std::uint32_t version) {
    constexpr std::size_t kHeaderSize = 16 + sizeof(LogCursor);
    close_store();
    disk_.lose_power();
    MemoryDisk::Image image = disk_.copy_image();
    const MutableBytes header = MutableBytes{image.begin()->second}.first(kHeaderSize);
    std::ranges::copy(to_bytes(version), header.begin() + 4);
    std::ranges::copy(to_bytes(compute_crc32c(header.subspan(4))), header.begin());
    disk_.restore_image(image);
    const auto recovery = scan_store();
    EXPECT_EQ(disk_.copy_image(), image);
    return recovery ? "" : recovery.error().message;
  }

 private:
  void close_store() {
    store_.reset();
    marker_.reset();
  }

  Result<LogStore::Recovery> scan_store() {
    EXPECT_TRUE(marker_.emplace(disk_).open(Marker::kMinExtentSize));
    return store_.emplace(group_, disk_, *marker_).scan(checkpoint_, true, [](const LogCursor&) {});
  }

  void reopen_store() {
    const auto corruption = scan_store().value().corruption;
    EXPECT_FALSE(corruption) << corruption->message;
    EXPECT_TRUE(store_->finish_recovery());
  }

  void append_entry(CommandTag tag, Bytes body) {
    const MutableBytes room = store_->reserve_entry(sizeof(EntryHeader) + body.size());
    if (!room.empty()) {
      std::ranges::copy(body, room.begin() + sizeof(EntryHeader));
      store_->commit_entry(seal_entry(room, store_->get_tail().get_position(), tag, 0));
      entries_[store_->get_tail().index].assign(room.begin(), room.end());
    }
  }

  /// Few distinct commands, so that new ones often coincide with removed ones.
  void append_command() {
    const std::size_t size = random_() % 30 == 0 ? random_() % 40'000 : random_() % 3 * 100;
    append_entry(0, ByteBuffer(size, static_cast<std::byte>(random_() % 2)));
  }

  LogContext make_next_context() {
    ++view_;
    return {.view = view_, .history_id = HistoryId{view_}};
  }

  void start_view() {
    if (store_->reserve_entry(sizeof(EntryHeader) + sizeof(LogContext)).empty()) {
      EXPECT_TRUE(store_->sync_and_wait());
    }
    append_entry(kContextTag, to_bytes(make_next_context()));
  }

  void poll_store() {
    disk_.complete_random_operation();
    group_.active_time += random_() % 20 * 1ms;
    store_->poll(random_() % 4 == 0 ? UINT64_MAX : 0);
    if (store_->get_synced_cursor().is_at(store_->get_tail())) {
      truncated_logs_.clear();
    }
  }

  /// Makes the ring grow, unless a limit stops the appends first.
  void stall_disk() {
    for (std::uint64_t count = random_() % 40; count > 0; --count) {
      append_entry(0, ByteBuffer(random_() % 60'000, static_cast<std::byte>(count)));
      disk_.complete_next_operation(DiskQueue::kMemory);
      store_->poll(0);
    }
  }

  /// The retry succeeds, but must write the unsynced entries again.
  void fail_next_sync() {
    disk_.set_sync_failure(true);
    std::ignore = store_->sync_and_wait();
    disk_.set_sync_failure(false);
  }

  LogCursor find_cursor(std::uint64_t index) {
    LogIterator iterator{*store_};
    EXPECT_TRUE(iterator.seek_and_wait(index));
    return iterator.get_cursor();
  }

  void truncate_suffix() {
    const std::uint64_t index =
        store_->get_tail().index - std::min<std::uint64_t>(entries_.size(), random_() % 30);
    truncated_logs_.push_back(entries_);
    entries_.erase(entries_.upper_bound(index), entries_.end());
    store_->truncate_suffix(find_cursor(index));
    start_view();
  }

  void trim_prefix() {
    const std::uint64_t synced_count = store_->get_synced_cursor().index - checkpoint_.index;
    checkpoint_ = find_cursor(checkpoint_.index + random_() % (synced_count + 1));
    entries_.erase(entries_.begin(), entries_.upper_bound(checkpoint_.index));
    store_->trim_prefix(checkpoint_.index);
  }

  void reset_store() {
    checkpoint_ = {.offset = Marker::kMinExtentSize - random_() % 5000,  // An extent ends soon.
                   .index = checkpoint_.index + 1 + random_() % 100,
                   .context = make_next_context()};
    entries_.clear();
    store_->reset(checkpoint_);
  }

  void crash_process() {
    close_store();
    disk_.crash_process();
    reopen_store();
    ASSERT_EQ(read_entries(), entries_);
    truncated_logs_.clear();
  }

  /// The log must become a prefix of one of its states since the last sync, never a mixture.
  void lose_power() {
    const std::uint64_t synced_index = store_->get_synced_cursor().index;
    close_store();
    disk_.lose_power(random_() % 3 == 0 ? PowerLossMode::kDiscard : PowerLossMode::kTear);
    reopen_store();
    ASSERT_GE(store_->get_tail().index, synced_index);
    const Entries recovered = read_entries();
    const auto has_prefix = [&](const Entries& log) {
      return std::ranges::includes(log, recovered);
    };
    ASSERT_TRUE(has_prefix(entries_) || std::ranges::any_of(truncated_logs_, has_prefix));
    ASSERT_TRUE(
        std::equal(entries_.begin(), entries_.upper_bound(synced_index), recovered.begin()));
    entries_ = recovered;
    truncated_logs_.clear();
    start_view();
  }

  Entries read_entries() {
    Entries entries;
    LogIterator iterator{*store_, ReadMode::kBlocking};
    iterator.seek_to(checkpoint_.index);
    for (Bytes bytes; const auto entry = consume_entry(bytes = iterator.read_entries());) {
      iterator.advance(*entry);
      entries[iterator.get_index()].assign(entry->bytes.begin(), entry->bytes.end());
    }
    EXPECT_EQ(iterator.get_index(), store_->get_tail().index);
    return entries;
  }

  std::mt19937_64 random_;
  MemoryDisk disk_;
  ClusterConfig config_;
  Genesis genesis_;
  RecordingTransport transport_;
  Metrics metrics_;
  GroupContext group_{{make_sequencer_node(), 1, config_, genesis_, transport_, metrics_}};
  std::optional<Marker> marker_;
  std::optional<LogStore> store_;
  LogCursor checkpoint_;
  std::uint64_t view_ = 0;
  Entries entries_;                      // Those after `checkpoint_`.
  std::vector<Entries> truncated_logs_;  // The log before each unsynced truncation.
};

class LogStorePropertyTest : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(SegmentBytes, LogStorePropertyTest, testing::Values(1024, 8192, 400'000));

TEST_P(LogStorePropertyTest, MatchesModelAcrossTruncationsCrashesAndPowerLoss) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    LogStoreModel model{seed, GetParam()};
    for (int step = 0; step < 1'000; ++step) {
      model.run_step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(LogStoreTest, RefusesAnotherVersionWithoutChangingFiles) {
  EXPECT_THAT(LogStoreModel(0, 1024).open_with_version(9),
              testing::HasSubstr("has format version 9"));
}

}  // namespace
}  // namespace kestrel::replication
