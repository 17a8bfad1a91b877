#pragma once

#include "stream/reference_data.h"
#include "wire/stream_event.h"

namespace kestrel {

/// The body of a requested kSymbolRestricted that names its instrument by symbol. Under rule
/// version 4 the sequencer resolves it, so that the control waits for no read. Before that, it
/// refuses it as an unknown instrument.
struct SymbolRequest {
  SymbolRestriction restriction{kNoInstrument, false};
  Symbol symbol{};
  EventType type{};  // kSymbolRestricted or kMassCancelOrdered.
  Flag is_restricted = false;

  /// Returns kNoInstrument if the symbol is unknown. Only the removal of a restriction can name a
  /// delisted instrument: the last one that had the symbol.
  [[nodiscard]] InstrumentId find_instrument_id(const ReferenceData& data) const {
    if (const Instrument* const instrument = data.find_instrument(symbol)) {
      return instrument->id;
    }
    InstrumentId delisted_id = kNoInstrument;
    if (type == EventType::kSymbolRestricted && !is_restricted) {
      for (const Instrument& instrument : data.get_instruments()) {
        delisted_id = instrument.symbol == symbol ? instrument.id : delisted_id;
      }
    }
    return delisted_id;
  }

  /// For kNoInstrument, the event has this request as its body.
  [[nodiscard]] StreamEvent to_event(AccountId account_id, InstrumentId instrument_id) const {
    if (instrument_id == kNoInstrument) {
      return make_event(EventType::kSymbolRestricted, account_id, *this);
    }
    return type == EventType::kMassCancelOrdered
               ? make_event(type, account_id, MassCancelOrder{instrument_id})
               : make_event(EventType::kSymbolRestricted, account_id,
                            SymbolRestriction{instrument_id, is_restricted});
  }
};

/// Returns `event`, with the instrument's id in place of a SymbolRequest whose symbol is known.
[[nodiscard]] inline StreamEvent resolve_symbol(const StreamEvent& event,
                                                const ReferenceData& data) {
  const auto request = event.get_body<SymbolRequest>();
  return event.type == EventType::kSymbolRestricted &&
                 request.restriction.instrument_id == kNoInstrument
             ? request.to_event(event.account_id, request.find_instrument_id(data))
             : event;
}

}  // namespace kestrel
