#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <initializer_list>
#include <string>
#include <string_view>

#include "config/setting.h"

namespace kestrel {

struct VersionedTable {
  std::int64_t version = 0;
  toml::table table;  // Without its `version` key.
};

/// Returns the first line of a TOML file.
[[nodiscard]] std::string format_version_line(std::int64_t version);

/// Parses a file whose version is from 1 to `max_version`.
[[nodiscard]] Result<VersionedTable> load_versioned_table(const std::filesystem::path& path,
                                                          std::int64_t max_version);

/// Assigns every key of `table`. Errors start with the file and line.
[[nodiscard]] Result<> read_settings(const toml::table& table, const Settings& settings,
                                     std::initializer_list<std::string_view> required_keys);

/// Returns `settings` as TOML, with the top-level keys first.
[[nodiscard]] std::string format_settings(const Settings& settings);

/// Parses a TOML value. Any other text is taken as a string without quotes.
[[nodiscard]] SettingValue parse_setting_value(std::string_view text);

}  // namespace kestrel
