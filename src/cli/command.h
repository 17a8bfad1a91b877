#pragma once

#include <CLI/CLI.hpp>
#include <cstdio>
#include <functional>

#include "core/result.h"

namespace kestrel {

/// Unlike fmt::print, does not throw if standard error cannot be written.
inline void print_error(const std::string& message) {
  std::fprintf(stderr, "error: %s\n", message.c_str());
}

/// Fails if any output since the start of the process was not written.
[[nodiscard]] inline Result<> flush_output() {
  if (std::fflush(stdout) != 0) {
    return make_errno_error("cannot write the output");
  }
  return std::ferror(stdout) == 0 ? Result<>{} : make_error("cannot write the output");
}

/// Runs `action` when `command` is selected. An error is printed and becomes exit code 1.
inline void set_action(CLI::App& command, std::function<Result<>()> action) {
  command.callback([action = std::move(action)] {
    if (const auto result = action(); !result) {
      print_error(result.error().message);
      throw CLI::RuntimeError{EXIT_FAILURE};
    }
  });
}

}  // namespace kestrel
