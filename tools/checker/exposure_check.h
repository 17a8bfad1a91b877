#pragma once

#include <utility>
#include <vector>

#include "checker/account_state.h"

namespace kestrel::history {

/// P1: the exposure that a session's reports show never exceeds the limit.
///
/// A gateway reports a cancel before the ack of any order that it funded. It may, however, have
/// read a deposit, a day roll or a buy's price improvement on the stream before the checker or the
/// client learns of it. So an excess is a violation only if it remains once the stream has passed
/// the approval: at a trade of that order or a later one, or at the end of the history. A balance
/// answer that follows the ack also bounds the events that the gateway had read.
class ExposureCheck {
 public:
  /// What has raised the exposure that a session's reports show.
  struct Cause {
    OrderId order_id{};
    Sequence send_sequence{};  // Was committed before the request was sent.
    bool is_buy = false;
    /// It may have needed no new reservation, so that it is valid above a lowered limit too.
    bool may_reuse_reservation = false;
    RequestIndex request_index = 0;
  };

  /// Call after each increase.
  void check_exposure(const AccountState& account, const Cause& cause) {
    if (account.get_exposure().gross > account.replay.get_latest_limit() &&
        account.shard.has_stream()) {
      add_excess(account, cause);
    }
  }

  /// Each takes the execution as the first source reported it.
  void on_first_report(const Execution& execution);
  void on_second_report(const Execution& execution);
  /// The current excesses count the original of `order_id`, whose trade reports may yet show that
  /// the gateway had a release. A replace without trades releases nothing before its ack.
  void on_sell_replaced(OrderId order_id);

  void on_trade_report(const AccountState& account, const TradeReport& report) {
    highest_traded_id_ = std::max(highest_traded_id_, report.order_id);
    if (!excesses_.empty()) {
      credit_sell_replacement(report);
      resolve_excesses(account);
    }
  }

  void on_balance_answer(Sequence sequence) {
    for (Excess& excess : excesses_) {
      excess.max_sequence =
          std::min(excess.max_sequence, std::max(sequence, excess.cause.send_sequence));
    }
  }

  /// A report has shown that the gateway had applied `sequence` before any later request arrived.
  void on_gateway_sequence(const AccountState& account, Sequence sequence) {
    constexpr std::size_t kMaxCount = 16;
    if (gateway_sequences_.size() == kMaxCount) {
      gateway_sequences_.erase(gateway_sequences_.begin());
    }
    gateway_sequences_.emplace_back(account.request_count, sequence);
  }

  void on_order_ids_restarted() { highest_traded_id_ = {}; }

  /// Call when the limit has changed.
  void resolve_excesses(const AccountState& account);
  void finish_checks(const AccountState& account) {
    highest_traded_id_ = OrderId{UINT32_MAX};
    resolve_excesses(account);
  }

 private:
  struct Excess {
    Money exposure;
    Money net_exposure;  // Of the cause's side.
    Cause cause;
    Sequence gateway_sequence{};           // The gateway had applied it when the cause arrived.
    OrderId last_approved_id{};            // Of the orders that `exposure` includes.
    Sequence max_sequence = kMaxSequence;  // No later event can have funded those orders.
    std::vector<OrderId> sell_replacement_ids;  // Approved before, but acked after.
  };

  void credit_sell_replacement(const TradeReport& report);
  void add_excess(const AccountState& account, const Cause& cause);
  /// Returns false if the result depends on events that have yet to arrive.
  [[nodiscard]] bool resolve_excess(const AccountState& account, const Excess& excess) const;

  Money undelivered_improvement_;  // On the stream, but not yet at the client.
  OrderId highest_traded_id_{};
  std::vector<Excess> excesses_;
  std::vector<std::pair<RequestIndex, Sequence>> gateway_sequences_;  // The newest, in order.
};

}  // namespace kestrel::history
