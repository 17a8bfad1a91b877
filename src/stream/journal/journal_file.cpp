#include "stream/journal/journal_file.h"

#include <algorithm>
#include <utility>

#include "storage/crc32c.h"
#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr std::size_t kEntriesPerPage = 64;
/// A scan reads this much at once, and the largest block that can start at its end.
constexpr std::size_t kScanStepSize = 1 << 20;
constexpr std::size_t kMaxBlockSize = sizeof(BlockHeader) + UINT16_MAX;

std::uint32_t compute_footer_checksum(const JournalFileFooter& footer) {
  return compute_crc32c(to_bytes(footer).subspan(sizeof(footer.checksum)));
}

std::uint64_t get_page_count(const JournalFileFooter& footer) {
  return (footer.entry_count + kEntriesPerPage - 1) / kEntriesPerPage;
}

std::uint64_t get_page_table_offset(const JournalFileFooter& footer) {
  return footer.index_offset + footer.entry_count * sizeof(IndexEntry);
}

std::uint64_t get_block_table_offset(const JournalFileFooter& footer) {
  return get_page_table_offset(footer) + get_page_count(footer) * sizeof(IndexPage);
}

/// Returns the checksum of `values`.
template <typename Value>
std::uint32_t append_array(std::span<Value> values, ByteBuffer& output) {
  append_bytes(output, std::as_bytes(values));
  return compute_crc32c(std::as_bytes(values));
}

template <WireValue Value>
std::optional<Value> read_value(File& file, std::uint64_t offset) {
  std::array<std::byte, sizeof(Value)> bytes{};
  return file.read(offset, bytes) == sizeof(Value) ? std::optional{load_value<Value>(bytes)}
                                                   : std::nullopt;
}

}  // namespace

void append_file_trailer(std::span<const BlockLocation> blocks, const AccountIndexBuilder& index,
                         std::uint32_t index_offset, ByteBuffer& output) {
  const std::vector<IndexEntry> entries = index.list_entries();
  std::vector<IndexPage> pages;
  for (std::span remaining{entries}; !remaining.empty();) {
    const auto page = consume_prefix(remaining, kEntriesPerPage);
    pages.push_back({page.front().account_id, append_array(page, output)});
  }
  JournalFileFooter footer{.index_offset = index_offset,
                           .entry_count = static_cast<std::uint32_t>(entries.size()),
                           .block_count = static_cast<std::uint32_t>(blocks.size()),
                           .page_table_checksum = append_array(std::span{pages}, output),
                           .block_table_checksum = append_array(blocks, output),
                           .indexed_range = index.get_range()};
  footer.checksum = compute_footer_checksum(footer);
  append_value(output, footer);
}

JournalFile::JournalFile(FilePointer file, SequenceRange range)
    : file_{std::move(file)}, range_{range} {
  read_footer();
}

bool JournalFile::read_events(Sequence first, std::size_t max_count,
                              std::vector<StreamEvent>& events) {
  if (!block_range_.contains(first) && !load_block(first)) {
    return false;
  }
  if (has_direct_access(block_)) {
    return decode_block(block_, first, max_count, events).has_value();
  }
  EventSpan unread_events = EventSpan{block_events_}.subspan(first - block_range_.after - 1);
  const EventSpan selected_events = consume_prefix(unread_events, max_count);
  events.assign(selected_events.begin(), selected_events.end());
  return true;
}

const AccountEntries* JournalFile::read_entries(AccountId account_id) {
  if (!footer_) {
    index_scanned_blocks();
  }
  const SequenceRange range = footer_ ? footer_->indexed_range : scanned_index_.get_range();
  if (entries_.account_id == account_id && entries_.range == range) {
    return &entries_;
  }
  entries_ = {account_id, range};
  if (!footer_) {
    scanned_index_.append_entries(account_id, entries_.entries);
  } else if (!read_stored_entries(account_id)) {
    entries_ = {};
    return nullptr;
  }
  return &entries_;
}

std::span<const BlockLocation> JournalFile::list_blocks() {
  if (footer_ && blocks_.empty() &&
      !read_array(get_block_table_offset(*footer_), footer_->block_count,
                  footer_->block_table_checksum, blocks_)) {
    footer_.reset();
  }
  if (!footer_) {
    scan_blocks();
  }
  return blocks_;
}

bool JournalFile::has_intact_header() {
  return read_value<JournalFileHeader>(*file_, 0) == JournalFileHeader{.range = range_};
}

bool JournalFile::has_intact_trailer() {
  if (list_blocks().empty() || !footer_ || !read_page_table()) {
    return false;
  }
  std::vector<IndexEntry> entries;
  for (std::size_t page_index = 0; page_index < pages_.size(); ++page_index) {
    if (!read_page(page_index, entries)) {
      return false;
    }
  }
  return true;
}

