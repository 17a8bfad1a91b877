#pragma once

#include "engine/market_table.h"
#include "engine/mass_canceler.h"
#include "engine/trade_breaker.h"

namespace kestrel {

/// Changes the owner of an account, and acts when an owner is lost. It works in steps.
///
/// The account's unfinished jobs report to its present owner, so a fence waits for them. From its
/// own log position on, it still makes every other gateway's requests stale.
class FenceHandler {
 public:
  /// What an account's newest fence sets, whether or not it waits.
  struct Terms {
    Epoch epoch{};
    GatewayId owner = kNoGateway;
    bool cancel_on_disconnect = false;
  };

  FenceHandler(EngineAccountTable& accounts, const OrderStore& orders, const MarketTable& market,
               MassCanceler& canceler, const TradeBreaker& breaker, BookJobs& jobs,
               ChannelTable& channels, StepQueue& steps, const EntryTime& time)
      : accounts_{accounts},
        orders_{orders},
        market_{market},
        canceler_{canceler},
        breaker_{breaker},
        jobs_{jobs},
        channels_{channels},
        steps_{steps},
        time_{time} {}

  void set_rule_version(RuleVersion version) { rule_version_ = version; }

  [[nodiscard]] Terms get_newest_terms(AccountIndex account_index) const;

  /// `request.epoch` is above the account's, or repeats its kill. Restates the orders, or cancels
  /// them for a kill, and replies.
  void apply_fence(GatewayId gateway_id, AccountIndex account_index, const FenceRequest& request);
  /// Does what apply_fence has left to follow the account's jobs.
  void complete_fence(AccountIndex account_index, const BookJobs::Fence& fence);
  void kill_account(AccountIndex account_index, Epoch epoch);
  /// The market is closed, and the account has no job. From here on, no epoch through `void_epoch`
  /// has an owner (P2).
  void remove_account(EngineId engine_id, AccountIndex account_index, Epoch void_epoch);
  void cancel_on_disconnect(GatewayId gateway_id);

 private:
  [[nodiscard]] static Terms get_terms(const BookJobs::Fence& fence);
  void complete_or_queue_fence(AccountIndex account_index, const BookJobs::Fence& fence);
  void restate_orders(AccountIndex account_index);
  [[nodiscard]] FenceReply make_reply(AccountIndex account_index) const;

  EngineAccountTable& accounts_;
  const OrderStore& orders_;
  const MarketTable& market_;
  MassCanceler& canceler_;
  const TradeBreaker& breaker_;
  BookJobs& jobs_;
  ChannelTable& channels_;
  StepQueue& steps_;
  const EntryTime& time_;  // Of the log entry that is being applied.
  RuleVersion rule_version_ = kCurrentRuleVersion;
};

}  // namespace kestrel
