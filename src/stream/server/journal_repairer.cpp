#include "stream/server/journal_repairer.h"

#include <spdlog/spdlog.h>

#include "stream/trade_journal_patch.h"

namespace kestrel {
namespace {

// The scrub reads about 9 MB a second.
constexpr std::uint64_t kScrubEventCount = 16'384;
constexpr Duration kScrubInterval = 50ms;
constexpr Duration kRepairTimeout = 1s;

/// Returns the suffix of `range` from its first unreadable event.
SequenceRange skip_readable_events(TradeJournalReader& reader, SequenceRange range) {
  while (!range.is_empty()) {
    const std::size_t count = reader.count_intact_events(range.after + 1);
    if (count == 0) {
      break;
    }
    range.after = range.after + count;
  }
  return range;
}

}  // namespace

JournalRepairer::JournalRepairer(const NodeContext& context, Disk& disk, const TradeStore& store,
                                 JournalReadQueue& reads)
    : context_{context},
      disk_{disk},
      store_{store},
      reads_{reads},
      journal_name_{get_trade_journal_name(context.genesis.generation)},
      patch_numbers_{get_patch_pattern(journal_name_)
                         .list_numbers(disk)
                         .value_or(std::vector<std::uint64_t>{})},
      read_error_count_{context.metrics.add_counter("trade_journal_read_errors_total",
                                                    "Reads of a corrupt or unreadable record")},
      repair_count_{context.metrics.add_counter("trade_journal_repairs_total",
                                                "Patches copied from the other replicas")},
      scrub_count_{context.metrics.add_counter("trade_journal_scrubs_total",
                                               "Completed passes over the trade journal")} {}

void JournalRepairer::on_read_error(Sequence sequence) {
  if (!store_.is_journaled(sequence)) {
    return;
  }
  read_error_count_.add();
  if (fetcher_ || !disk_.is_complete(patch_write_)) {
    return;
  }
  spdlog::warn("event {} is unreadable in the trade journal: copying it from a peer", sequence);
  const Sequence first{get_patch_number(sequence) * kPatchEventCount};
  repair_range_ = {std::max(first, store_.get_released_sequence() + 1) - 1,
                   std::min(first + (kPatchEventCount - 1), store_.get_journaled_sequence())};
  repair_events_.clear();
  repair_deadline_ = poll_time_ + kRepairTimeout;
  fetcher_.emplace(context_, repair_range_.after,
                   [this](EventSpan events, Sequence) { add_events(events); });
  fetcher_->extend_range(repair_range_.last);
}

bool JournalRepairer::on_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto header = consume_value<RangeHeader>(payload);
  if (!fetcher_ || !header || header->range.after >= repair_range_.last) {
    return false;
  }
  fetcher_->on_datagram(datagram, now);
  return true;
}

void JournalRepairer::on_poll(MonotonicTime now) {
  poll_time_ = now;
  if (fetcher_) [[unlikely]] {
    run_repair();
  } else if (!scrub_time_) {
    scrub_time_ = now + kScrubDelay;
  } else if (now >= *scrub_time_ && disk_.is_complete(patch_write_)) {
    scrub_next_range();
  }
}

void JournalRepairer::add_events(EventSpan events) {
  const std::size_t excess_count = get_events_after(events, repair_range_.last).size();
  repair_events_.insert(repair_events_.end(), events.begin(), events.end() - excess_count);
}

void JournalRepairer::run_repair() {
  if (repair_events_.size() == repair_range_.get_count()) {
    patch_write_ = write_patch(disk_, journal_name_, repair_events_);
    patch_numbers_.push_back(get_patch_number(repair_range_.last));
    repair_count_.add();
    fetcher_.reset();
  } else if (poll_time_ >= repair_deadline_) {
    spdlog::error("no peer supplied event {}: its repair waits for the next read or scrub",
                  fetcher_->get_delivered_sequence() + 1);
    fetcher_.reset();
  } else {
    fetcher_->on_poll(poll_time_);
  }
}

void JournalRepairer::scrub_next_range() {
  if (scrubbed_sequence_ == Sequence{}) {
    scrub_end_sequence_ = store_.get_journaled_sequence();
  }
  const Sequence after = std::max(scrubbed_sequence_, store_.get_released_sequence());
  const Sequence last = std::min(after + kScrubEventCount, store_.get_journaled_sequence());
  const auto range = std::make_shared<SequenceRange>(after, last);
  scrub_time_ = MonotonicTime::max();
  reads_.add_read(
      context_.node_id,
      {last, [range](TradeJournalReader& reader) { *range = skip_readable_events(reader, *range); },
       [this, range] { on_range_scrubbed(*range); }});
}

void JournalRepairer::on_range_scrubbed(SequenceRange unreadable_range) {
  scrub_time_ = poll_time_ + kScrubInterval;
  scrubbed_sequence_ = unreadable_range.after;
  if (unreadable_range.is_empty() && scrubbed_sequence_ >= scrub_end_sequence_) {
    scrubbed_sequence_ = {};
    scrub_time_ = poll_time_ + kScrubDelay;
    scrub_count_.add();
    remove_trimmed_patches();
  } else if (!unreadable_range.is_empty() && !fetcher_) {
    on_read_error(unreadable_range.after + 1);
    scrubbed_sequence_ = fetcher_ ? repair_range_.last : scrubbed_sequence_;
  }
}

void JournalRepairer::remove_trimmed_patches() {
  std::erase_if(patch_numbers_, [&](std::uint64_t number) {
    const bool is_trimmed = number < get_patch_number(store_.get_released_sequence());
    if (is_trimmed) {
      disk_.remove_file(get_patch_pattern(journal_name_).format_name(number), {});
    }
    return is_trimmed;
  });
}

}  // namespace kestrel
