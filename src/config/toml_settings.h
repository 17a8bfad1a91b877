#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <initializer_list>
#include <string>
#include <string_view>

#include "config/setting.h"

namespace kestrel {

/// The first line of every TOML file that this version reads and writes.
[[nodiscard]] std::string format_version_line();

/// Parses a file, then checks and removes its `version` key.
[[nodiscard]] Result<toml::table> load_versioned_table(const std::filesystem::path& path);

/// Assigns every key of `table`. Errors start with the file and line.
[[nodiscard]] Result<> read_settings(const toml::table& table, const Settings& settings,
                                     std::initializer_list<std::string_view> required_keys);

/// Returns `settings` as TOML, with the top-level keys first.
[[nodiscard]] std::string format_settings(const Settings& settings);

/// Parses a TOML value. Any other text is taken as a string without quotes.
[[nodiscard]] SettingValue parse_setting_value(std::string_view text);

}  // namespace kestrel
