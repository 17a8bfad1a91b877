#include "gateway/session/report_log.h"

#include <algorithm>
#include <utility>

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMinBlockBytes = 512;
constexpr std::size_t kMaxBlockBytes = 64 << 10;

}  // namespace

void ReportMemory::divide_history(std::vector<std::size_t> history_sizes,
                                  std::size_t charged_bytes) {
  std::size_t free_bytes =
      std::min(history_limit_bytes,
               backlog_limit_bytes - std::min(backlog_limit_bytes, charged_bytes)) /
      4 * 3;
  std::ranges::sort(history_sizes);
  std::size_t log_count = history_sizes.size();
  for (const std::size_t size : history_sizes) {
    if (size > free_bytes / log_count) {
      history_share_bytes = free_bytes / log_count;
      return;
    }
    free_bytes -= size;
    --log_count;
  }
  history_share_bytes = SIZE_MAX;
}

ReportLog::ReportLog(std::size_t window_bytes, ReportMemory& memory)
    : window_bytes_{window_bytes}, memory_{memory} {
  blocks_.emplace_back(kMinBlockBytes);
  send_block_ = blocks_.begin();
  open_last_block();
}

ReportLog::~ReportLog() {
  end_restatement();
  memory_.allocated_bytes -= allocated_bytes_;
}

Bytes ReportLog::peek_earlier_block() {
  while (send_offset_ == get_packets(*send_block_).size()) {
    ++send_block_;
    send_offset_ = 0;
    discard_sent_blocks();
  }
  return get_packets(*send_block_).subspan(send_offset_);
}

void ReportLog::set_restated_bytes(std::size_t byte_count) {
  memory_.restated_bytes += byte_count - std::exchange(restated_bytes_, byte_count);
}

bool ReportLog::seek_to(std::uint64_t sequence_number) {
  if (sequence_number < blocks_.front().first_sequence_number ||
      sequence_number > next_sequence_number_) {
    return false;
  }
  backlog_bytes_ = 0;
  send_block_ = blocks_.end();
  do {
    --send_block_;
    backlog_bytes_ += get_packets(*send_block_).size();
  } while (send_block_->first_sequence_number > sequence_number);

  send_offset_ = 0;
  for (auto skipped = send_block_->first_sequence_number; skipped < sequence_number; ++skipped) {
    mark_sent(soup::get_packet_size(peek_backlog()));
  }
  set_restated_bytes(std::min(restated_bytes_, backlog_bytes_));
  exempt_bytes_ = backlog_bytes_;
  return true;
}

std::list<ReportLog::Block> ReportLog::discard_sent_blocks() {
  std::list<Block> discarded;
  while (should_discard_oldest_block()) {
    allocated_bytes_ -= blocks_.front().capacity;
    memory_.allocated_bytes -= blocks_.front().capacity;
    discarded.splice(discarded.begin(), blocks_, blocks_.begin());
  }
  return discarded;
}

void ReportLog::start_block(std::size_t min_capacity) {
  blocks_.back().size = get_last_block_size();
  const std::size_t capacity = std::max(min_capacity, choose_block_capacity());
  std::list<Block> discarded = discard_sent_blocks();
  if (!discarded.empty() && discarded.front().capacity == capacity) {
    blocks_.splice(blocks_.end(), discarded, discarded.begin());
  } else {
    blocks_.emplace_back(capacity);
  }
  open_last_block();
}

/// Blocks double, so that an idle session stays small and a busy one needs one write per poll.
std::size_t ReportLog::choose_block_capacity() const {
  const Block& last_block = blocks_.back();
  const bool is_unsent = &*send_block_ != &last_block || send_offset_ == 0;
  const bool may_grow = is_unsent || memory_.allocated_bytes < memory_.history_limit_bytes / 2;
  const std::size_t max_capacity = std::clamp(window_bytes_ / 4, kMinBlockBytes, kMaxBlockBytes);
  return std::min(may_grow ? 2 * last_block.capacity : last_block.capacity, max_capacity);
}

bool ReportLog::should_discard_oldest_block() const {
  // The last condition bounds the growth between two divisions.
  return send_block_ != blocks_.begin() &&
         (allocated_bytes_ - blocks_.front().capacity >= window_bytes_ ||
          get_history_size() - blocks_.front().size >= memory_.history_share_bytes ||
          memory_.allocated_bytes > memory_.history_limit_bytes / 2 * 3 + memory_.restated_bytes);
}

Bytes ReportLog::get_packets(const Block& block) const {
  const bool is_last = &block == &blocks_.back();
  return {block.data.get(), is_last ? get_last_block_size() : block.size};
}

void ReportLog::open_last_block() {
  Block& block = blocks_.back();
  block.first_sequence_number = next_sequence_number_;
  free_space_ = {block.data.get(), block.capacity};
  last_data_ = block.data.get();
  allocated_bytes_ += block.capacity;
  memory_.allocated_bytes += block.capacity;
}

}  // namespace kestrel::gateway
