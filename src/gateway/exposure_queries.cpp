#include "gateway/exposure_queries.h"

#include <boost/container/static_vector.hpp>

#include "wire/exposure_messages.h"

namespace kestrel::gateway {

void answer_exposure_request(const GatewayContext& context, const Datagram& datagram) {
  Bytes payload = datagram.payload;
  const auto request = consume_value<ExposureRequest>(payload);
  if (!request || payload.size() > kMaxExposureCount * sizeof(AccountId)) {
    return;
  }
  boost::container::static_vector<AccountExposure, kMaxExposureCount> exposures;
  while (const auto account_id = consume_value<AccountId>(payload)) {
    const Account* const account = context.accounts.find_current(*account_id);
    if (account != nullptr && account->state == AccountState::kActive) {
      exposures.push_back({.account_id = *account_id,
                           .open_order_count = account->orders.size(),
                           .epoch = account->epoch,
                           .balance = account->ledger.balance,
                           .reserved = account->exposure.get_reserved(account->ledger),
                           .filled = account->ledger.filled});
    }
  }
  const ExposureReply reply{request->tag, context.applied_sequence,
                            context.gap_start_time.has_value()};
  context.node.transport.send(datagram.source, MessageKind::kExposureReply, to_bytes(reply),
                              std::as_bytes(std::span{exposures.data(), exposures.size()}));
}

}  // namespace kestrel::gateway
