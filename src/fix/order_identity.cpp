#include "fix/order_identity.h"

#include <boost/crc.hpp>
#include <charconv>

#include "wire/order_label.h"

namespace kestrel::fix {

std::optional<std::uint64_t> parse_order_key(const std::string& ouch_client_order_id) {
  // Keys start at the Unix time in microseconds, so another client's padded counter is none.
  constexpr std::uint64_t kMinKey = 1'000'000'000'000'000;
  std::uint64_t key = 0;
  const std::string_view text = ouch_client_order_id;
  std::from_chars(text.begin(), text.end(), key, 16);
  return key >= kMinKey && make_ouch_client_order_id(key) == text ? std::optional{key}
                                                                  : std::nullopt;
}

std::string make_label_text(const std::string& client_order_id) {
  const std::size_t valid_size =
      std::min({client_order_id.find('\0'), client_order_id.size(), OrderLabel::kMaxSize});
  if (valid_size == client_order_id.size()) {
    return client_order_id;
  }
  boost::crc_optimal<64, 0x42F0E1EBA9EA3693, UINT64_MAX> hash;  // ECMA-182.
  hash.process_bytes(client_order_id.data(), client_order_id.size());
  const std::string suffix = fmt::format("~{:016X}", hash.checksum());
  return client_order_id.substr(0, std::min(valid_size, OrderLabel::kMaxSize - suffix.size())) +
         suffix;
}

}  // namespace kestrel::fix
