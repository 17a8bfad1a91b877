#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "stream/client/stream_subscriber.h"
#include "stream/positions.h"
#include "wire/order_messages.h"

namespace kestrel::gateway {

/// One account's positions at the applied sequence: its day's events from the trade journal, and
/// then the live ones. No other node keeps positions, so an account pays for them only once it has
/// a position limit or a query. See journal/positions.md.
class DayPositions {
 public:
  enum class State : std::uint8_t {
    kUnloaded,
    kLoading,
    kLoaded,
    kUnavailable,  // The journal lacks a part of the day. The next day ends this state.
  };

  /// `fence_replies` is indexed by engine, or empty if find_fenced_position is not needed.
  explicit DayPositions(std::vector<FenceReply> fence_replies = {})
      : fence_replies_{std::move(fence_replies)}, fenced_counts_(fence_replies_.size()) {}
  DayPositions(const DayPositions&) = delete;
  DayPositions& operator=(const DayPositions&) = delete;
  ~DayPositions();

  /// `ledger` is exact at the applied sequence. `on_completion` follows, unless this object is
  /// destroyed first.
  void start_load(StreamSubscriber& stream, const Genesis& genesis, const AccountLedger& ledger,
                  std::function<void()> on_completion);
  /// Takes each of the account's events that the gateway applies.
  void on_live_event(const StreamEvent& event);

  [[nodiscard]] State get_state() const { return state_; }
  /// Requires State::kLoaded.
  [[nodiscard]] Position get_position(InstrumentId instrument_id) const {
    return positions_.get_position(instrument_id);
  }
  /// Returns what the executions before the engine's fence reply add up to on day `day_number`, or
  /// std::nullopt until the stream has delivered them all.
  [[nodiscard]] std::optional<Position> find_fenced_position(const Instrument& instrument,
                                                             std::uint32_t day_number);

 private:
  void load_next_page();
  void on_page(const AccountPage& page);
  void finish_load(State state);
  void apply_event(const StreamEvent& event);

  State state_ = State::kUnloaded;
  PositionTable positions_;
  PositionTable fenced_positions_;
  /// Emptied once the stream has delivered every execution that precedes them.
  std::vector<FenceReply> fence_replies_;
  std::vector<std::uint64_t> fenced_counts_;  // By engine: this generation's reports in them.

  StreamSubscriber* stream_ = nullptr;
  AccountId account_id_{};
  std::uint8_t generation_ = 0;
  std::deque<SequenceRange> unread_ranges_;
  AccountFetcher::QueryId query_id_;
  std::vector<StreamEvent> later_events_;  // The live events during the load.
  std::function<void()> on_completion_;
};

}  // namespace kestrel::gateway
