#pragma once

#include <map>
#include <optional>

#include "stream/client/stream_subscriber.h"
#include "wire/ouch_messages.h"

namespace kestrel::gateway {

struct PhaseRules {
  bool accepts_orders = false;                // Enters and Replaces. No phase refuses a reduction.
  std::optional<ouch::EventCode> event_code;  // Announces the phase. See SessionDay for the start.
};

/// No other code of the gateway names a MarketPhase.
[[nodiscard]] constexpr PhaseRules get_phase_rules(MarketPhase phase) {
  switch (phase) {
    case MarketPhase::kOpen:
      return {.accepts_orders = true};
    case MarketPhase::kClosing:
      return {};
    case MarketPhase::kClosed:
      break;
  }
  return {.event_code = ouch::EventCode::kEndOfDay};
}

/// The trading day at the stream's applied sequence, and the earlier days that this gateway has
/// seen. An engine can be ahead of it or behind it, and a client behind it.
class MarketDay {
 public:
  explicit MarketDay(const StreamSubscriber& stream) : stream_{stream} {}

  /// The stream has applied the kMarketChanged event with `sequence`.
  void on_market_changed(Sequence sequence, WallTime now) {
    if (const auto start_sequence = find_start_sequence()) {
      start_sequences_[get_number()] = *start_sequence;
    }
    // Before its first join, the stream may deliver events of any age.
    if (get_day().start_sequence == sequence && stream_.is_ready()) {
      last_start_ = {get_number(), now};
    }
  }

  [[nodiscard]] std::uint32_t get_number() const { return get_state().day_number; }
  [[nodiscard]] PhaseRules get_rules() const { return get_phase_rules(get_state().phase); }
  [[nodiscard]] bool starts_after(Sequence sequence) const {
    return sequence < get_day().start_sequence;
  }
  /// Returns std::nullopt unless the start is known exactly.
  [[nodiscard]] std::optional<Sequence> find_start_sequence() const {
    return get_day().is_start_omitted() ? std::nullopt : get_day().start_sequence;
  }
  /// Returns when this gateway applied the start, or else the time in the event.
  [[nodiscard]] WallTime get_start_time() const {
    return last_start_.first == get_number() ? last_start_.second : get_day().start_time;
  }
  /// Returns whether an earlier generation started the day.
  [[nodiscard]] bool is_inherited() const {
    const std::optional<Sequence> start_sequence = get_day().start_sequence;
    return stream_.get_cursor_generation() > 0 && start_sequence &&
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
  MarketState get_state() const { return stream_.get_reference_data().get_market_state(); }
  const TradingDay& get_day() const { return stream_.get_trading_day(); }

  const StreamSubscriber& stream_;
  std::map<std::uint32_t, Sequence> start_sequences_;  // By day number.
  std::pair<std::uint32_t, WallTime> last_start_;
};

}  // namespace kestrel::gateway
