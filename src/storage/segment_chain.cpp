#include "storage/segment_chain.h"

#include <algorithm>

namespace kestrel {

SegmentChain::SegmentChain(std::string name, FileMapper map_file)
    : name_{std::move(name)}, map_file_{std::move(map_file)} {}

Result<> SegmentChain::load(DiskReader& disk) {
  pop_segments_after(0);
  Result<> result = link_segments(disk);
  if (result && !segments_.empty()) {
    result = scan_unsynced_segments();
  }
  if (!result || segments_.empty()) {
    pop_segments_after(0);
    end_ = {.index = 1};
  }
  return result;
}

void SegmentChain::copy_layout(const SegmentChain& source) {
  for (const Segment& segment : source.segments_) {
    segments_.push_back({segment.header});
  }
  size_bytes_ = source.size_bytes_;
  tail_index_ = source.tail_index_;
  end_ = source.end_;
}

Result<> SegmentChain::link_segments(DiskReader& disk) {
  const auto numbers = get_name_pattern().list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(numbers);
  for (const std::uint64_t number : *numbers) {
    const std::string file_name = get_name_pattern().format_name(number);
    const auto prefix = disk.read_file_prefix(file_name, kMinSegmentSize);
    KESTREL_RETURN_IF_ERROR(prefix);
    const auto header = parse_segment_header(*prefix);
    if (header && header->version != kSegmentVersion) {
      return make_error("{} has format version {}, expected {}", file_name, header->version,
                        kSegmentVersion);
    }
    if (!header || header->number != number) {
      continue;
    }
    if (header->previous_number == 0) {
      pop_segments_after(0);
    }
    if (segments_.empty() || header->previous_number == get_tail().header.number) {
      segments_.push_back({*header});
      size_bytes_ += header->file_size;
    }
  }
  return {};
}

Result<> SegmentChain::scan_unsynced_segments() {
  for (std::size_t ordinal = find_segment(get_tail().header.synced_index);; ++ordinal) {
    const auto bytes = map_segment(ordinal);
    KESTREL_RETURN_IF_ERROR(bytes);
    rewind_tail(segments_[ordinal].header);
    scan_records(*bytes, UINT32_MAX);
    if (ordinal + 1 == segments_.size()) {
      return {};
    }
    if (!is_continued_by(segments_[ordinal + 1].header)) {
      pop_segments_after(segments_[ordinal].header.number);
      return {};
    }
  }
}

void SegmentChain::scan_tail() { scan_records(get_tail().file->get_bytes(), UINT32_MAX); }

void SegmentChain::scan_records(Bytes segment, std::uint32_t end_offset) {
  const Bytes record_area = get_record_area(segment);
  while (end_.offset < end_offset) {
    // A concurrent writer stores the checksum last, so the header is final only after this check.
    if (!parse_record(record_area.subspan(end_.offset))) {
      return;
    }
    const auto record_end = skip_record(record_area, end_);
    if (!record_end) {
      return;
    }
    push_record(*record_end);
  }
}

bool SegmentChain::is_tail_stale() const {
  const bool is_sealed = get_footer(get_tail().file->get_bytes()).front().offset != 0;
  return is_sealed || is_tail_overwritten();
}

bool SegmentChain::is_tail_overwritten() const {
  const Bytes bytes = get_tail().file->get_bytes();
  const bool is_truncated =
      last_record_ != end_ && skip_record(get_record_area(bytes), last_record_) != end_;
  return is_truncated || !parse_segment_header(bytes);
}

bool SegmentChain::follow_rollover(DiskReader& disk) {
  const auto numbers = get_name_pattern().list_numbers(disk);
  const std::uint64_t number = get_tail().header.number;
  auto file = map_file_(get_name_pattern().format_name(number + 1));
  if (!numbers || !file || is_tail_overwritten()) {
    return false;
  }
  scan_tail();
  const auto header = parse_segment_header((*file)->get_bytes());
  if (!header || header->version != kSegmentVersion || header->number != number + 1 ||
      header->previous_number != number || !is_continued_by(*header)) {
    return false;
  }
  push_segment({*header, std::move(*file)});
  while (segments_.size() > 1 &&
         !std::ranges::binary_search(*numbers, segments_[0].header.number)) {
    pop_first_segment();
  }
  return true;
}

Result<> SegmentChain::verify_range(DiskReader& disk) const {
  const auto numbers = get_name_pattern().list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(numbers);
  for (const std::uint64_t number : *numbers) {
    const std::string file_name = get_name_pattern().format_name(number);
    const auto prefix = disk.read_file_prefix(file_name, kMinSegmentSize);
    KESTREL_RETURN_IF_ERROR(prefix);
    if (!has_segment_header(*prefix)) {
      continue;
    }
    if (!parse_segment_header(*prefix) || segments_.empty()) {
      return make_error("{} has a corrupt header", file_name);
    }
    if (number > get_tail().header.number) {
      return make_corruption_error(end_.index);
    }
  }
  if (!segments_.empty() && has_record_from(get_record_area(get_tail().file->get_bytes()), end_)) {
    return make_corruption_error(end_.index);
  }
  return {};
}

void SegmentChain::push_segment(Segment segment) {
  if (segment.header.previous_number == 0) {
    position_cache_ = {};
  }
  size_bytes_ += segment.header.file_size;
  rewind_tail(segment.header);
  segments_.push_back(std::move(segment));
  // The former tail was exempt from eviction, so it may not be in `mapped_segments_`.
  if (segments_.size() > 1) {
    mark_used(segments_[segments_.size() - 2]);
  }
}

void SegmentChain::rewind_tail(const SegmentHeader& header) {
  end_ = get_first_position(header);
  last_record_ = end_;
  tail_index_.reserve(header.file_size / kSparseIndexStride + 1);
  tail_index_.assign(1, end_);
}

void SegmentChain::push_record(SegmentPosition record_end) {
  while (tail_index_.size() * kSparseIndexStride < record_end.offset) {
    tail_index_.push_back(end_);
  }
  position_cache_[end_.index % kPositionCacheSize] = end_;
  last_record_ = end_;
  end_ = record_end;
}

void SegmentChain::pop_first_segment() {
  std::erase(mapped_segments_, &segments_.front());
  size_bytes_ -= segments_.front().header.file_size;
  segments_.pop_front();
}

void SegmentChain::pop_segments_after(std::uint64_t number) {
  while (!segments_.empty() && get_tail().header.number > number) {
    std::erase(mapped_segments_, &segments_.back());
    size_bytes_ -= get_tail().header.file_size;
    segments_.pop_back();
  }
  position_cache_ = {};
}

Result<> SegmentChain::truncate(std::size_t ordinal, SegmentPosition end) {
  const auto bytes = map_segment(ordinal);
  KESTREL_RETURN_IF_ERROR(bytes);
  if (ordinal + 1 == segments_.size()) {
    tail_index_.resize((end.offset - 1) / kSparseIndexStride + 1);
    end_ = tail_index_.back();
    last_record_ = end_;
  } else {
    rewind_tail(segments_[ordinal].header);
  }
  pop_segments_after(segments_[ordinal].header.number);
  scan_records(*bytes, end.offset);
  if (end_ != end) {
    push_record(end);  // Keeps a corrupt record and its successors: read reports the corruption.
  }
  return {};
}

std::size_t SegmentChain::find_segment(std::uint64_t index) const {
  if (index >= get_tail().header.first_index) {
    return segments_.size() - 1;
  }
  const auto next = std::partition_point(
      segments_.begin() + 1, segments_.end(),
      [index](const Segment& segment) { return segment.header.first_index <= index; });
  return next - segments_.begin() - 1;
}

Result<MutableBytes> SegmentChain::map_segment(std::size_t ordinal) {
  Segment& segment = segments_[ordinal];
  if (!segment.file) {
    auto file = map_file_(get_name_pattern().format_name(segment.header.number));
    KESTREL_RETURN_IF_ERROR(file);
    if ((*file)->get_bytes().size() < kMinSegmentSize) {
      return make_corruption_error(segment.header.first_index);
    }
    segment.file = std::move(*file);
  }
  mark_used(segment);
  return segment.file->get_bytes();
}

void SegmentChain::remap_segment(std::size_t ordinal) {
  Segment& segment = segments_[ordinal];
  auto file = map_file_(get_name_pattern().format_name(segment.header.number));
  // A journal that was deleted and rebuilt reuses file names.
  const auto get_header = [](MappedFile& mapping) {
    return mapping.get_bytes().first(sizeof(SegmentHeader));
  };
  if (file && (*file)->get_bytes().size() == segment.file->get_bytes().size() &&
      std::ranges::equal(get_header(**file), get_header(*segment.file))) {
    segment.file = std::move(*file);
  }
}

void SegmentChain::mark_used(Segment& segment) {
  if (!mapped_segments_.empty() && mapped_segments_.back() == &segment) {
    return;
  }
  std::erase(mapped_segments_, &segment);
  mapped_segments_.push_back(&segment);
  if (mapped_segments_.size() > kMaxMappedSegmentCount) {
    if (mapped_segments_.front() != &segments_.back()) {
      mapped_segments_.front()->file = nullptr;
    }
    mapped_segments_.erase(mapped_segments_.begin());
  }
}

Result<SegmentChain::RecordLocation> SegmentChain::find_record(std::uint64_t index) {
  if (index < get_first_index() || index >= end_.index) {
    return make_error("index {} is outside the range [{}, {}) of journal {}", index,
                      get_first_index(), end_.index, name_);
  }
  const std::size_t ordinal = find_segment(index);
  const auto bytes = map_segment(ordinal);
  KESTREL_RETURN_IF_ERROR(bytes);

  const SegmentPosition first = get_first_position(segments_[ordinal].header);
  SegmentPosition start =
      index == first.index ? first : position_cache_[index % kPositionCacheSize];
  if (start.index != index) {
    const bool is_tail = ordinal + 1 == segments_.size();
    start = search_sparse_index(is_tail ? get_tail_index() : get_footer(*bytes), index);
  }
  // The footer has no checksum, so a corrupt entry costs a search from the first record.
  for (const SegmentPosition position : {start, first}) {
    if (const auto location = search_from(*bytes, position, index)) {
      return *location;
    }
  }
  return make_corruption_error(index);
}

std::optional<SegmentChain::RecordLocation> SegmentChain::search_from(Bytes segment,
                                                                      SegmentPosition position,
                                                                      std::uint64_t index) {
  const Bytes record_area = get_record_area(segment);
  while (position.index <= index) {
    const auto next = skip_record(record_area, position);
    if (!next) {
      break;
    }
    if (next->index > index) {
      position_cache_[next->index % kPositionCacheSize] = *next;
      return RecordLocation{position, record_area.first(next->offset).subspan(position.offset)};
    }
    position = *next;
  }
  return std::nullopt;
}

Result<JournalRecord> SegmentChain::verify_record(Bytes bytes, std::uint64_t index) const {
  const auto record = parse_record(bytes);
  if (!record || index < record->first_index || index >= record->get_next_index()) {
    return make_corruption_error(index);
  }
  return *record;
}

tl::unexpected<Error> SegmentChain::make_corruption_error(std::uint64_t index) const {
  const std::uint64_t number = segments_[find_segment(index)].header.number;
  return make_error("{} is corrupt at index {}", get_name_pattern().format_name(number), index);
}

}  // namespace kestrel
