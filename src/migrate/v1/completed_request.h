#pragma once

#include <array>
#include <cstdint>

#include "core/flag.h"
#include "core/ids.h"

namespace kestrel::v1 {

using kestrel::format_as;

enum class RequestId : std::uint64_t {};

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
  kRequestIdExpired,  // The id may be that of a transfer whose outcome is no longer kept.
};

/// The final outcome of an administrative request.
struct CompletedRequest {
  RequestId request_id{};
  std::uint64_t request_hash = 0;  // Distinguishes a duplicate from a reuse of the id.
  Sequence sequence{};
  std::uint64_t engine_mask = 0;  // The engines to which its event was forwarded.
  std::uint32_t refused_index = 0;
  RequestStatus status = RequestStatus::kOk;
  Flag is_transfer = false;  // A deposit or a withdrawal.
  std::array<std::uint8_t, 2> padding{};
};

}  // namespace kestrel::v1
