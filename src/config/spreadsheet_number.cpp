#include "config/spreadsheet_number.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cctype>
#include <optional>

namespace kestrel {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kGroupSeparators = ".,' ";
constexpr std::size_t kGroupSize = 3;

std::string remove_decoration(std::string_view text) {
  for (const std::string_view symbol : {"$", "\u20ac", "\u00a3"}) {
    if (text.starts_with(symbol)) {
      text.remove_prefix(symbol.size());
    } else if (text.ends_with(symbol)) {
      text.remove_suffix(symbol.size());
    }
  }
  std::string result{text};
  for (const std::string_view no_break_space : {"\u00a0", "\u202f"}) {
    boost::replace_all(result, no_break_space, " ");
  }
  return boost::trim_copy(result);
}

/// Returns the digits of an integer that has no separators, or the same one between all thousands.
std::optional<std::string> remove_grouping(std::string_view text) {
  const auto leading_size = text.find_first_not_of(kDigits);
  if (leading_size == std::string_view::npos) {
    return std::string{text};
  }
  const char separator = text[leading_size];
  if (leading_size == 0 || leading_size > kGroupSize || text.starts_with('0') ||
      kGroupSeparators.find(separator) == std::string_view::npos) {
    return std::nullopt;
  }
  std::string digits{text.substr(0, leading_size)};
  for (text.remove_prefix(leading_size); !text.empty(); text.remove_prefix(1 + kGroupSize)) {
    if (text.size() <= kGroupSize || text[0] != separator) {
      return std::nullopt;
    }
    digits += text.substr(1, kGroupSize);
  }
  return digits;
}

/// Returns the reading of `text` in a locale whose decimal separator is `decimal_mark`.
std::optional<std::string> read_with_mark(std::string_view text, char decimal_mark) {
  const auto mark_index = text.find(decimal_mark);
  auto integer = remove_grouping(text.substr(0, mark_index));
  if (!integer || mark_index == std::string_view::npos) {
    return integer;
  }
  const auto fraction = text.substr(mark_index + 1);
  if (fraction.find_first_not_of(kDigits) != std::string_view::npos) {
    return std::nullopt;
  }
  return fmt::format("{}.{}", *integer, fraction);
}

/// `word` consists of letters.
bool is_unit(std::string_view word, bool follows_digit) {
  static constexpr auto kCurrencies = std::to_array<std::string_view>(
      {"us",  "usd", "eur", "gbp", "chf", "jpy", "cad", "aud", "nzd", "hkd", "sgd",
       "cny", "inr", "sek", "nok", "dkk", "pln", "brl", "mxn", "zar", "krw"});
  static constexpr auto kSuffixes = std::to_array<std::string_view>(
      {"e",        "k",         "m",       "mm",     "mn",      "mio",  "bn",
       "thousand", "million",   "billion", "pct",    "percent", "bp",   "bps",
       "dollars",  "euros",     "share",   "shares", "shs",     "lot",  "lots",
       "units",    "contracts", "order",   "orders", "msg",     "msgs", "messages",
       "mps",      "per",       "s",       "sec",    "second",  "day"});
  const auto is_word = [&](std::string_view unit) { return boost::iequals(word, unit); };
  return std::ranges::any_of(kCurrencies, is_word) ||
         (follows_digit && std::ranges::any_of(kSuffixes, is_word));
}

}  // namespace

bool needs_decimal_comma(std::string_view text) {
  const std::string number = remove_decoration(text);
  return !read_with_mark(number, '.') && read_with_mark(number, ',');
}

bool resembles_amount(std::string_view text) {
  const auto is_digit = [](unsigned char byte) { return std::isdigit(byte) != 0; };
  const auto is_letter = [](unsigned char byte) { return std::isalpha(byte) != 0; };
  bool has_digit = false;
  while (!text.empty()) {
    const std::size_t word_size = std::ranges::find_if_not(text, is_letter) - text.begin();
    const bool is_date_or_time = text.size() > 2 && is_digit(text[0]) &&
                                 (text[1] == '-' || text[1] == '/' || text[1] == ':') &&
                                 is_digit(text[2]);
    if (is_date_or_time || (word_size > 0 && !is_unit(text.substr(0, word_size), has_digit))) {
      return false;
    }
    has_digit = has_digit || is_digit(text[0]);
    text.remove_prefix(std::max<std::size_t>(word_size, 1));
  }
  return has_digit;
}

Result<std::string> normalize_number(std::string_view text, bool may_group_with_point) {
  std::string number = remove_decoration(text);
  if (boost::icontains(number, "e+") || boost::icontains(number, "e-")) {
    return make_error(
        "\"{}\" has an exponent, so digits may have been rounded off; format the column as Number",
        text);
  }
  const auto point_reading = read_with_mark(number, '.');
  if (point_reading && !may_group_with_point && number.find(',') == std::string::npos) {
    return *point_reading;
  }
  const auto comma_reading = read_with_mark(number, ',');
  if (point_reading && comma_reading && point_reading != comma_reading) {
    return make_error(
        "\"{}\" is ambiguous: it may be {} or {}; remove the thousands separator or write four "
        "decimal places",
        text, *point_reading, *comma_reading);
  }
  return point_reading.value_or(comma_reading.value_or(number));
}

}  // namespace kestrel
