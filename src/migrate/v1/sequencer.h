#pragma once

#include <boost/container/static_vector.hpp>

#include "migrate/v1/admin_processor.h"
#include "migrate/v1/exchange_state.h"
#include "migrate/v1/service.h"
#include "migrate/v1/suspended_owners.h"

namespace kestrel::v1 {

/// The sequencer's replicated logic: it orders all engines' trades into one stream, grants epochs
/// and applies administrative requests.
class Sequencer final : public Service {
 public:
  Sequencer(const Context& context, ChannelTable& channels, EventSink sink);

  void on_messages(NodeId peer, Bytes messages, WallTime time) override;
  void on_channel_closed(NodeId peer) override { admin_.on_channel_closed(peer); }
  void save_state(CheckpointWriter& checkpoint) const override;
  void load_state(Bytes& checkpoint) override;

 private:
  void on_message(NodeId peer, Bytes message);
  void on_trade(const Trade& trade);
  void add_report(const Trade& trade, const TradeParty& party, Side side, Liquidity liquidity);
  void publish_reports();
  [[nodiscard]] AcquireReply acquire_account(GatewayId gateway_id, const AcquireRequest& request);
  /// Returns whether another session has taken the account since `expected_epoch`.
  [[nodiscard]] bool has_later_owner(const AccountLedger& ledger, GatewayId gateway_id,
                                     Epoch expected_epoch);

  ChannelTable& channels_;
  ExchangeState state_;
  SuspendedOwners suspended_owners_;
  AdminProcessor admin_;
  /// Not published yet, so that their ledgers' cache misses overlap. Empty between messages of
  /// other types, and between commands.
  boost::container::static_vector<StreamEvent, 128> reports_;
};

}  // namespace kestrel::v1
