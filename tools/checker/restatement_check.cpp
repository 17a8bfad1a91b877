#include "checker/restatement_check.h"

namespace kestrel::history {

void RestatementCheck::on_ack(const AccountState& account, OrderId order_id,
                              std::uint64_t order_reference) {
  const std::size_t engine_index = to_underlying(get_engine_id(MatchNumber{order_reference}));
  if (engine_index >= last_acked_ids_.size()) {
    last_acked_ids_.resize(std::max(engine_index + 1, account.shard.engine_count));
  }
  last_acked_ids_[engine_index] = order_id;
}

void RestatementCheck::compare_order(const AccountState& account, const Order& order,
                                     Quantity restated_quantity, OrderId next_order_id) {
  const Quantity expected_quantity = std::min(order.open_quantity, order.cancel_quantity);
  if (restated_quantity >= expected_quantity || order.is_immediate) {
    return;
  }
  // The old session may have ended between a sell's ack and its cancel at the reserve price.
  const bool may_exceed_reserve_price =
      !is_buy(order.side) && std::ranges::count(last_acked_ids_, order.id) > 0;
  const bool may_be_removed = may_exceed_reserve_price || order.has_replace_request ||
                              order.request_index < account.mass_cancel_request_index;
  if (restated_quantity > 0 || !may_be_removed) {
    missing_orders_.push_back({order.id, next_order_id, expected_quantity - restated_quantity,
                               restated_quantity, order.send_sequence, order.symbol_hash,
                               order.side, order.price});
  }
}

void RestatementCheck::on_unapplied_execution(const Execution& execution) {
  for (MissingOrder& order : missing_orders_) {
    if (order.order_id == execution.order_id) {
      order.missing_quantity -= std::min(order.missing_quantity, execution.quantity);
    }
  }
}

void RestatementCheck::on_control_event(const StreamEvent& event) {
  switch (event.type) {
    case EventType::kAccountKilled:
      kill_end_sequence_ = kMaxSequence;
      break;
    case EventType::kAccountReinstated:
      kill_end_sequence_ = event.sequence;
      break;
    case EventType::kMassCancelOrdered:  // The stream does not show when it has finished.
      allow_automatic_cancels();
      break;
    case EventType::kLimitsChanged:
      has_automatic_cancels_ |=
          event.get_body<AccountLimits>().self_trade_prevention != SelfTradePrevention::kOff;
      break;
    default:
      break;
  }
}

void RestatementCheck::check_missing_orders(const AccountState& account, OrderId traded_order_id) {
  const ShardState& shard = account.shard;
  for (MissingOrder& order : missing_orders_) {
    if (order.is_cancel_excluded) {
      continue;
    }
    const bool may_be_canceled =
        shard.bands.can_cancel_order(order.symbol_hash, order.side, order.price) ||
        has_automatic_cancels_ || shard.has_new_cancel_on_disconnect ||
        order.send_sequence < std::max(kill_end_sequence_, shard.expiry_end_sequence);
    if (may_be_canceled && order.restated_quantity == 0) {
      order.missing_quantity = 0;
    }
    order.is_cancel_excluded = traded_order_id >= order.next_order_id;
  }
  std::erase_if(missing_orders_,
                [](const MissingOrder& order) { return order.missing_quantity == 0; });
}

void RestatementCheck::finish_checks(const AccountState& account) {
  on_trade_report(account, OrderId{UINT32_MAX});
  for (const MissingOrder& order : missing_orders_) {
    // Only the whole stream shows that automatic cancels are off.
    if (!account.shard.has_stream() || !account.shard.result.starts_at_genesis) {
      account.skip_check();
      continue;
    }
    account.add_violation(
        Promise::kDurableAck, order.order_id,
        "restated with open quantity {}; {} more were acked and neither executed nor canceled",
        order.restated_quantity, order.missing_quantity);
  }
}

}  // namespace kestrel::history
