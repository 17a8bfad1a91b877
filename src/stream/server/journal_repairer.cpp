#include "stream/server/journal_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

namespace kestrel {
namespace {

// The scrub reads 1.3 million events a second: a trading day in six hours.
constexpr Duration kScrubInterval = 50ms;
constexpr Duration kRetryDelay = 1s;
/// A repair that stalls this long lets the other files go first.
constexpr Duration kRepairTimeout = 2 * JournalBuilder::kPeerTimeout;

}  // namespace

JournalRepairer::JournalRepairer(const NodeContext& context, Disk& disk, TradeStore& store)
    : disk_{disk},
      store_{store},
      catalog_{store.get_catalog()},
      copier_{context, disk, catalog_},
      builder_{context, disk, DiskQueue::kBulk, catalog_},
      read_error_count_{context.metrics.add_counter("trade_journal_read_errors_total",
                                                    "Reads of a damaged or lost journal file")},
      repair_count_{context.metrics.add_counter("trade_journal_repairs_total",
                                                "Journal files that were rebuilt or backfilled")},
      scrub_count_{context.metrics.add_counter("trade_journal_scrubs_total",
                                               "Completed passes over the trade journal")} {}

/// A read of the live file can overlap a rewrite of its tail, so the second read runs between
/// writes.
void JournalRepairer::on_read_error(Sequence sequence) {
  const Sequence file_start = catalog_.get_valid_range(sequence).after;
  if (!should_be_readable(sequence) || verifications_.contains(file_start) ||
      catalog_.get_lost_ranges().find_range(sequence)) {
    return;
  }
  const auto is_readable = std::make_shared<bool>();
  const auto read_event = [=, make_reader = catalog_.make_reader_factory()] {
    *is_readable = !make_reader().find_events(sequence, 1).empty();
  };
  const bool is_live = sequence > store_.get_live_range().after;
  verifications_[file_start] = {
      sequence, is_readable,
      disk_.run_task(read_event, is_live ? DiskQueue::kJournal : DiskQueue::kRead)};
}

void JournalRepairer::on_repair_request(Sequence sequence) {
  if (should_be_readable(sequence)) {
    repaired_files_.erase(catalog_.get_valid_range(sequence).after);
  }
  on_read_error(sequence);
}

void JournalRepairer::complete_verifications() {
  std::erase_if(verifications_, [&](const auto& entry) {
    const auto& [sequence, is_readable, operation] = entry.second;
    if (!disk_.is_complete(operation)) {
      return false;
    }
    if (*is_readable) {
      catalog_.invalidate_readers();
    } else {
      on_damage(sequence);
    }
    return true;
  });
}

bool JournalRepairer::should_be_readable(Sequence sequence) const {
  const SequenceRange range = catalog_.get_valid_range(sequence);
  const bool is_live = sequence > store_.get_live_range().after;
  const bool is_expected = is_live ? store_.is_filling() || sequence > store_.get_written_sequence()
                                   : catalog_.get_missing_end(sequence) >= sequence ||
                                         range.last > store_.get_written_sequence();
  return !is_expected && sequence > catalog_.get_trimmed_sequence() && range.contains(sequence);
}

void JournalRepairer::on_damage(Sequence sequence) {
  if (!should_be_readable(sequence)) {
    return;
  }
  const SequenceRange range = catalog_.get_valid_range(sequence);
  read_error_count_.add();
  if (!repaired_files_.insert(range.after).second) {
    return;
  }
  spdlog::warn("the trade journal's file of event {} is damaged: rebuilding it", sequence);
  rebuild_file(sequence);
}

void JournalRepairer::on_hole(SequenceRange range) {
  if (should_be_readable(range.after + 1) &&
      std::has_single_bit(++hole_pass_counts_[range.after])) {
    rebuild_file(range.after + 1);
  }
}

void JournalRepairer::rebuild_file(Sequence sequence) {
  if (sequence > store_.get_live_range().after) {
    store_.repair_live_file();
    repair_count_.add();
  } else {
    catalog_.add_missing_files(catalog_.get_valid_range(sequence));
  }
}

void JournalRepairer::on_poll(MonotonicTime now, bool is_log_current) {
  complete_verifications();
  if (copier_.is_active()) {
    run_copy(now, is_log_current);
  } else if (repair_range_) {
    run_repair(now);
  } else if (now >= retry_time_) {
    start_repair(now);
  }
  if (!scrub_time_) {
    scrub_time_ = now + kScrubDelay;
  } else if (now >= *scrub_time_ && disk_.is_complete(scrub_operation_)) {
    run_scrub(now);
  }
}

MonotonicTime JournalRepairer::get_next_deadline(MonotonicTime now) const {
  const bool is_repairing =
      repair_range_ || !verifications_.empty() || catalog_.get_missing_end() != Sequence{};
  return is_repairing ? now + 1ms : std::max(scrub_time_.value_or(now), now + 1ms);
}

/// The live file's builder must have left a file before this builder enters it.
void JournalRepairer::start_repair(MonotonicTime now) {
  if (catalog_.get_missing_end() == Sequence{} || store_.is_changing_file()) {
    return;
  }
  repair_range_ = catalog_.find_missing_file(repair_cursor_);
  repair_cursor_ = repair_range_ ? repair_range_->after : kMaxSequence;
  if (repair_range_) {
    copier_.start_copy(*repair_range_, now);
  }
}

void JournalRepairer::start_builder() {
  is_closing_ = false;
  builder_.start_file(repair_range_->last);
  builder_.set_fill_target(repair_range_->last);
}

void JournalRepairer::run_copy(MonotonicTime now, bool is_log_current) {
  const std::optional<bool> is_copied = copier_.poll(now, is_log_current);
  if (is_copied == true) {
    complete_repair();
  } else if (is_copied == false) {
    start_builder();
  }
}

void JournalRepairer::complete_repair() {
  catalog_.remove_missing_files(catalog_.get_layout().get_file_range(repair_range_->last));
  repair_range_.reset();
  repair_count_.add();
}

void JournalRepairer::run_repair(MonotonicTime now) {
  builder_.on_poll(now);
  if (const std::optional<Error> error = builder_.get_error(); builder_.clear_error()) {
    spdlog::error("cannot rebuild a file of the trade journal: {}", error->message);
    repair_range_.reset();
    retry_time_ = now + kRetryDelay;
  } else if (builder_.get_stall_duration() >= kRepairTimeout) {
    spdlog::warn("no peer supplied event {} of the trade journal: trying again later",
                 builder_.get_submitted_sequence() + 1);
    builder_.stop_fetching();
    repair_range_.reset();
  } else if (!builder_.is_idle() || builder_.get_error()) {
    return;
  } else if (!std::exchange(is_closing_, true)) {
    builder_.close_file();
  } else {
    complete_repair();
  }
}

void JournalRepairer::run_scrub(MonotonicTime now) {
  scrub_time_ = now + kScrubInterval;
  if (!scrub_) {
    start_scrub();
  } else if (scrub_->is_complete()) {
    complete_scrub(now);
    return;
  }
  const auto run_step = [scrub = scrub_, &disk = disk_, layout = catalog_.get_layout()] {
    scrub->run_step(disk, layout.format_name(scrub->file_range.last, scrub->kind));
  };
  scrub_operation_ = disk_.run_task(run_step, DiskQueue::kRead);
}

/// Files that it has never read come first, then the rest of the pass, and last the live file.
void JournalRepairer::start_scrub() {
  const auto [trimmed_sequence, verified_sequence, scrubbed_sequence] = catalog_.get_progress();
  const SequenceRange live_range = store_.get_live_range();
  const auto find_file = [&](Sequence after) {
    const auto file = catalog_.find_next_closed_file(after);
    return file && file->last <= live_range.after ? file : std::nullopt;
  };
  auto file = find_file(verified_sequence);
  file = file ? file : find_file(scrubbed_sequence);
  scrub_ = std::make_shared<JournalScrub>(file.value_or(live_range));
  scrub_->kind = file ? JournalFileKind::kClosed : JournalFileKind::kOpen;
  scrub_->lost_ranges = catalog_.get_lost_ranges();
  // The live file's incomplete block is in the tail file.
  const Sequence written_sequence = store_.get_written_sequence();
  const Sequence last = file
                            ? catalog_.get_valid_range(file->after + 1).last
                            : written_sequence - to_underlying(written_sequence) % kBlockEventCount;
  scrub_->unread_range = {std::max(scrub_->file_range.after, trimmed_sequence),
                          std::min(last, scrub_->file_range.last)};
}

void JournalRepairer::complete_scrub(MonotonicTime now) {
  const std::shared_ptr<JournalScrub> scrub = std::move(scrub_);
  auto [trimmed_sequence, verified_sequence, scrubbed_sequence] = catalog_.get_progress();
  const SequenceRange range = scrub->file_range;
  const bool is_closed = scrub->kind == JournalFileKind::kClosed;
  if (scrub->is_damaged && (is_closed || range == store_.get_live_range())) {
    on_damage(std::min(scrub->unread_range.after + 1, scrub->unread_range.last));
  } else if (scrub->has_hole) {
    on_hole(range);
  }
  for (const Sequence sequence : scrub->day_starts) {
    catalog_.add_day_start(sequence);
  }
  if (!is_closed) {
    scrubbed_sequence = {};
    scrub_time_ = now + kScrubDelay;
    repaired_files_.clear();
    scrub_count_.add();
  } else if (range.last <= verified_sequence || scrubbed_sequence == verified_sequence) {
    scrubbed_sequence = range.last;
  }
  catalog_.set_scrub_progress(
      is_closed ? std::max(verified_sequence, range.last) : verified_sequence, scrubbed_sequence);
}

}  // namespace kestrel
