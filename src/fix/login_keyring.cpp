#include "fix/login_keyring.h"

#include <linux/keyctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstddef>
#include <system_error>

namespace kestrel::fix {
namespace {

constexpr const char* kKeyType = "user";
constexpr long kLifetimeSeconds = 300;

/// A key has only the used part of `account_ids`, because each user has a quota of bytes.
struct KeyPayload {
  std::uint64_t run = 0;
  std::uint64_t login_number = 0;
  std::optional<Sequence> login_sequence;
  Password password{};
  std::array<AccountId, kMaxAccountsPerLogin> account_ids{};
};

constexpr long kKeyHeaderSize = offsetof(KeyPayload, account_ids);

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
  const auto& [sequence, account_ids] = login.accepted_login;
  KeyPayload payload{login.run, login.login_number, sequence, login.password};
  const std::size_t account_count = std::min(account_ids.size(), kMaxAccountsPerLogin);
  std::copy_n(account_ids.begin(), account_count, payload.account_ids.begin());
  const long key =
      ::syscall(SYS_add_key, kKeyType, format_description(username).c_str(), &payload,
                kKeyHeaderSize + account_count * sizeof(AccountId), KEY_SPEC_USER_KEYRING);
  if (key < 0 || ::syscall(SYS_keyctl, KEYCTL_SET_TIMEOUT, key, kLifetimeSeconds) != 0) {
    return make_keyring_error();
  }
  return {};
}

std::optional<SavedLogin> LoginKeyring::find_login(const std::string& username) const {
  KeyPayload payload;
  const long key = find_key(username);
  const long size =
      key > 0 ? ::syscall(SYS_keyctl, KEYCTL_READ, key, &payload, sizeof(payload)) : -1;
  if (size < kKeyHeaderSize || size > long{sizeof(payload)}) {
    return std::nullopt;
  }
  const auto ids =
      std::span{payload.account_ids}.first((size - kKeyHeaderSize) / sizeof(AccountId));
  return SavedLogin{payload.run,
                    payload.login_number,
                    {payload.login_sequence, {ids.begin(), ids.end()}},
                    payload.password};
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
