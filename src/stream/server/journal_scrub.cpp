#include "stream/server/journal_scrub.h"

#include "stream/trading_day.h"

namespace kestrel {
namespace {

constexpr std::size_t kScrubBlockCount = 256;  // In one step.

}  // namespace

void JournalScrub::run_step(DiskReader& disk, const std::string& file_name) {
  if (!file && !unread_range.is_empty()) {
    if (const auto handle = disk.open_file(file_name)) {
      file.emplace(*handle, file_range);
    }
    is_damaged = !file || !file->has_intact_header() ||
                 (kind == JournalFileKind::kClosed && !file->has_intact_trailer());
  }
  std::vector<StreamEvent> events;
  for (std::size_t count = 0; count < kScrubBlockCount && !is_complete(); ++count) {
    is_damaged = !file->read_events(unread_range.after + 1, unread_range.get_count(), events);
    if (!is_damaged) {
      for (const StreamEvent& event : events) {
        if (is_day_start(event)) {
          day_starts.push_back(event.sequence);
        }
      }
      unread_range.after = unread_range.after + events.size();
    } else if (const auto hole = lost_ranges.find_range(unread_range.after + 1)) {
      is_damaged = false;
      has_hole = true;
      unread_range.after = hole->last;
    }
  }
  if (is_complete()) {
    file.reset();
  }
}

}  // namespace kestrel
