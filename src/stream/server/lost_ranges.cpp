#include "stream/server/lost_ranges.h"

#include "storage/checksummed_file.h"

namespace kestrel {
namespace {

constexpr const char* kFileName = "trades.lost";
constexpr std::uint32_t kFileVersion = 1;  // An array of SequenceRange.

}  // namespace

LostRanges LostRanges::load(DiskReader& disk) {
  LostRanges ranges;
  const auto file = read_checksummed_file(disk, kFileName, kFileVersion);
  Bytes payload = file ? Bytes{file->payload} : Bytes{};
  while (const auto range = consume_value<SequenceRange>(payload)) {
    ranges.add_range(*range);
  }
  return ranges;
}

Result<> LostRanges::store(Disk& disk) const {
  if (intervals_.empty()) {
    return disk.unlink_file(kFileName);
  }
  ByteBuffer payload;
  for (const Interval& interval : intervals_) {
    append_value(payload, SequenceRange{Sequence{interval.lower()}, Sequence{interval.upper()}});
  }
  return replace_checksummed_file(disk, kFileName, kFileVersion, payload);
}

std::uint64_t LostRanges::add_range(SequenceRange range) {
  const std::uint64_t old_count = boost::icl::length(intervals_);
  intervals_.add(Interval{to_underlying(range.after), to_underlying(range.last)});
  return boost::icl::length(intervals_) - old_count;
}

std::uint64_t LostRanges::remove_range(SequenceRange range) {
  const std::uint64_t old_count = boost::icl::length(intervals_);
  intervals_.subtract(Interval{to_underlying(range.after), to_underlying(range.last)});
  return old_count - boost::icl::length(intervals_);
}

std::optional<SequenceRange> LostRanges::find_range(Sequence sequence) const {
  const auto interval =
      intervals_.find(Interval{to_underlying(sequence) - 1, to_underlying(sequence)});
  if (interval == intervals_.end()) {
    return std::nullopt;
  }
  return SequenceRange{Sequence{interval->lower()}, Sequence{interval->upper()}};
}

}  // namespace kestrel
