#pragma once

#include <string>
#include <string_view>

#include "core/completed_request.h"
#include "core/result.h"

namespace kestrel {

/// `text` is "all", or engine numbers that spaces or commas separate.
[[nodiscard]] Result<EngineMask> parse_engine_set(std::string_view text);
/// Separates the numbers by spaces.
[[nodiscard]] std::string format_engine_set(EngineMask engines);

}  // namespace kestrel
