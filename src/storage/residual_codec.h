#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/bytes.h"

// Replaces 32-bit fields by short codes relative to a prediction, which bit planes then store in
// few bits. The code of a mispredicted field is 0, and its value goes to a list of escapes, so that
// one outlier does not widen a whole plane group. Both classes have the same methods, which take a
// field's address and return its original value: one function template describes both directions.

namespace kestrel {

/// The differences that a code of `bit_count` bits covers: multiples of `unit`, in both directions.
struct ResidualRange {
  int bit_count = 0;
  std::int32_t unit = 1;

  [[nodiscard]] constexpr std::uint32_t get_zero_code() const { return 1U << (bit_count - 1); }
};

[[nodiscard]] inline std::uint32_t load_word(const std::byte* address) {
  std::uint32_t word = 0;
  std::memcpy(&word, address, sizeof(word));
  return word;
}

/// It has no branch that depends on a field.
class ResidualEncoder {
 public:
  /// `escapes` has room for every field that will be coded.
  explicit ResidualEncoder(std::uint32_t* escapes) : end_{escapes} {}

  template <ResidualRange Range>
  std::uint32_t code_difference(std::byte* field, std::uint32_t base) {
    const std::uint32_t value = load_word(field);
    const std::uint32_t offset = value - base + Range.get_zero_code() * Range.unit;
    const std::uint32_t code = offset / Range.unit;
    const bool is_in_range = (code * Range.unit == offset) & (code < 1U << Range.bit_count);
    return replace_field(field, value, code & -std::uint32_t{is_in_range});
  }

  std::uint32_t code_choice(std::byte* field, std::uint32_t first, std::uint32_t second) {
    const std::uint32_t value = load_word(field);
    return replace_field(field, value, (value == first ? 1U : 0U) | (value == second ? 2U : 0U));
  }

  /// Returns the end of the escapes.
  [[nodiscard]] std::uint32_t* get_end() const { return end_; }

 private:
  std::uint32_t replace_field(std::byte* field, std::uint32_t value, std::uint32_t code) {
    std::memcpy(field, &code, sizeof(code));
    *end_ = value;
    end_ += code == 0 ? 1 : 0;
    return value;
  }

  std::uint32_t* end_;
};

class ResidualDecoder {
 public:
  explicit ResidualDecoder(Bytes escapes) : escapes_{escapes} {}

  template <ResidualRange Range>
  std::uint32_t code_difference(std::byte* field, std::uint32_t base) {
    return restore_field(field, base + (load_word(field) - Range.get_zero_code()) * Range.unit);
  }

  std::uint32_t code_choice(std::byte* field, std::uint32_t first, std::uint32_t second) {
    return restore_field(field, load_word(field) == 1 ? first : second);
  }

  /// Returns whether the fields have used exactly the given escapes.
  [[nodiscard]] bool is_complete() const { return offset_ == escapes_.size(); }

 private:
  std::uint32_t restore_field(std::byte* field, std::uint32_t predicted_value) {
    const bool is_escape = load_word(field) == 0;
    const std::uint32_t escape =
        offset_ + sizeof(escape) <= escapes_.size() ? load_word(&escapes_[offset_]) : 0;
    const std::uint32_t value = is_escape ? escape : predicted_value;
    offset_ += is_escape ? sizeof(escape) : 0;
    std::memcpy(field, &value, sizeof(value));
    return value;
  }

  Bytes escapes_;
  std::size_t offset_ = 0;
};

}  // namespace kestrel
