#pragma once

#include <cstdint>

#include "core/bytes.h"

namespace kestrel {

inline constexpr std::size_t kMaxJournalRecordSize = 256 << 20;

/// A record that spans the indexes [`first_index`, `first_index` + `count`).
struct JournalRecord {
  std::uint64_t first_index = 0;
  std::uint32_t count = 0;
  Bytes payload;  // Aligned to 8 bytes.

  [[nodiscard]] std::uint64_t get_next_index() const { return first_index + count; }
};

}  // namespace kestrel
