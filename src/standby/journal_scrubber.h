#pragma once

#include <functional>

#include "core/reference_data.h"
#include "standby/messages.h"
#include "stream/journal/journal_layout.h"
#include "stream/server/lost_ranges.h"

namespace kestrel::standby {

/// Verifies a standby's trade journal, and rebuilds a damaged or missing closed file from its
/// intact blocks and a replica's. It may run on another thread than the Follower, but not while one
/// is being opened, which can rewrite a closed file. Every method blocks.
class JournalScrubber {
 public:
  enum class Outcome : std::uint8_t {
    kIntact,
    kRebuilt,
    kOpenFileDamaged,  // Follower::open fetches what that file has lost.
    kPassComplete,
  };
  struct Callbacks {
    /// Returns a replica's reply.
    std::function<Result<ByteBuffer>(const CopyRequest&)> send_request;
    /// Precedes each 65,536 events that are verified. Its failure ends the call.
    std::function<Result<>()> wait_for_step;
  };

  /// `disk` and `genesis` must outlive the scrubber.
  JournalScrubber(Disk& disk, const Genesis& genesis, JournalLayout layout, Callbacks callbacks)
      : disk_{disk}, genesis_{genesis}, layout_{layout}, callbacks_{std::move(callbacks)} {}

  /// Scrubs the first file after `position`, and advances `position` even if that fails.
  /// `synced_sequence` is SyncedExtent::journal_sequence.
  [[nodiscard]] Result<Outcome> scrub_next_file(Sequence& position, Sequence synced_sequence);

 private:
  Result<bool> verify_closed_file(SequenceRange range, const LostRanges& lost_ranges);
  Result<bool> verify_open_file(SequenceRange range);
  Result<> rebuild_file(SequenceRange range, const LostRanges& lost_ranges);
  Result<> write_replacement(SequenceRange range, LostRanges lost_ranges);

  Disk& disk_;
  const Genesis& genesis_;
  JournalLayout layout_;
  Callbacks callbacks_;
};

}  // namespace kestrel::standby
