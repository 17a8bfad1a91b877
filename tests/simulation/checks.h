#pragma once

#include <fmt/format.h>
#include <array>
#include <cstdint>
#include <optional>
#include <stdexcept>

#include "core/ids.h"

namespace kestrel::simulation {

enum class Check : std::uint8_t {
  kExposure,
  kSingleOwner,
  kExactBalance,
  kDurableAck,
  kGapRefusal,
  kAccountLimit,
  kLogin,     // Which login gets an account.
  kProtocol,  // An interface contract other than the five promises.
  kLiveness,
  kHistory,      // Any finding of the checker in tools/checker.
  kFeed,         // A subscriber has the engine's book, and no message ever changes.
  kFixDelivery,  // Each FIX report arrives, and repeats only with a mark and while unacknowledged.
  kFixDay,       // A FIX order enters once, and on no later day than that of its sending.
  kStandby,      // Its disk has only committed events, and all that it has confirmed.
};

/// Indexed by Check.
inline constexpr std::array kCheckNames{"P1",     "P2",           "P3",       "P4",       "P5",
                                        "limits", "login",        "protocol", "liveness", "history",
                                        "feed",   "fix_delivery", "fix_day",  "standby"};

/// Ends a run. The message starts with the name of the check.
class CheckFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class Checks {
 public:
  /// With `only_check`, a run continues after every other check's failure.
  explicit Checks(std::optional<Check> only_check) : only_check_{only_check} {}

  /// Throws CheckFailure if `condition` is false and `check` is enabled. Returns `condition`.
  template <typename... Arguments>
  bool require(bool condition, Check check, fmt::format_string<Arguments...> format,
               Arguments&&... arguments) const {
    if (!condition && only_check_.value_or(check) == check) [[unlikely]] {
      throw CheckFailure{fmt::format("{}: {}", kCheckNames.at(to_underlying(check)),
                                     fmt::format(format, std::forward<Arguments>(arguments)...))};
    }
    return condition;
  }

 private:
  std::optional<Check> only_check_;
};

}  // namespace kestrel::simulation
