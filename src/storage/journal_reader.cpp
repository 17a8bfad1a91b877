#include "storage/journal_reader.h"

#include <utility>

#include "storage/segment_chain.h"

namespace kestrel {

JournalReader::JournalReader(DiskReader& disk, std::string name)
    : disk_{disk},
      chain_{std::make_unique<SegmentChain>(std::move(name), [&disk](const std::string& file_name) {
        return disk.map_file(file_name);
      })} {}

JournalReader::~JournalReader() = default;

Result<std::unique_ptr<JournalReader>> JournalReader::open(DiskReader& disk, std::string name) {
  std::unique_ptr<JournalReader> reader{new JournalReader{disk, std::move(name)}};
  KESTREL_RETURN_IF_ERROR(reader->refresh());
  return reader;
}

Result<> JournalReader::refresh() {
  bool is_chain_valid =
      !std::exchange(has_failed_lookup_, false) && !chain_->get_segments().empty();
  while (is_chain_valid && chain_->is_tail_stale()) {
    is_chain_valid = chain_->follow_rollover(disk_);
  }
  if (is_chain_valid) {
    chain_->scan_tail();
    return {};
  }
  return reload_chain();
}

Result<> JournalReader::verify_range() {
  const Result<> first_result = chain_->verify_range(disk_);
  if (first_result) {
    return {};
  }
  // A reload passes what a concurrent writer has appended, but stops at the same corrupt record.
  KESTREL_RETURN_IF_ERROR(reload_chain());
  const Result<> result = chain_->verify_range(disk_);
  return !result && result.error().message == first_result.error().message ? result : Result<>{};
}

Result<> JournalReader::reload_chain() {
  // Loading fails if the writer removes a listed segment, so it repeats while the listing changes.
  while (true) {
    const auto old_numbers = chain_->get_name_pattern().list_numbers(disk_);
    KESTREL_RETURN_IF_ERROR(old_numbers);
    Result<> result = chain_->load(disk_);
    if (result || chain_->get_name_pattern().list_numbers(disk_) == *old_numbers) {
      return result;
    }
  }
}

std::uint64_t JournalReader::get_first_index() const { return chain_->get_first_index(); }

std::uint64_t JournalReader::get_next_index() const { return chain_->get_end().index; }

std::uint64_t JournalReader::get_size_bytes() const { return chain_->get_size_bytes(); }

Result<JournalRecord> JournalReader::read(std::uint64_t index) {
  const auto location = chain_->find_record(index);
  has_failed_lookup_ |= !location;
  KESTREL_RETURN_IF_ERROR(location);
  // The writer can overwrite the mapping at any time, so the checksum is verified on the copy.
  record_copy_.assign(location->bytes.begin(), location->bytes.end());
  // The writer cannot evict the pages that this process has mapped.
  const std::size_t block_offset = location->position.offset % kHugePageSize;
  if (block_offset + record_copy_.size() >= kHugePageSize) {
    chain_->remap_segment(chain_->find_segment(index));
  }
  return chain_->verify_record(record_copy_, index);
}

}  // namespace kestrel
