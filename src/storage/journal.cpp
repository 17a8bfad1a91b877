#include "storage/journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "storage/journal_reader.h"
#include "storage/segment_cache.h"
#include "storage/segment_chain.h"

namespace kestrel {
namespace {

constexpr std::size_t kInitialSegmentSize = 4 << 20;
/// A background sync ends on a multiple of this size, at least this far before the journal's end.
constexpr std::size_t kBackgroundSyncLag = 64 << 10;
static_assert(kBackgroundSyncLag % kSparseIndexStride == 0);

Result<> warn_if_used(DiskReader& disk, const std::string& file_name) {
  const auto prefix = disk.read_file_prefix(file_name, kMinSegmentSize);
  KESTREL_RETURN_IF_ERROR(prefix);
  if (const auto header = parse_segment_header(*prefix)) {
    spdlog::warn("removing {} (first index {}): it is not part of the journal's valid prefix",
                 file_name, header->first_index);
  }
  return {};
}

}  // namespace

Journal::Journal(Disk& disk, JournalOptions options)
    : disk_{disk},
      options_{std::move(options)},
      chain_{std::make_unique<SegmentChain>(
          options_.name,
          [&disk](const std::string& name) { return disk.map_writable_file(name); })},
      cache_{std::make_unique<SegmentCache>(disk, *chain_, options_.cached_bytes)} {}

Journal::~Journal() = default;

Result<std::unique_ptr<Journal>> Journal::open(Disk& disk, JournalOptions options) {
  KESTREL_ASSERT(options.initial_index > 0, "journal {} has initial_index 0", options.name);
  if (options.segment_bytes < kMinSegmentSize || options.segment_bytes > kMaxSegmentSize) {
    return make_error("segment_bytes is {}, expected {} to {}", options.segment_bytes,
                      kMinSegmentSize, kMaxSegmentSize);
  }
  std::unique_ptr<Journal> journal{new Journal{disk, std::move(options)}};
  KESTREL_RETURN_IF_ERROR(journal->recover());
  return journal;
}

Result<> Journal::recover() {
  KESTREL_RETURN_IF_ERROR(disk_.wait_for_all());  // An earlier instance may have left operations.
  KESTREL_RETURN_IF_ERROR(chain_->load(disk_));
  const bool is_new = chain_->get_segments().empty();
  if (!is_new) {
    cache_->on_recovery();
    KESTREL_RETURN_IF_ERROR(sync_recovered_segments());
  }
  KESTREL_RETURN_IF_ERROR(remove_unused_files());
  allocate_spare(0);
  if (is_new) {
    KESTREL_RETURN_IF_ERROR(reset(options_.initial_index));
  }
  return sync_and_wait();
}

/// Erases what follows the valid prefix, then syncs what the previous process left unsynced.
Result<> Journal::sync_recovered_segments() {
  const auto& segments = chain_->get_segments();
  const auto& tail = chain_->get_tail();
  KESTREL_RETURN_IF_ERROR(disk_.zero_file_suffix(tail.file, chain_->get_end().offset));
  for (std::size_t ordinal = chain_->find_segment(tail.header.synced_index);
       ordinal < segments.size(); ++ordinal) {
    const auto bytes = chain_->map_segment(ordinal);
    KESTREL_RETURN_IF_ERROR(bytes);
    mark_unsynced(segments[ordinal].file, 0, bytes->size());
  }
  KESTREL_RETURN_IF_ERROR(sync_and_wait());
  tail.file->set_append_offset(chain_->get_end().offset);
  return {};
}

Result<> Journal::remove_unused_files() {
  const auto numbers = chain_->get_name_pattern().list_numbers(disk_);
  KESTREL_RETURN_IF_ERROR(numbers);
  const auto get_number = [](const auto& segment) { return segment.header.number; };
  DiskOperation last_removal;
  for (const std::uint64_t number : *numbers) {
    if (!std::ranges::binary_search(chain_->get_segments(), number, {}, get_number)) {
      KESTREL_RETURN_IF_ERROR(warn_if_used(disk_, chain_->get_name_pattern().format_name(number)));
      last_removal = remove_segment_file(number, {});
    }
    spare_number_ = number;
  }
  return disk_.wait_for(last_removal);
}

DiskOperation Journal::remove_segment_file(std::uint64_t number, DiskOperation prerequisite) {
  return disk_.remove_file(chain_->get_name_pattern().format_name(number), prerequisite);
}

std::uint64_t Journal::get_first_index() const { return chain_->get_first_index(); }

std::uint64_t Journal::get_next_index() const { return chain_->get_end().index; }

std::uint64_t Journal::get_size_bytes() const { return chain_->get_size_bytes(); }

bool Journal::append(Bytes header, Bytes body, std::uint32_t count) {
  KESTREL_ASSERT(count > 0, "record {} has count 0", get_next_index());
  if (!prepare_space(header.size() + body.size())) {
    return false;
  }
  const MappedFilePointer& file = chain_->get_tail().file;
  const SegmentPosition begin = chain_->get_end();
  const SegmentPosition end = write_record(file->get_bytes(), begin, header, body, count);
  chain_->push_record(end);
  file->set_append_offset(end.offset);
  mark_unsynced(file, begin.offset, end.offset);
  return true;
}

Result<> Journal::wait_for_space(std::size_t payload_size) {
  while (!prepare_space(payload_size)) {
    KESTREL_RETURN_IF_ERROR(disk_.wait_for(spare_.operation));
  }
  return {};
}

/// Returns whether the tail has room for the record, after a rollover if that is possible.
bool Journal::prepare_space(std::size_t payload_size) {
  const std::size_t capacity = get_footer_offset(chain_->get_tail().file->get_bytes().size());
  if (chain_->get_end().offset + get_record_size(payload_size) <= capacity) [[likely]] {
    return true;
  }
  KESTREL_ASSERT(payload_size <= kMaxJournalRecordSize, "payload_size is {}", payload_size);
  if (spare_size_ < get_required_segment_size(payload_size)) {
    remove_segment_file(spare_number_, spare_.operation);
    allocate_spare(payload_size);
  }
  if (!disk_.is_complete(spare_.operation)) {
    return false;
  }
  seal_tail();
  start_segment({.previous_number = chain_->get_tail().header.number,
                 .first_index = get_next_index(),
                 .previous_checksum = chain_->get_end().previous_checksum});
  return true;
}

void Journal::allocate_spare(std::size_t payload_size) {
  const std::size_t grown_size = chain_->get_segments().empty()
                                     ? kInitialSegmentSize
                                     : 2 * chain_->get_tail().file->get_bytes().size();
  spare_size_ = std::max(std::min<std::size_t>(grown_size, options_.segment_bytes),
                         get_required_segment_size(payload_size));
  ++spare_number_;
  spare_ = disk_.create_file(chain_->get_name_pattern().format_name(spare_number_), spare_size_);
}

void Journal::seal_tail() {
  const MappedFilePointer& file = chain_->get_tail().file;
  const MutableBytes bytes = file->get_bytes();
  const std::size_t footer_offset = get_footer_offset(bytes.size());
  const auto sparse_index = chain_->get_tail_index();
  std::memcpy(&bytes[footer_offset], sparse_index.data(), sparse_index.size_bytes());
  file->set_append_offset(bytes.size());
  mark_unsynced(file, footer_offset, bytes.size());
}

/// Makes the allocated spare the tail. `header` gives its first index and its predecessor.
void Journal::start_segment(SegmentHeader header) {
  header.number = spare_number_;
  header.synced_index = synced_index_;
  header.file_size = static_cast<std::uint32_t>(spare_size_);
  write_segment_header(spare_.file->get_bytes(), header);
  mark_unsynced(spare_.file, 0, sizeof(header));
  chain_->push_segment({header, std::move(spare_.file)});
  allocate_spare(0);
}

Result<JournalRecord> Journal::read(std::uint64_t index) const {
  const auto location = chain_->find_record(index);
  KESTREL_RETURN_IF_ERROR(location);
  return chain_->verify_record(location->bytes, index);
}

bool Journal::prefetch_record(std::uint64_t index) { return cache_->prefetch_record(index); }

std::unique_ptr<JournalReader> Journal::make_snapshot_reader() const {
  std::unique_ptr<JournalReader> reader{new JournalReader{disk_, options_.name}};
  reader->chain_->copy_layout(*chain_);
  return reader;
}

Result<> Journal::truncate_suffix(std::uint64_t last_kept_index) {
  if (last_kept_index >= get_last_index()) {
    return {};
  }
  const auto location = chain_->find_record(last_kept_index + 1);
  KESTREL_RETURN_IF_ERROR(location);
  const SegmentPosition end = location->position;
  if (end.index != last_kept_index + 1) {
    return make_error("last_kept_index {} does not end a record of journal {}", last_kept_index,
                      options_.name);
  }
  const std::size_t ordinal = chain_->find_segment(end.index);
  const MappedFilePointer file = chain_->get_segments()[ordinal].file;
  std::size_t written_size = chain_->get_end().offset;
  if (file != chain_->get_tail().file) {
    KESTREL_RETURN_IF_ERROR(remove_segments_after(ordinal));
    written_size = file->get_bytes().size();
  }
  KESTREL_RETURN_IF_ERROR(chain_->truncate(ordinal, end));
  std::memset(&file->get_bytes()[end.offset], 0, written_size - end.offset);
  file->set_append_offset(end.offset);
  mark_unsynced(file, end.offset, written_size);
  synced_index_ = std::min(synced_index_, last_kept_index);
  if (active_sync_) {
    active_sync_->last_index = std::min(active_sync_->last_index, last_kept_index);
  }
  return {};
}

/// A later header lets recovery skip segment `ordinal`, so the headers are durably erased before
/// that segment changes.
Result<> Journal::remove_segments_after(std::size_t ordinal) {
  const auto& segments = chain_->get_segments();
  DiskOperation last_sync;
  for (std::size_t later = segments.size() - 1; later > ordinal; --later) {
    const auto bytes = chain_->map_segment(later);
    KESTREL_RETURN_IF_ERROR(bytes);
    std::memset(bytes->data(), 0, sizeof(SegmentHeader));
    const MappedFilePointer& file = segments[later].file;
    std::erase_if(unsynced_ranges_, [&](const UnsyncedRange& range) { return range.file == file; });
    last_sync = disk_.sync_file(file, 0, sizeof(SegmentHeader), SyncMode::kImmediate);
    remove_segment_file(segments[later].header.number, last_sync);
  }
  return disk_.wait_for(last_sync);
}

void Journal::drop_prefix(std::uint64_t first_kept_index, std::uint64_t retained_bytes) {
  const auto& segments = chain_->get_segments();
  while (segments.size() > 1 && segments[1].header.first_index <= first_kept_index &&
         get_size_bytes() - segments[0].header.file_size >= retained_bytes) {
    remove_segment_file(segments[0].header.number, {});
    chain_->pop_first_segment();
  }
}

Result<> Journal::reset(std::uint64_t next_index) {
  KESTREL_ASSERT(next_index > 0, "journal {} is reset to index 0", options_.name);
  KESTREL_RETURN_IF_ERROR(disk_.wait_for(spare_.operation));
  const auto& segments = chain_->get_segments();
  if (!segments.empty()) {
    seal_tail();  // Makes readers look for the next segment.
  }
  synced_index_ = next_index - 1;
  start_segment({.first_index = next_index});
  // The new header supersedes the old segments, which must remain until it is durable.
  unsynced_ranges_.erase(unsynced_ranges_.begin(), unsynced_ranges_.end() - 1);
  start_sync(SyncMode::kImmediate);
  while (segments.size() > 1) {
    remove_segment_file(segments[0].header.number, active_sync_->operation);
    chain_->pop_first_segment();
  }
  return {};
}

void Journal::mark_unsynced(const MappedFilePointer& file, std::size_t begin, std::size_t end) {
  if (unsynced_ranges_.empty() || unsynced_ranges_.back().file != file) {
    unsynced_ranges_.push_back({file, begin, end});
  }
  UnsyncedRange& range = unsynced_ranges_.back();
  range.begin = std::min(range.begin, begin);
  range.end = std::max(range.end, end);
}

void Journal::request_sync() {
  requested_sync_ = SyncMode::kImmediate;
  poll();
}

void Journal::request_background_sync() {
  requested_sync_ = requested_sync_.value_or(SyncMode::kBackground);
  poll();
}

void Journal::poll() {
  collect_sync();
  if (requested_sync_ && !active_sync_) {
    start_sync(*std::exchange(requested_sync_, std::nullopt));
    collect_sync();
  }
}

void Journal::collect_sync() {
  if (active_sync_ && disk_.is_complete(active_sync_->operation)) {
    synced_index_ = std::max(synced_index_, active_sync_->last_index);
    active_sync_.reset();
  }
}

void Journal::start_sync(SyncMode mode) {
  std::size_t tail_limit = SIZE_MAX;
  std::uint64_t last_index = get_last_index();
  if (mode == SyncMode::kBackground) {
    tail_limit = get_background_sync_limit();
    last_index = chain_->get_tail_index()[tail_limit / kSparseIndexStride].index - 1;
  }
  for (UnsyncedRange& range : unsynced_ranges_) {
    const bool is_tail = range.file == chain_->get_tail().file;
    const std::size_t end = is_tail ? std::min(range.end, tail_limit) : range.end;
    if (range.begin < end) {
      active_sync_ = ActiveSync{disk_.sync_file(range.file, range.begin, end, mode), last_index};
      range.begin = end;
    }
  }
  std::erase_if(unsynced_ranges_, [](const auto& range) { return range.begin == range.end; });
  cache_->evict_old_pages();
}

std::size_t Journal::get_background_sync_limit() const {
  const std::size_t block_count = chain_->get_end().offset / kBackgroundSyncLag;
  const std::size_t limit = block_count == 0 ? 0 : (block_count - 1) * kBackgroundSyncLag;
  return chain_->get_tail().file->is_in_huge_page(limit) ? limit - limit % kHugePageSize : limit;
}

Result<> Journal::sync_and_wait() {
  request_sync();
  while (active_sync_) {
    KESTREL_RETURN_IF_ERROR(disk_.wait_for(active_sync_->operation));
    poll();
  }
  return {};
}

}  // namespace kestrel
