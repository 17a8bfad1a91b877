#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <optional>

#include "storage/disk.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// The holes of a replica's trade journal that neither peer could fill.
class LostRanges {
 public:
  /// Blocks. An absent or unreadable file gives no ranges; the next rebuild finds them again.
  [[nodiscard]] static LostRanges load(DiskReader& disk);
  /// Blocks.
  [[nodiscard]] Result<> store(Disk& disk) const;

  // These return the number of sequences that they added or removed.
  std::uint64_t add_range(SequenceRange range);
  std::uint64_t remove_range(SequenceRange range);

  void add_ranges(const LostRanges& other) { intervals_ += other.intervals_; }

  /// Returns the whole range that contains `sequence`.
  [[nodiscard]] std::optional<SequenceRange> find_range(Sequence sequence) const;

 private:
  using Interval = boost::icl::right_open_interval<std::uint64_t>;

  boost::icl::interval_set<std::uint64_t, std::less, Interval> intervals_;  // Of sequence - 1.
};

}  // namespace kestrel
