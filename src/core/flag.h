#pragma once

#include <cstdint>

namespace kestrel {

/// A boolean in a wire or stored struct. Reading a `bool` whose byte is not 0 or 1 is undefined
/// behavior, whereas every non-zero Flag is true.
class Flag {
 public:
  constexpr Flag(bool value = false) : value_{value} {}
  constexpr operator bool() const { return value_ != 0; }

 private:
  std::uint8_t value_;
};

}  // namespace kestrel
