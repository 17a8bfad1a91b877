#pragma once

#include "core/reference_data.h"

namespace kestrel {

/// A new instrument. Under RuleVersion::kRelease041, it extends the body of its kInstrumentChanged.
struct InstrumentListing : Instrument {
  Price reference_price{};  // It stands for the last trade until the first one. 0 for none.
};

}  // namespace kestrel
