#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "core/cluster_config.h"
#include "core/result.h"

namespace kestrel {

/// A value as a config file spells it. std::monostate means none.
using SettingValue =
    std::variant<std::monostate, bool, std::int64_t, std::string, std::vector<std::int64_t>>;

/// A config key bound to the variable that holds its value. The variable must outlive it.
struct Setting {
  std::string_view key;  // "section.name", or "name" at the top level.
  std::function<SettingValue()> get_value;
  /// Checks type and range. The error describes the expected value; the caller adds the key.
  std::function<Result<>(const SettingValue&)> set_value;
};

using Settings = std::vector<Setting>;

[[nodiscard]] Result<std::int64_t> check_integer(const SettingValue& value, std::int64_t min,
                                                 std::int64_t max);
[[nodiscard]] Result<std::size_t> check_choice(const SettingValue& value,
                                               const std::vector<std::string>& names);

[[nodiscard]] Setting bind_setting(std::string_view key, bool& variable);
[[nodiscard]] Setting bind_setting(std::string_view key, std::string& variable);
[[nodiscard]] Setting bind_setting(std::string_view key, std::filesystem::path& variable);
[[nodiscard]] Setting bind_setting(std::string_view key, SecretKey& variable);
/// An empty string unsets `variable`.
[[nodiscard]] Setting bind_setting(std::string_view key, std::optional<SecretKey>& variable);
[[nodiscard]] Setting bind_setting(std::string_view key, Duration& variable, Duration min = 1us);
[[nodiscard]] Setting bind_cpu(std::string_view key, std::optional<int>& variable);
[[nodiscard]] Setting bind_cpus(std::string_view key, std::vector<int>& variable);

/// Returns a key that an earlier version wrote. It takes any value, and is never written.
[[nodiscard]] Setting bind_removed_setting(std::string_view key);

template <std::integral Integer>
[[nodiscard]] Setting bind_setting(std::string_view key, Integer& variable, std::int64_t min,
                                   std::int64_t max) {
  return {key, [&variable] { return SettingValue{static_cast<std::int64_t>(variable)}; },
          [&variable, min, max](const SettingValue& value) {
            return check_integer(value, min, max).map([&](auto number) { variable = number; });
          }};
}

/// `names` is indexed by enumerator.
template <typename Enum>
[[nodiscard]] Setting bind_enum(std::string_view key, Enum& variable,
                                const std::vector<std::string>& names) {
  return {key, [&variable, names] { return SettingValue{names[static_cast<int>(variable)]}; },
          [&variable, names](const SettingValue& value) {
            return check_choice(value, names).map([&](auto index) {
              variable = static_cast<Enum>(index);
            });
          }};
}

/// Sets the variable of `key`. The error names the key.
[[nodiscard]] Result<> assign_setting(const Settings& settings, std::string_view key,
                                      const SettingValue& value);

/// Returns the duration in the largest unit that is exact, such as "250us".
[[nodiscard]] std::string format_config_duration(Duration duration);

}  // namespace kestrel
