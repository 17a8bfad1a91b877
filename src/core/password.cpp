#include "core/password.h"

#include <sodium.h>

#include <algorithm>

namespace kestrel {
namespace {

unsigned char to_upper_case(char character) {
  return character >= 'a' && character <= 'z' ? character - 'a' + 'A' : character;
}

}  // namespace

PasswordHash hash_password(const SecretKey& key, Username username, Password password) {
  std::array<unsigned char, sizeof(Username) + sizeof(Password)> input{};
  std::ranges::transform(username, input.begin(), to_upper_case);
  std::ranges::transform(password, input.begin() + username.size(), to_upper_case);
  PasswordHash hash{};
  crypto_generichash(hash.data(), hash.size(), input.data(), input.size(), key.data(), key.size());
  return hash;
}

bool verify_password(const SecretKey& key, const Credential& credential, Password password) {
  const auto hash = hash_password(key, credential.username, password);
  return sodium_memcmp(hash.data(), credential.password_hash.data(), hash.size()) == 0;
}

Password make_password(const SecretKey& random_bytes) {
  // 32 characters, so that a random byte selects one without bias.
  constexpr std::string_view kAlphabet = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789";
  constexpr std::size_t kLeadingLetterCount = 16;
  Password password{};
  for (std::size_t index = 0; index < password.size(); ++index) {
    // A leading letter keeps a spreadsheet from converting the password to a number.
    const std::size_t choice_count = index == 0 ? kLeadingLetterCount : kAlphabet.size();
    password[index] = kAlphabet[random_bytes[index] % choice_count];
  }
  return password;
}

Password generate_password() { return make_password(generate_secret_key()); }

SecretKey generate_secret_key() {
  static const int init_status = sodium_init();
  KESTREL_ASSERT(init_status >= 0, "sodium_init returned {}", init_status);
  SecretKey key{};
  randombytes_buf(key.data(), key.size());
  return key;
}

}  // namespace kestrel
