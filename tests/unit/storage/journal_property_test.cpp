#include <map>
#include <random>

#include "storage/journal_reader.h"
#include "storage_test_helpers.h"
#include "support/memory_disk.h"

namespace kestrel {
namespace {

struct ExpectedRecord {
  std::uint32_t count = 0;
  std::uint64_t seed = 0;
  std::size_t size = 0;
};

/// The records by first index, without drop_prefix applied.
struct ExpectedLog {
  std::uint64_t next_index = 1;
  std::map<std::uint64_t, ExpectedRecord> records;
};

/// Applies random operations and crashes to a journal, and compares it with an in-memory model.
class JournalModelRunner {
 public:
  JournalModelRunner(std::uint64_t seed, std::size_t segment_bytes)
      : random_{seed}, disk_{seed}, options_{.segment_bytes = segment_bytes} {
    disk_.set_manual_completion(true);
    open_journal();
  }

  void run_step() {
    const std::uint64_t choice = random_() % 100;
    if (choice < 50) {
      append_record();
    } else if (choice < 70) {
      disk_.complete_random_operation();
      journal_->poll();
    } else if (choice < 73) {
      journal_->request_sync();
    } else if (choice < 83) {
      journal_->request_background_sync();
    } else if (choice < 87) {
      truncate_suffix();
    } else if (choice < 89) {
      drop_prefix();
    } else if (choice < 90) {
      reset_journal();
    } else if (choice < 92) {
      crash_process();
    } else if (choice < 95) {
      lose_power();
    } else {
      get_value(reader_->refresh());
      expect_current_log(*reader_);
      expect_current_log(*journal_);
    }
    if (journal_->is_synced()) {
      unsynced_logs_.clear();
      has_unsynced_reset_ = false;
    }
  }

 private:
  void open_journal() {
    journal_ = get_value(Journal::open(disk_, options_));
    reader_ = get_value(JournalReader::open(disk_, options_.name));
  }

  /// Few distinct records, so that new ones often coincide with truncated ones.
  void append_record() {
    const std::size_t size_factor = random_() % 60 == 0 ? 30 : random_() % 3;
    const ExpectedRecord record{random_() % 4 == 0 ? 5U : 1U, random_() % 2,
                                size_factor * (options_.segment_bytes / 23)};
    if (journal_->append(make_payload(record.seed, record.size), record.count)) {
      log_.records[log_.next_index] = record;
      log_.next_index += record.count;
    }
  }

  void truncate_suffix() {
    const std::uint64_t distance = std::min(log_.next_index, random_() % 30);
    const auto first_removed = log_.records.lower_bound(
        std::max({log_.next_index - distance, journal_->get_first_index(), first_kept_index_}));
    if (first_removed != log_.records.end()) {
      unsynced_logs_.push_back(log_);
      log_.next_index = first_removed->first;
      log_.records.erase(first_removed, log_.records.end());
      get_value(journal_->truncate_suffix(log_.next_index - 1));
    }
  }

  void drop_prefix() {
    first_kept_index_ = std::max(first_kept_index_, random_() % (log_.next_index + 1));
    journal_->drop_prefix(first_kept_index_);
  }

  void reset_journal() {
    first_kept_index_ = 1 + random_() % 100;
    unsynced_logs_.push_back(std::exchange(log_, {first_kept_index_}));
    has_unsynced_reset_ = true;
    get_value(journal_->reset(log_.next_index));
  }

  void crash_process() {
    journal_ = nullptr;
    disk_.crash_process();
    open_journal();
    expect_current_log(*journal_);
  }

  void lose_power() {
    const std::uint64_t synced_index = journal_->get_synced_index();
    journal_ = nullptr;
    disk_.lose_power(random_() % 3 == 0 ? PowerLossMode::kDiscard : PowerLossMode::kTear);
    open_journal();
    if (!has_unsynced_reset_ && synced_index >= first_kept_index_) {
      ASSERT_LE(journal_->get_first_index(), first_kept_index_);
      ASSERT_GE(journal_->get_last_index(), synced_index);
      ASSERT_TRUE(is_prefix_equal(*journal_, log_, synced_index + 1));
    }
    // The journal must be a prefix of one of its states since the last sync, never a mixture.
    unsynced_logs_.push_back(log_);
    const auto recovered_log = std::ranges::find_if(unsynced_logs_, [&](const ExpectedLog& log) {
      return is_prefix_equal(*journal_, log, journal_->get_next_index());
    });
    ASSERT_NE(recovered_log, unsynced_logs_.end());
    log_ = {journal_->get_next_index(), recovered_log->records};
    log_.records.erase(log_.records.lower_bound(log_.next_index), log_.records.end());
    first_kept_index_ = journal_->get_first_index();
  }

  template <typename Reader>
  void expect_current_log(Reader& reader) {
    ASSERT_LE(reader.get_first_index(), first_kept_index_);
    ASSERT_EQ(reader.get_next_index(), log_.next_index);
    ASSERT_TRUE(is_prefix_equal(reader, log_, log_.next_index));
  }

  template <typename Reader>
  bool is_prefix_equal(Reader& reader, const ExpectedLog& log, std::uint64_t end_index) {
    // A reader's range may include segments that the writer has dropped.
    const std::uint64_t first_index =
        std::max(reader.get_first_index(), journal_->get_first_index());
    for (std::uint64_t index = first_index; index < end_index;) {
      const auto entry = log.records.find(index);
      if (entry == log.records.end()) {
        return false;
      }
      const auto [count, seed, size] = entry->second;
      const JournalRecord record = get_value(reader.read(index));
      const std::uint64_t inner_index = index + random_() % count;
      if (record.first_index != index || record.count != count ||
          !std::ranges::equal(record.payload, make_payload(seed, size))) {
        return false;
      }
      EXPECT_EQ(get_value(reader.read(inner_index)).first_index, index);
      index += count;
    }
    return true;
  }

  std::mt19937_64 random_;
  MemoryDisk disk_;
  JournalOptions options_;
  std::unique_ptr<Journal> journal_;
  std::unique_ptr<JournalReader> reader_;
  ExpectedLog log_;
  std::vector<ExpectedLog> unsynced_logs_;  // The log before each unsynced truncation or reset.
  std::uint64_t first_kept_index_ = 1;
  bool has_unsynced_reset_ = false;
};

void run_seeds(std::uint64_t seed_count, std::size_t segment_bytes) {
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    JournalModelRunner runner{seed, segment_bytes};
    for (int step = 0; step < 1'000; ++step) {
      ASSERT_NO_FATAL_FAILURE(runner.run_step()) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(JournalPropertyTest, MatchesModelWithFrequentRollover) { run_seeds(300, 1'024); }

TEST(JournalPropertyTest, MatchesModelWithRecordsAcrossSectors) { run_seeds(100, 8'192); }

TEST(JournalPropertyTest, MatchesModelWithSparseIndexAndBackgroundSync) { run_seeds(10, 400'000); }

}  // namespace
}  // namespace kestrel
