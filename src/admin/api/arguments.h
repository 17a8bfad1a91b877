#pragma once

#include <map>
#include <optional>
#include <span>
#include <variant>

#include "admin/api/api_result.h"
#include "admin/event_json.h"

namespace kestrel::admin {

/// An index into Parameter::choices.
enum class ChoiceIndex : std::uint8_t {};
using AccountIds = std::vector<AccountId>;

using ArgumentValue =
    std::variant<std::string, bool, std::uint32_t, Sequence, MatchNumber, AccountId, AccountIds,
                 Money, Price, Symbol, Username, FirmName, OperatorName, ChoiceIndex>;

struct Parameter {
  std::string name;
  ArgumentValue prototype;  // Only its type matters.
  const char* help = "";
  bool is_required = false;
  std::span<const std::string_view> choices;
  bool is_flag = false;        // A boolean whose command-line option takes no value.
  std::size_t max_size = 200;  // Of each value's text.
};

/// The validated arguments of one call.
class Arguments {
 public:
  /// Each value of `object` is a string, or the JSON type that represents it exactly. Unknown names
  /// are refused, because a misspelled limit would otherwise be ignored.
  [[nodiscard]] static ApiResult<Arguments> parse(std::span<const Parameter> parameters,
                                                  const Json& object);

  template <typename Value>
  [[nodiscard]] std::optional<Value> find_value(const std::string& name) const {
    const auto entry = values_.find(name);
    return entry == values_.end() ? std::nullopt : std::optional{std::get<Value>(entry->second)};
  }

  /// For a required parameter.
  template <typename Value>
  [[nodiscard]] const Value& get_value(const std::string& name) const {
    return std::get<Value>(values_.at(name));
  }

  void set_value(const std::string& name, ArgumentValue value) { values_[name] = std::move(value); }

 private:
  std::map<std::string, ArgumentValue> values_;
};

/// Returns std::nullopt unless all of `text` is a decimal number that fits.
[[nodiscard]] std::optional<std::uint64_t> parse_unsigned(std::string_view text);

}  // namespace kestrel::admin
