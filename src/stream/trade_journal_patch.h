#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "storage/file_name.h"
#include "stream/event_ring.h"

// A patch is a file with a peer's copy of events that are corrupt in a trade journal. Records are
// chained by checksums and each replica delimits its own, so they cannot be rewritten in place.

namespace kestrel {

/// Patch n holds consecutive events whose sequence divided by this is n.
inline constexpr std::uint64_t kPatchEventCount = 2048;

[[nodiscard]] inline std::uint64_t get_patch_number(Sequence sequence) {
  return to_underlying(sequence) / kPatchEventCount;
}

[[nodiscard]] inline FileNamePattern get_patch_pattern(std::string_view journal_name) {
  return {journal_name, "patch"};
}

/// Replaces the patch of `events`, which is not empty.
DiskOperation write_patch(Disk& disk, std::string_view journal_name, EventSpan events);
/// Returns the events of a patch from `first`, or none if no intact patch has that event. Blocks.
[[nodiscard]] std::vector<StreamEvent> read_patch(DiskReader& disk, std::string_view journal_name,
                                                  Sequence first);

}  // namespace kestrel
