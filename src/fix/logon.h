#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "core/padded_text.h"
#include "core/result.h"
#include "core/time.h"
#include "fix/adapter_context.h"
#include "fix/engine/message.h"

namespace kestrel::fix {

/// The most by which a client's clock may differ from the adapter's.
inline constexpr Duration kMaxClockSkew = 120s;

struct LogonCredentials {
  std::string username;
  std::string password;

  bool operator==(const LogonCredentials&) const = default;
};

/// A valid Logon.
struct Logon {
  LogonCredentials credentials;
  int sequence_number = 1;
  bool is_reset = false;
  std::chrono::seconds heartbeat_interval{};
  std::optional<int> next_expected_number;
  WallTime sending_time;
};

/// Validates a Logon, but not its credentials. For a Logon within a session, they must
/// be absent or equal `session_credentials`.
[[nodiscard]] Result<Logon> parse_logon(const InboundMessage& input, ClockReading now,
                                        const LogonCredentials* session_credentials = nullptr);

/// Fails unless `credentials` fit a login at a gateway.
[[nodiscard]] Result<> check_gateway_credentials(const LogonCredentials& credentials);

/// Returns whether the SendingTime of `fields`, which are those of `input`, is within the permitted
/// clock skew. A wait in this host is no skew.
[[nodiscard]] bool has_accurate_sending_time(const Message& fields, const InboundMessage& input,
                                             ClockReading now);

/// Logs and counts the refusal of a connection whose first message is `text`. Returns its output:
/// at most a Logout that belongs to no session, and so uses none of its sequence numbers.
[[nodiscard]] std::string refuse_logon(AdapterContext& context, const std::string& text,
                                       const std::string& reason);

/// Limits the logons that do not succeed, for each client address and for each pair of address and
/// username. Failures from one address never delay another, so they cannot lock a login out.
class LogonThrottle {
 public:
  /// Counts an attempt as failed in advance, so that concurrent attempts share the limit. Returns
  /// false, and counts nothing, if the attempt has to wait.
  [[nodiscard]] bool start_attempt(std::uint32_t address, const Username& username,
                                   MonotonicTime now);
  void record_success(std::uint32_t address, const Username& username);

 private:
  using Key = std::pair<std::uint32_t, Username>;  // Username{} stands for the whole address.

  /// For each token bucket that is not full, when it will be.
  std::map<Key, MonotonicTime> refill_times_;
  MonotonicTime next_cleanup_time_;
};

}  // namespace kestrel::fix
