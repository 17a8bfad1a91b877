#include "feed/archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <set>

namespace kestrel::feed {
namespace {

constexpr std::uint64_t kMaxSegmentSize = 64 << 20;
constexpr std::uint64_t kMinSegmentCount = 16;  // So that a trim removes a small part.
constexpr std::uint64_t kMaxQueuedSize = 64 << 20;
constexpr std::uint64_t kMaxUnsyncedSize = 16 << 20;
constexpr std::size_t kMaxOverdueReadCount = 16;
constexpr Duration kRetryInterval = 1s;

std::string format_segment_name(FeedPosition first) {
  return fmt::format("{:010}-{:020}.feed", first.day_number, first.message_number);
}

std::optional<FeedPosition> parse_segment_name(const std::string& name) {
  FeedPosition first;
  std::sscanf(name.c_str(), "%10" SCNu64 "-%20" SCNu64, &first.day_number, &first.message_number);
  return format_segment_name(first) == name ? std::optional{first} : std::nullopt;
}

}  // namespace

Archive::Archive(Disk& disk, std::uint64_t genesis_id, std::uint64_t max_size, Metrics& metrics)
    : disk_{disk},
      genesis_id_{genesis_id},
      max_size_{max_size},
      size_metric_{metrics.add_gauge("feed_archive_bytes", "Size of the retained feed messages")},
      written_size_{metrics.add_counter("feed_archive_bytes_total", "Feed bytes archived")},
      error_count_{metrics.add_counter("feed_archive_errors_total",
                                       "Failed reads and writes of the feed's archive")} {}

void Archive::load_chunks(FeedPosition end) {
  const Result<> result = load_segments(end);
  if (!result && !load_end_) {
    spdlog::warn("repeating the load of the feed's archive: {}", result.error().message);
  }
  error_count_.add(result ? 0 : 1);
  load_end_ = result ? std::nullopt : std::optional{end};
  trim_segments();
}

/// Returns the last error. The file of an error stays.
Result<> Archive::load_segments(FeedPosition end) {
  const auto names = disk_.list_files();
  KESTREL_RETURN_IF_ERROR(names);
  Result<> last_result;
  for (const std::string& name : *names) {
    const std::optional<FeedPosition> first = parse_segment_name(name);
    if (!first || segments_.contains(*first)) {
      continue;
    }
    const bool is_retained = first->day_number + 1 >= day_number_;
    if (Result<> result = is_retained ? load_segment(*first, end) : Result<>{}; !result) {
      last_result = std::move(result);
    } else if (!segments_.contains(*first)) {
      operations_.push_back({.name = name});
    }
  }
  return last_result;
}

Result<> Archive::load_segment(FeedPosition first, FeedPosition end) {
  const std::optional<FeedPosition> next_stored = find_first(first);
  if (next_stored == first) {
    return {};  // It overlaps the previous one, whose removal a crash has interrupted.
  }
  const auto file = disk_.open_writable_file(format_segment_name(first));
  KESTREL_RETURN_IF_ERROR(file);
  const auto file_size = (*file)->get_size();
  KESTREL_RETURN_IF_ERROR(file_size);
  Segment segment{.end_number = first.message_number};
  std::uint64_t offset = 0;
  for (FeedPosition next = first; next < end; next.message_number = segment.end_number) {
    ChunkHeader header;
    KESTREL_RETURN_IF_ERROR((*file)->read(offset, std::as_writable_bytes(std::span{&header, 1})));
    const std::uint32_t size = sizeof(header) + header.payload_size;
    if (header.first != next || header.genesis_id != genesis_id_ || header.message_count == 0 ||
        header.payload_size > Chunk::kMaxPayloadSize || offset + size > *file_size ||
        (next_stored && *next_stored < FeedPosition{next.day_number,
                                                    next.message_number + header.message_count})) {
      break;
    }
    segment.entries.push_back({next.message_number, static_cast<std::uint32_t>(offset), size});
    segment.end_number += header.message_count;
    offset += size;
  }
  if (offset > 0) {
    KESTREL_RETURN_IF_ERROR(offset < *file_size ? (*file)->resize(offset) : Result<>{});
    segments_.emplace(first, std::move(segment));
    size_ += offset;
  }
  return {};
}

void Archive::add_chunk(const Chunk& chunk) {
  if (queued_size_ > kMaxQueuedSize) {
    return;
  }
  const FeedPosition first = chunk.get_first();
  const auto bytes = std::make_shared<const ByteBuffer>(chunk.encode(genesis_id_));
  if (find_first(first) == first) {
    return rewrite_chunk(chunk, bytes);
  }
  const auto is_continued = [&](const Segments::value_type& previous) {
    return FeedPosition{previous.first.day_number, previous.second.end_number} == first &&
           previous.second.get_size() < std::min(kMaxSegmentSize, max_size_ / kMinSegmentCount);
  };
  auto segment = segments_.lower_bound(first);
  std::uint32_t offset = 0;
  if (segment != segments_.begin() && is_continued(*std::prev(segment))) {
    offset = (--segment)->second.get_size();
  } else {
    segment = segments_.emplace(first, Segment{}).first;
    if (load_end_) {  // It replaces any file of that name that could not be loaded.
      operations_.push_back({.name = format_segment_name(first)});
    }
  }
  segment->second.entries.push_back(
      {first.message_number, offset, static_cast<std::uint32_t>(bytes->size()), bytes});
  segment->second.end_number = chunk.get_end().message_number;
  operations_.push_back({format_segment_name(segment->first), offset, bytes});
  queued_size_ += bytes->size();
  size_ += bytes->size();
  written_size_.add(bytes->size());
  trim_segments();
}

/// Only a chunk with the same messages and size can take the place of an unreadable one.
void Archive::rewrite_chunk(const Chunk& chunk, const SharedBytes& bytes) {
  const auto unreadable = unreadable_chunks_.find(chunk.get_first());
  if (unreadable == unreadable_chunks_.end() ||
      unreadable->second != chunk.get_end().message_number) {
    return;
  }
  auto& [segment_first, segment] = *std::prev(segments_.upper_bound(chunk.get_first()));
  Entry& entry = *std::ranges::lower_bound(segment.entries, chunk.get_first().message_number, {},
                                           &Entry::first_number);
  if (entry.size == bytes->size()) {
    entry.unwritten_bytes = bytes;
    operations_.push_back(
        {format_segment_name(segment_first), entry.offset, bytes, /*is_repair=*/true});
    queued_size_ += bytes->size();
    unreadable_chunks_.erase(unreadable);
  }
}

void Archive::start_session(std::uint64_t day_number) {
  day_number_ = day_number;
  while (!segments_.empty() && segments_.begin()->first.day_number + 1 < day_number) {
    remove_segment(segments_.begin());
  }
}

void Archive::set_max_size(std::uint64_t max_size) {
  max_size_ = max_size;
  trim_segments();
}

void Archive::poll(MonotonicTime now) {
  if (job_ && disk_.is_complete(job_operation_)) {
    finish_job(now);
  }
  if (load_end_ && !has_work() && now >= load_retry_time_) {
    load_retry_time_ = now + kRetryInterval;
    load_chunks(*load_end_);
  }
  if (job_ || !has_work() || now < retry_time_.value_or(now)) {
    return;
  }
  const bool should_sync = synced_count_ < requested_sync_count_;
  job_ =
      std::make_shared<Job>(Job{std::exchange(operations_, {}), std::exchange(unsynced_writes_, {}),
                                should_sync ? requested_sync_count_ : 0});
  queued_size_ = 0;
  job_operation_ = disk_.run_task(
      [&disk = disk_, job = job_] { job->result = run_job(disk, *job); }, DiskQueue::kJournal);
}

Result<> Archive::run_job(Disk& disk, Job& job) {
  for (; !job.operations.empty(); job.operations.pop_front()) {
    const Operation& operation = job.operations.front();
    if (!operation.bytes) {
      KESTREL_RETURN_IF_ERROR(disk.unlink_file(operation.name));
      std::erase_if(job.unsynced_writes,
                    [&](const Operation& write) { return write.name == operation.name; });
      continue;
    }
    Result<> result =
        disk.open_writable_file(operation.name).and_then([&](const FilePointer& file) {
          return file->write(operation.offset, *operation.bytes);
        });
    if (result) {
      job.unsynced_writes.push_back(operation);
    } else if (!operation.is_repair) {
      return result;
    }
  }
  std::uint64_t unsynced_size = 0;
  for (const Operation& write : job.unsynced_writes) {
    unsynced_size += write.bytes->size();
  }
  if (job.sync_count == 0 && unsynced_size < kMaxUnsyncedSize) {
    return {};
  }
  std::deque<Operation> writes = std::exchange(job.unsynced_writes, {});
  Result<> result = sync_writes(disk, writes);
  if (!result) {
    job.operations = std::move(writes);
  }
  return result;
}

Result<> Archive::sync_writes(Disk& disk, const std::deque<Operation>& writes) {
  std::set<std::string> synced_names;
  for (const Operation& write : writes) {
    if (synced_names.insert(write.name).second) {
      const auto file = disk.open_writable_file(write.name);
      KESTREL_RETURN_IF_ERROR(file);
      KESTREL_RETURN_IF_ERROR((*file)->sync());
      (*file)->evict_cache((*file)->get_size().value_or(0));
    }
  }
  return {};
}

void Archive::finish_job(MonotonicTime now) {
  const std::shared_ptr<Job> job = std::exchange(job_, nullptr);
  unsynced_writes_ = std::move(job->unsynced_writes);
  if (job->result) {
    synced_count_ = std::max(synced_count_, job->sync_count);
    retry_time_.reset();
    return;
  }
  if (!retry_time_) {
    spdlog::warn("repeating a write of the feed's archive: {}", job->result.error().message);
  }
  error_count_.add();
  retry_time_ = now + kRetryInterval;
  std::ranges::move(operations_, std::back_inserter(job->operations));
  operations_.clear();
  queued_size_ = 0;
  // Removals go first, since they free space. Each replaces the earlier writes of its file.
  std::set<std::string> removed_names;
  for (; !job->operations.empty(); job->operations.pop_back()) {
    if (Operation& operation = job->operations.back(); !operation.bytes) {
      removed_names.insert(operation.name);
    } else if (!removed_names.contains(operation.name)) {
      queued_size_ += operation.bytes->size();
      operations_.push_front(std::move(operation));
    }
  }
  for (const std::string& name : removed_names) {
    operations_.push_front({.name = name});
  }
}

ByteBuffer Archive::read_encoded(FeedPosition position) {
  const auto segment = find_segment(position);
  if (segment == segments_.end() || segment->first.day_number != position.day_number) {
    return {};
  }
  const std::vector<Entry>& entries = segment->second.entries;
  const auto next_entry = std::ranges::upper_bound(
      entries, std::max(position, segment->first).message_number, {}, &Entry::first_number);
  const Entry& entry = *std::prev(next_entry);
  if (const SharedBytes bytes = entry.unwritten_bytes.lock()) {
    return *bytes;
  }
  const std::string name = format_segment_name(segment->first);
  const FeedPosition first{position.day_number, entry.first_number};
  std::optional<ReadOutcome> result = read_entry(first, name, entry);
  if (!result) {
    return {};
  }
  if (result->error) {
    error_count_.add();
    const std::uint64_t end_number =
        next_entry == entries.end() ? segment->second.end_number : next_entry->first_number;
    if (unreadable_chunks_.emplace(first, end_number).second) {
      spdlog::warn("cannot read feed message {}: {}", first.message_number, result->error->message);
    }
    return {};
  }
  unreadable_chunks_.erase(first);
  const auto header = Chunk::check_encoded(result->bytes, genesis_id_);
  if (header && header->first == first) {
    return std::move(result->bytes);
  }
  error_count_.add();
  spdlog::warn("removing the feed's segment {}: {}", name,
               header ? "a chunk has the wrong position" : header.error().message);
  remove_segment(segment);
  return {};
}

/// The caller's thread also takes the engine's records, which a stalled read must not delay.
std::optional<Archive::ReadOutcome> Archive::read_entry(FeedPosition first, const std::string& name,
                                                        const Entry& entry) {
  if (auto read = overdue_reads_.extract(first)) {
    if (read.mapped().wait_for(0s) == std::future_status::ready) {
      return read.mapped().get();
    }
    overdue_reads_.insert(std::move(read));
    return std::nullopt;
  }
  if (!disk_.is_complete(overdue_operation_)) {
    return std::nullopt;
  }
  const auto task = std::make_shared<std::packaged_task<ReadOutcome()>>(
      [&disk = disk_, name, offset = entry.offset, size = entry.size]() {
        ReadOutcome outcome{ByteBuffer(size)};
        const auto count = disk.open_file(name).and_then(
            [&](const FilePointer& file) { return file->read(offset, outcome.bytes); });
        if (!count && disk.has_file(name) != false) {
          outcome.error = count.error();
        }
        return outcome;
      });
  auto result = task->get_future();
  const DiskOperation operation = disk_.run_task([task] { (*task)(); }, DiskQueue::kRead);
  if (!read_timeout_) {
    disk_.wait_for(operation);
  } else if (result.wait_for(*read_timeout_) != std::future_status::ready) {
    if (overdue_reads_.size() == kMaxOverdueReadCount) {
      overdue_reads_.erase(overdue_reads_.begin());
    }
    overdue_reads_.emplace(first, std::move(result));
    overdue_operation_ = operation;
    return std::nullopt;
  }
  return result.get();
}

std::optional<Chunk> Archive::read_chunk(FeedPosition position) {
  if (find_first(position) != position) {
    return std::nullopt;
  }
  auto chunk = Chunk::decode(read_encoded(position), genesis_id_);
  return chunk && chunk->has_position(position) ? std::optional{std::move(*chunk)} : std::nullopt;
}

std::optional<Archive::Range> Archive::find_hole(FeedPosition first,
                                                 std::uint64_t end_number) const {
  auto unreadable = unreadable_chunks_.upper_bound(first);
  if (unreadable != unreadable_chunks_.begin() &&
      first <
          FeedPosition{std::prev(unreadable)->first.day_number, std::prev(unreadable)->second}) {
    --unreadable;
  }
  auto segment = find_segment(first);
  for (; segment != segments_.end() && segment->first <= first; ++segment) {
    const FeedPosition segment_end{first.day_number, segment->second.end_number};
    if (unreadable != unreadable_chunks_.end() && unreadable->first < segment_end) {
      const Range range{std::max(first, unreadable->first),
                        std::min(end_number, unreadable->second)};
      return range.first.message_number < end_number ? std::optional{range} : std::nullopt;
    }
    first = segment_end;
  }
  if (segment != segments_.end() && segment->first.day_number == first.day_number) {
    end_number = std::min(end_number, segment->first.message_number);
  }
  return first.message_number < end_number ? std::optional{Range{first, end_number}} : std::nullopt;
}

std::optional<FeedPosition> Archive::find_first(FeedPosition position) const {
  const auto segment = find_segment(position);
  return segment == segments_.end() ? std::nullopt
                                    : std::optional{std::max(position, segment->first)};
}

Archive::Segments::const_iterator Archive::find_segment(FeedPosition position) const {
  const auto next = segments_.upper_bound(position);
  if (next == segments_.begin()) {
    return next;
  }
  const auto& [first, segment] = *std::prev(next);
  return position < FeedPosition{first.day_number, segment.end_number} ? std::prev(next) : next;
}

void Archive::remove_segment(Segments::const_iterator segment) {
  operations_.push_back({.name = format_segment_name(segment->first)});
  size_ -= segment->second.get_size();
  overdue_reads_.clear();  // Their files may be replaced.
  unreadable_chunks_.erase(
      unreadable_chunks_.lower_bound(segment->first),
      unreadable_chunks_.lower_bound({segment->first.day_number, segment->second.end_number}));
  segments_.erase(segment);
  size_metric_.set(size_);
}

void Archive::trim_segments() {
  while (size_ > max_size_) {
    remove_segment(segments_.begin());
  }
  size_metric_.set(size_);
}

}  // namespace kestrel::feed
