#pragma once

#include "core/checkpoint_writer.h"
#include "core/node_context.h"
#include "stream/server/journal_quorum.h"
#include "stream/server/reference_log.h"
#include "stream/server/replay_server.h"
#include "stream/server/stream_publisher.h"
#include "stream/server/trade_store.h"

namespace kestrel {

/// A sequencer replica's end of the trade stream: it journals, publishes and replays events.
class StreamServer {
 public:
  StreamServer(const NodeContext& context, Disk& disk);

  /// Takes each committed event, on every replica. Sequences are consecutive from the generation's
  /// base + 1, or from the last sequence of load_state + 1.
  void append_event(const StreamEvent& event) {
    store_.append_event(event);
    if (is_reference_event(event)) [[unlikely]] {
      reference_log_.append_event(event);
    }
  }

  /// Takes every datagram other than kReplication and kChannel.
  void on_datagram(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now, bool is_leader);
  /// Writes and syncs the journal before a clean stop.
  void on_stop() { store_.on_stop(); }

  /// Appends the compacted reference events and the last sequence; equal on every replica.
  void save_state(CheckpointWriter& checkpoint) const;
  /// Removes the result of save_state from the start of `checkpoint`.
  void load_state(Bytes& checkpoint);
  /// Polled with bytes that end with a peer's result of save_state. Returns true once two replicas'
  /// journals hold every event through that state durably.
  [[nodiscard]] bool is_checkpoint_installable(Bytes checkpoint);
  /// Requests a sync. Returns true once the journal holds every event through `sequence` durably.
  [[nodiscard]] bool sync_through(Sequence sequence) { return store_.sync_through(sequence); }

  [[nodiscard]] Sequence get_last_sequence() const { return store_.get_last_sequence(); }
  [[nodiscard]] bool is_backfilling() const { return store_.is_backfilling(); }
  /// See TradeStore::read_events.
  EventSpan read_events(SequenceRange range) { return store_.read_events(range); }

 private:
  TradeStore store_;
  JournalQuorum quorum_;
  JournalReadQueue reads_;
  JournalRepairer repairer_;
  ReferenceLog reference_log_;
  StreamPublisher publisher_;
  ReplayServer replay_server_;
};

}  // namespace kestrel
