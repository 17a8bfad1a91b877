#include "core/assert.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace kestrel {

void abort_with_message(const char* location, const char* condition, fmt::string_view format,
                        fmt::format_args arguments) {
  ::alarm(1);  // Ends the process even if standard error blocks.
  fmt::print(stderr, "assertion `{}` failed in {}: {}\n", condition, location,
             fmt::vformat(format, arguments));
  std::abort();
}

}  // namespace kestrel
