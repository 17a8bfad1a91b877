#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "core/bytes.h"
#include "core/cluster_config.h"
#include "core/result.h"

struct gcm_key_data;  // NOLINT(readability-identifier-naming): the library defines this name.

namespace kestrel {

/// Fails unless the CPU has the instructions that Gmac needs.
[[nodiscard]] Result<> check_gmac_support();

/// AES-256-GMAC. Tags of two messages under one key and nonce let an observer forge tags.
class Gmac {
 public:
  using Nonce = std::array<std::uint8_t, 12>;
  using Tag = std::array<std::uint8_t, 16>;

  explicit Gmac(const SecretKey& key);

  [[nodiscard]] Tag compute_tag(const Nonce& nonce, Bytes message) const;

 private:
  std::shared_ptr<gcm_key_data> expanded_key_;
};

}  // namespace kestrel
