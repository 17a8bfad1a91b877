#pragma once

#include <optional>
#include <string>

#include "client/client_session.h"
#include "core/reference_data.h"
#include "core/result.h"

namespace kestrel::fix {

/// What another process needs to continue an OUCH session's logins.
struct SavedLogin {
  std::uint64_t run = 0;
  std::uint64_t login_number = 0;
  AcceptedLogin accepted_login;
  Password password{};
};

/// Keeps logins in the kernel's keyring of the process's user, which outlasts a crash and is on no
/// disk. An entry expires 5 minutes after it was saved. For the thread that has opened it.
class LoginKeyring {
 public:
  /// `client_token` identifies the state directory.
  [[nodiscard]] static Result<LoginKeyring> open(std::uint64_t client_token);

  [[nodiscard]] Result<> save_login(const std::string& username, const SavedLogin& login) const;
  [[nodiscard]] std::optional<SavedLogin> find_login(const std::string& username) const;
  /// Does nothing unless the entry is that of `run`.
  void delete_login(const std::string& username, std::uint64_t run) const;

 private:
  explicit LoginKeyring(std::uint64_t client_token) : client_token_{client_token} {}

  [[nodiscard]] std::string format_description(const std::string& username) const;
  /// Returns -1 if there is none.
  [[nodiscard]] long find_key(const std::string& username) const;

  std::uint64_t client_token_;
};

}  // namespace kestrel::fix
