#pragma once

#include <map>
#include <optional>

#include "stream/client/stream_subscriber.h"
#include "wire/login_messages.h"
#include "wire/ouch_messages.h"

namespace kestrel::gateway {

struct PhaseRules {
  bool accepts_orders = false;                // Enters and Replaces. No phase refuses a reduction.
  bool has_open_orders = false;               // Some engine may have one.
  std::optional<ouch::EventCode> event_code;  // Announces the phase. See SessionDay for the start.
};

/// No other code of the gateway names a MarketPhase.
[[nodiscard]] constexpr PhaseRules get_phase_rules(MarketPhase phase) {
  switch (phase) {
    case MarketPhase::kOpen:
      return {.accepts_orders = true, .has_open_orders = true};
    case MarketPhase::kClosing:
      return {.has_open_orders = true};
    case MarketPhase::kClosed:
      break;
  }
  return {.event_code = ouch::EventCode::kEndOfDay};
}

/// The trading day at the stream's applied sequence, and the earlier days that this gateway has
/// seen. An engine can be ahead of it or behind it, and a client behind it.
class MarketDay {
 public:
  MarketDay(const StreamSubscriber& stream, const Genesis& genesis)
      : stream_{stream}, has_genesis_order_ids_{genesis.has_order_ids()} {}

  /// The stream has applied the kMarketChanged event with `sequence`.
  void on_market_changed(Sequence sequence, MonotonicTime now) {
    if (const auto start_sequence = find_start_sequence()) {
      start_sequences_[get_number()] = *start_sequence;
    }
    if (get_day().start_sequence == sequence) {
      limit_start_time(get_number(), now);
    }
    record_close(now);
  }
  /// Does nothing unless the market is closed.
  void record_close(MonotonicTime now) {
    if (!get_rules().has_open_orders) {
      close_times_.try_emplace(get_number(), now);
    }
  }
  /// Every session starts with one of these, so the start is known of each day that a client sees.
  void on_day_age(const DayAge& age, MonotonicTime now) {
    if (age.min_age > Duration{}) {
      limit_start_time(age.day_number, now - age.min_age);
    } else {
      unmeasured_age_ = {age, now};
    }
  }

  [[nodiscard]] std::uint32_t get_number() const { return get_state().day_number; }
  [[nodiscard]] PhaseRules get_rules() const { return get_phase_rules(get_state().phase); }
  /// Returns the earliest day of which an order may be open, now or later.
  [[nodiscard]] std::uint32_t get_first_order_day() const {
    return get_number() + (get_rules().has_open_orders ? 0 : 1);
  }
  [[nodiscard]] bool starts_after(Sequence sequence) const {
    return sequence < get_day().start_sequence;
  }
  /// Returns std::nullopt unless the start is known exactly.
  [[nodiscard]] std::optional<Sequence> find_start_sequence() const {
    return get_day().is_start_omitted() ? std::nullopt : get_day().start_sequence;
  }
  /// Returns `now` less the day's age, on which no offset or step of this host's wall clock has an
  /// effect. A delay makes the result later. Returns WallTime{} if no event has the start's time.
  [[nodiscard]] WallTime get_start_time(ClockReading now) const {
    if (get_day().start_time == WallTime{}) {
      return {};
    }
    const auto entry = start_times_.find(get_number());
    MonotonicTime start_time = entry == start_times_.end() ? now.monotonic : entry->second;
    if (const auto& [age, time] = unmeasured_age_; age.day_number == get_number()) {
      start_time = std::min(start_time, time - (age.entry_time - get_day().start_time));
    }
    return now.wall - (now.monotonic - start_time);
  }
  /// Returns the time from the previous day's end to get_start_time, or less. Returns 0 unless this
  /// gateway has seen the market closed on that day.
  [[nodiscard]] Duration get_close_duration(ClockReading now) const {
    const auto entry = close_times_.find(get_number() - 1);
    const WallTime start_time = get_start_time(now);
    if (entry == close_times_.end() || start_time == WallTime{}) {
      return {};
    }
    return std::max((now.monotonic - entry->second) - (now.wall - start_time), Duration{});
  }
  /// Returns whether an earlier generation started the day, and only the trade journal has the
  /// order ids that it executed. Otherwise the engines' fence replies count them.
  [[nodiscard]] bool lacks_inherited_order_ids() const {
    const std::optional<Sequence> start_sequence = get_day().start_sequence;
    return !has_genesis_order_ids_ && stream_.get_cursor_generation() > 0 && start_sequence &&
           get_generation(*start_sequence) < get_generation(stream_.get_applied_sequence());
  }
  /// Returns the earlier day that contains `sequence`, or 0 unless both of its bounds are known.
  [[nodiscard]] std::uint32_t find_earlier_day(Sequence sequence) const {
    for (auto entry = start_sequences_.rbegin(); entry != start_sequences_.rend(); ++entry) {
      if (entry->second < sequence) {
        return start_sequences_.contains(entry->first + 1) ? entry->first : 0;
      }
    }
    return 0;
  }

 private:
  void limit_start_time(std::uint32_t day_number, MonotonicTime latest_time) {
    MonotonicTime& time = start_times_.try_emplace(day_number, latest_time).first->second;
    time = std::min(time, latest_time);
  }
  MarketState get_state() const { return stream_.get_reference_data().get_market_state(); }
  const TradingDay& get_day() const { return stream_.get_trading_day(); }

  const StreamSubscriber& stream_;
  bool has_genesis_order_ids_;
  std::map<std::uint32_t, Sequence> start_sequences_;   // By day number.
  std::map<std::uint32_t, MonotonicTime> start_times_;  // Likewise; upper bounds.
  std::map<std::uint32_t, MonotonicTime> close_times_;  // Likewise.
  std::pair<DayAge, MonotonicTime> unmeasured_age_;  // The last without `min_age`, and its arrival.
};

}  // namespace kestrel::gateway
