#include "inspection/text_output.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kMaxColumnWidth = 60;  // A longer cell widens only its own row.

std::string format_value(const Json& value) {
  if (value.empty()) {
    return "-";
  }
  if (value.is_object()) {
    return format_fields(value);
  }
  if (value.is_array()) {
    std::vector<std::string> elements(value.size());
    std::ranges::transform(value, elements.begin(), format_value);
    return fmt::format("{}", fmt::join(elements, ","));
  }
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (value.is_string() && std::ranges::all_of(value.get_ref<const std::string&>(), is_printable)) {
    return value.get<std::string>();
  }
  return value.dump(-1, ' ', true, Json::error_handler_t::replace);
}

/// A key can be a user's text too: the audit record has the parameter names of refused requests.
std::string format_key(const std::string& key) { return format_value(key); }

bool is_numeric(const std::string& cell) {
  return cell.find_first_not_of("0123456789.-") == std::string::npos;
}

/// The first row determines the columns. Numeric columns are right-aligned.
std::string format_table(const Json& rows) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const auto& [key, first_value] : rows.front().items()) {
    std::vector<std::string> cells{format_key(key)};
    for (const Json& row : rows) {
      cells.push_back(format_value(row.value(key, Json())));
    }
    const std::size_t width =
        std::min(kMaxColumnWidth, std::ranges::max(cells, {}, &std::string::size).size());
    const bool is_right_aligned = std::all_of(cells.begin() + 1, cells.end(), is_numeric);
    for (std::size_t index = 0; index < cells.size(); ++index) {
      lines[index] += is_right_aligned ? fmt::format("{:>{}}  ", cells[index], width)
                                       : fmt::format("{:<{}}  ", cells[index], width);
    }
  }
  for (std::string& line : lines) {
    line.erase(line.find_last_not_of(' ') + 1);
  }
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

std::string format_section(const Json& object, const std::string& indentation) {
  std::size_t key_width = 0;
  for (const auto& [key, value] : object.items()) {
    key_width = std::max(key_width, format_key(key).size());
  }
  std::string text;
  for (const auto& [key, value] : object.items()) {
    if (value.is_object()) {
      text += fmt::format("{}{}\n{}", indentation, format_key(key),
                          format_section(value, indentation + "  "));
    } else if (value.is_array() && !value.empty() && value.front().is_object()) {
      text += format_table(value);
    } else {
      text += fmt::format("{}{:<{}}  {}\n", indentation, format_key(key), key_width,
                          format_value(value));
    }
  }
  return text;
}

}  // namespace

std::string format_fields(const Json& object) {
  std::vector<std::string> fields;
  for (const auto& [key, value] : object.items()) {
    fields.push_back(value.is_object()
                         ? fmt::format("{}=({})", format_key(key), format_value(value))
                         : fmt::format("{}={}", format_key(key), format_value(value)));
  }
  return fmt::format("{}", fmt::join(fields, " "));
}

std::string format_report(const Json& object) { return format_section(object, ""); }

}  // namespace kestrel
