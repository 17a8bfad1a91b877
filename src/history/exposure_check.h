#pragma once

#include <vector>

#include "history/account_state.h"

namespace kestrel::history {

/// P1: the exposure that a session's reports show never exceeds the limit.
///
/// A gateway reports a cancel before the ack of any order that it funded. It may, however, have
/// read a deposit, a day roll or a buy's price improvement on the stream before the checker or the
/// client learns of it. So an excess is a violation only if it remains once the stream has passed
/// the approval: at a trade of that order or a later one, or at the end of the history.
class ExposureCheck {
 public:
  /// Call after each increase. `send_sequence` was committed before its cause was sent.
  void check_exposure(const AccountState& account, OrderId order_id, Sequence send_sequence) {
    if (account.get_exposure() > account.replay.get_latest_limit() && account.shard.has_stream()) {
      add_excess(account, order_id, send_sequence);
    }
  }

  /// Each takes the execution as the first source reported it.
  void on_first_report(const Execution& execution);
  void on_second_report(const Execution& execution);
  /// Order `order_id` has freed `amount`, which the gateway may have read on the stream earlier.
  void credit_excesses(OrderId order_id, Money amount);

  void on_trade_report(const AccountState& account, OrderId order_id) {
    highest_traded_id_ = std::max(highest_traded_id_, order_id);
    if (!excesses_.empty()) {
      resolve_excesses(account);
    }
  }

  /// Call when the limit has changed.
  void resolve_excesses(const AccountState& account);
  void finish_checks(const AccountState& account) { on_trade_report(account, OrderId{UINT32_MAX}); }

 private:
  struct Excess {
    Money exposure;
    Sequence send_sequence{};
    OrderId order_id{};
    OrderId last_approved_id{};  // Of the orders that `exposure` includes.
  };

  void add_excess(const AccountState& account, OrderId order_id, Sequence send_sequence);
  /// Returns false if the result depends on events that have yet to arrive.
  [[nodiscard]] bool resolve_excess(const AccountState& account, const Excess& excess) const;

  Money undelivered_improvement_;  // On the stream, but not yet at the client.
  OrderId highest_traded_id_{};
  std::vector<Excess> excesses_;
};

}  // namespace kestrel::history
