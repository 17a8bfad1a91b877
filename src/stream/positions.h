#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <map>

#include "wire/stream_messages.h"
#include "wire/trade_break.h"

namespace kestrel {

/// The shares of one instrument that an account has traded in one day.
struct Position {
  std::uint64_t bought_quantity = 0;
  std::uint64_t sold_quantity = 0;

  bool operator==(const Position&) const = default;

  /// `event` is a trade report or a break.
  void add_execution(const StreamEvent& event) {
    const auto report = event.get_body<TradeReport>();
    auto& quantity = is_buy(report.side) ? bought_quantity : sold_quantity;
    quantity = event.type == EventType::kTradeBroken ? quantity - report.quantity
                                                     : quantity + report.quantity;
  }

  /// Is negative for a short position.
  [[nodiscard]] std::int64_t get_net_quantity() const {
    return static_cast<std::int64_t>(bought_quantity - sold_quantity);
  }
};

/// An account's positions, from its events in order. They restart with `filled`.
class PositionTable {
 public:
  void apply_event(const StreamEvent& event) {
    if (event.type == EventType::kFilledReset) {
      positions_.clear();
    } else if (is_execution(event)) {
      positions_[event.get_body<TradeReport>().instrument_id].add_execution(event);
    }
  }

  [[nodiscard]] Position get_position(InstrumentId instrument_id) const {
    const auto entry = positions_.find(instrument_id);
    return entry == positions_.end() ? Position{} : entry->second;
  }
  [[nodiscard]] std::map<InstrumentId, Position> list_positions() const {
    return {positions_.begin(), positions_.end()};
  }

 private:
  boost::unordered_flat_map<InstrumentId, Position> positions_;
};

/// Returns the valid sequences of `range`: one range for each generation that has any, ascending.
[[nodiscard]] inline std::deque<SequenceRange> split_by_generation(SequenceRange range,
                                                                   const Genesis& genesis) {
  std::deque<SequenceRange> ranges;
  const auto add_range = [&](std::uint8_t generation, Sequence last) {
    const SequenceRange part{std::max(range.after, get_generation_range(generation).after),
                             std::min(range.last, last)};
    if (!part.is_empty()) {
      ranges.push_back(part);
    }
  };
  for (const Sequence last : genesis.previous_last_sequences) {
    add_range(get_generation(last), last);
  }
  add_range(genesis.generation, kMaxSequence);
  return ranges;
}

}  // namespace kestrel
