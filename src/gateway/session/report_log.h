#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>

#include "core/bytes.h"
#include "wire/ouch.h"

namespace kestrel::gateway {

/// The memory of all of a gateway's report logs.
struct ReportMemory {
  std::size_t history_limit_bytes = 48 << 20;  // Above it, logs discard sent reports early.
  std::size_t backlog_limit_bytes = 96 << 20;  // Above it, only a small backlog is tolerated.
  std::size_t allocated_bytes = 0;
};

/// The encoded sequenced packets of one session: first those already sent, which a client can
/// request again, then the unsent backlog. Reports are encoded in place and never copied.
class ReportLog {
 public:
  ReportLog(std::size_t window_bytes, ReportMemory& memory);
  ReportLog(const ReportLog&) = delete;
  ReportLog& operator=(const ReportLog&) = delete;
  ~ReportLog();

  /// Never fails: the owner checks is_overflowing after it has tried to send.
  template <typename Report>
  void append_report(const Report& report) {
    if (free_space_.size() < ouch::kMaxPacketSize<Report>) [[unlikely]] {
      start_block(ouch::kMaxPacketSize<Report>);
    }
    const std::size_t packet_size = ouch::encode_packet(report, free_space_);
    free_space_ = free_space_.subspan(packet_size);
    backlog_bytes_ += packet_size;
    ++next_sequence_number_;
  }

  /// As append_report, but exempt from the session's backlog limit: a client cannot control the
  /// size of a restatement, and a disconnect would only repeat it.
  template <typename Report>
  void append_restated_report(const Report& report) {
    append_report(report);
    exempt_bytes_ += ouch::kMaxPacketSize<Report>;
  }

  /// Returns a contiguous prefix of the backlog, which is empty only if the backlog is.
  [[nodiscard]] Bytes peek_backlog();
  /// `byte_count` is at most the size of the last result of peek_backlog.
  void mark_sent(std::size_t byte_count);

  /// Starts the backlog at `sequence_number`. Returns false, and changes nothing, unless that
  /// packet is retained or is the next to be appended.
  [[nodiscard]] bool seek_to(std::uint64_t sequence_number);

  [[nodiscard]] std::uint64_t get_next_sequence_number() const { return next_sequence_number_; }
  [[nodiscard]] bool has_backlog() const { return backlog_bytes_ > 0; }
  [[nodiscard]] bool is_overflowing() const;

 private:
  /// Holds whole packets only.
  struct Block {
    explicit Block(std::size_t byte_count)
        : data{std::make_unique_for_overwrite<std::byte[]>(byte_count)}, capacity{byte_count} {}

    std::unique_ptr<std::byte[]> data;
    std::size_t capacity;
    std::size_t size = 0;  // Not maintained for the last block.
    std::uint64_t first_sequence_number = 0;
  };

  void start_block(std::size_t min_capacity);
  [[nodiscard]] std::size_t choose_block_capacity() const;
  [[nodiscard]] bool should_discard_oldest_block() const;
  [[nodiscard]] Bytes get_packets(const Block& block) const;
  void open_last_block();

  MutableBytes free_space_;  // Of the last block.
  std::size_t backlog_bytes_ = 0;
  std::uint64_t next_sequence_number_ = 1;
  std::list<Block> blocks_;
  std::list<Block>::iterator send_block_;
  std::size_t send_offset_ = 0;
  std::size_t exempt_bytes_ = 0;
  std::size_t allocated_bytes_ = 0;
  std::size_t window_bytes_;
  ReportMemory& memory_;
};

}  // namespace kestrel::gateway
