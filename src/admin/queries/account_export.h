#pragma once

#include <string>

#include "stream/reference_data.h"

namespace kestrel::admin {

/// Returns the cell of `account export`, as a CSV reader returns it.
[[nodiscard]] std::string format_restricted_symbols(const AccountLedger& ledger,
                                                    const ReferenceData& data);

}  // namespace kestrel::admin
