#pragma once

#include "admin/event_json.h"

// Renders JSON for a terminal. Strings with control characters are escaped.

namespace kestrel {

/// Returns "key=value key=value".
[[nodiscard]] std::string format_fields(const Json& object);

/// Returns a line for each field, an indented section for each object, and a table for each array
/// of objects.
[[nodiscard]] std::string format_report(const Json& object);

}  // namespace kestrel
