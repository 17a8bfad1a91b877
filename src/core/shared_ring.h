#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "core/bytes.h"
#include "core/prefetch.h"

namespace kestrel {

/// Starts taking the line of `address` from other CPUs' caches.
inline void prefetch_line_for_write(const std::byte* address) {
  asm volatile("prefetchw %0" : : "m"(*address));
}

/// A single-producer, single-consumer queue of records in memory that two processes may share.
///
/// A record starts on a cache line with a header that names its own position, so the consumer
/// polls the line that brings the payload. Zeroed memory is an empty ring, and each operation takes
/// effect in one store, so either process may be killed at any instruction and attach again.
/// Neither end accesses memory outside the ring, whatever the other writes.
class SharedRing {
 public:
  static constexpr std::size_t kControlSize = 4096;
  static constexpr std::size_t kLineSize = 64;

  /// `memory` is aligned to 128 bytes. Its size is kControlSize plus a capacity, which is a power
  /// of two and over twice the largest record.
  explicit SharedRing(MutableBytes memory);

 protected:
  struct RecordHeader {
    std::uint32_t sequence = 0;
    std::uint16_t size = 0;
    std::uint8_t tag = 0;
    std::uint8_t is_wrap = 0;  // The record is at the start of the buffer instead.
  };

  /// 128 bytes keep adjacent-line prefetch from pairing the fields of different writers.
  struct Control {
    alignas(128) std::atomic<std::uint64_t> read_position;
    alignas(128) std::atomic<bool> is_wakeup_requested;
    alignas(128) std::atomic<bool> can_consumer_sleep;
    std::atomic<std::uint64_t> producer_label;
  };

  /// Odd, so that zeroed memory matches no position.
  static std::uint32_t get_sequence(std::uint64_t position) { return 2 * position + 1; }
  static std::uint64_t count_lines(std::size_t payload_size) {
    return (sizeof(RecordHeader) + payload_size + kLineSize - 1) / kLineSize;
  }

  [[nodiscard]] std::byte* get_line(std::uint64_t position) const {
    return lines_ + (position & (line_count_ - 1)) * kLineSize;
  }
  [[nodiscard]] std::uint64_t count_lines_to_end(std::uint64_t position) const {
    return line_count_ - (position & (line_count_ - 1));
  }
  [[nodiscard]] RecordHeader load_header(std::uint64_t position) const {
    return std::bit_cast<RecordHeader>(get_header_word(position).load(std::memory_order_acquire));
  }
  void store_header(std::uint64_t position, RecordHeader header) const {
    get_header_word(position).store(std::bit_cast<std::uint64_t>(header),
                                    std::memory_order_release);
  }
  [[nodiscard]] bool has_record_at(std::uint64_t position) const {
    return load_header(position).sequence == get_sequence(position);
  }
  /// Moves `position_` past the records that are queued.
  void skip_records();

  Control* control_;
  std::byte* lines_;
  std::uint64_t line_count_;
  std::uint64_t position_;  // Of the next record. It counts lines, and never wraps.

 private:
  [[nodiscard]] std::atomic_ref<std::uint64_t> get_header_word(std::uint64_t position) const {
    return std::atomic_ref{*reinterpret_cast<std::uint64_t*>(get_line(position))};
  }
};

class RingProducer : public SharedRing {
 public:
  /// Continues after the queued records. The consumer can read `label`.
  explicit RingProducer(MutableBytes memory, std::uint64_t label = 0);

  /// Queues `header` followed by `body`, at most 65,535 bytes. Returns false if the ring is full.
  /// Requires !has_staged_records().
  [[nodiscard]] bool push(std::uint8_t tag, Bytes header, Bytes body) {
    return write_record</*IsStaged=*/false>(tag, header, body);
  }

