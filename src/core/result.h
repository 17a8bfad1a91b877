#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <tl/expected.hpp>
#include <utility>

namespace kestrel {

/// Invalid input or an I/O failure. `message` names the cause and the values involved.
struct Error {
  std::string message;
};

template <typename Value = void>
using Result = tl::expected<Value, Error>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected{Error{fmt::format(format, std::forward<Arguments>(arguments)...)}};
}

/// As make_error, followed by ": " and the description of errno.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_errno_error(fmt::format_string<Arguments...> format,
                                                     Arguments&&... arguments) {
  const std::error_code code{errno, std::generic_category()};
  return make_error("{}: {}", fmt::format(format, std::forward<Arguments>(arguments)...),
                    code.message());
}

}  // namespace kestrel

/// Returns the error of a failed Result from the calling function.
#define KESTREL_RETURN_IF_ERROR(expression)                           \
  do {                                                                \
    if (const auto& checked_result = (expression); !checked_result) { \
      return tl::unexpected{checked_result.error()};                  \
    }                                                                 \
  } while (false)
