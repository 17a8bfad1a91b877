#include "replication/reorder_buffer.h"

#include <algorithm>

#include "replication/send_window.h"

namespace kestrel::replication {
namespace {

constexpr std::size_t kMaxBufferedBytes = 2 * kWindowBytes;
constexpr std::size_t kMaxGapsPerAck = 64;  // Fits the smallest MTU.

}  // namespace

void ReorderBuffer::insert_message(std::uint64_t contiguous, std::uint64_t previous,
                                   std::uint64_t last, Bytes message) {
  if (buffered_bytes_ + message.size() > kMaxBufferedBytes) {
    return;
  }
  const auto [position, is_new] = messages_by_previous_.try_emplace(previous);
  Message& stored = position->second;
  if (last > stored.last) {
    buffered_bytes_ += message.size() - stored.bytes.size();
    stored = {last, {message.begin(), message.end()}};
  }
  if (position != messages_by_previous_.begin()) {
    contiguous = std::max(contiguous, std::prev(position)->second.last);
  }
  if (is_new) {
    request_gap({contiguous, previous});
  }
}

std::optional<ByteBuffer> ReorderBuffer::take_ready_message(std::uint64_t contiguous) {
  const auto first = messages_by_previous_.begin();
  if (first == messages_by_previous_.end() || first->first > contiguous) {
    return std::nullopt;
  }
  ByteBuffer message = std::move(first->second.bytes);
  messages_by_previous_.erase(first);
  buffered_bytes_ -= message.size();
  return message;
}

void ReorderBuffer::request_all_gaps(std::uint64_t contiguous, std::uint64_t last_sent) {
  requested_gaps_.clear();
  for (const auto& [previous, message] : messages_by_previous_) {
    request_gap({contiguous, std::min(previous, last_sent)});
    contiguous = std::max(contiguous, message.last);
  }
  request_gap({contiguous, last_sent});
}

void ReorderBuffer::request_gap(Gap gap) {
  if (gap.previous < gap.last && requested_gaps_.size() < kMaxGapsPerAck) {
    requested_gaps_.push_back(gap);
  }
}

}  // namespace kestrel::replication
