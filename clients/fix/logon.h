#pragma once

#include "core/padded_text.h"
#include "core/result.h"
#include "fix/engine/message.h"

namespace kestrel::fix {

struct LogonCredentials {
  Username username;
  Password password;
};

/// Validates the first message of a connection. A gateway verifies the credentials.
[[nodiscard]] Result<LogonCredentials> parse_logon(const Message& message);

}  // namespace kestrel::fix
