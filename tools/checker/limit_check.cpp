#include "checker/limit_check.h"

#include <algorithm>
#include <ranges>

#include "core/decimal.h"

namespace kestrel::history {
namespace {

constexpr std::size_t kMaxCountedOrderCount = 256;  // The newest ones, which bounds an ack's cost.
constexpr std::size_t kMaxWaitingApprovalCount = 1024;

/// Returns the time nearest to `reference` that has the time of day `timestamp`.
WallTime expand_timestamp(ouch::Timestamp timestamp, WallTime reference) {
  const Duration time_of_day{timestamp % Duration{24h}.count()};
  return std::chrono::round<std::chrono::days>(reference - time_of_day) + time_of_day;
}

}  // namespace

void LimitCheck::on_control_event(AccountState& account, const StreamEvent& event) {
  if (event.type == EventType::kLimitsChanged) {
    const auto limits = event.get_body<AccountLimits>();
    limits_.add_value(event.sequence, limits);
    account.has_had_limits |= limits.max_order_notional != Money{} ||
                              limits.max_order_quantity != 0 || limits.max_open_orders != 0;
  } else if (event.type == EventType::kSymbolRestricted) {
    const auto restriction = event.get_body<SymbolRestriction>();
    restrictions_[restriction.instrument_id].add_value(event.sequence, restriction.is_restricted);
    account.has_had_limits = true;
  } else if (event.type == EventType::kPositionLimitSet) {
    const auto limit = event.get_body<PositionLimit>();
    position_limits_[limit.instrument_id].add_value(event.sequence, limit);
    positions_.on_limit_set();
    account.has_had_limits = true;
  } else if (event.type == EventType::kFirmAssigned) {
    firm_ids_.add_value(event.sequence, event.get_body<FirmAssignment>().firm_id);
  } else if (event.type == EventType::kAccountCreated) {
    firm_ids_.add_value(event.sequence, event.get_body<AccountOpening>().firm_id);
    positions_.start_day(event.sequence);
  } else if (event.type == EventType::kTradeBroken) {
    positions_.on_execution(event);
  } else if (event.type == EventType::kFilledReset) {
    check_approvals(account, event.sequence, /*has_all_trades=*/true);
    positions_.start_day(event.sequence);
  }
}

void LimitCheck::on_ack(const AccountState& account, const Order& order, const Ack& ack) {
  Approval& approval = partial_approvals_[order.request_index];
  approval.ack = ack;
  approval.is_buy = is_buy(order.side);
  approval.open_order_count = 1;
  approval.open_quantity = ack.quantity;
  // An order with a lower id that is still open was counted in this approval.
  const std::span earlier_orders{account.orders.get_orders().data(), &order};
  for (const Order& earlier :
       earlier_orders | std::views::reverse | std::views::take(kMaxCountedOrderCount)) {
    approval.open_order_count += earlier.open_quantity > 0 ? 1 : 0;
    if (earlier.symbol_hash == order.symbol_hash && is_buy(earlier.side) == approval.is_buy) {
      approval.open_quantity += earlier.open_quantity;
    }
  }
  join_approval(account, order);
}

void LimitCheck::on_record(const AccountState& account, const Order& order, EngineRecord record,
                           Epoch epoch) {
  record.epoch = epoch;
  partial_approvals_[order.request_index].record = record;
  join_approval(account, order);
}

void LimitCheck::join_approval(const AccountState& account, const Order& order) {
  const auto entry = partial_approvals_.find(order.request_index);
  Approval& approval = entry->second;
  approval.order_id = order.id;
  if (approval.ack && approval.record && approval.record->epoch >= approval.ack->min_epoch) {
    if (order.is_ambiguous || approval.record->stamp_sequence == kMaxSequence ||
        approvals_.size() == kMaxWaitingApprovalCount) {
      account.skip_check();
    } else {
      approvals_.push_back(approval);
    }
    partial_approvals_.erase(entry);
    check_approvals(account, account.shard.stream_sequence, /*has_all_trades=*/false);
  } else if (partial_approvals_.size() > 2 * account.orders.get_orders().size()) {
    std::erase_if(partial_approvals_, [&](const auto& partial) {
      const Order* const current = account.orders.find_order(partial.second.order_id);
      return current == nullptr || current->request_index != partial.first;
    });
  }
}

void LimitCheck::check_approvals(const AccountState& account, Sequence sequence,
                                 bool has_all_trades) {
  if (!account.shard.has_stream()) {
    return approvals_.clear();
  }
  auto approval = approvals_.begin();
  for (; approval != approvals_.end() && approval->record->stamp_sequence <= sequence &&
         check_position(account, *approval, has_all_trades);
       ++approval) {
    check_order_limits(account, *approval);
    ++account.shard.result.counts.limited_order_count;
  }
  approvals_.erase(approvals_.begin(), approval);
}

void LimitCheck::check_order_limits(const AccountState& account, const Approval& approval) const {
  const LimitHistory& history = account.shard.limits;
  const Ack& ack = *approval.ack;
  const Sequence sequence = approval.record->stamp_sequence;
  const auto add_violation = [&](const std::string& limit) {
    account.add_violation(Promise::kLimit, approval.order_id,
                          "accepted for {} {} at a reserve price of {}, despite {} at sequence {}",
                          ack.quantity, trim_text(ack.symbol),
                          format_price(approval.record->reserve_price), limit, sequence);
  };
  const auto check_size = [&](const char* owner, const auto& limits) {
    if (limits.max_order_quantity != 0 && ack.quantity > limits.max_order_quantity) {
      add_violation(
          fmt::format("the {}'s max_order_quantity {}", owner, limits.max_order_quantity));
    }
    const Price price = std::min(approval.record->reserve_price, kMaxPrice);
    if (limits.max_order_notional != Money{} &&
        compute_notional(price, ack.quantity) > limits.max_order_notional) {
      add_violation(fmt::format("the {}'s max_order_notional {}", owner,
                                format_money(limits.max_order_notional)));
    }
  };
  const AccountLimits limits = limits_.get_value(sequence);
  check_size("account", limits);
  check_size("instrument", history.get_instrument_limits(ack.symbol, sequence));
  if (limits.max_open_orders != 0 && approval.record->type == EngineRecordType::kEnter &&
      approval.open_order_count > limits.max_open_orders) {
    add_violation(fmt::format("max_open_orders {}", limits.max_open_orders));
  }
  if (const auto instrument_id = history.find_instrument_id(ack.symbol);
      instrument_id && get_setting(restrictions_, *instrument_id, sequence)) {
    add_violation("the symbol's restriction");
  }
  std::optional<FirmId> firm_id = firm_ids_.get_value(sequence);
  if (!firm_id && account.shard.result.starts_at_genesis) {
    firm_id = kDefaultFirm;
  }
  if (firm_id && history.is_firm_blocked(*firm_id, sequence)) {
    add_violation(fmt::format("the suspension or kill of firm {}", *firm_id));
  }
}

bool LimitCheck::check_position(const AccountState& account, const Approval& approval,
                                bool has_all_trades) const {
  const ShardState& shard = account.shard;
  const Ack& ack = *approval.ack;
  const EngineRecord& record = *approval.record;
  if (!positions_.is_limited() || ack.quantity <= ack.replaced_quantity) {
    return true;
  }
  // A later start hides listings, and an instrument's own limit, which overrides the general one.
  const auto instrument_id = shard.limits.find_instrument_id(ack.symbol);
  if (!instrument_id || !shard.result.starts_at_genesis) {
    account.skip_check();
    return true;
  }
  PositionLimit limit = get_setting(position_limits_, *instrument_id, record.stamp_sequence);
  if (limit.is_removal()) {
    limit = get_setting(position_limits_, kNoInstrument, record.stamp_sequence);
  }
  const std::uint32_t max_quantity = approval.is_buy ? limit.max_long : limit.max_short;
  if (max_quantity == PositionLimit::kUnlimited) {
    return true;
  }
  const WallTime trade_time = shard.last_trade_times[to_underlying(record.engine_id)];
  const WallTime entry_time = expand_timestamp(ack.timestamp, trade_time);
  const auto position = positions_.find_position(
      {*instrument_id, record.engine_id, approval.is_buy, record.stamp_sequence, entry_time});
  if (!position) {
    account.skip_check();
    return true;
  }
  const std::int64_t open_quantity =
      shard.limits.has_unique_hash(ack.symbol) ? approval.open_quantity : ack.quantity;
  if (*position + open_quantity <= max_quantity) {
    return true;
  }
  // Before the engine's first trade, `entry_time` has no date.
  if (!has_all_trades && (trade_time <= entry_time || trade_time == WallTime{})) {
    return false;
  }
  account.add_violation(Promise::kLimit, approval.order_id,
                        "raises the {} position in {} to {} executed and {} open, above the limit "
                        "{} at sequence {}",
                        approval.is_buy ? "long" : "short", trim_text(ack.symbol), *position,
                        open_quantity, max_quantity, record.stamp_sequence);
  return true;
}

}  // namespace kestrel::history
