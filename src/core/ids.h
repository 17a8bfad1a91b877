#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace kestrel {

enum class AccountId : std::uint32_t {};     // Chosen by the operator; not dense.
enum class InstrumentId : std::uint16_t {};  // Dense, from 0.
enum class GatewayId : std::uint16_t {};     // Dense, from 0.
enum class EngineId : std::uint8_t {};       // Dense, from 0.
enum class OrderId : std::uint32_t {};       // The OUCH UserRefNum; rises per account, from 1.
enum class Epoch : std::uint64_t {};         // Fencing token; rises per account.
enum class Sequence : std::uint64_t {};      // Position in the trade stream; 0 means none.
enum class MatchNumber : std::uint64_t {};   // Engine id in the top byte; rises per engine.
enum class HistoryId : std::uint64_t {};     // Random; names the entries that one leader appends.
enum class RequestId : std::uint64_t {};     // Idempotency key of an administrative request.

inline constexpr AccountId kNoAccount{UINT32_MAX};
inline constexpr InstrumentId kNoInstrument{UINT16_MAX};
inline constexpr GatewayId kNoGateway{UINT16_MAX};

inline constexpr std::size_t kMaxEngineCount = 64;
inline constexpr std::size_t kMaxGatewayCount = 256;

template <typename Enum>
  requires std::is_enum_v<Enum>
[[nodiscard]] constexpr auto to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

/// Lets fmt print every enumeration of this namespace as its underlying value.
template <typename Enum>
  requires std::is_enum_v<Enum>
[[nodiscard]] constexpr auto format_as(Enum value) {
  return to_underlying(value);
}

constexpr Sequence operator+(Sequence sequence, std::uint64_t count) {
  return Sequence{to_underlying(sequence) + count};
}

constexpr Sequence operator-(Sequence sequence, std::uint64_t count) {
  return Sequence{to_underlying(sequence) - count};
}

constexpr std::uint64_t operator-(Sequence later, Sequence earlier) {
  return to_underlying(later) - to_underlying(earlier);
}

/// Sequences, epochs and engine counters of `generation` start above this value, so that none is
/// reused after an operator accepts data loss. The first generation is 0.
[[nodiscard]] constexpr std::uint64_t get_generation_base(std::uint8_t generation) {
  return std::uint64_t{generation} << 48;
}

/// Match numbers and order references of `engine_id` start above this value.
[[nodiscard]] constexpr std::uint64_t get_engine_base(EngineId engine_id, std::uint8_t generation) {
  return (std::uint64_t{to_underlying(engine_id)} << 56) | get_generation_base(generation);
}

[[nodiscard]] constexpr EngineId get_engine_id(MatchNumber match_number) {
  return static_cast<EngineId>(to_underlying(match_number) >> 56);
}

}  // namespace kestrel
