#pragma once

#include <string>

#include "doctor/assessment.h"

namespace kestrel {

[[nodiscard]] std::string format_host_text(const HostReport& report, const Assessment& assessment);
[[nodiscard]] std::string format_host_json(const HostReport& report, const Assessment& assessment);

}  // namespace kestrel
