#pragma once

#include <array>
#include <cstdint>

#include "wire/sequencer_messages.h"

// How a gateway obtains an account for a session. Only the sequencer orders logins: see
// LoginRecords, and journal/login-order.md.

namespace kestrel {

/// The ordinal of a login among those that have taken one account in one generation, from 1.
/// Unlike an epoch, it also orders the logins to a killed account.
enum class LoginOrdinal : std::uint64_t {};

/// A session's first request for an account. The first matching row applies:
///
/// | The account's last login                                          | Reply       |
/// |-------------------------------------------------------------------|-------------|
/// | has the same non-zero `run`, and a higher `number`                | kStaleEpoch |
/// | has another `run`, and `is_reconnect` is set                      | kStaleEpoch |
/// | took effect after `max_sequence`, and is not `conflict_ordinal`   | kConflict   |
/// | is any other, or does not exist                                   | as for an AcquireRequest |
struct ConditionalLoginRequest {
  MessageType type = MessageType::kConditionalLoginRequest;
  Flag is_reconnect = false;
  std::array<std::uint8_t, 2> padding{};
  AccountId account_id{};
  Epoch expected_epoch{};   // Of IFEPOCH; else 0.
  std::uint64_t tag = 0;    // Echoed.
  Sequence max_sequence{};  // The gateway had applied it before the login arrived.
  /// 0 in the first request. A repeat has the `ordinal` of the kConflict reply.
  LoginOrdinal conflict_ordinal{};
  std::uint64_t client_token = 0;  // 0 selects `run`. See ClientTokens.
  std::uint64_t run = 0;           // Identifies a client object; 0 for a plain login.
  std::uint64_t number = 0;        // Rises with each login of `run`.
};

/// The age of a trading day, as the sequencer knew it at a log entry.
struct DayAge {
  std::uint32_t day_number = 0;
  std::uint32_t padding = 0;
  Duration min_age{};   // See DayClock. If it is 0, the age is `entry_time` less MarketOpen::time.
  WallTime entry_time;  // Like MarketOpen::time, by the clock that the sequencer's replicas chose.
};

/// `acquire.status` is kOk or kAccountKilled if the login has taken the account. Otherwise it is
/// kConflict, kStaleEpoch or kUnknownAccount, and nothing has changed.
struct ConditionalLoginReply {
  MessageType type = MessageType::kConditionalLoginReply;
  std::array<std::uint8_t, 7> padding{};
  LoginOrdinal ordinal{};  // Of the account's last login, which is this one if it took the account.
  Epoch prior_epoch{};     // If it took the account: no other client has had a later epoch.
  AcquireReply acquire;
  DayAge day_age;
};

/// Returns whether the login that got `reply` is now its account's last.
[[nodiscard]] inline bool has_taken_account(const AcquireReply& reply) {
  return reply.status == RequestStatus::kOk || reply.status == RequestStatus::kAccountKilled;
}

/// A session's later request for its account: a recovery, or the probe of a killed account. It gets
/// an AcquireReply, with kStaleEpoch unless `ordinal` is that of the account's last login.
struct RenewalRequest {
  MessageType type = MessageType::kRenewalRequest;
  std::array<std::uint8_t, 3> padding{};
  AccountId account_id{};
  Epoch expected_epoch{};  // Never 0.
  std::uint64_t tag = 0;   // Echoed.
  LoginOrdinal ordinal{};
};

}  // namespace kestrel
