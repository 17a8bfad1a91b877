#pragma once

#include <algorithm>
#include <bit>
#include <map>

#include "core/reference_data.h"

namespace kestrel::history {

/// Stands for a symbol in an Order, which has no room for one. Symbols with equal hashes share
/// their bands, which can only hide a violation.
enum class SymbolHash : std::uint16_t {};

inline SymbolHash hash_symbol(const Symbol& symbol) {
  return static_cast<SymbolHash>(std::bit_cast<std::uint64_t>(symbol) * 0x9e3779b97f4a7c15 >> 48);
}

/// The price bands that the stream has set. An engine may apply a band after an order that was sent
/// later, so every band of the history counts.
class BandHistory {
 public:
  void add_band(const Instrument& instrument) {
    Band& band = intersections_[hash_symbol(instrument.symbol)];
    band.lower = std::max(band.lower, instrument.lower_band);
    band.upper = std::min(band.upper, instrument.upper_band);
  }

  /// Returns whether some band cancels a resting order with these terms.
  [[nodiscard]] bool can_cancel_order(SymbolHash symbol_hash, Side side, Price price) const {
    const auto entry = intersections_.find(symbol_hash);
    return entry != intersections_.end() &&
           (is_buy(side) ? price > entry->second.upper : price < entry->second.lower);
  }

  [[nodiscard]] bool is_empty() const { return intersections_.empty(); }

 private:
  struct Band {
    Price lower{};
    Price upper = kMaxPrice;
  };

  std::map<SymbolHash, Band> intersections_;
};

}  // namespace kestrel::history
