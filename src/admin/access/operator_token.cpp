#include "admin/access/operator_token.h"

#include <fmt/format.h>
#include <sodium.h>

#include <span>

namespace kestrel::admin {
namespace {

constexpr std::size_t kSecretLength = 2 * sizeof(TokenHash);

TokenHash compute_hash(std::string_view text, std::span<const std::uint8_t> key) {
  TokenHash hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), key.data(), key.size());
  return hash;
}

std::string append_mac(const SecretKey& key, std::string_view secret) {
  const TokenHash mac = compute_hash(fmt::format("operator mac {}", secret), key);
  return fmt::format("{}{:02x}", secret, fmt::join(mac, ""));
}

}  // namespace

std::string derive_operator_token(const SecretKey& key, const OperatorName& name,
                                  std::string_view request_id) {
  const TokenHash secret =
      compute_hash(fmt::format("operator secret {} {}", trim_text(name), request_id), key);
  return append_mac(key, fmt::format("{:02x}", fmt::join(secret, "")));
}

bool has_valid_mac(const SecretKey& key, std::string_view token) {
  const std::string expected = append_mac(key, token.substr(0, kSecretLength));
  return token.size() == expected.size() &&
         sodium_memcmp(token.data(), expected.data(), expected.size()) == 0;
}

TokenHash hash_token(std::string_view token) { return compute_hash(token, {}); }

}  // namespace kestrel::admin
