#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <span>
#include <string>
#include <string_view>

namespace kestrel {
namespace command_line_detail {

/// Returns whether `argument` is `--`, `--name` or `--name=value`.
inline bool has_option_form(std::string_view argument) {
  const std::string_view name = argument.substr(0, argument.find('='));
  return name.starts_with("--") && !name.starts_with("---") &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz-_") == std::string_view::npos;
}

/// A list may end with one delimiter.
inline void check_option_value(const CLI::Option& option, std::string_view value) {
  if (value.empty()) {
    throw CLI::ValidationError{option.get_name(), "the value is empty"};
  }
  const char delimiter = option.get_delimiter();
  if (value.starts_with(delimiter) ||
      value.find(std::string(2, delimiter)) != std::string_view::npos) {
    throw CLI::ValidationError{option.get_name(),
                               fmt::format("\"{}\" has an empty element", value)};
  }
}

/// Throws CLI::ValidationError for an empty or missing value. A CLI11 validator cannot do this: the
/// parser reads `--name=` as `--name`, and takes the next argument as the value even if it is an
/// option.
inline void check_arguments(const CLI::App& app, std::span<char* const> arguments) {
  const CLI::App* command = &app;
  bool accepts_options = true;
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    const std::string argument = arguments[index];
    if (argument.empty()) {
      throw CLI::ValidationError{
          fmt::format("argument {}, after \"{}\", is empty", index, arguments[index - 1])};
    }
    const auto subcommands = command->get_subcommands(
        [&](const CLI::App* subcommand) { return subcommand->check_name(argument); });
    if (!subcommands.empty()) {
      command = subcommands.front();
      accepts_options = true;
    } else if (command->get_require_subcommand_min() > 0 && !argument.starts_with('-')) {
      throw CLI::ValidationError{
          fmt::format("\"{}\" is not a command of {}", argument, command->get_name())};
    }
    accepts_options = accepts_options && argument != "--";
    const std::string name = argument.substr(0, argument.find('='));
    const CLI::Option* option =
        accepts_options && name.starts_with("--") ? command->get_option_no_throw(name) : nullptr;
    if (option == nullptr) {
      continue;
    }
    if (name != argument) {
      check_option_value(*option, argument.substr(name.size() + 1));
    } else if (option->get_items_expected_max() > 0 && ++index < arguments.size()) {
      const std::string_view value = arguments[index];
      if (has_option_form(value)) {
        throw CLI::ValidationError{
            name,
            fmt::format("the value is missing before {1}; if that is the value, write {0}={1}",
                        name, value)};
      }
      check_option_value(*option, value);
    }
  }
}

}  // namespace command_line_detail

/// Parses the command line, runs the selected action and returns the exit code, which is 1 for a
/// usage error. No action receives an empty argument, so it can take an empty string as absent.
inline int run_application(CLI::App& app, int argc, char** argv) {
  try {
    command_line_detail::check_arguments(app, {argv, static_cast<std::size_t>(argc)});
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}

}  // namespace kestrel
