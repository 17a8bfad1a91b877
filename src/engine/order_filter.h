#pragma once

#include "core/order.h"

namespace kestrel {

/// Selects among one account's orders. kNoInstrument and Side{} select all.
struct OrderFilter {
  [[nodiscard]] bool selects_all() const {
    return instrument_id == kNoInstrument && side == Side{};
  }
  [[nodiscard]] bool is_selected(const auto& order) const {
    return (instrument_id == kNoInstrument || instrument_id == order.instrument_id) &&
           (side == Side{} || side == order.side);
  }

  InstrumentId instrument_id = kNoInstrument;
  Side side{};
  std::uint8_t padding = 0;
};

}  // namespace kestrel
