#include "gateway/login/pending_login.h"

#include <algorithm>
#include <charconv>
#include <string_view>

#include "wire/ouch.h"

namespace kestrel::gateway {
namespace {

bool is_cancel(const ouch::Request& request) {
  return std::holds_alternative<ouch::CancelOrder>(request) ||
         std::holds_alternative<ouch::ModifyOrder>(request) ||
         std::holds_alternative<ouch::MassCancel>(request);
}

/// Returns 0 unless `text` is a hexadecimal number.
std::uint64_t parse_client_token(std::string_view text) {
  std::uint64_t token = 0;
  return std::from_chars(text.begin(), text.end(), token, 16).ptr == text.end() ? token : 0;
}

/// Calls `on_number` for each item of a comma-separated list that is a `Number`.
template <typename Number>
void parse_numbers(std::string_view text, const auto& on_number) {
  while (!text.empty()) {
    const std::string_view item = text.substr(0, text.find(','));
    text.remove_prefix(std::min(item.size() + 1, text.size()));
    Number number = 0;
    const auto result = std::from_chars(item.begin(), item.end(), number);
    if (result.ec == std::errc{} && result.ptr == item.end()) {
      on_number(number);
    }
  }
}

}  // namespace

void PendingLogin::add_early_packet(const soup::Packet& packet) {
  soup::append_packet(early_packets, packet.type, packet.payload);
  if (packet.type == soup::PacketType::kUnsequencedData) {
    if (const auto early_request = ouch::decode_request(packet.payload)) {
      has_cancel |= is_cancel(*early_request);
      has_order_id |= !std::holds_alternative<ouch::AccountQuery>(*early_request);
    }
  } else if (packet.type == soup::PacketType::kLogoutRequest) {
    has_logout_after_cancel = has_cancel;
  } else if (packet.type == soup::PacketType::kDebug) {
    const std::string_view text{reinterpret_cast<const char*>(packet.payload.data()),
                                packet.payload.size()};
    if (text.starts_with(soup::kClientTokenPrefix) && !client_token) {
      client_token = parse_client_token(text.substr(soup::kClientTokenPrefix.size()));
    } else if (text.starts_with(soup::kExcludeAccountsPrefix) && !excluded_indexes) {
      AccountIndexSet& indexes = excluded_indexes.emplace();
      parse_numbers<std::uint8_t>(text.substr(soup::kExcludeAccountsPrefix.size()),
                                  [&](std::uint8_t index) { indexes.set(index); });
    } else if (const std::optional<Sequence> sequence = soup::decode_login_sequence(text);
               sequence && previous_login_sequence.value_or(*sequence) == *sequence) {
      previous_login_sequence = sequence;
      parse_numbers<std::uint32_t>(text, [&](std::uint32_t number) {  // Skips the first item.
        if (previous_account_ids.size() < kMaxAccountsPerLogin) {
          previous_account_ids.push_back(AccountId{number});
        }
      });
    }
  }
}

LoginTerms PendingLogin::make_terms() const {
  return {.input_position = input_position,
          .expected_epoch = is_conditional() ? Epoch{request.sequence_number} : Epoch{},
          .client_token = client_token.value_or(0),
          .numbering = numbering.value_or(soup::NumberedLogin{})};
}

// A client whose login follows the owner's took the account in history that the genesis lacks,
// but only if that login had a grant for it: the account may have been bound later.
AccountIndexSet PendingLogin::select_excluded_accounts(std::span<const AccountId> account_ids,
                                                       const Genesis& genesis) const {
  AccountIndexSet indexes = excluded_indexes.value_or(AccountIndexSet{});
  if (!numbering || !numbering->is_reconnect || !previous_login_sequence) {
    return indexes;
  }
  for (std::size_t index = 0; index < account_ids.size(); ++index) {
    const auto owner =
        std::ranges::lower_bound(genesis.owners, account_ids[index], {}, &GenesisOwner::account_id);
    if (owner != genesis.owners.end() && owner->account_id == account_ids[index] &&
        owner->run != numbering->run &&
        (owner->sequence > *previous_login_sequence ||
         std::ranges::count(previous_account_ids, account_ids[index]) == 0)) {
      indexes.set(index);
    }
  }
  return indexes;
}

}  // namespace kestrel::gateway