  /// Like `push`, but the consumer sees no staged record before `publish`.
  ///
  /// A store to a line that the consumer has read delays all later stores until that line arrives,
  /// and the consumer's prefetcher also reads the lines after the one that it polls. So a producer
  /// with several rings copies each one's first record to local memory, and requests all their
  /// lines before it writes any.
  [[nodiscard]] bool stage(std::uint8_t tag, Bytes header, Bytes body) {
    return has_staged_records() ? write_record<false>(tag, header, body)
                                : write_record<true>(tag, header, body);
  }
  [[nodiscard]] bool has_staged_records() const { return staged_header_.sequence != 0; }
  /// These two require has_staged_records().
  void prefetch_polled_line() const { prefetch_line_for_write(get_line(staged_position_)); }
  void publish() {
    // The polled line is last, so that the consumer cannot take it back between two stores.
    std::byte* const line = get_line(staged_position_);
    for (std::size_t index = 1; index < staged_line_count_; ++index) {
      std::memcpy(line + index * kLineSize, &staged_lines_[index * kLineSize], kLineSize);
    }
    if (staged_line_count_ > 0) {
      std::memcpy(line + sizeof(RecordHeader), &staged_lines_[sizeof(RecordHeader)],
                  kLineSize - sizeof(RecordHeader));
    }
    store_header(staged_position_, std::exchange(staged_header_, {}));
  }

  [[nodiscard]] bool has_space(std::size_t size) {
    return has_space_through(find_start(count_lines(size)) + count_lines(size));
  }

  [[nodiscard]] bool can_consumer_sleep() const {
    return control_->can_consumer_sleep.load(std::memory_order_relaxed);
  }
  /// After `push` or `publish`: returns true once for each sleep of the consumer, which the caller
  /// then ends.
  [[nodiscard]] bool take_wakeup_request() {
    if (!can_consumer_sleep()) {
      return false;
    }
    // With the fence in request_wakeup: the consumer sees the record, or this sees the request.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return control_->is_wakeup_requested.load() && control_->is_wakeup_requested.exchange(false);
  }

 private:
  static constexpr std::size_t kMaxStagedLineCount = 8;
  static constexpr std::uint64_t kPrefetchedLineCount = 4;

  template <bool IsStaged>
  [[nodiscard]] bool write_record(std::uint8_t tag, Bytes header, Bytes body) {
    const std::size_t size = header.size() + body.size();
    const std::uint64_t line_count = count_lines(size);
    const std::uint64_t start = find_start(line_count);
    const std::uint64_t end = start + line_count;
    if (!has_space_through(end)) [[unlikely]] {
      return false;
    }
    std::byte* record = get_line(start);
    if constexpr (IsStaged) {
      staged_line_count_ = start == position_ && line_count <= kMaxStagedLineCount ? line_count : 0;
      for (std::size_t index = 1; index < staged_line_count_; ++index) {
        prefetch_line_for_write(record + index * kLineSize);
      }
      record = staged_line_count_ > 0 ? staged_lines_.data() : record;
    }
    std::copy(body.begin(), body.end(),
              std::copy(header.begin(), header.end(), record + sizeof(RecordHeader)));
    // An older payload can look like the next header. Only then is that line taken from the
    // consumer, which will poll it.
    if (has_record_at(end)) [[unlikely]] {
      store_header(end, {});
    }
    RecordHeader first_header{get_sequence(start), static_cast<std::uint16_t>(size), tag};
    if (start != position_) [[unlikely]] {
      store_header(start, first_header);
      first_header = {.sequence = get_sequence(position_), .is_wrap = 1};
    }
    if constexpr (IsStaged) {
      staged_position_ = position_;
      staged_header_ = first_header;
    } else {
      store_header(position_, first_header);
    }
    position_ = end;
    // Not the line at `end`, which the consumer's polling would take back.
#pragma GCC unroll 4
    for (std::uint64_t distance = 1; distance <= kPrefetchedLineCount; ++distance) {
      prefetch_line_for_write(get_line(end + distance));
    }
    return true;
  }

  [[nodiscard]] std::uint64_t find_start(std::uint64_t line_count) const {
    const std::uint64_t remaining_count = count_lines_to_end(position_);
    return line_count <= remaining_count ? position_ : position_ + remaining_count;
  }

  /// The line at `end` must be free too, because `push` may clear it.
  [[nodiscard]] bool has_space_through(std::uint64_t end) {
    if (end - read_position_ >= line_count_) [[unlikely]] {
      read_position_ = control_->read_position.load(std::memory_order_acquire);
    }
    return end - read_position_ < line_count_;
  }

