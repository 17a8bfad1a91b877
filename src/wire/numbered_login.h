#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/ids.h"
#include "wire/soup.h"

/// The SoupBinTCP extensions that number a client's logins. See src/gateway/session/README.md.
namespace kestrel::soup {

/// A session name holds a run in nine digits of base 36.
inline constexpr std::uint64_t kRunLimit = 101'559'956'668'416;

/// Orders the logins of one client.
struct NumberedLogin {
  std::uint64_t run = 0;      // Identifies the client object; random, from 1 to kRunLimit - 1.
  std::uint64_t number = 0;   // Rises with each login of the run.
  bool is_reconnect = false;  // It takes no account whose last login had another run.

  bool operator==(const NumberedLogin&) const = default;
};

/// Sets the session name and the sequence number of `request`. Sends the run modulo kRunLimit.
void encode_numbered_login(const NumberedLogin& login, LoginRequest& request);
/// Returns std::nullopt unless the session name is `T` or `R` and nine digits of base 36.
[[nodiscard]] std::optional<NumberedLogin> decode_numbered_login(const LoginRequest& request);

/// An account that a numbered login has taken. Its debug packet precedes Login Accepted.
struct Grant {
  std::uint8_t account_index = 0;
  Epoch epoch{};
  Epoch prior_epoch{};  // Before the first of the consecutive logins with this client token.
  AccountId account_id = kNoAccount;
  std::optional<std::uint8_t> login_generation;  // Login::creation_generation. Needs `account_id`.
  std::optional<Sequence> login_sequence;        // The login took its accounts after it. Likewise.

  bool operator==(const Grant&) const = default;
};

inline constexpr std::string_view kGrantPrefix = "grant=";
/// The text of a debug packet before the End of Session of a login that was disabled.
inline constexpr std::string_view kLoginDisabledText = "login_disabled";

/// Returns the text of a reconnect's debug packet, `login_sequence=N`, which repeats
/// Grant::login_sequence of the last accepted login.
[[nodiscard]] std::string encode_login_sequence(Sequence sequence);
/// Returns std::nullopt if `text` is no such packet.
[[nodiscard]] std::optional<Sequence> decode_login_sequence(std::string_view text);

/// Returns the text of the debug packet, in decimal:
/// `grant=INDEX,EPOCH,PRIOR_EPOCH[,ACCOUNT_ID[,LOGIN_GENERATION[,LOGIN_SEQUENCE]]]`. An unknown
/// LOGIN_GENERATION is empty.
[[nodiscard]] std::string encode_grant(const Grant& grant);
/// Returns std::nullopt if `text` is not a well-formed grant. Ignores any further fields.
[[nodiscard]] std::optional<Grant> decode_grant(std::string_view text);

}  // namespace kestrel::soup
