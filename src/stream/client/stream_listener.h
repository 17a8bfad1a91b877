#pragma once

#include <cstdint>

#include "stream/account_ledger.h"
#include "stream/event_ring.h"

namespace kestrel {

enum class ReplayStatus : std::uint8_t {
  kMore,         // StreamSubscriber::continue_execution_replay asks for the next page.
  kComplete,     // This is the last page.
  kUnavailable,  // This is the last page, and some reports may be in no journal.
};

/// Receives the results of a StreamSubscriber, during its on_datagram and on_poll only. A callback
/// may start and cancel loads.
class StreamListener {
 public:
  virtual ~StreamListener() = default;

  /// The next events of this gateway's partition (see is_in_partition), whatever the fan-out:
  /// either trade reports or one other event. The applied sequence and the reference data already
  /// include them.
  virtual void on_events(EventSpan events) = 0;

  /// The subscriber skipped a gap, so every ledger is invalid and must be loaded again. Loads in
  /// progress continue. The skipped reference events follow through on_events.
  virtual void on_stream_reset() = 0;

  /// The first join has skipped every event through the applied sequence.
  virtual void on_stream_joined() {}

  /// If `ledger.owner` is this gateway, `ledger` is exact at the applied sequence, and on_events
  /// continues its chain. Otherwise the account is not this gateway's at the applied sequence, and
  /// `ledger` is exact only at its `last_sequence`.
  virtual void on_ledger_loaded(const AccountLedger& ledger) = 0;

  /// The next trade reports of a replay, oldest first. Only a page with kMore is never empty.
  /// Those after `day_start` are of the current day.
  /// `epochs` has the account's epoch at each report, or Epoch{} where it is unknown.
  virtual void on_execution_page(std::uint64_t tag, AccountId account_id, EventSpan reports,
                                 std::span<const Epoch> epochs, ReplayStatus status,
                                 Sequence day_start) = 0;
};

}  // namespace kestrel
