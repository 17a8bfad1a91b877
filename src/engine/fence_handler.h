#pragma once

#include "engine/market_table.h"
#include "engine/mass_canceler.h"

namespace kestrel {

/// Changes the owner of an account, and acts when an owner is lost. It works in steps.
class FenceHandler {
 public:
  FenceHandler(EngineAccountTable& accounts, const OrderStore& orders, const MarketTable& market,
               Matcher& matcher, MassCanceler& canceler, ChannelTable& channels, StepQueue& steps)
      : accounts_{accounts},
        orders_{orders},
        market_{market},
        matcher_{matcher},
        canceler_{canceler},
        channels_{channels},
        steps_{steps} {}

  /// `request.epoch` is above the account's, or repeats its kill. Restates the orders, or cancels
  /// them for a kill, and then sends the FenceReply.
  void apply_fence(GatewayId gateway_id, AccountIndex account_index, const FenceRequest& request,
                   LogTime time);
  void kill_account(AccountIndex account_index, Epoch epoch);
  void cancel_on_disconnect(GatewayId gateway_id);

 private:
  void change_owner(GatewayId gateway_id, AccountIndex account_index, const FenceRequest& request);
  void restate_orders(AccountIndex account_index);
  void send_fence_reply(GatewayId gateway_id, AccountIndex account_index, LogTime time);

  EngineAccountTable& accounts_;
  const OrderStore& orders_;
  const MarketTable& market_;
  Matcher& matcher_;
  MassCanceler& canceler_;
  ChannelTable& channels_;
  StepQueue& steps_;
};

}  // namespace kestrel
