#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "core/bytes.h"
#include "core/cluster_config.h"

namespace kestrel {

/// AES-256-GMAC. Tags of two messages under one key and nonce let an observer forge tags.
class Gmac {
 public:
  using Nonce = std::array<std::uint8_t, 12>;
  using Tag = std::array<std::uint8_t, 16>;

  explicit Gmac(const SecretKey& key);
  ~Gmac();

  [[nodiscard]] Tag compute_tag(const Nonce& nonce, Bytes message) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace kestrel
