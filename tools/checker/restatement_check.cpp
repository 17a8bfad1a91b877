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

void RestatementCheck::on_mass_cancel(const ouch::MassCancel& request, RequestIndex request_index) {
  MassCancelFilter filter;
  if (request.symbol != ouch::kBlankSymbol) {
    filter.symbol_hash = hash_symbol(request.symbol);
  }
  if (request.side_filter) {
    filter.is_buy = is_buy(*request.side_filter);
  }
  mass_cancel_indexes_[filter] = request_index;
}

bool RestatementCheck::has_later_mass_cancel(const Order& order) const {
  return std::ranges::any_of(mass_cancel_indexes_, [&](const auto& entry) {
    const auto& [filter, request_index] = entry;
    return request_index > order.request_index &&
           filter.symbol_hash.value_or(order.symbol_hash) == order.symbol_hash &&
           filter.is_buy.value_or(is_buy(order.side)) == is_buy(order.side);
  });
}

void RestatementCheck::compare_order(const AccountState& account, const Order& order,
                                     Quantity restated_quantity, OrderId next_order_id) {
  const Quantity expected_quantity = std::min(order.open_quantity, order.cancel_quantity);
  if (restated_quantity >= expected_quantity || order.is_immediate) {
    return;
  }
  // The old session may have ended between the ack and the cancel of a post-only order, or of a
  // sell at its reserve price.
  const bool may_end_on_arrival = (!is_buy(order.side) || order.is_post_only) &&
                                  std::ranges::count(last_acked_ids_, order.id) > 0;
  const bool may_be_removed = may_end_on_arrival || has_later_mass_cancel(order) ||
                              account.orders.has_unanswered_replace(order);
  if (restated_quantity > 0 || !may_be_removed) {
    missing_orders_.push_back({order.id, next_order_id, expected_quantity - restated_quantity,
                               restated_quantity, order.send_sequence, order.symbol_hash,
                               order.side, order.price, order.request_index, order.is_logged,
                               order.command_index});
  }
}

void RestatementCheck::update_log_position(const AccountState& account, OrderId order_id) {
  const Order* order = account.orders.find_order(order_id);
  for (MissingOrder& missing_order : missing_orders_) {
    if (missing_order.order_id == order_id && order != nullptr &&
        order->request_index == missing_order.request_index) {
      missing_order.is_logged = order->is_logged;
      missing_order.command_index = order->command_index;
    }
  }
}

bool RestatementCheck::may_precede_cancel(const AccountState& account, const MissingOrder& order) {
  const CommandHistory& commands = account.shard.commands;
  const bool may_precede_break_cancel =
      order.may_have_break_cancel &&
      (!order.is_logged || !account.shard.has_engine_logs() ||
       commands.has_later_break_cancel(order.command_index, account.id, is_buy(order.side)));
  return order.restated_quantity == 0 &&
         (may_precede_break_cancel ||
          order.cancel_sequence > commands.get_sequence(order.command_index));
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
    case EventType::kAccountClosed:
      kill_end_sequence_ = event.sequence;
      break;
    case EventType::kMassCancelOrdered:
      mass_cancel_sequence_ = event.sequence;
      break;
    case EventType::kLimitsChanged:
      has_automatic_cancels_ |=
          event.get_body<AccountLimits>().self_trade_prevention != SelfTradePrevention::kOff;
      break;
    case EventType::kBreakOrdered:
    case EventType::kTradeBroken:
    case EventType::kTradeReport:
    case EventType::kEpochGranted:
    case EventType::kAccountCreated:
    case EventType::kDeposit:
    case EventType::kWithdrawal:
    case EventType::kSymbolRestricted:
    case EventType::kFilledReset:
    case EventType::kKillConfirmed:
    case EventType::kLoginDisabled:
    case EventType::kSettingLinked:
    case EventType::kInstrumentChanged:
    case EventType::kCredentialChanged:
    case EventType::kAccountBound:
    case EventType::kMarketChanged:
    case EventType::kTradingAction:
    case EventType::kInstrumentStatus:
    case EventType::kLastPriceSet:
    case EventType::kAccountMoved:
    case EventType::kMoveApplied:
    case EventType::kTradingRulesChanged:
    case EventType::kBalanceSet:
    case EventType::kExposureModeSet:
    case EventType::kFirmAssigned:
    case EventType::kPositionLimitSet:
    case EventType::kInstrumentLimitsSet:
    case EventType::kNextBalanceSet:
    case EventType::kFirmChanged:
    case EventType::kCreditRetained:
    case EventType::kOperatorChanged:
    case EventType::kEngineSetChanged:
      break;
  }
}

void RestatementCheck::check_missing_orders(const AccountState& account, OrderId traded_order_id) {
  const ShardState& shard = account.shard;
  for (MissingOrder& order : missing_orders_) {
    if (order.is_cancel_excluded) {
      continue;
    }
    order.cancel_sequence =
        std::max({mass_cancel_sequence_, shard.halt_cancel_sequence,
                  shard.bands.find_cancel_sequence(order.symbol_hash, order.side, order.price)});
    order.may_have_break_cancel = may_have_break_cancel_[is_buy(order.side)];
    const bool may_be_canceled =
        has_automatic_cancels_ || shard.has_new_cancel_on_disconnect ||
        order.send_sequence < std::max({kill_end_sequence_, shard.firm_kill_end_sequence,
                                        shard.expiry_end_sequence}) ||
        (!is_buy(order.side) && order.send_sequence < shard.auction_end_sequence);
    if (may_be_canceled && order.restated_quantity == 0) {
      order.missing_quantity = 0;
    }
    order.is_cancel_excluded = traded_order_id >= order.next_order_id;
  }
  std::erase_if(missing_orders_, [&](const MissingOrder& order) {
    const bool is_position_final = order.is_logged || !shard.has_engine_logs();
    return order.missing_quantity == 0 || (is_position_final && may_precede_cancel(account, order));
  });
}

void RestatementCheck::finish_checks(const AccountState& account) {
  on_trade_report(account, OrderId{UINT32_MAX});
  for (const MissingOrder& order : missing_orders_) {
    if (may_precede_cancel(account, order)) {
      continue;
    }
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
