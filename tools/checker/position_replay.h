#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <vector>

#include "wire/stream_event.h"

namespace kestrel::history {

/// One account's executed shares of the day, from the stream.
class PositionReplay {
 public:
  /// Where an order was approved and accepted.
  struct OrderPoint {
    InstrumentId instrument_id{};
    EngineId engine_id{};
    bool is_buy = false;
    Sequence stamp_sequence{};
    WallTime entry_time;
  };

  /// Starts from no position. Until the first call, every position is unknown.
  void start_day(Sequence sequence);
  /// Until this call, no trade is retained, and the positions of only a few instruments.
  void on_limit_set() { is_limited_ = true; }
  [[nodiscard]] bool is_limited() const { return is_limited_; }

  /// Takes a trade report or a break.
  void on_execution(const StreamEvent& event) {
    if (is_complete_) {
      add_execution(event);
    }
  }

  /// Returns the shares of the order's side less the other side's, before the order. A trade of
  /// the same time and a break after the stamp count only if they lower the result. The stamp
  /// follows on_limit_set.
  [[nodiscard]] std::optional<std::int64_t> find_position(const OrderPoint& order) const;

 private:
  struct Change {
    Sequence sequence{};
    WallTime time;
    std::int32_t bought_quantity = 0;  // Negative for a sell.
    InstrumentId instrument_id{};
    EngineId engine_id{};
  };

  void add_execution(const StreamEvent& event);

  bool is_complete_ = false;
  bool is_limited_ = false;
  Sequence start_sequence_{};
  std::optional<WallTime> discarded_time_;  // The latest of the trades removed from `trades_`.
  boost::container::flat_map<InstrumentId, std::int64_t> bought_quantities_;
  std::vector<Change> trades_;
  std::vector<Change> breaks_;
};

}  // namespace kestrel::history
