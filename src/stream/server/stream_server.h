#pragma once

#include <optional>

#include "core/checkpoint_writer.h"
#include "core/node_context.h"
#include "stream/server/barrier_server.h"
#include "stream/server/journal_quorum.h"
#include "stream/server/ledger_backup.h"
#include "stream/server/replay_server.h"
#include "stream/server/stream_publisher.h"
#include "stream/server/stream_state.h"
#include "stream/server/trade_store.h"

namespace kestrel {

/// A replica vouches for the stream's end only while no other leader can have been elected.
enum class StreamRole : std::uint8_t {
  kNone,
  kCurrentBackup,  // It has caught up, and has just heard from its leader.
  kLeader,         // A backup has just confirmed it.
};

/// A sequencer replica's end of the trade stream: it journals, publishes and replays events.
class StreamServer {
 public:
  StreamServer(const NodeContext& context, Disk& disk);

  /// Takes the committed events, on every replica. Sequences are consecutive from the generation's
  /// base + 1, or from the last sequence of load_state + 1.
  void append_events(EventSpan events);
  void on_history_started(HistoryId history_id) { state_.start_history(history_id); }

  /// Takes every datagram other than kReplication and kChannel.
  void on_datagram(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now, StreamRole role, const LogProgress& progress = {});
  /// While set, no gateway gets a confirmation of the stream's end, so all refuse orders.
  void set_trading_blocked(bool is_blocked) { is_trading_blocked_ = is_blocked; }
  [[nodiscard]] bool is_trading_blocked() const { return is_trading_blocked_; }
  [[nodiscard]] bool has_new_barrier_requests() const { return barrier_server_.has_new_requests(); }
  /// Writes and syncs the journal before a clean stop.
  void on_stop() { store_.on_stop(); }
  /// See JournalRepairer::on_repair_request.
  void on_read_error(Sequence sequence) { repairer_.on_repair_request(sequence); }
  [[nodiscard]] bool has_deferred_work() const { return publisher_.has_deferred_work(); }
  [[nodiscard]] MonotonicTime get_next_deadline(MonotonicTime now) const;

  void save_state(CheckpointWriter& checkpoint) const { state_.save_state(checkpoint); }
  /// Removes the result of save_state from the start of `checkpoint`.
  void load_state(Bytes& checkpoint);
  /// Polled with bytes that end with a peer's result of save_state. Returns true once discarding
  /// this replica's log leaves every event as many durable copies as it had, or two.
  [[nodiscard]] bool is_checkpoint_installable(Bytes checkpoint, bool has_unapplied_entries);
  /// Requests a sync. Returns true once the journal durably holds what the log before a checkpoint
  /// at `sequence` could rebuild.
  [[nodiscard]] bool release_checkpoint(Sequence sequence) {
    return store_.release_checkpoint(sequence);
  }

  [[nodiscard]] Sequence get_last_sequence() const { return store_.get_last_sequence(); }
  [[nodiscard]] bool is_backfilling() const { return store_.is_backfilling(); }
  // See TradeStore.
  [[nodiscard]] bool is_journal_behind() const { return store_.is_journal_behind(); }
  [[nodiscard]] bool is_backlogged() const { return store_.is_backlogged(); }
  [[nodiscard]] bool is_memory_full() const { return store_.is_memory_full(); }
  /// The replica must apply nothing while either error is set. A divergence is permanent.
  [[nodiscard]] const std::optional<Error>& get_divergence() const {
    return store_.get_divergence();
  }
  [[nodiscard]] const std::optional<Error>& get_write_error() const {
    return store_.get_write_error();
  }
  /// See TradeStore::find_recent_events.
  [[nodiscard]] EventSpan find_recent_events(Sequence first) const {
    return store_.find_recent_events(first);
  }

 private:
  void record_day_starts(EventSpan events);
  void update_trim_limit(MonotonicTime now);
  void on_status_request(const Datagram& datagram, MonotonicTime now);

  Transport& transport_;
  Duration max_poll_interval_;
  StreamState state_;
  TradeStore store_;
  JournalQuorum quorum_;
  JournalReadQueue reads_;
  JournalCopyServer copy_server_;
  JournalRepairer repairer_;
  SubscriberTable subscribers_;
  StreamPublisher publisher_;
  ReplayServer replay_server_;
  BarrierServer barrier_server_;
  LedgerBackup ledger_backup_;
  Sequence released_sequence_{};   // The services and the current day need no event through this.
  bool has_long_command_ = false;  // See LogProgress.
  StreamRole role_ = StreamRole::kNone;
  bool is_trading_blocked_ = false;
  MonotonicTime poll_time_;
  Metric& malformed_count_;
};

}  // namespace kestrel
