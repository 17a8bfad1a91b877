#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "core/price_range.h"
#include "core/reference_data.h"
#include "core/serialization.h"
#include "wire/execution_policy.h"

namespace kestrel {

struct InstrumentRules {
  Price tick_size{};  // 0 if the instrument is unknown or delisted.
  Price lower_band{};
  Price upper_band{};
  Flag is_halted = false;
  Flag is_conditional = false;  // Its status or rules concern even a plain order. See StatusTable.
  Flag is_moved_here = false;   // This engine has it, whatever the genesis says.
  std::uint8_t padding = 0;

  [[nodiscard]] PriceRange get_band() const { return {lower_band, upper_band}; }
};

/// The trading day, and the prices at which each instrument accepts orders.
class MarketTable {
 public:
  explicit MarketTable(const MarketState& market) { set_market(market); }

  void set_market(const MarketState& market) {
    day_number_ = market.day_number;
    phase_ = market.phase;
  }

  void set_instrument(InstrumentId instrument_id, const InstrumentRules& rules) {
    const std::size_t index = to_underlying(instrument_id);
    instruments_.resize(std::max(instruments_.size(), index + 1));
    const bool was_moved_here = instruments_[index].is_moved_here;
    instruments_[index] = rules;
    instruments_[index].is_moved_here = was_moved_here || rules.is_moved_here;
  }

  void remove_instrument(InstrumentId instrument_id) {
    instruments_.at(to_underlying(instrument_id)) = {};
  }

  void set_conditional(InstrumentId instrument_id, bool is_conditional) {
    instruments_[to_underlying(instrument_id)].is_conditional = is_conditional;
  }

  /// The instrument has been set.
  [[nodiscard]] const InstrumentRules& get_rules(InstrumentId instrument_id) const {
    return instruments_[to_underlying(instrument_id)];
  }
  [[nodiscard]] bool is_open() const { return phase_ == MarketPhase::kOpen; }
  [[nodiscard]] std::uint32_t get_day_number() const { return day_number_; }
  /// Indexed by InstrumentId.
  [[nodiscard]] const std::vector<InstrumentRules>& get_instruments() const { return instruments_; }

  // Inlined because GCC returns a small optional through the stack, which defeats store forwarding.
  [[nodiscard, gnu::always_inline]] std::optional<RejectReason> check_price(
      InstrumentId instrument_id, Price price, ExecutionPolicy policy) const {
    if (!is_open()) {
      return RejectReason::kMarketClosed;
    }
    // A gateway can learn of a new instrument before its engine does.
    const std::size_t index = to_underlying(instrument_id);
    if (index >= instruments_.size() || instruments_[index].tick_size == Price{}) {
      return RejectReason::kUnknownSymbol;
    }
    const InstrumentRules& rules = instruments_[index];
    if (rules.is_halted) {
      return RejectReason::kHalted;
    }
    if (to_underlying(price) % to_underlying(rules.tick_size) != 0) {
      return RejectReason::kInvalidTick;
    }
    if (!rules.get_band().contains(price) && !policy.is_market()) {
      return RejectReason::kOutsidePriceBand;
    }
    return std::nullopt;
  }

  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, instruments_, day_number_, phase_);
  }
  void load_state(Bytes& checkpoint) { load_fields(checkpoint, instruments_, day_number_, phase_); }

 private:
  std::vector<InstrumentRules> instruments_;
  std::uint32_t day_number_ = 0;
  MarketPhase phase_{};
};

}  // namespace kestrel
