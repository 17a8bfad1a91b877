#pragma once

#include <string_view>

#include "core/reference_data.h"
#include "core/result.h"

namespace kestrel {

/// Returns it in upper case.
[[nodiscard]] Result<Username> parse_username(std::string_view text);
/// Also for an operator's name.
[[nodiscard]] Result<FirmName> parse_firm_name(std::string_view text);

}  // namespace kestrel
