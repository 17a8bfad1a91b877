#include "wire/numbered_login.h"

#include <fmt/format.h>

#include <charconv>
#include <ranges>

namespace kestrel::soup {
namespace {

constexpr std::string_view kLoginSequencePrefix = "login_sequence=";
constexpr std::string_view kRunDigits = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";

/// Removes a decimal field and its separator from `text`. Returns whether the field is valid.
bool consume_field(std::string_view& text, auto& value) {
  const std::string_view field = text.substr(0, text.find(','));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  const auto [end, error] = std::from_chars(field.begin(), field.end(), value);
  return error == std::errc{} && end == field.end();
}

}  // namespace

void encode_numbered_login(const NumberedLogin& login, LoginRequest& request) {
  std::uint64_t run = login.run;
  for (char& character : request.session_name | std::views::drop(1) | std::views::reverse) {
    character = kRunDigits[run % kRunDigits.size()];
    run /= kRunDigits.size();
  }
  request.session_name.front() = login.is_reconnect ? 'R' : 'T';
  request.sequence_number = login.number;
}

std::optional<NumberedLogin> decode_numbered_login(const LoginRequest& request) {
  const std::string_view name{request.session_name.data(), request.session_name.size()};
  NumberedLogin login{.number = request.sequence_number, .is_reconnect = name.front() == 'R'};
  const bool has_run =
      std::from_chars(name.begin() + 1, name.end(), login.run, kRunDigits.size()).ptr == name.end();
  if (!has_run || (!login.is_reconnect && name.front() != 'T')) {
    return std::nullopt;
  }
  return login;
}

std::string encode_login_sequence(Sequence sequence) {
  return fmt::format("{}{}", kLoginSequencePrefix, to_underlying(sequence));
}

std::optional<Sequence> decode_login_sequence(std::string_view text) {
  if (!text.starts_with(kLoginSequencePrefix)) {
    return std::nullopt;
  }
  text.remove_prefix(kLoginSequencePrefix.size());
  std::uint64_t sequence = 0;
  return consume_field(text, sequence) ? std::optional{Sequence{sequence}} : std::nullopt;
}

std::string encode_grant(const Grant& grant) {
  std::string suffix =
      grant.account_id == kNoAccount ? "" : fmt::format(",{}", to_underlying(grant.account_id));
  if (grant.login_generation) {
    suffix += fmt::format(",{}", *grant.login_generation);
  }
  if (grant.login_sequence) {
    suffix += fmt::format("{},{}", grant.login_generation ? "" : ",",
                          to_underlying(*grant.login_sequence));
  }
  return fmt::format("{}{},{},{}{}", kGrantPrefix, grant.account_index, to_underlying(grant.epoch),
                     to_underlying(grant.prior_epoch), suffix);
}

std::optional<Grant> decode_grant(std::string_view text) {
  if (!text.starts_with(kGrantPrefix)) {
    return std::nullopt;
  }
  text.remove_prefix(kGrantPrefix.size());
  std::uint8_t account_index = 0;
  std::uint64_t epoch = 0;
  std::uint64_t prior_epoch = 0;
  if (!consume_field(text, account_index) || !consume_field(text, epoch) ||
      !consume_field(text, prior_epoch)) {
    return std::nullopt;
  }
  std::uint32_t account_id = 0;
  const bool has_account_id =
      consume_field(text, account_id) && AccountId{account_id} != kNoAccount;
  std::uint8_t generation = 0;
  const bool has_generation = has_account_id && consume_field(text, generation);
  std::uint64_t sequence = 0;
  const bool has_sequence = has_account_id && consume_field(text, sequence);
  return Grant{account_index,
               Epoch{epoch},
               Epoch{prior_epoch},
               has_account_id ? AccountId{account_id} : kNoAccount,
               has_generation ? std::optional{generation} : std::nullopt,
               has_sequence ? std::optional{Sequence{sequence}} : std::nullopt};
}

}  // namespace kestrel::soup
