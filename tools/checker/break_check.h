#pragma once

#include <map>

#include "checker/account_state.h"
#include "wire/ouch_messages.h"
#include "wire/trade_break.h"

namespace kestrel::history {

/// P3: an execution is broken at most once, and its client gets what the stream has.
class BreakCheck {
 public:
  void on_event(const AccountState& account, const TradeBreak& execution);
  /// Unless the account's reports are `is_continuous`, a later session may repeat one.
  void on_report(const AccountState& account, const ouch::BrokenTrade& report, bool is_continuous);
  /// The client must have each break of an order from `first_due_order_id` on.
  void finish_checks(const AccountState& account, OrderId first_due_order_id) const;

 private:
  struct Terms {
    OrderId order_id{};
    Quantity quantity = 0;
    ouch::RawPrice price = 0;
    Side side{};

    bool operator==(const Terms&) const = default;
  };
  using Breaks = std::map<std::pair<MatchNumber, Liquidity>, Terms>;

  Breaks published_breaks_;
  Breaks reported_breaks_;
};

}  // namespace kestrel::history
