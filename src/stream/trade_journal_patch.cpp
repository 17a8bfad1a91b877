#include "stream/trade_journal_patch.h"

#include "storage/checksummed_file.h"
#include "wire/stream_messages.h"

namespace kestrel {
namespace {

constexpr std::uint32_t kPatchVersion = 1;  // An array of StreamEvent.

std::string format_patch_name(std::string_view journal_name, Sequence sequence) {
  return get_patch_pattern(journal_name).format_name(get_patch_number(sequence));
}

}  // namespace

DiskOperation write_patch(Disk& disk, std::string_view journal_name, EventSpan events) {
  const Bytes bytes = std::as_bytes(events);
  return write_checksummed_file(disk, format_patch_name(journal_name, events.front().sequence),
                                kPatchVersion, ByteBuffer{bytes.begin(), bytes.end()},
                                DiskQueue::kBulk);
}

std::vector<StreamEvent> read_patch(DiskReader& disk, std::string_view journal_name,
                                    Sequence first) {
  const auto file =
      read_checksummed_file(disk, format_patch_name(journal_name, first), kPatchVersion);
  std::vector<StreamEvent> events;
  if (!file || !decode_array(file->payload, events)) {
    return {};
  }
  events.erase(events.begin(), std::ranges::find(events, first, &StreamEvent::sequence));
  return events;
}

}  // namespace kestrel
