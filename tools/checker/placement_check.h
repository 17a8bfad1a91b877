#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "checker/check_result.h"
#include "wire/stream_event.h"

namespace kestrel::history {

/// Checks that one engine makes all of a day's trades of an instrument: the one that the stream
/// last named, if it has named one since reading started.
class PlacementCheck {
 public:
  void check_report(const StreamEvent& event, CheckResult& result) {
    const auto report = event.get_body<TradeReport>();
    const EngineId engine_id = get_engine_id(report.match_number);
    std::optional<EngineId>& expected_id = get_entry(report.instrument_id);
    if (expected_id.value_or(engine_id) != engine_id) [[unlikely]] {
      result.add_violation(Promise::kProtocol, event.account_id, report.order_id,
                           "engine {} made match {}, but engine {} has instrument {}", engine_id,
                           report.match_number, *expected_id, report.instrument_id);
    }
    expected_id = engine_id;
    is_open_ = true;
  }

  void on_reference_event(const StreamEvent& event, CheckResult& result) {
    if (event.type == EventType::kMarketChanged) {
      is_open_ = event.get_body<MarketState>().phase != MarketPhase::kClosed;
    } else if (event.type == EventType::kInstrumentChanged) {
      const auto instrument = event.get_body<Instrument>();
      const auto previous_id = std::exchange(get_entry(instrument.id), instrument.engine_id);
      if (is_open_ && previous_id.value_or(instrument.engine_id) != instrument.engine_id) {
        result.add_violation(Promise::kProtocol, kNoAccount, {},
                             "sequence {} moves instrument {} before the day has ended",
                             event.sequence, instrument.id);
      }
    }
  }

 private:
  std::optional<EngineId>& get_entry(InstrumentId instrument_id) {
    const std::size_t index = to_underlying(instrument_id);
    if (index >= engine_ids_.size()) [[unlikely]] {
      engine_ids_.resize(index + 1);
    }
    return engine_ids_[index];
  }

  std::vector<std::optional<EngineId>> engine_ids_;  // Indexed by InstrumentId.
  bool is_open_ = false;                             // False while it is unknown.
};

}  // namespace kestrel::history
