#include "config/engine_set.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <sstream>
#include <vector>

namespace kestrel {

Result<EngineMask> parse_engine_set(std::string_view text) {
  if (boost::iequals(text, "all")) {
    return kAllEngines;
  }
  EngineMask engines = 0;
  std::istringstream stream{boost::replace_all_copy(std::string{text}, ",", " ")};
  for (std::string entry; stream >> entry;) {
    std::size_t index = 0;
    const char* const end = entry.data() + entry.size();
    const auto result = std::from_chars(entry.data(), end, index);
    if (result.ec != std::errc{} || result.ptr != end || index >= kMaxEngineCount) {
      engines = 0;
      break;
    }
    engines |= make_engine_mask(static_cast<EngineId>(index));
  }
  if (engines == 0) {
    return make_error("\"{}\" is neither all nor a list of engines from 0 to {}, such as \"0 2\"",
                      text, kMaxEngineCount - 1);
  }
  return engines;
}

std::string format_engine_set(EngineMask engines) {
  if (engines == kAllEngines) {
    return "all";
  }
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < kMaxEngineCount; ++index) {
    if ((engines & make_engine_mask(static_cast<EngineId>(index))) != 0) {
      indexes.push_back(index);
    }
  }
  return fmt::to_string(fmt::join(indexes, " "));
}

}  // namespace kestrel
