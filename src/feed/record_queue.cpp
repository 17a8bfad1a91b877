#include "feed/record_queue.h"

namespace kestrel::feed {
namespace {

constexpr std::size_t kMaxRecordSize = 32 << 10;

/// Returns the whole blocks at the start of `records` that fit one ring record.
Bytes select_prefix(Bytes records) {
  if (records.size() <= kMaxRecordSize) [[likely]] {
    return records;
  }
  Bytes remainder = records.first(kMaxRecordSize);
  while (!consume_block(remainder).empty()) {
  }
  return records.first(kMaxRecordSize - remainder.size());
}

}  // namespace

std::size_t RecordQueue::push_records(Bytes records, bool should_publish) {
  std::size_t size = 0;
  while (size < records.size() && producer_.has_space(kMaxRecordSize)) {
    const Bytes prefix = select_prefix(records.subspan(size));
    if (!producer_.push(should_publish ? 1 : 0, {}, prefix)) {
      break;
    }
    size += prefix.size();
  }
  return size;
}

}  // namespace kestrel::feed
