#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>
#include <string_view>

namespace kestrel {

/// ASCII text with trailing spaces, as OUCH and SoupBinTCP carry it.
template <std::size_t Size>
using PaddedText = std::array<char, Size>;

using Symbol = PaddedText<8>;
using Username = PaddedText<6>;  // Upper case.
using Password = PaddedText<10>;
using ClientOrderId = PaddedText<14>;

/// Returns std::nullopt if `text` is longer than `Text`.
template <typename Text>
[[nodiscard]] constexpr std::optional<Text> pad_text(std::string_view text) {
  Text padded{};
  if (text.size() > padded.size()) {
    return std::nullopt;
  }
  padded.fill(' ');
  std::copy(text.begin(), text.end(), padded.begin());
  return padded;
}

template <std::size_t Size>
[[nodiscard]] constexpr std::string_view trim_text(const PaddedText<Size>& padded) {
  const std::string_view text{padded.data(), Size};
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

}  // namespace kestrel
