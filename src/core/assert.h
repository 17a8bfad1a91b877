#pragma once

#include <fmt/core.h>

namespace kestrel {

/// Prints the failed invariant to standard error and aborts.
[[noreturn]] void abort_with_message(const char* location, const char* condition,
                                     fmt::string_view format, fmt::format_args arguments);

template <typename... Arguments>
[[noreturn, gnu::cold, gnu::noinline]] void fail_assertion(const char* location,
                                                           const char* condition,
                                                           fmt::format_string<Arguments...> format,
                                                           Arguments... arguments) {
  abort_with_message(location, condition, format, fmt::make_format_args(arguments...));
}

}  // namespace kestrel

/// Checks an internal invariant in every build type. The message is a fmt format and its values.
#define KESTREL_ASSERT(condition, ...)                                         \
  do {                                                                         \
    if (!(condition)) [[unlikely]] {                                           \
      ::kestrel::fail_assertion(__PRETTY_FUNCTION__, #condition, __VA_ARGS__); \
    }                                                                          \
  } while (false)
