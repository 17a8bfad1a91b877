#pragma once

#include <array>
#include <cstdint>

#include "core/date.h"
#include "core/flag.h"
#include "core/ids.h"

namespace kestrel {

enum class RequestStatus : std::uint8_t {
  kOk,
  kUnknownAccount,
  kAccountExists,
  kAccountKilled,
  kStaleEpoch,
  kInsufficientBalance,
  kBalanceTooLarge,
  kUnknownInstrument,
  kInstrumentExists,
  kUnknownLogin,
  kInvalidArgument,
  kCapacityExceeded,
  kWrongMarketPhase,
  kRequestIdConflict,  // The id was used for a different request.
  kUnavailable,        // Nothing was committed. Retry with the same id.
  kLoginExists,
  kAccountAlreadyBound,
  kRequestIdExpired,  // The id's outcome, if it had one, is no longer kept.
  kRequestTableFull,
  kSequencesExhausted,
  kUnconfirmed,  // Committed, but an engine has yet to apply it. A final reply follows.
  kRepeatedDayStart,
  kConflict,    // See ConditionalLoginRequest.
  kSuperseded,  // An action with a later issue time has changed the same setting.
  kNotInCall = 32,
  kTradingHalted = 33,
  kGenerationTooOld = 40,  // See ExchangeState::supports_net_mode.
  kUnknownFirm = 48,
  kFirmExists = 49,
  kFirmLimitExceeded = 50,
  kFirmMismatch = 51,  // The accounts of a login or of a credit move must share a firm.
  kFirmBlocked = 52,
  kDefaultFirmLimit = 53,
  kUnknownOperator = 54,
  kOperatorExists = 55,
  kOperatorRevoked = 56,  // Not an outcome of the request id.
  kVenueOnly = 57,
  kFirmLimitRaised = 58,
  kBlockedByVenue = 59,
  kAccountClosed = 60,
  kAccountNotKilled = 61,
  kLoginEnabled = 62,
  kLoginDeleted = 63,
  kUnknownMatch = 64,
  kAlreadyBroken = 65,
  kUnknownEngine = 72,
  kAccountNotBound = 80,
  kOnlyAccountOfLogin = 81,
  kIndexesWouldChange = 82,
};

using EngineMask = std::uint64_t;  // Bit i stands for engine i.

/// Includes the engines that are added later.
inline constexpr EngineMask kAllEngines = ~EngineMask{0};

[[nodiscard]] constexpr EngineMask make_engine_mask(EngineId engine_id) {
  return EngineMask{1} << to_underlying(engine_id);
}

/// `engine_count` is in 1..kMaxEngineCount.
[[nodiscard]] constexpr EngineMask select_first_engines(std::size_t engine_count) {
  return kAllEngines >> (kMaxEngineCount - engine_count);
}

/// How long the outcome of a generated request id is kept at least.
inline constexpr int kRequestLifetimeDays = 30;

/// The final outcome of an administrative request.
struct CompletedRequest {
  RequestId request_id{};
  std::uint64_t request_hash = 0;  // Distinguishes a duplicate from a reuse of the id.
  Sequence sequence{};
  EngineMask engine_mask = 0;       // The engines to which its events were forwarded.
  std::uint32_t refused_index = 0;  // With kOk, the AdminRequest::attempt_id that applied.
  RequestStatus status = RequestStatus::kOk;
  Flag is_transfer = false;  // A deposit or a withdrawal.
  Date request_date{};       // Of a generated id. An id without a date never expires.
  /// With `request_id`, the 128-bit hash of the caller's id. 0 in a converted outcome.
  std::uint64_t request_id_high = 0;
};

/// A CompletedRequest as genesis version 3 and checkpoint version 1 store it.
struct V1CompletedRequest {
  RequestId request_id{};
  std::uint64_t request_hash = 0;
  Sequence sequence{};
  EngineMask engine_mask = 0;
  std::uint32_t refused_index = 0;
  RequestStatus status{};
  Flag is_transfer = false;
  std::array<std::uint8_t, 2> padding{};

  [[nodiscard]] CompletedRequest convert_request() const {
    return {request_id, request_hash, sequence, engine_mask, refused_index, status, is_transfer};
  }
};

}  // namespace kestrel
