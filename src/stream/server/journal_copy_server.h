#pragma once

#include "stream/server/journal_read_queue.h"

namespace kestrel {

// Between sequencer replicas, which copy closed journal files in chunks of one datagram.
inline constexpr MessageKind kJournalCopyRequestKind{250};
inline constexpr MessageKind kJournalCopyReplyKind{251};

struct JournalCopyRequest {
  MonotonicTime request_time;
  SequenceRange file_range;
  std::uint64_t offset = 0;
  std::uint64_t chunk_mask = 0;  // Bit i selects the chunk at `offset` + i * `chunk_size`.
  std::uint64_t chunk_size = 0;
};

/// Followed by the chunk.
struct JournalCopyReply {
  MonotonicTime request_time;
  SequenceRange file_range;
  std::uint32_t offset = 0;
  std::uint32_t file_size = 0;  // 0 if the sender has no such closed file, or cannot read it.
  Flag is_leader = false;
  std::array<std::uint8_t, 7> padding{};
};

/// Sends parts of closed journal files to a peer's JournalCopier.
class JournalCopyServer {
 public:
  /// A request's chunks end within this many bytes of its offset.
  static constexpr std::size_t kMaxRequestSize = 128 << 10;

  JournalCopyServer(const NodeContext& context, Disk& disk, const JournalCatalog& catalog,
                    JournalReadQueue& reads)
      : context_{context}, disk_{disk}, catalog_{catalog}, reads_{reads} {}

  /// Returns false if the request is malformed.
  [[nodiscard]] bool on_request(const Datagram& datagram, MonotonicTime now, bool is_leader);

 private:
  NodeContext context_;
  Disk& disk_;
  const JournalCatalog& catalog_;
  JournalReadQueue& reads_;
};

}  // namespace kestrel
