#include "fix/login_keyring.h"

#include <linux/keyctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace kestrel::fix {
namespace {

constexpr const char* kKeyType = "user";
constexpr long kLifetimeSeconds = 300;

auto make_keyring_error() {
  return make_error("cannot use the kernel's keyring: {}", std::generic_category().message(errno));
}

}  // namespace

// A process may read only the keys that it can reach from one of its own keyrings.
Result<LoginKeyring> LoginKeyring::open(std::uint64_t client_token) {
  if (::syscall(SYS_keyctl, KEYCTL_LINK, KEY_SPEC_USER_KEYRING, KEY_SPEC_THREAD_KEYRING) != 0) {
    return make_keyring_error();
  }
  return LoginKeyring{client_token};
}

Result<> LoginKeyring::save_login(const std::string& username, const SavedLogin& login) const {
  const long key = ::syscall(SYS_add_key, kKeyType, format_description(username).c_str(), &login,
                             sizeof(login), KEY_SPEC_USER_KEYRING);
  if (key < 0 || ::syscall(SYS_keyctl, KEYCTL_SET_TIMEOUT, key, kLifetimeSeconds) != 0) {
    return make_keyring_error();
  }
  return {};
}

std::optional<SavedLogin> LoginKeyring::find_login(const std::string& username) const {
  SavedLogin login;
  const long key = find_key(username);
  return key > 0 && ::syscall(SYS_keyctl, KEYCTL_READ, key, &login, sizeof(login)) == sizeof(login)
             ? std::optional{login}
             : std::nullopt;
}

void LoginKeyring::delete_login(const std::string& username, std::uint64_t run) const {
  const long key = find_key(username);
  if (const auto login = find_login(username); login && login->run == run) {
    ::syscall(SYS_keyctl, KEYCTL_INVALIDATE, key);  // Otherwise it expires.
  }
}

std::string LoginKeyring::format_description(const std::string& username) const {
  return fmt::format("kestrel-fix:{:x}:{}", client_token_, username);
}

long LoginKeyring::find_key(const std::string& username) const {
  return ::syscall(SYS_keyctl, KEYCTL_SEARCH, KEY_SPEC_USER_KEYRING, kKeyType,
                   format_description(username).c_str(), 0L);
}

}  // namespace kestrel::fix
