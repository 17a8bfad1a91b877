#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "core/result.h"

namespace kestrel {

/// Runs `action` when `command` is selected. An error is printed and becomes exit code 1.
inline void set_action(CLI::App& command, std::function<Result<>()> action) {
  command.callback([action = std::move(action)] {
    if (const auto result = action(); !result) {
      fmt::print(stderr, "error: {}\n", result.error().message);
      throw CLI::RuntimeError{EXIT_FAILURE};
    }
  });
}

}  // namespace kestrel