/// Leaves `values` empty on failure.
template <WireValue Value>
bool JournalFile::read_array(std::uint64_t offset, std::size_t count, std::uint32_t checksum,
                             std::vector<Value>& values) {
  values.resize(count);
  const MutableBytes bytes = std::as_writable_bytes(std::span{values});
  const bool is_intact =
      file_->read(offset, bytes) == bytes.size() && compute_crc32c(bytes) == checksum;
  values.resize(is_intact ? count : 0);
  return is_intact;
}

void JournalFile::read_footer() {
  const std::uint64_t size = std::max(file_->get_size().value_or(0), sizeof(JournalFileFooter));
  const std::uint64_t offset = size - sizeof(JournalFileFooter);
  const auto footer = read_value<JournalFileFooter>(*file_, offset);
  if (footer && footer->checksum == compute_footer_checksum(*footer) &&
      range_.contains(footer->indexed_range.last) &&
      get_block_table_offset(*footer) + footer->block_count * sizeof(BlockLocation) == offset) {
    footer_ = footer;
  }
}

bool JournalFile::read_page_table() {
  return !pages_.empty() || read_array(get_page_table_offset(*footer_), get_page_count(*footer_),
                                       footer_->page_table_checksum, pages_);
}

bool JournalFile::read_page(std::size_t page_index, std::vector<IndexEntry>& entries) {
  const std::size_t first_index = page_index * kEntriesPerPage;
  return read_array(footer_->index_offset + first_index * sizeof(IndexEntry),
                    std::min(kEntriesPerPage, footer_->entry_count - first_index),
                    pages_[page_index].checksum, entries);
}

bool JournalFile::read_stored_entries(AccountId account_id) {
  if (!read_page_table()) {
    return false;
  }
  const auto range = std::ranges::equal_range(pages_, account_id, {}, &IndexPage::first_account_id);
  std::vector<IndexEntry> entries;
  // The account's first entries can be at the end of the preceding page.
  for (auto page = range.begin() - (range.begin() == pages_.begin() ? 0 : 1); page != range.end();
       ++page) {
    if (!read_page(page - pages_.begin(), entries)) {
      return false;
    }
    std::ranges::copy(std::ranges::equal_range(entries, account_id, {}, &IndexEntry::account_id),
                      std::back_inserter(entries_.entries));
  }
  return true;
}

/// Continues after the last block found, and searches past bytes that are not a block.
void JournalFile::scan_blocks() {
  const std::uint64_t size = file_->get_size().value_or(0);
  if (std::exchange(scanned_size_, size) == size) {
    return;
  }
  std::size_t base_offset =
      blocks_.empty() ? sizeof(JournalFileHeader) : blocks_.back().offset + blocks_.back().size;
  while (base_offset < size) {
    const ByteBuffer bytes =
        read_surviving_bytes(*file_, base_offset, kScanStepSize + kMaxBlockSize);
    std::size_t offset = 0;
    while (offset < std::min(bytes.size(), kScanStepSize)) {
      const Sequence after = blocks_.empty() ? range_.after : blocks_.back().get_last_sequence();
      const auto header = parse_block(Bytes{bytes}.subspan(offset), {after, range_.last});
      if (header) {
        blocks_.push_back({header->first, static_cast<std::uint32_t>(base_offset + offset),
                           static_cast<std::uint16_t>(header->get_block_size()),
                           header->event_count});
      }
      offset += header ? header->get_block_size() : 1;
    }
    if (offset < kScanStepSize) {
      return;  // The file has ended, or is unreadable.
    }
    base_offset += offset;
  }
}

void JournalFile::index_scanned_blocks() {
  scan_blocks();
  std::vector<StreamEvent> events;
  for (; indexed_block_count_ < blocks_.size(); ++indexed_block_count_) {
    if (read_events(blocks_[indexed_block_count_].first, SIZE_MAX, events)) {
      scanned_index_.add_events(events);
    }
  }
}

bool JournalFile::load_block(Sequence sequence) {
  const bool is_known = !blocks_.empty() && sequence <= blocks_.back().get_last_sequence();
  const std::span<const BlockLocation> blocks = is_known ? blocks_ : list_blocks();
  const auto block =
      std::ranges::lower_bound(blocks, sequence, {}, &BlockLocation::get_last_sequence);
  if (block == blocks.end() || block->first > sequence) {
    return false;
  }
  block_.resize(block->size);
  const bool is_read = file_->read(block->offset, block_) == block_.size();
  const auto header = is_read ? parse_block(block_, range_) : std::nullopt;
  const bool is_valid = header && (has_direct_access(block_) ||
                                   decode_block(block_, header->first, SIZE_MAX, block_events_));
  block_range_ = is_valid ? header->get_range() : SequenceRange{};
  return block_range_.contains(sequence);
}

}  // namespace kestrel
