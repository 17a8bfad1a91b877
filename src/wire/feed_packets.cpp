#include "wire/feed_packets.h"

#include <fmt/core.h>

#include <charconv>

namespace kestrel {

FeedSession make_feed_session(std::uint8_t generation, std::uint64_t day_number,
                              EngineId engine_id) {
  constexpr std::uint64_t kDayModulus = 100'000;
  return pad_text<FeedSession>(
             fmt::format("{:03}{:05}{:02}", generation, day_number % kDayModulus, engine_id))
      .value();
}

EndOfSnapshot make_end_of_snapshot(std::uint64_t message_number) {
  return {.message_number = pad_text<PaddedText<20>>(fmt::format("{:20}", message_number)).value()};
}

std::optional<std::uint64_t> parse_end_of_snapshot(Bytes message) {
  if (message.size() != sizeof(EndOfSnapshot) ||
      static_cast<char>(message.front()) != EndOfSnapshot::kType) {
    return std::nullopt;
  }
  const auto digits = load_value<EndOfSnapshot>(message).message_number;
  const char* const first = std::ranges::find_if(digits, [](char digit) { return digit != ' '; });
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(first, digits.end(), number);
  return error == std::errc{} && end == digits.end() ? std::optional{number} : std::nullopt;
}

}  // namespace kestrel
