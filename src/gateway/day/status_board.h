#pragma once

#include <optional>
#include <set>
#include <vector>

#include "stream/reference_data.h"
#include "wire/ouch_messages.h"

namespace kestrel::gateway {

/// Each instrument's trading status, as this gateway has announced it to clients.
class StatusBoard {
 public:
  explicit StatusBoard(const ReferenceData& data) : data_{data} {}

  /// The reference data has applied `event`. Returns the status that it has changed, if any.
  [[nodiscard]] std::optional<ouch::TradingStatus> on_event(const StreamEvent& event);
  /// Returns the statuses other than kTrading, and then one with a blank symbol.
  [[nodiscard]] std::vector<ouch::TradingStatus> list_statuses();

 private:
  std::optional<ouch::TradingStatus> update_status(InstrumentId instrument_id);

  const ReferenceData& data_;
  std::vector<ouch::TradingStatus> statuses_;  // Indexed by InstrumentId.
  std::set<Symbol> delisted_symbols_;          // They were announced as closed.
};

}  // namespace kestrel::gateway
