#pragma once

#include <nlohmann/json.hpp>

#include "core/time.h"

/// Represents a Duration as its number of nanoseconds.
template <>
struct nlohmann::adl_serializer<kestrel::Duration> {
  static void to_json(json& output, kestrel::Duration duration) { output = duration.count(); }
  static void from_json(const json& input, kestrel::Duration& duration) {
    duration = kestrel::Duration{input.get<std::int64_t>()};
  }
};
