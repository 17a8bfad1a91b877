#include "replication/checkpoint_image.h"

#include <algorithm>
#include <utility>

#include "core/serialization.h"

namespace kestrel::replication {
void CheckpointImage::write_header(CheckpointWriter& writer, LogCursor cursor,
                                   std::span<const LogPosition> view_starts) {
  cursor.offset = 0;
  // The position before the first entry has no history.
  const auto first = std::ranges::find_if(
      view_starts, [](const LogPosition& start) { return start.history_id != HistoryId{}; });
  const auto last = std::find_if(first, view_starts.end(), [&](const LogPosition& start) {
    return start.index > cursor.index;
  });
  save_field(writer, cursor);
  save_array(writer, std::span{first, last});
}

std::vector<LogPosition> CheckpointImage::get_view_starts() const {
  Bytes remainder = Bytes{bytes}.subspan(sizeof(LogCursor));
  std::vector<LogPosition> view_starts;
  load_field(remainder, view_starts);
  return view_starts;
}

Bytes CheckpointImage::get_state() const {
  Bytes remainder = Bytes{bytes}.subspan(sizeof(LogCursor));
  std::uint64_t view_count = 0;
  load_field(remainder, view_count);
  KESTREL_ASSERT(view_count <= remainder.size() / sizeof(LogPosition),
                 "a checkpoint of {} bytes has {} views", bytes.size(), view_count);
  return remainder.subspan(view_count * sizeof(LogPosition));
}

Result<> CheckpointImage::check_support(const StateMachine& state_machine) const {
  if (const Result<> result = check_rule_version(get_cursor()); !result) {
    return make_error("checkpoint {} cannot be loaded: {}", get_cursor().index,
                      result.error().message);
  }
  return state_machine.check_state(get_state());
}

void CheckpointImage::load_into(StateMachine& state_machine) const {
  state_machine.load_state(get_state());
  state_machine.get_application().set_rule_version(get_cursor().context.rule_version);
}

}  // namespace kestrel::replication
