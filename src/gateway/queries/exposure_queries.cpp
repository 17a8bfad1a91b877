#include "gateway/queries/exposure_queries.h"

#include <boost/container/static_vector.hpp>

#include "wire/engine_progress.h"
#include "wire/exposure_messages.h"

namespace kestrel::gateway {

void answer_exposure_request(const Datagram& datagram, const AccountTable& accounts,
                             std::span<const EngineLink> engines, const GapTracker& stream,
                             bool has_all_groups, Transport& transport) {
  Bytes payload = datagram.payload;
  const auto request = consume_value<ExposureRequest>(payload);
  if (!request || payload.size() > kMaxExposureCount * sizeof(AccountId)) {
    return;
  }
  const ExposureReply reply{request->tag, stream.get_applied_sequence(),
                            stream.get_gap_start_time().has_value(), has_all_groups};
  // An admin node's request without accounts gets the position of each engine's channel.
  if (payload.empty() && datagram.source.role != Role::kGateway) {
    boost::container::static_vector<ChannelPosition, kMaxEngineCount> positions;
    for (const EngineLink& engine : engines) {
      const ChannelState& state = engine.get_channel().get_state();
      positions.push_back({state.session, state.received_count});
    }
    return transport.send(datagram.source, MessageKind::kExposureReply, to_bytes(reply),
                          std::as_bytes(std::span{positions.data(), positions.size()}));
  }
  boost::container::static_vector<AccountExposure, kMaxExposureCount> exposures;
  while (const auto account_id = consume_value<AccountId>(payload)) {
    const Account* const account = accounts.find_current(*account_id);
    // An account that only a withdrawal has acquired does not track its orders.
    if (account != nullptr && account->has_exact_exposure() &&
        account->get_client().sink != nullptr) {
      exposures.push_back({.account_id = *account_id,
                           .open_order_count = account->get_orders().get_chain_count(),
                           .epoch = account->get_epoch(),
                           .balance = account->get_ledger().balance,
                           .reserved = account->get_reserved().value_or(Money{}),
                           .filled = account->get_ledger().filled,
                           .buy_exposure = account->get_risk().get_exposure(true),
                           .sell_exposure = account->get_risk().get_exposure(false)});
    }
  }
  transport.send(datagram.source, MessageKind::kExposureReply, to_bytes(reply),
                 std::as_bytes(std::span{exposures.data(), exposures.size()}));
}

}  // namespace kestrel::gateway
