#pragma once

#include <bit>
#include <map>
#include <ranges>
#include <vector>

#include "core/reference_data.h"

namespace kestrel::history {

/// Stands for a symbol in an Order, which has no room for one. Symbols with equal hashes share
/// their bands, which can only hide a violation.
enum class SymbolHash : std::uint16_t {};

inline SymbolHash hash_symbol(const Symbol& symbol) {
  return static_cast<SymbolHash>(std::bit_cast<std::uint64_t>(symbol) * 0x9e3779b97f4a7c15 >> 48);
}

/// The price bands that the stream has set.
class BandHistory {
 public:
  void add_band(Sequence sequence, const Instrument& instrument) {
    bands_[hash_symbol(instrument.symbol)].push_back(
        {sequence, instrument.lower_band, instrument.upper_band});
  }

  /// Returns the sequence of the last band that cancels a resting order with these terms, or 0.
  [[nodiscard]] Sequence find_cancel_sequence(SymbolHash symbol_hash, Side side,
                                              Price price) const {
    if (const auto entry = bands_.find(symbol_hash); entry != bands_.end()) {
      for (const Band& band : entry->second | std::views::reverse) {
        if (is_buy(side) ? price > band.upper : price < band.lower) {
          return band.sequence;
        }
      }
    }
    return {};
  }

 private:
  struct Band {
    Sequence sequence{};
    Price lower{};
    Price upper{};
  };

  std::map<SymbolHash, std::vector<Band>> bands_;
};

}  // namespace kestrel::history
