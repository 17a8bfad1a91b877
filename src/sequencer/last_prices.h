#pragma once

#include <vector>

#include "core/money.h"
#include "core/serialization.h"
#include "sequencer/last_matches.h"

namespace kestrel {

/// The price of each instrument's newest trade, for an engine or a generation that takes the
/// instrument over.
class LastPrices {
 public:
  void set_price(InstrumentId instrument_id, Price price) {
    const std::size_t index = to_underlying(instrument_id);
    if (index >= prices_.size()) [[unlikely]] {
      prices_.resize(index + 1);
    }
    prices_[index] = price;
  }
  /// Returns 0 for none.
  [[nodiscard]] Price get_price(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < prices_.size() ? prices_[index] : Price{};
  }

  /// Of the current day's prices. They have a checkpoint section of their own, which is loaded
  /// later.
  [[nodiscard]] LastMatches& get_matches() { return matches_; }
  [[nodiscard]] const LastMatches& get_matches() const { return matches_; }

  /// Overwrites the prices that `newer_prices` has.
  void merge_prices(const LastPrices& newer_prices) {
    for (std::size_t index = 0; index < newer_prices.prices_.size(); ++index) {
      if (newer_prices.prices_[index] != Price{}) {
        set_price(static_cast<InstrumentId>(index), newer_prices.prices_[index]);
      }
    }
  }

  [[nodiscard]] bool is_empty() const { return prices_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, prices_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, prices_); }

 private:
  std::vector<Price> prices_;  // Indexed by InstrumentId.
  LastMatches matches_;
};

}  // namespace kestrel
