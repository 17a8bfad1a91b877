#pragma once

#include <array>
#include <vector>

#include "replication/log_entry.h"

// Compresses a run of log entries: their messages are grouped by type and stored as bit planes, and
// their checksums are omitted. The encoding names the size of each type, so a decoder needs no
// knowledge of messages. Both classes only keep their buffers between calls.

namespace kestrel::replication {

/// The limit of a run's size, before it is encoded.
inline constexpr std::size_t kMaxRunSize = 2 * kMaxEntrySize;

enum class RunFormat : std::uint16_t {
  kBitPlanes,
  /// Also unpacks packed trades, and applies MessagePredictor. Release 0.4.0 cannot read it.
  kPredicted,
};

class EntryEncoder {
 public:
  struct Run {
    std::size_t size = 0;
    LogPosition end;
  };

  /// Appends the encoding of the whole entries in the first kMaxRunSize bytes of `parts`, which
  /// follow `previous`. Any bytes are safe: the run ends early, or the decoder rejects it.
  Run encode_entries(const std::array<Bytes, 2>& parts, const LogPosition& previous,
                     RunFormat format, ByteBuffer& output);

 private:
  std::uint32_t add_message(std::uint32_t& offset, std::uint32_t end_offset);
  bool try_add_packed_trades(std::uint32_t offset, std::uint32_t end_offset);
  Bytes predict_fields();

  RunFormat format_{};
  ByteBuffer source_;  // The run, kRowChunkSize zeros, and the unpacked trades.
  std::uint32_t zeros_offset_ = 0;
  std::uint32_t unpacked_end_ = 0;
  ByteBuffer literals_;
  std::vector<std::uint32_t> escapes_;
  std::vector<std::uint32_t> entry_offsets_;
  std::vector<std::uint32_t> message_offsets_;  // Of the types, except each entry's first.
  std::array<std::vector<std::uint32_t>, 256> offsets_by_type_;
};

class EntryDecoder {
 public:
  /// Appends the `size` bytes of the entries that follow `previous`, with their checksums. Returns
  /// false, and appends nothing, unless they equal the intact entries that were encoded.
  [[nodiscard]] bool decode_entries(Bytes encoding, std::size_t size, const LogPosition& previous,
                                    ByteBuffer& output);

 private:
  /// The part of `rows_` that has yet to be copied.
  struct RowQueue {
    std::uint32_t offset = 0;
    std::uint32_t end_offset = 0;
    std::uint32_t row_size = 0;
  };

  [[nodiscard]] bool decode_rows(Bytes& encoding, std::size_t row_size, std::size_t row_count,
                                 RowQueue& queue);
  [[nodiscard]] bool decode_queues(Bytes& encoding, std::size_t type_count);
  [[nodiscard]] bool restore_fields(Bytes& encoding);
  [[nodiscard]] std::optional<std::size_t> copy_packed_trades(MutableBytes room);
  [[nodiscard]] std::optional<std::size_t> copy_body(std::size_t message_count,
                                                     std::uint8_t first_type, Bytes& literals,
                                                     MutableBytes body);
  [[nodiscard]] bool decode_run(Bytes encoding, const LogPosition& previous, MutableBytes entries);

  ByteBuffer rows_;
  ByteBuffer trades_;
  ByteBuffer packed_trades_;
  std::size_t rows_size_ = 0;
  RowQueue entry_rows_;
  RowQueue types_;
  std::array<RowQueue, 256> rows_by_type_;
};

}  // namespace kestrel::replication
