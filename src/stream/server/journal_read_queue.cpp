#include "stream/server/journal_read_queue.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxActiveCount = 16;
// A completion sends a reply, which delays the event loop's other work.
constexpr std::size_t kMaxCompletionsPerPoll = 4;
// A reader's mappings keep pages cached, and trimmed segments allocated.
constexpr Duration kReaderLifetime = 1s;

}  // namespace

JournalReadQueue::JournalReadQueue(Metrics& metrics, Disk& disk, const TradeStore& store)
    : disk_{disk},
      store_{store},
      read_count_{metrics.add_counter("trade_journal_reads_total",
                                      "Background reads of events that have left memory")},
      dropped_count_{metrics.add_counter("trade_journal_reads_dropped_total",
                                         "Reads that found their queue full or timed out")} {}

void JournalReadQueue::add_read(NodeId requester, Read read) {
  std::deque<Read>& reads = queued_reads_[requester];
  if (reads.size() == kMaxQueuedCount) {
    dropped_count_.add();
    return;
  }
  reads.push_back(std::move(read));
}

void JournalReadQueue::on_poll(MonotonicTime now) {
  if (reader_ && now >= reader_deadline_) {
    release_reader();
  }
  for (std::size_t count = 0; count < kMaxCompletionsPerPoll && !active_reads_.empty() &&
                              disk_.is_complete(active_reads_.front().operation);
       ++count) {
    active_reads_.front().on_completion();
    active_reads_.pop_front();
  }
  while (!queued_reads_.empty() && active_reads_.size() < kMaxActiveCount) {
    start_read(take_next_read(), now);
  }
}

JournalReadQueue::Read JournalReadQueue::take_next_read() {
  auto entry = queued_reads_.upper_bound(last_requester_);
  if (entry == queued_reads_.end()) {
    entry = queued_reads_.begin();
  }
  last_requester_ = entry->first;
  Read read = std::move(entry->second.front());
  entry->second.pop_front();
  if (entry->second.empty()) {
    queued_reads_.erase(entry);
  }
  return read;
}

void JournalReadQueue::start_read(Read read, MonotonicTime now) {
  if (now > read.deadline) {
    dropped_count_.add();
    return;
  }
  if (!reader_ || read.last > reader_sequence_) {
    release_reader();
    reader_ = std::make_shared<TradeJournalReader>(store_.make_snapshot_reader());
    reader_sequence_ = store_.get_journaled_sequence();
    reader_deadline_ = now + kReaderLifetime;
  }
  auto task = [reader = reader_, run = std::move(read.run)] { run(*reader); };
  active_reads_.push_back(
      {disk_.run_task(std::move(task), DiskQueue::kRead), std::move(read.on_completion)});
  read_count_.add();
}

/// Unmapping segments takes milliseconds, so the disk thread destroys the reader.
void JournalReadQueue::release_reader() {
  if (reader_) {
    disk_.run_task([reader = std::move(reader_)] {}, DiskQueue::kRead);
  }
}

}  // namespace kestrel
