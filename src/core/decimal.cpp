#include "core/decimal.h"

#include <algorithm>

namespace kestrel {
namespace {

constexpr std::size_t kFractionDigitCount = 4;

bool has_only_digits(std::string_view text) {
  return std::ranges::all_of(text, [](char digit) { return digit >= '0' && digit <= '9'; });
}

tl::unexpected<Error> make_range_error(std::string_view text) {
  return make_error("\"{}\" exceeds the maximum amount {}", text, format_money(kMaxBalance));
}

}  // namespace

Result<Money> parse_money(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  const auto magnitude = text.substr(is_negative ? 1 : 0);
  const auto integer = magnitude.substr(0, magnitude.find('.'));
  const auto fraction = magnitude.substr(std::min(integer.size() + 1, magnitude.size()));
  if ((integer.empty() && fraction.empty()) || !has_only_digits(integer) ||
      !has_only_digits(fraction)) {
    return make_error("\"{}\" is not a decimal number", text);
  }
  if (fraction.find_first_not_of('0', kFractionDigitCount) != std::string_view::npos) {
    return make_error("\"{}\" has more than {} decimal places", text, kFractionDigitCount);
  }
  std::int64_t units = 0;
  for (const char digit : integer) {
    units = units * 10 + (digit - '0');
    if (units > kMaxBalance.units / kUnitsPerCurrency) {
      return make_range_error(text);
    }
  }
  for (std::size_t index = 0; index < kFractionDigitCount; ++index) {
    units = units * 10 + (index < fraction.size() ? fraction[index] - '0' : 0);
  }
  if (units > kMaxBalance.units) {
    return make_range_error(text);
  }
  return Money{is_negative ? -units : units};
}

Result<Price> parse_price(std::string_view text) {
  const auto amount = parse_money(text);
  KESTREL_RETURN_IF_ERROR(amount);
  if (amount->units < 0 || amount->units > to_underlying(kMaxPrice)) {
    return make_error("\"{}\" is outside the price range 0 to {}", text, format_price(kMaxPrice));
  }
  return static_cast<Price>(amount->units);
}

std::string format_money(Money amount) {
  const bool is_negative = amount.units < 0;
  const auto bits = static_cast<std::uint64_t>(amount.units);
  const auto magnitude = is_negative ? 0 - bits : bits;
  return fmt::format("{}{}.{:04}", is_negative ? "-" : "", magnitude / kUnitsPerCurrency,
                     magnitude % kUnitsPerCurrency);
}

std::string format_price(Price price) { return format_money(Money{to_underlying(price)}); }

}  // namespace kestrel
