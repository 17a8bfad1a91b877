#pragma once

#include <array>
#include <cstdint>

#include "wire/sequencer_messages.h"

// The logins of releases before 0.4.0. No gateway sends them; stored logs contain them.

namespace kestrel {

/// A login that is granted within this time of its arrival, or of another grant, is not late.
/// A client that abandons its login sooner must get its disconnect through to the gateway.
inline constexpr Duration kLateGrantDelay = 100ms;

/// A session's first request for an account. If it is late, and a login that arrived later at
/// another gateway has the account, it gets kStaleEpoch. See LastLogins.
struct LoginAcquireRequest {
  MessageType type = MessageType::kLoginAcquireRequest;
  Flag has_early_requests = false;  // It yields to a later conditional login too.
  Flag is_abandoned = false;        // It only applies cancels, and yields to no login.
  Flag is_resumable = false;  // Its client has the session's name. Unset in the logs of 0.2.0.
  std::uint32_t age_us = 0;   // From the login's arrival at the gateway to `send_time`.
  WallTime send_time;
  LogTime min_send_time = LogTime::max();  // A lower bound, by the sequencer's clock.
  AcquireRequest acquire;
};

/// The first request of a session whose client has named itself. See ClientTokens.
struct TokenAcquireRequest {
  MessageType type = MessageType::kTokenAcquireRequest;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t client_token = 0;
  LoginAcquireRequest login;
};

struct TokenAcquireReply {
  MessageType type = MessageType::kTokenAcquireReply;
  std::array<std::uint8_t, 7> padding{};
  Epoch prior_epoch{};  // No other client has had a later one. Only with kOk and kAccountKilled.
  AcquireReply acquire;
};

}  // namespace kestrel
