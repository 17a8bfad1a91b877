#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <functional>
#include <vector>

#include "core/bytes.h"
#include "core/prefetch.h"

namespace kestrel::history {

/// Identifies a SoupBinTCP session within one shard. Dense, from 0.
enum class SessionId : std::uint32_t {};

/// Copies of consecutive client messages, which are checked together so that their cache misses
/// overlap.
class MessageBatch {
 public:
  static constexpr std::size_t kCapacity = 256;

  struct Message {
    SessionId session_id{};
    std::uint32_t offset = 0;
    std::uint16_t size = 0;  // A SoupBinTCP packet's size has 16 bits.
    bool is_report = false;
  };

  void add_message(SessionId session_id, bool is_report, Bytes bytes) {
    if (bytes.size() > bytes_.size() - byte_count_) [[unlikely]] {
      bytes_.resize(2 * (byte_count_ + bytes.size()));
    }
    prefetch_line(bytes_.data() + std::min(byte_count_ + 4 * kOrderMessageSize, bytes_.size()));
    std::copy(bytes.begin(), bytes.end(), bytes_.data() + byte_count_);
    const auto size = static_cast<std::uint16_t>(bytes.size());
    messages_.emplace_back(session_id, byte_count_, size, is_report);
    byte_count_ += size;
  }

  void clear() {
    messages_.clear();
    byte_count_ = 0;
  }

  /// Another core wrote the messages. Call it for each, in order.
  void prefetch_later_messages(const Message& message) const {
    constexpr std::size_t kDistance = 16;
    prefetch_line(&message + kDistance);
    prefetch_line(bytes_.data() + message.offset + kDistance * kOrderMessageSize);
  }

  [[nodiscard]] bool is_full() const { return messages_.size() == kCapacity; }
  [[nodiscard]] std::span<const Message> get_messages() const {
    return {messages_.data(), messages_.size()};
  }
  [[nodiscard]] Bytes get_bytes(const Message& message) const {
    return Bytes{bytes_}.subspan(message.offset, message.size);
  }

 private:
  static constexpr std::size_t kOrderMessageSize = 56;  // The mean is about 45.

  ByteBuffer bytes_ = ByteBuffer(kCapacity * kOrderMessageSize);
  std::uint32_t byte_count_ = 0;
  boost::container::static_vector<Message, kCapacity> messages_;
};

/// The inputs of a shard that have yet to be checked, in the order in which they were observed. One
/// thread may append while another removes.
class InputBacklog {
 public:
  struct Entry {
    MessageBatch messages;
    std::function<void()> next_input;  // If set, it applies the input that follows the messages.
  };

  /// Returns the batch that follows all entries.
  [[nodiscard]] MessageBatch& get_open_batch() { return open_entry_->messages; }

  /// Appends the open batch as an entry, and opens an empty one. The backlog must not be full.
  void close_batch(std::function<void()> next_input) {
    open_entry_->next_input = std::move(next_input);
    const bool is_queued = entries_.push(open_entry_);
    KESTREL_ASSERT(is_queued, "the backlog has {} entries", kMaxEntryCount);
    if (!free_entries_.pop(open_entry_)) {
      open_entry_ = &storage_.emplace_back();
    }
  }
  [[nodiscard]] bool is_full() const { return entries_.write_available() == 0; }

  /// Returns null if there is no entry.
  [[nodiscard]] const Entry* find_oldest_entry() const {
    return entries_.read_available() > 0 ? entries_.front() : nullptr;
  }

  void remove_oldest_entry() {
    Entry* const entry = entries_.front();
    entry->messages.clear();
    entries_.pop();
    free_entries_.push(entry);
  }

 private:
  /// About 2 GB, or 12 million orders. A checker that lags less finishes after the run.
  static constexpr std::size_t kMaxEntryCount = 1 << 17;

  std::deque<Entry> storage_ = std::deque<Entry>(1);
  Entry* open_entry_ = &storage_.front();
  boost::lockfree::spsc_queue<Entry*> entries_{kMaxEntryCount};
  boost::lockfree::spsc_queue<Entry*> free_entries_{kMaxEntryCount + 2};
};

}  // namespace kestrel::history
