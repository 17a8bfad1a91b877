#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <boost/container/static_vector.hpp>
#include <memory>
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
  static constexpr std::size_t kCapacity = 64;

  struct Message {
    SessionId session_id{};
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
    bool is_report = false;
  };

  void add_message(SessionId session_id, bool is_report, Bytes bytes) {
    if (bytes.size() > bytes_.size() - byte_count_) [[unlikely]] {
      bytes_.resize(2 * (byte_count_ + bytes.size()));
    }
    prefetch_line(bytes_.data() + std::min(byte_count_ + 4 * kOrderMessageSize, bytes_.size()));
    std::copy(bytes.begin(), bytes.end(), bytes_.data() + byte_count_);
    const auto size = static_cast<std::uint32_t>(bytes.size());
    messages_.emplace_back(session_id, byte_count_, size, is_report);
    byte_count_ += size;
  }

  void clear() {
    messages_.clear();
    byte_count_ = 0;
  }

  void prefetch_messages() const {
    prefetch_object(messages_);
    prefetch_bytes(bytes_.data(), byte_count_);
  }

  [[nodiscard]] bool is_full() const { return messages_.size() == kCapacity; }
  [[nodiscard]] std::span<const Message> get_messages() const {
    return {messages_.data(), messages_.size()};
  }
  [[nodiscard]] Bytes get_bytes(const Message& message) const {
    return Bytes{bytes_}.subspan(message.offset, message.size);
  }

 private:
  static constexpr std::size_t kOrderMessageSize = 72;  // Upper bound.

  ByteBuffer bytes_ = ByteBuffer(kCapacity * kOrderMessageSize);
  std::uint32_t byte_count_ = 0;
  boost::container::static_vector<Message, kCapacity> messages_;
};

/// The inputs of a shard that have yet to be checked, in the order in which they were observed.
class InputBacklog {
 public:
  struct Entry {
    std::unique_ptr<MessageBatch> messages;
    bool precedes_log_batch = false;
  };

  /// Returns the batch that follows all entries.
  [[nodiscard]] MessageBatch& get_open_batch() { return *open_batch_; }

  /// Appends the open batch as an entry, and opens an empty one. The backlog must not be full.
  void close_batch(bool precedes_log_batch) {
    KESTREL_ASSERT(!is_full(), "the backlog has {} entries", entries_.size());
    entries_.push_back({std::move(open_batch_), precedes_log_batch});
    if (free_batches_.empty()) {
      free_batches_.push_back(std::make_unique<MessageBatch>());
    }
    open_batch_ = std::move(free_batches_.back());
    free_batches_.pop_back();
  }

  [[nodiscard]] const Entry& get_oldest_entry() const { return entries_.front(); }

  void remove_oldest_entry() {
    free_batches_.emplace_back(std::move(entries_.front().messages))->clear();
    entries_.pop_front();
  }

  [[nodiscard]] std::size_t get_entry_count() const { return entries_.size(); }
  [[nodiscard]] bool is_full() const { return entries_.full(); }

 private:
  static constexpr std::size_t kMaxEntryCount = 1024;

  boost::circular_buffer<Entry> entries_{kMaxEntryCount};
  std::unique_ptr<MessageBatch> open_batch_ = std::make_unique<MessageBatch>();
  std::vector<std::unique_ptr<MessageBatch>> free_batches_;  // A stack, whose top is still cached.
};

}  // namespace kestrel::history
