#include "stream/server/journal_read_queue.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxActiveCount = 16;
// A completion sends a reply, which delays the event loop's other work.
constexpr std::size_t kMaxCompletionsPerPoll = 4;

}  // namespace

JournalReadQueue::JournalReadQueue(Metrics& metrics, Disk& disk, const JournalCatalog& catalog)
    : disk_{disk},
      catalog_{catalog},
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
  // An open file keeps its replaced content visible, and its trimmed content allocated.
  const std::uint64_t revision = catalog_.get_revision();
  if (std::exchange(reader_revision_, revision) != revision && std::exchange(has_reader_, false)) {
    disk_.run_task([reader = reader_] { reader->reset(); }, DiskQueue::kRead);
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
  has_reader_ = true;
  auto task = [reader = reader_, make_reader = catalog_.make_reader_factory(),
               run = std::move(read.run)] {
    run(*reader ? **reader : reader->emplace(make_reader()));
  };
  active_reads_.push_back(
      {disk_.run_task(std::move(task), DiskQueue::kRead), std::move(read.on_completion)});
  read_count_.add();
}

}  // namespace kestrel
