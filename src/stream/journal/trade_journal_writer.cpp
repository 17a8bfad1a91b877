#include "stream/journal/trade_journal_writer.h"

#include <algorithm>
#include <utility>

#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxOutputSize = 256 << 10;
/// Bounds the burst of one sync, which delays the replicated log's syncs.
constexpr std::uint64_t kMaxUnsyncedSize = 8 << 20;

}  // namespace

Result<> TradeJournalWriter::start_file(Sequence sequence) {
  KESTREL_RETURN_IF_ERROR(sync());
  return open_file(sequence);
}

Result<> TradeJournalWriter::append_events(EventSpan events) {
  while (!(events = get_events_after(events, last_sequence_)).empty()) {
    if (!file_) {
      KESTREL_RETURN_IF_ERROR(open_file(events.front().sequence));
      continue;
    }
    if (events.front().sequence != last_sequence_ + 1) {
      KESTREL_RETURN_IF_ERROR(skip_through(events.front().sequence - 1));
      continue;
    }
    const EventSpan part =
        consume_prefix(events, kBlockEventCount - to_underlying(last_sequence_) % kBlockEventCount);
    last_sequence_ = part.back().sequence;
    if (part.size() == kBlockEventCount) [[likely]] {
      write_block(part);
    } else {
      file_->block_events.insert(file_->block_events.end(), part.begin(), part.end());
    }
    if (to_underlying(last_sequence_) % kBlockEventCount == 0) {
      end_block();
    }
    if (last_sequence_ == file_->range.last) {
      KESTREL_RETURN_IF_ERROR(close_file());
    } else if (file_->output.size() >= kMaxOutputSize) {
      KESTREL_RETURN_IF_ERROR(write_output());
    }
  }
  return {};
}

Result<> TradeJournalWriter::copy_events(TradeJournalReader& reader, Sequence last) {
  while (last_sequence_ < last) {
    const EventSpan events = reader.find_events(last_sequence_ + 1, last - last_sequence_);
    if (events.empty()) {
      break;
    }
    KESTREL_RETURN_IF_ERROR(append_events(events));
  }
  return {};
}

Result<> TradeJournalWriter::skip_through(Sequence sequence) {
  if (sequence <= last_sequence_) {
    return {};
  }
  last_sequence_ = sequence;
  if (!file_) {
    return {};
  }
  end_block();
  return sequence >= file_->range.last ? close_file() : Result<>{};
}

Result<> TradeJournalWriter::close_file() {
  if (!file_) {
    return {};
  }
  end_block();
  const std::string open_name = format_name(JournalFileKind::kOpen);
  if (file_->blocks.empty()) {
    KESTREL_RETURN_IF_ERROR(disk_.unlink_file(open_name));
  } else {
    append_file_trailer(file_->blocks, index_, file_->size + file_->output.size(), file_->output);
    KESTREL_RETURN_IF_ERROR(write_output());
    KESTREL_RETURN_IF_ERROR(file_->handle->resize(file_->size));
    KESTREL_RETURN_IF_ERROR(file_->handle->sync());
    KESTREL_RETURN_IF_ERROR(disk_.rename_file(open_name, format_name(JournalFileKind::kClosed)));
    file_->handle->evict_cache(file_->size);
    closed_.push_back({file_->range, file_->size});
  }
  if (file_->tail) {
    KESTREL_RETURN_IF_ERROR(disk_.unlink_file(format_name(JournalFileKind::kTail)));
  }
  file_.reset();
  synced_sequence_ = last_sequence_;
  return {};
}

Result<> TradeJournalWriter::flush() {
  return file_ ? write_output().and_then([&] { return write_tail(); }) : Result<>{};
}

/// The blocks come first, because the tail slot that this releases can have some of their events.
Result<> TradeJournalWriter::sync() {
  KESTREL_RETURN_IF_ERROR(flush());
  if (file_ && std::exchange(file_->synced_size, file_->size) != file_->size) {
    KESTREL_RETURN_IF_ERROR(file_->handle->sync());
  }
  if (file_ && !std::exchange(file_->is_tail_synced, true)) {
    KESTREL_RETURN_IF_ERROR(file_->tail->sync());
    file_->tail_slot ^= 1U;
  }
  synced_sequence_ = last_sequence_;
  return {};
}

void TradeJournalWriter::evict_cache() {
  if (!file_) {
    return;
  }
  for (const FilePointer& file : {file_->handle, file_->tail}) {
    if (file) {
      file->evict_cache(file->get_size().value_or(0));
    }
  }
}

std::string TradeJournalWriter::format_name(JournalFileKind kind) const {
  return layout_.format_name(file_->range.last, kind);
}

Result<> TradeJournalWriter::open_file(Sequence sequence) {
  file_ = OpenFile{layout_.get_file_range(sequence)};
  last_sequence_ = file_->range.after;
  synced_sequence_ = last_sequence_;
  KESTREL_RETURN_IF_ERROR(resume_blocks());
  KESTREL_RETURN_IF_ERROR(resume_tail());
  return last_sequence_ == file_->range.last ? close_file() : Result<>{};
}

