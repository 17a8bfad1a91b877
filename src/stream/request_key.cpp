#include "stream/request_key.h"

#include <fmt/format.h>
#include <sodium.h>
#include <xxhash.h>

#include <array>
#include <string>

#include "core/bytes.h"

namespace kestrel {

RequestIdHash hash_request_id(std::string_view request_id, std::string_view firm_name) {
  // No request id has this separator, which is not UTF-8.
  const std::string text =
      fmt::format("{}{}{}", firm_name, firm_name.empty() ? "" : "\xff", request_id);
  std::array<unsigned char, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), nullptr, 0);
  return {RequestId{XXH3_64bits(text.data(), text.size())},
          load_value<std::uint64_t>(to_bytes(hash))};
}

}  // namespace kestrel
