#pragma once

#include <algorithm>
#include <vector>

#include "core/reference_data.h"
#include "core/serialization.h"

namespace kestrel {

/// Each instrument's newest trade.
class LastTrades {
 public:
  LastTrades() = default;
  explicit LastTrades(const Genesis& genesis) : trades_{genesis.last_trades} {}

  /// Trades are recorded on `day_number`, unless it is 0: earlier rule versions lack this state.
  void set_day_number(std::uint32_t day_number) { day_number_ = day_number; }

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

  /// For an instrument that another engine has had until the end of the day.
  void adopt_price(InstrumentId instrument_id, Price price) {
    trades_.resize(std::max<std::size_t>(trades_.size(), to_underlying(instrument_id) + 1));
    trades_[to_underlying(instrument_id)] = {.price = price};
  }

  [[nodiscard]] LastTrade get_trade(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < trades_.size() ? trades_[index] : LastTrade{};
  }

  [[nodiscard]] bool is_empty() const { return trades_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, trades_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, trades_); }

 private:
  std::vector<LastTrade> trades_;  // Indexed by InstrumentId.
  std::uint32_t day_number_ = 0;
};

}  // namespace kestrel
