#pragma once

#include <map>
#include <optional>

#include "client/market_book.h"
#include "core/time.h"
#include "wire/feed_packets.h"

namespace kestrel {

/// The connections to one engine's replicas. `server_index` counts up without bound, so take it
/// modulo their number. No method calls back.
class FeedTransport {
 public:
  virtual ~FeedTransport() = default;

  virtual void send_request(std::size_t server_index, Bytes request) = 0;
  /// Replaces the snapshot connection with one that sends `login`.
  virtual void open_snapshot(std::size_t server_index, Bytes login) = 0;
  virtual void close_snapshot() = 0;
};

class FeedListener {
 public:
  virtual ~FeedListener() = default;

  /// `book` has applied `message`. Messages arrive in order and once; read them with
  /// itch::visit_message.
  virtual void on_message(const MarketBook& /*book*/, std::uint64_t /*message_number*/,
                          Bytes /*message*/) {}
  /// A snapshot or a new session has replaced `book`. The messages in between are not delivered.
  virtual void on_reset(const MarketBook& /*book*/) {}
};

struct FeedOptions {
  /// If false, it delivers every message from the day's first, however long that takes.
  bool uses_snapshots = true;
  bool keeps_levels = true;  // See MarketBook.
};

/// Keeps one engine's book from its feed: it orders the packets, requests what is missing, and
/// takes a snapshot at the start and when requests do not catch up. It performs no I/O.
class FeedReceiver {
 public:
  static constexpr Duration kSilenceTimeout = 3s;

  FeedReceiver(FeedTransport& transport, FeedListener& listener, FeedOptions options);

  /// `is_reply` is false for a packet from the feed's destination. Ignores a malformed one.
  /// `age` is how long it has waited in its socket.
  void on_packet(Bytes packet, bool is_reply, MonotonicTime now, Duration age = {});
  void on_snapshot_data(Bytes bytes, MonotonicTime now);
  void on_snapshot_closed(MonotonicTime now);
  /// Call it after each batch of input, and at get_deadline.
  void poll(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }

  /// Returns whether no message or instrument is missing, and the feed has not been silent for
  /// kSilenceTimeout.
  [[nodiscard]] bool is_current(MonotonicTime now) const;
  [[nodiscard]] const MarketBook& get_book() const { return book_; }
  [[nodiscard]] const FeedSession& get_session() const { return session_; }
  [[nodiscard]] std::uint64_t get_next_number() const { return next_number_; }
  /// Counts the messages that contradicted the book. Each causes a snapshot, if those are used.
  [[nodiscard]] std::uint64_t get_contradiction_count() const { return contradiction_count_; }

 private:
  struct Download {
    soup::PacketReader reader;
    FeedSession session = soup::kBlankSessionName;
    MarketBook book;
  };

  void start_session(const FeedSession& session, MonotonicTime now);
  void apply_blocks(std::uint64_t first_number, Bytes blocks, MonotonicTime now);
  void apply_buffered_packets(MonotonicTime now);
  void require_snapshot();
  void poll_snapshot(MonotonicTime now);
  /// Returns false if the snapshot has failed.
  [[nodiscard]] bool add_snapshot_packet(const soup::Packet& packet,
                                         std::optional<std::uint64_t>& first_number);
  [[nodiscard]] bool has_last_code(itch::SystemCode code) const;
  /// Returns whether it gets replies, but no live packets.
  [[nodiscard]] bool is_polling(MonotonicTime now) const;
  [[nodiscard]] bool is_live(MonotonicTime now) const;
  void request_messages(MonotonicTime now);
  void send_probe(MonotonicTime now);
  void send_request(std::uint64_t first_number, std::uint16_t count);

  FeedTransport& transport_;
  FeedListener& listener_;
  FeedOptions options_;
  MarketBook book_;
  FeedSession session_ = soup::kBlankSessionName;
  std::uint64_t next_number_ = 1;
  std::uint64_t end_number_ = 1;                          // Follows the newest known message.
  std::map<std::uint64_t, ByteBuffer> buffered_packets_;  // Their blocks, by the first number.
  std::uint64_t contradiction_count_ = 0;

  bool needs_snapshot_;
  std::optional<Download> download_;
  std::size_t server_index_ = 0;
  std::uint64_t requested_end_ = 0;  // 0 unless a request is outstanding.
  bool should_probe_ = true;         // The feed's end is unknown.
  std::uint64_t probe_number_ = 1;   // `next_number_` at the last probe.
  bool has_caught_up_ = false;       // Since the last snapshot.
  MonotonicTime deadline_;
  MonotonicTime retry_time_;                // Of the request or the snapshot.
  MonotonicTime progress_time_;             // When a gap last opened or shrank.
  MonotonicTime hear_time_;                 // Of the last packet that was not behind the book.
  std::optional<MonotonicTime> live_time_;  // Of the last one that was no reply.
  /// When a later session became known. The end of this one is delivered first.
  std::optional<MonotonicTime> later_session_time_;
  /// When the last packet that told the feed's end reached its socket.
  MonotonicTime arrival_time_ = MonotonicTime::min();
};

}  // namespace kestrel
