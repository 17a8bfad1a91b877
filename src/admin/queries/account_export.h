#pragma once

#include <string>

#include "stream/reference_data.h"

namespace kestrel::admin {

/// Returns whether the instrument is delisted and a later one has its symbol. Its controls then
/// bind nothing, and must not be shown under that symbol. False for kNoInstrument.
[[nodiscard]] bool is_relisted(InstrumentId instrument_id, const ReferenceData& data);

/// Returns the cell of `account export`, as a CSV reader returns it.
[[nodiscard]] std::string format_restricted_symbols(const AccountLedger& ledger,
                                                    const ReferenceData& data);

}  // namespace kestrel::admin