  std::uint64_t read_position_;  // Reloaded only when the ring appears full.
  std::uint64_t staged_position_ = 0;
  RecordHeader staged_header_;         // Its sequence is 0 if no record is staged.
  std::size_t staged_line_count_ = 0;  // 0 if the staged record's payload is already in the ring.
  std::array<std::byte, kMaxStagedLineCount * kLineSize> staged_lines_{};
};

/// What tells whether a ring has a record, until the consumer's next `pop`.
struct RingProbe {
  static inline std::uint64_t empty_header = 0;

  std::uint64_t* header = &empty_header;
  std::uint32_t sequence = 1;
};

/// Polls many rings from one compact array.
class RingScanner {
 public:
  void resize(std::size_t ring_count) {
    probes_.assign(ring_count, {});
    ready_indexes_.resize(ring_count);
    ready_count_ = 0;
  }
  void set_probe(std::size_t index, RingProbe probe) { probes_[index] = probe; }

  /// Returns whether a ring has a record. The CPU predicts that none has, so their cache misses
  /// overlap.
  bool scan() {
    std::size_t count = 0;
    for (std::uint32_t index = 0; const RingProbe& probe : probes_) {
      if (has_record(probe)) [[unlikely]] {
        ready_indexes_[count++] = index;
      }
      ++index;
    }
    ready_count_ = count;
    return count > 0;
  }
  /// Returns the result of the last scan.
  [[nodiscard]] std::span<const std::uint32_t> get_ready_indexes() const {
    return {ready_indexes_.data(), ready_count_};
  }

 private:
  static bool has_record(RingProbe probe) {
    return static_cast<std::uint32_t>(
               std::atomic_ref{*probe.header}.load(std::memory_order_relaxed)) == probe.sequence;
  }

  std::vector<RingProbe> probes_;
  std::vector<std::uint32_t> ready_indexes_;
  std::size_t ready_count_ = 0;
};

class RingConsumer : public SharedRing {
 public:
  struct Record {
    std::uint8_t tag = 0;
    Bytes payload;  // In the ring: copy it first if the producer is not trusted.
  };

  /// Only a consumer that `can_sleep` may request wakeups. That costs each push a fence.
  RingConsumer(MutableBytes memory, bool can_sleep);

  [[nodiscard]] bool has_record() const { return has_record_at(position_); }

  [[nodiscard]] RingProbe get_probe() const {
    return {reinterpret_cast<std::uint64_t*>(get_line(position_)), get_sequence(position_)};
  }
  /// Starts loading what may follow the first line of the oldest record.
  void prefetch_record() const { prefetch_line(get_line(position_ + 1)); }

  /// Returns the oldest record, which is valid until `pop`, or std::nullopt if it extends past the
  /// ring. Requires has_record().
  [[nodiscard]] std::optional<Record> peek() {
    std::uint64_t start = position_;
    RecordHeader header = load_header(start);
    if (header.is_wrap != 0) [[unlikely]] {
      start += count_lines_to_end(start);
      header = load_header(start);
    }
    const std::uint64_t line_count = count_lines(header.size);
    if (line_count > count_lines_to_end(start)) [[unlikely]] {
      return std::nullopt;
    }
    next_position_ = start + line_count;
    prefetch_line(get_line(next_position_));
    return Record{header.tag, {get_line(start) + sizeof(RecordHeader), header.size}};
  }

  /// The producer regains space in aligned blocks of `block_line_count`, a power of two. After a
  /// restart, a consumer sees the records of the last block again.
  void pop(std::uint64_t block_line_count = 1) {
    if ((std::exchange(position_, next_position_) ^ next_position_) >= block_line_count) {
      control_->read_position.store(position_, std::memory_order_release);
    }
  }

  void discard_all();

  /// Returns true if the caller may sleep, because the ring is empty and the next push wakes it.
  [[nodiscard]] bool request_wakeup() const;
  void cancel_wakeup() const {
    control_->is_wakeup_requested.store(false, std::memory_order_relaxed);
  }

  [[nodiscard]] std::uint64_t get_producer_label() const {
    return control_->producer_label.load(std::memory_order_relaxed);
  }

 private:
  std::uint64_t next_position_ = 0;  // The end of the peeked record.
};

/// The memory of a ring between two threads of one process.
template <std::size_t Capacity>
struct alignas(128) RingMemory {
  std::array<std::byte, SharedRing::kControlSize + Capacity> bytes{};
};

}  // namespace kestrel
