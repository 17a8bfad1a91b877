#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace kestrel::record {

/// Decides from its sizes, in bytes, whether a replica's order record keeps or spills a file. The
/// quota limits the retained directory. The share limits all of the record on the data disk.
struct RecordBudget {
  /// `free_size` is that of the data disk, if it is known. Below `min_free_size`, that is full.
  void set_free_size(std::optional<std::uint64_t> free_size, std::uint64_t min_free_size) {
    constexpr std::uint64_t kDivisor = 4;  // Three replicas and their feeds may share a disk.
    share = !free_size                   ? quota
            : *free_size < min_free_size ? 1  // A limit of 0 means that the record is disabled.
                                         : (*free_size + get_size()) / kDivisor;
    burst_limit = is_archive_remote
                      ? std::max(share, std::min(burst_limit, get_size() + min_free_size))
                      : share;
  }

  /// On the data disk.
  [[nodiscard]] std::uint64_t get_size() const { return retained_size + local_overflow_size; }
  [[nodiscard]] std::uint64_t get_limit() const {
    return quota == 0 ? 0 : std::min(share, std::min(quota, share) + local_overflow_size);
  }
  /// A burst can exceed the quota while spills succeed.
  [[nodiscard]] bool has_capacity() const {
    return quota > 0 && get_size() < (has_spill_failed ? get_limit() : burst_limit);
  }
  /// A spill to the data disk frees none of the share.
  [[nodiscard]] bool should_spill() const {
    constexpr std::uint64_t kPercentage = 90;  // The alert asks for an `orders archive` before.
    const std::uint64_t limit = is_archive_remote ? get_limit() : quota;
    return quota > 0 && retained_size > limit / 100 * kPercentage;
  }

  std::uint64_t quota = 0;  // 0 if the record is disabled.
  std::uint64_t share = 0;
  /// The share. After that has shrunk, it follows only as spills to another disk make room.
  std::uint64_t burst_limit = 0;
  std::uint64_t retained_size = 0;
  std::uint64_t local_overflow_size = 0;
  bool is_archive_remote = false;  // Whether it is known to be on another disk.
  bool has_spill_failed = false;
};

}  // namespace kestrel::record
