#include "stream/server/journal_builder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "stream/trading_day.h"

namespace kestrel {
namespace {

constexpr std::uint64_t kMaxCopyCount = 1 << 16;  // In one task.
constexpr std::size_t kMaxFetchTaskCount = 1024;
constexpr Duration kReadRetryInterval = 250ms;

}  // namespace

JournalBuilder::JournalBuilder(const NodeContext& context, Disk& disk, DiskQueue queue,
                               JournalCatalog& catalog)
    : context_{context},
      disk_{disk},
      queue_{queue},
      catalog_{catalog},
      worker_{std::make_shared<Worker>(TradeJournalWriter{disk, catalog.get_layout()})},
      fetched_count_{context.metrics.add_counter("trade_journal_backfilled_events_total",
                                                 "Events copied from another replica")},
      lost_count_{context.metrics.add_counter("trade_journal_lost_events_total",
                                              "Events that no replica could supply")} {}

void JournalBuilder::start_file(Sequence sequence) {
  stop_fetching();
  submitted_sequence_ = catalog_.get_layout().get_file_range(sequence).after;
  submit_task(
      [sequence](Worker& worker) {
        worker.reader.reset();
        worker.hole_end = {};
        worker.read_error.reset();
        return worker.writer.start_file(sequence);
      },
      /*is_copy=*/true);
}

void JournalBuilder::stop_fetching() {
  fetcher_.reset();
  stall_timer_.reset();
  target_sequence_ = {};
}

bool JournalBuilder::clear_error() {
  if (!error_ || !tasks_.empty()) {
    return false;
  }
  error_.reset();
  copy_task_count_ = 0;
  worker_ = std::make_shared<Worker>(TradeJournalWriter{disk_, catalog_.get_layout()});
  stop_fetching();
  return true;
}

void JournalBuilder::append_events(EventSpan events, std::shared_ptr<const void> owner) {
  submitted_sequence_ = events.back().sequence;
  submit_task([events, owner](Worker& worker) {
    worker.reader.reset();
    return worker.writer.append_events(events);
  });
  tasks_.back().input = std::move(owner);
}

void JournalBuilder::request_sync() {
  submit_task([](Worker& worker) { return worker.writer.sync(); });
}

void JournalBuilder::close_file() {
  submit_task([](Worker& worker) {
    worker.reader.reset();
    return worker.writer.close_file();
  });
}

bool JournalBuilder::wait_for_task() {
  if (tasks_.empty()) {
    return false;
  }
  disk_.wait_for(tasks_.front().operation);
  complete_tasks();
  return true;
}

void JournalBuilder::on_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto peeked_header = consume_value<RangeHeader>(payload);
  if (!fetcher_ || !peeked_header || peeked_header->range.after >= fetcher_->get_last_sequence() ||
      peeked_header->range.last <= submitted_sequence_ ||
      (peeked_header->status == RangeStatus::kOk && peeked_header->range.last > hole_end_)) {
    return;  // It is for another fetcher.
  }
  const auto header = fetcher_->on_datagram(datagram, now);
  if (header && header->status != RangeStatus::kOk &&
      header->range.contains(submitted_sequence_ + 1)) {
    refusals_[datagram.source.replica_index] = {header->range,
                                                header->status == RangeStatus::kTrimmed};
  }
}

void JournalBuilder::on_poll(MonotonicTime now) {
  complete_tasks();
  retry_failed_read(now);
  if (copy_local_events() || is_copying() || submitted_sequence_ >= target_sequence_ || error_) {
    fetcher_.reset();
  } else if (submitted_sequence_ < catalog_.get_trimmed_sequence()) {
    skip_through(catalog_.get_trimmed_sequence());
  } else if (tasks_.size() < kMaxFetchTaskCount) {
    fetch_events(now);
    skip_unavailable_events();
  }
}

void JournalBuilder::submit_task(std::function<Result<>(Worker&)> run, bool is_copy) {
  const auto outcome = std::make_shared<Outcome>();
  auto task = [worker = worker_, outcome, run = std::move(run)] {
    TradeJournalWriter& writer = worker->writer;
    worker->result = worker->result.and_then([&] { return run(*worker); }).and_then([&] {
      return writer.flush();
    });
    if (!worker->result) {
      writer.evict_cache();
    }
    *outcome = {worker->result,
                {writer.get_last_sequence(), writer.get_synced_sequence(), writer.get_open_size()},
                worker->hole_end,
                worker->read_error,
                writer.take_closed_files()};
  };
  tasks_.push_back({disk_.run_task(std::move(task), queue_), is_copy, outcome});
  copy_task_count_ += is_copy ? 1 : 0;
}

void JournalBuilder::complete_tasks() {
  for (; !tasks_.empty() && disk_.is_complete(tasks_.front().operation); tasks_.pop_front()) {
    const Outcome& outcome = *tasks_.front().outcome;
    for (const ClosedFile& file : outcome.closed_files) {
      catalog_.add_closed_file(file);
    }
    if (!outcome.result) {
      error_ = outcome.result.error();
      continue;
    }
    state_ = outcome.state;
    if (tasks_.front().is_copy && --copy_task_count_ == 0) {
      if (std::exchange(submitted_sequence_, state_.written_sequence) != state_.written_sequence) {
        stall_timer_.reset();
      }
      hole_end_ = outcome.hole_end;
      read_error_ = outcome.read_error;
    }
  }
}

