#include "admin/api/arguments.h"

#include <fmt/format.h>

#include <charconv>

#include "config/names.h"
#include "config/reference_csv.h"
#include "core/decimal.h"

namespace kestrel::admin {
namespace {

template <typename Integer>
Result<> read_integer(const std::string& text, std::uint64_t max_value, Integer& result) {
  const auto value = parse_unsigned(text);
  if (!value || *value > max_value) {
    return make_error("\"{}\" is not an integer from 0 to {}", text, max_value);
  }
  result = static_cast<Integer>(*value);
  return {};
}

Result<std::string> convert_to_text(const Json& value, std::size_t max_size) {
  if (value.is_number_float()) {
    return make_error("a floating-point number is inexact; send a decimal string");
  }
  if (value.is_structured() || value.is_null()) {
    return make_error("expected a string, an integer or a boolean, not {}", value.type_name());
  }
  std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  if (text.empty() || text.size() > max_size) {
    return make_error("expected 1 to {} bytes, not {}", max_size, text.size());
  }
  return text;
}

/// Visits an ArgumentValue and sets it from `text`.
struct ValueReader {
  const std::string& text;
  std::span<const std::string_view> choices;

  Result<> operator()(std::string& result) const {
    result = text;
    return {};
  }
  Result<> operator()(bool& result) const {
    result = text == "true";
    return result || text == "false" ? Result<>{} : make_error("\"{}\" is not true or false", text);
  }
  Result<> operator()(std::uint32_t& result) const {
    return read_integer(text, UINT32_MAX, result);
  }
  Result<> operator()(Sequence& result) const { return read_integer(text, INT64_MAX, result); }
  Result<> operator()(MatchNumber& result) const { return read_integer(text, INT64_MAX, result); }
  Result<> operator()(AccountId& result) const {
    return read_integer(text, to_underlying(kNoAccount) - 1, result);
  }
  Result<> operator()(AccountIds& result) const { return (*this)(result.emplace_back()); }
  Result<> operator()(Money& result) const {
    KESTREL_RETURN_IF_ERROR(parse_money(text).map([&](Money amount) { result = amount; }));
    return result < Money{} ? make_error("\"{}\" is negative", text) : Result<>{};
  }
  Result<> operator()(Price& result) const {
    KESTREL_RETURN_IF_ERROR(parse_price(text).map([&](Price price) { result = price; }));
    return result == Price{} ? make_error("the value must be above 0") : Result<>{};
  }
  Result<> operator()(Symbol& result) const {
    return parse_symbol(text).map([&](Symbol symbol) { result = symbol; });
  }
  Result<> operator()(Username& result) const {
    return parse_username(text).map([&](Username username) { result = username; });
  }
  Result<> operator()(FirmName& result) const {  // Also for an OperatorName.
    return parse_firm_name(text).map([&](FirmName name) { result = name; });
  }
  Result<> operator()(ChoiceIndex& result) const {
    const auto choice = std::ranges::find(choices, text);
    if (choice == choices.end()) {
      return make_error("\"{}\" is not one of {}", text, fmt::join(choices, ", "));
    }
    result = static_cast<ChoiceIndex>(choice - choices.begin());
    return {};
  }
};

Result<ArgumentValue> parse_value(const Parameter& parameter, const Json& value) {
  ArgumentValue result = parameter.prototype;
  std::span<const Json> elements{&value, 1};
  if (value.is_array() && std::holds_alternative<AccountIds>(result)) {
    elements = value.get_ref<const Json::array_t&>();
  }
  if (elements.empty() || elements.size() > kMaxAccountsPerLogin) {
    return make_error("expected 1 to {} values, not {}", kMaxAccountsPerLogin, elements.size());
  }
  for (const Json& element : elements) {
    const auto text = convert_to_text(element, parameter.max_size);
    KESTREL_RETURN_IF_ERROR(text);
    KESTREL_RETURN_IF_ERROR(std::visit(ValueReader{*text, parameter.choices}, result));
  }
  return result;
}

}  // namespace

ApiResult<Arguments> Arguments::parse(std::span<const Parameter> parameters, const Json& object) {
  Arguments arguments;
  for (const auto& [name, value] : object.items()) {
    const auto parameter = std::ranges::find(parameters, name, &Parameter::name);
    if (parameter == parameters.end()) {
      return make_api_error(kInvalidArgument, "unknown parameter \"{}\"", name);
    }
    auto parsed_value = parse_value(*parameter, value);
    if (!parsed_value) {
      return make_api_error(kInvalidArgument, "{}: {}", name, parsed_value.error().message);
    }
    arguments.values_.emplace(name, std::move(*parsed_value));
  }
  for (const Parameter& parameter : parameters) {
    if (parameter.is_required && !arguments.values_.contains(parameter.name)) {
      return make_api_error(kInvalidArgument, "missing parameter \"{}\"", parameter.name);
    }
  }
  return arguments;
}

std::optional<std::uint64_t> parse_unsigned(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, status] = std::from_chars(text.begin(), text.end(), value);
  return status == std::errc{} && end == text.end() ? std::optional{value} : std::nullopt;
}

}  // namespace kestrel::admin
