#pragma once

#include <fmt/format.h>

#include <span>

#include "core/password.h"

namespace kestrel::admin {

/// Returns 16 random hexadecimal digits.
[[nodiscard]] inline std::string generate_request_id() {
  const SecretKey random_bytes = generate_secret_key();
  return fmt::format("{:02x}", fmt::join(std::span{random_bytes}.first(8), ""));
}

}  // namespace kestrel::admin
