#include "config/toml_settings.h"

#include <fmt/format.h>

#include <map>
#include <sstream>

#include "config/whole_file.h"

namespace kestrel {
namespace {

tl::unexpected<Error> make_source_error(const toml::source_region& source,
                                        std::string_view message) {
  return make_error("{}:{}: {}", source.path ? *source.path : "", source.begin.line, message);
}

/// Returns std::monostate for a TOML type that no setting has.
SettingValue convert_value(const toml::node& node) {
  if (const auto* flag = node.as_boolean()) {
    return flag->get();
  }
  if (const auto* number = node.as_integer()) {
    return number->get();
  }
  if (const auto* text = node.as_string()) {
    return text->get();
  }
  const auto* array = node.as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous<std::int64_t>())) {
    return {};
  }
  std::vector<std::int64_t> numbers;
  for (const toml::node& element : *array) {
    numbers.push_back(element.as_integer()->get());
  }
  return numbers;
}

std::string format_value(const SettingValue& value) {
  if (const auto* flag = std::get_if<bool>(&value)) {
    return *flag ? "true" : "false";
  }
  if (const auto* number = std::get_if<std::int64_t>(&value)) {
    return std::to_string(*number);
  }
  if (const auto* numbers = std::get_if<std::vector<std::int64_t>>(&value)) {
    return fmt::format("[{}]", fmt::join(*numbers, ", "));
  }
  const toml::value<std::string> text{std::get<std::string>(value)};
  std::ostringstream stream;
  stream << toml::toml_formatter{text, toml::format_flags::allow_unicode_strings};
  return stream.str();
}

Result<> read_section(const toml::table& table, const Settings& settings,
                      const std::string& prefix) {
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string{name.str()};
    if (const auto* section = node.as_table()) {
      KESTREL_RETURN_IF_ERROR(read_section(*section, settings, key + '.'));
    } else if (const auto result = assign_setting(settings, key, convert_value(node)); !result) {
      return make_source_error(node.source(), result.error().message);
    }
  }
  return {};
}

}  // namespace

std::string format_version_line(std::int64_t version) {
  return fmt::format("version = {}\n", version);
}

Result<VersionedTable> load_versioned_table(const std::filesystem::path& path,
                                            std::int64_t max_version) {
  const auto contents = read_whole_file(path);
  KESTREL_RETURN_IF_ERROR(contents);
  toml::table table;
  try {
    table = toml::parse(*contents, path.string());
  } catch (const toml::parse_error& error) {
    return make_source_error(error.source(), error.description());
  }
  const auto version = table["version"].value_exact<std::int64_t>();
  if (!version || *version < 1 || *version > max_version) {
    return make_error("{}: version is {}, but this program reads up to version {}", path.string(),
                      version ? std::to_string(*version) : "missing", max_version);
  }
  table.erase("version");
  return VersionedTable{*version, std::move(table)};
}

Result<> read_settings(const toml::table& table, const Settings& settings,
                       std::initializer_list<std::string_view> required_keys) {
  KESTREL_RETURN_IF_ERROR(read_section(table, settings, ""));
  for (const std::string_view key : required_keys) {
    if (!table.contains(key)) {
      return make_source_error(table.source(), fmt::format("missing key \"{}\"", key));
    }
  }
  return {};
}

std::string format_settings(const Settings& settings) {
  std::map<std::string_view, std::string> lines_by_section;
  for (const Setting& setting : settings) {
    const SettingValue value = setting.get_value();
    if (std::holds_alternative<std::monostate>(value)) {
      continue;
    }
    const auto dot_index = setting.key.find('.');
    const bool has_section = dot_index != std::string_view::npos;
    const auto name = has_section ? setting.key.substr(dot_index + 1) : setting.key;
    lines_by_section[setting.key.substr(0, has_section ? dot_index : 0)] +=
        fmt::format("{} = {}\n", name, format_value(value));
  }
  std::string text;
  for (const auto& [section, lines] : lines_by_section) {
    text += section.empty() ? lines : fmt::format("\n[{}]\n{}", section, lines);
  }
  return text;
}

SettingValue parse_setting_value(std::string_view text) {
  try {
    return convert_value(toml::parse(fmt::format("value = {}", text)).at("value"));
  } catch (const toml::parse_error&) {
    return std::string{text};
  }
}

}  // namespace kestrel
