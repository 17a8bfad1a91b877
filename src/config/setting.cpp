#include "config/setting.h"

#include <fmt/format.h>
#include <sched.h>
#include <sodium.h>

#include <array>
#include <charconv>

namespace kestrel {
namespace {

struct DurationUnit {
  std::string_view suffix;
  Duration length;
};

constexpr std::array<DurationUnit, 4> kDurationUnits{
    {{"s", 1s}, {"ms", 1ms}, {"us", 1us}, {"ns", 1ns}}};
constexpr Duration kMaxDuration = 24h;
constexpr int kMaxCpu = CPU_SETSIZE - 1;

template <typename Type>
Result<Type> check_type(const SettingValue& value, const char* description) {
  if (const auto* typed_value = std::get_if<Type>(&value)) {
    return *typed_value;
  }
  return make_error("must be {}", description);
}

Result<Duration> check_duration(const SettingValue& value, Duration min) {
  const std::string text = check_type<std::string>(value, "a string").value_or("");
  const char* text_end = text.data() + text.size();
  std::int64_t count = 0;
  const auto [count_end, status] = std::from_chars(text.data(), text_end, count);
  const auto* unit = std::ranges::find(kDurationUnits, std::string_view{count_end, text_end},
                                       &DurationUnit::suffix);
  if (status != std::errc{} || unit == kDurationUnits.end()) {
    return make_error("must be an integer with the unit s, ms, us or ns, such as \"250ms\"");
  }
  if (count < 0 || count > kMaxDuration / unit->length || count * unit->length < min) {
    return make_error("must be from {} to {}, not {}", format_config_duration(min),
                      format_config_duration(kMaxDuration), text);
  }
  return count * unit->length;
}

template <typename Text>
Setting bind_text(std::string_view key, Text& variable) {
  return {key, [&variable] { return variable.empty() ? SettingValue{} : std::string{variable}; },
          [&variable](const SettingValue& value) {
            return check_type<std::string>(value, "a string").map([&](const std::string& text) {
              variable = text;
            });
          }};
}

}  // namespace

Result<std::int64_t> check_integer(const SettingValue& value, std::int64_t min, std::int64_t max) {
  auto number = check_type<std::int64_t>(value, "an integer");
  if (number && (*number < min || *number > max)) {
    return make_error("must be from {} to {}, not {}", min, max, *number);
  }
  return number;
}

Result<std::size_t> check_choice(const SettingValue& value, const std::vector<std::string>& names) {
  const auto* text = std::get_if<std::string>(&value);
  const auto position = text == nullptr ? names.end() : std::ranges::find(names, *text);
  if (position == names.end()) {
    return make_error("must be one of \"{}\"", fmt::join(names, "\", \""));
  }
  return position - names.begin();
}

Setting bind_setting(std::string_view key, bool& variable) {
  return {
      key, [&variable] { return SettingValue{variable}; },
      [&variable](const SettingValue& value) {
        return check_type<bool>(value, "true or false").map([&](bool flag) { variable = flag; });
      }};
}

Setting bind_setting(std::string_view key, std::string& variable) {
  return bind_text(key, variable);
}

Setting bind_setting(std::string_view key, std::filesystem::path& variable) {
  return bind_text(key, variable);
}

Setting bind_setting(std::string_view key, SecretKey& variable) {
  return {key, [&variable] { return SettingValue{fmt::format("{:02x}", fmt::join(variable, ""))}; },
          [&variable](const SettingValue& value) -> Result<> {
            const auto* text = std::get_if<std::string>(&value);
            if (text == nullptr || text->size() != 2 * variable.size() ||
                sodium_hex2bin(variable.data(), variable.size(), text->data(), text->size(),
                               nullptr, nullptr, nullptr) != 0) {
              return make_error("must be a string of {} hexadecimal digits", 2 * variable.size());
            }
            return {};
          }};
}

Setting bind_setting(std::string_view key, std::optional<SecretKey>& variable) {
  return {key,
          [key, &variable] {
            return variable ? bind_setting(key, *variable).get_value() : SettingValue{};
          },
          [key, &variable](const SettingValue& value) {
            variable.reset();
            return value == SettingValue{std::string{}}
                       ? Result<>{}
                       : bind_setting(key, variable.emplace()).set_value(value);
          }};
}

Setting bind_setting(std::string_view key, Duration& variable, Duration min) {
  return {key, [&variable] { return SettingValue{format_config_duration(variable)}; },
          [&variable, min](const SettingValue& value) {
            return check_duration(value, min).map([&](Duration duration) { variable = duration; });
          }};
}

Setting bind_cpu(std::string_view key, std::optional<int>& variable) {
  return {key, [&variable] { return variable ? std::int64_t{*variable} : SettingValue{}; },
          [&variable](const SettingValue& value) {
            return check_integer(value, 0, kMaxCpu).map([&](auto cpu) { variable = cpu; });
          }};
}

Setting bind_cpus(std::string_view key, std::vector<int>& variable) {
  using Integers = std::vector<std::int64_t>;
  return {key, [&variable] { return SettingValue{Integers(variable.begin(), variable.end())}; },
          [&variable](const SettingValue& value) -> Result<> {
            const auto cpus = check_type<Integers>(value, "an array of CPU numbers");
            KESTREL_RETURN_IF_ERROR(cpus);
            for (const std::int64_t cpu : *cpus) {
              KESTREL_RETURN_IF_ERROR(check_integer(cpu, 0, kMaxCpu));
            }
            variable.assign(cpus->begin(), cpus->end());
            return {};
          }};
}

Setting bind_removed_setting(std::string_view key) {
  return {key, [] { return SettingValue{}; }, [](const SettingValue&) { return Result<>{}; }};
}

Result<> assign_setting(const Settings& settings, std::string_view key, const SettingValue& value) {
  const auto setting = std::ranges::find(settings, key, &Setting::key);
  if (setting == settings.end()) {
    return make_error("unknown key \"{}\"", key);
  }
  if (const auto result = setting->set_value(value); !result) {
    return make_error("{} {}", key, result.error().message);
  }
  return {};
}

std::string format_config_duration(Duration duration) {
  const auto* unit = std::ranges::find_if(
      kDurationUnits, [&](const auto& candidate) { return duration % candidate.length == 0ns; });
  return fmt::format("{}{}", duration / unit->length, unit->suffix);
}

}  // namespace kestrel
