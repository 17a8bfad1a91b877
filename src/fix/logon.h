#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "core/padded_text.h"
#include "core/result.h"
#include "core/time.h"

namespace kestrel::fix {

struct LogonCredentials {
  Username username;
  Password password;
  std::optional<int> sequence_number;  // Absent with ResetSeqNumFlag.
};

/// Validates the first message of a connection. A gateway verifies the credentials.
[[nodiscard]] Result<LogonCredentials> parse_logon(const std::string& text);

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