/// If intact blocks follow damage, the file becomes the closed file of its range, from which
/// copy_events takes them. Unreadable blocks stay, and equal events overwrite them with equal
/// bytes.
Result<> TradeJournalWriter::resume_blocks() {
  const std::string name = format_name(JournalFileKind::kOpen);
  const auto handle = disk_.open_writable_file(name);
  KESTREL_RETURN_IF_ERROR(handle);
  JournalFile stored_file{*handle, file_->range};
  const auto blocks = stored_file.list_blocks();
  file_->handle = *handle;
  index_.clear();
  file_->size = sizeof(JournalFileHeader);
  std::vector<StreamEvent> events;
  while (file_->blocks.size() < blocks.size()) {
    const BlockLocation block = blocks[file_->blocks.size()];
    if (block.offset != file_->size || !stored_file.read_events(block.first, SIZE_MAX, events)) {
      break;
    }
    file_->blocks.push_back(block);
    index_.add_events(events);
    file_->size += block.size;
  }
  const std::string closed_name = format_name(JournalFileKind::kClosed);
  if (file_->blocks.size() < blocks.size()) {
    const auto has_closed_file = disk_.has_file(closed_name);
    KESTREL_RETURN_IF_ERROR(has_closed_file);
    if (!*has_closed_file) {
      KESTREL_RETURN_IF_ERROR(file_->handle->sync());
      KESTREL_RETURN_IF_ERROR(disk_.rename_file(name, closed_name));
      file_ = OpenFile{file_->range};
      return resume_blocks();
    }
  }
  last_sequence_ =
      file_->blocks.empty() ? last_sequence_ : file_->blocks.back().get_last_sequence();
  return file_->handle->write(0, to_bytes(JournalFileHeader{.range = file_->range}));
}

/// Keeps the slot that was synced last, unless a block has its events. That is the earlier block's
/// if the slots differ in their block, and otherwise the longer one.
Result<> TradeJournalWriter::resume_tail() {
  const std::string name = format_name(JournalFileKind::kTail);
  if (const auto has_tail = disk_.has_file(name); has_tail != true) {
    return has_tail.map([](bool /*has_tail*/) {});
  }
  const auto tail = disk_.open_writable_file(name);
  KESTREL_RETURN_IF_ERROR(tail);
  file_->tail = *tail;
  ByteBuffer bytes = read_surviving_bytes(*file_->tail, 0);
  bytes.resize(2 * kTailSlotSize);
  const auto closed_file = disk_.open_file(format_name(JournalFileKind::kClosed));
  const auto compute_priority = [&](std::size_t slot) {
    const auto header = parse_block(Bytes{bytes}.subspan(slot * kTailSlotSize), file_->range);
    std::vector<StreamEvent> events;
    const bool is_needed = header && header->get_range().last > last_sequence_ &&
                           !(closed_file && JournalFile{*closed_file, file_->range}.read_events(
                                                header->get_range().last, 1, events));
    return is_needed ? std::pair{kMaxSequence - header->first, std::size_t{header->event_count}}
                     : std::pair<std::uint64_t, std::size_t>{};
  };
  file_->tail_slot = compute_priority(0) > compute_priority(1) ? 1 : 0;
  KESTREL_RETURN_IF_ERROR(file_->handle->sync());
  return file_->tail->sync();
}

void TradeJournalWriter::end_block() {
  if (!file_->block_events.empty()) {
    write_block(file_->block_events);
    file_->block_events.clear();
  }
}

void TradeJournalWriter::write_block(EventSpan events) {
  index_.add_events(events);  // First, so that the misses of the events overlap those of the index.
  const std::size_t output_size = file_->output.size();
  append_block(events, file_->output);
  file_->blocks.push_back({events.front().sequence,
                           static_cast<std::uint32_t>(file_->size + output_size),
                           static_cast<std::uint16_t>(file_->output.size() - output_size),
                           static_cast<std::uint16_t>(events.size())});
}

Result<> TradeJournalWriter::write_output() {
  if (file_->output.empty()) {
    return {};
  }
  KESTREL_RETURN_IF_ERROR(file_->handle->write(file_->size, file_->output));
  file_->size += file_->output.size();
  file_->output.clear();
  if (file_->size - file_->synced_size < kMaxUnsyncedSize) {
    return {};
  }
  file_->synced_size = file_->size;
  return file_->handle->sync();
}

Result<> TradeJournalWriter::write_tail() {
  if (file_->block_events.empty() || file_->tail_sequence == last_sequence_) {
    return {};
  }
  if (!file_->tail) {
    const auto tail = disk_.open_writable_file(format_name(JournalFileKind::kTail));
    KESTREL_RETURN_IF_ERROR(tail);
    file_->tail = *tail;
  }
  ByteBuffer block;
  append_block(file_->block_events, block);
  file_->tail_sequence = last_sequence_;
  file_->is_tail_synced = false;
  return file_->tail->write(file_->tail_slot * kTailSlotSize, block);
}

}  // namespace kestrel
