#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "core/reference_data.h"
#include "core/serialization.h"
#include "wire/trading_events.h"

namespace kestrel {

/// Each instrument's newest trade.
class LastTrades {
 public:
  LastTrades() = default;
  explicit LastTrades(const Genesis& genesis) : trades_{genesis.last_trades} {
    for (LastTrade& trade : trades_) {
      trade.day_number |= kBreakFlag;  // Its break can be at the engine that had the instrument.
    }
  }

  /// Trades are recorded on `day_number`, unless it is 0: earlier rule versions lack this state.
  void set_day_number(std::uint32_t day_number) { day_number_ = day_number; }
  [[nodiscard]] std::uint32_t get_day_number() const { return day_number_; }

  void record_trade(InstrumentId instrument_id, Price price) {
    const std::size_t index = to_underlying(instrument_id);
    if (index >= trades_.size()) [[unlikely]] {
      if (day_number_ == 0) {
        return;
      }
      trades_.resize(index + 1);
    }
    trades_[index] = {price, day_number_};
  }

  /// For an instrument that another engine has had until the end of the day, or a new one.
  void adopt_price(InstrumentId instrument_id, Price price) {
    trades_.resize(std::max<std::size_t>(trades_.size(), to_underlying(instrument_id) + 1));
    trades_[to_underlying(instrument_id)] = {.price = price};
  }

  /// The sequencer answers each break with a LastPriceChange, which holds until the next trade.
  void mark_break(InstrumentId instrument_id) {
    if (to_underlying(instrument_id) < trades_.size()) {
      trades_[to_underlying(instrument_id)].day_number |= kBreakFlag;
    }
  }
  /// Returns whether it has changed the price.
  bool apply_change(const LastPriceChange& change) {
    const std::size_t index = to_underlying(change.scope.instrument_id);
    trades_.resize(std::max(trades_.size(), index + 1));
    LastTrade& trade = trades_[index];
    if (trade.day_number == day_number_) {
      return false;  // It has followed the break.
    }
    trade.day_number = (change.is_of_today ? day_number_ : 0) | kBreakFlag;
    return std::exchange(trade.price, change.price) != change.price;
  }

  [[nodiscard]] LastTrade get_trade(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < trades_.size()
               ? LastTrade{trades_[index].price, trades_[index].day_number & ~kBreakFlag}
               : LastTrade{};
  }

  [[nodiscard]] bool is_empty() const { return trades_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, trades_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, trades_); }

 private:
  /// In a stored `day_number`, so that record_trade clears it at no cost.
  static constexpr std::uint32_t kBreakFlag = 1U << 31;

  std::vector<LastTrade> trades_;  // Indexed by InstrumentId.
  std::uint32_t day_number_ = 0;
};

}  // namespace kestrel