bool JournalBuilder::copy_local_events() {
  if (is_copying() || submitted_sequence_ >= target_sequence_ || submitted_sequence_ < hole_end_ ||
      error_) {
    return false;
  }
  submit_copy();
  return true;
}

void JournalBuilder::submit_copy() {
  const Sequence last = std::min(target_sequence_, submitted_sequence_ + kMaxCopyCount);
  submit_task(
      [last, &disk = disk_, layout = catalog_.get_layout()](Worker& worker) {
        if (!worker.reader || worker.read_error) {
          worker.reader.emplace(worker.files.emplace(disk), layout);
        }
        const Result<> result = worker.writer.copy_events(*worker.reader, last);
        const Sequence position = worker.writer.get_last_sequence();
        worker.hole_end = position < last ? worker.reader->find_hole_end(position + 1) : position;
        worker.read_error = position < last ? worker.files->get_error() : std::nullopt;
        return result;
      },
      /*is_copy=*/true);
}

/// Reads again only while the peers supply nothing.
void JournalBuilder::retry_failed_read(MonotonicTime now) {
  const bool has_advanced =
      std::exchange(polled_sequence_, submitted_sequence_) != submitted_sequence_;
  if (has_advanced || !has_read_error() || is_copying()) {
    read_retry_time_ = now + kReadRetryInterval;
  } else if (now >= read_retry_time_ && submitted_sequence_ < target_sequence_ && !error_) {
    if (std::exchange(reported_sequence_, submitted_sequence_ + 1) != submitted_sequence_ + 1) {
      spdlog::error("no peer supplies event {} of the trade journal, so its read is repeated: {}",
                    submitted_sequence_ + 1, read_error_->message);
    }
    submit_copy();
  }
}

void JournalBuilder::fetch_events(MonotonicTime now) {
  if (!fetcher_) {
    refusals_ = {};
    if (!has_read_error()) {
      stall_timer_.reset();
    }
    fetcher_.emplace(context_, submitted_sequence_, [this](EventSpan events, Sequence) {
      events = get_events_after(events, submitted_sequence_);
      if (!events.empty() && events.front().sequence == submitted_sequence_ + 1) {
        const auto copy = std::make_shared<std::vector<StreamEvent>>(events.begin(), events.end());
        append_events(*copy, copy);
        catalog_.remove_lost_range({events.front().sequence - 1, events.back().sequence});
        for (const StreamEvent& event : events) {
          if (is_day_start(event)) {
            catalog_.add_day_start(event.sequence);
          }
        }
        fetched_count_.add(events.size());
        stall_timer_.reset();
      }
    });
  }
  stall_timer_.advance(now);
  fetcher_->skip_through(submitted_sequence_);
  fetcher_->extend_range(std::min(hole_end_, target_sequence_));
  fetcher_->on_poll(now);
}

/// One peer may be down. The other's refusal therefore suffices in the end for a known loss, and
/// for trimming if this replica has a retention limit too.
void JournalBuilder::skip_unavailable_events() {
  std::size_t refusal_count = 0;
  Sequence last = kMaxSequence;
  bool is_trimmed = false;
  for (const Refusal& refusal : refusals_) {
    if (refusal.range.contains(submitted_sequence_ + 1)) {
      ++refusal_count;
      last = std::min(last, refusal.range.last);
      is_trimmed = is_trimmed || refusal.is_trimmed;
    }
  }
  const bool is_expected = is_trimmed && context_.config.stream.journal_retention_bytes > 0;
  const auto lost_range = catalog_.get_lost_ranges().find_range(submitted_sequence_ + 1);
  const bool has_timed_out =
      refusal_count > 0 && (is_expected || lost_range) && get_stall_duration() >= kPeerTimeout;
  if (refusal_count < kReplicaCount - 1 && !has_timed_out) {
    return;
  }
  if (refusal_count < kReplicaCount - 1 && !is_expected) {
    last = std::min(last, lost_range->last);
  }
  // Trimming removes a prefix, so it must end before the oldest event that this replica retains.
  const Sequence retained_start = catalog_.find_retained_start();
  if (is_trimmed && submitted_sequence_ < retained_start) {
    catalog_.raise_trimmed_sequence(std::min(last, retained_start));
    return;
  }
  // This replica's own limit would have removed the file, and with it the older ones.
  if (is_expected && catalog_.can_exceed_size(submitted_sequence_ + 1,
                                              context_.config.stream.journal_retention_bytes)) {
    catalog_.raise_trimmed_sequence(
        std::min(last, catalog_.get_layout().get_file_range(submitted_sequence_ + 1).last));
    return;
  }
  if (has_read_error()) {
    if (!lost_range) {
      return;
    }
    last = std::min(last, lost_range->last);
  }
  last = std::min({last, hole_end_, target_sequence_});
  const std::uint64_t count = catalog_.add_lost_range({submitted_sequence_, last});
  if (count > 0 && !is_expected) {
    spdlog::error("no replica has the events {} to {} of the trade journal",
                  submitted_sequence_ + 1, last);
    lost_count_.add(count);
  }
  skip_through(last);
}

void JournalBuilder::skip_through(Sequence sequence) {
  submitted_sequence_ = std::min(sequence, hole_end_);
  stall_timer_.reset();
  submit_task(
      [last = submitted_sequence_](Worker& worker) { return worker.writer.skip_through(last); });
}

}  // namespace kestrel
