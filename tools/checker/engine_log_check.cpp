#include "checker/engine_log_check.h"

#include <ranges>

#include "core/decimal.h"
#include "wire/order_messages.h"

namespace kestrel::history {
namespace {

const char* describe_broken_rule(EngineRecordType type) {
  if (type == EngineRecordType::kExpiredOrder) {
    return "after its deadline";
  }
  return type == EngineRecordType::kOrderBeforeControl
             ? "after a control or market open that its gateway had not applied"
             : "outside the price band";
}

}  // namespace

const Order* EngineLogCheck::on_record(AccountState& account, const EngineRecord& record) {
  const std::size_t engine_index = to_underlying(record.engine_id);
  if (engine_index >= fences_.size()) {
    fences_.resize(std::max(engine_index + 1, account.shard.engine_count));
  }
  Fence& fence = fences_[engine_index];
  const EngineMask engine = make_engine_mask(record.engine_id);
  if (record.type == EngineRecordType::kRemoval) {
    if (record.epoch >= fence.epoch) {
      fence = {record.epoch};
      removed_engines_ |= engine;
    }
  } else if (record.type != EngineRecordType::kFence) {
    EngineRecord expanded = record;
    expanded.epoch = EpochTag{record.epoch}.expand(fence.epoch);
    return on_order_record(account, expanded, fence);
  } else if (record.epoch > fence.epoch) {
    fence = {record.epoch, record.gateway_id};
    removed_engines_ &= ~engine;
  } else if (record.epoch == fence.epoch && record.gateway_id != fence.gateway_id &&
             (removed_engines_ & engine) == 0) {
    account.add_violation(Promise::kSingleOwner, {}, "gateways {} and {} both hold epoch {}",
                          fence.gateway_id, record.gateway_id, record.epoch);
  }
  return nullptr;
}

const Order* EngineLogCheck::on_order_record(AccountState& account, const EngineRecord& record,
                                             const Fence& fence) {
  Order* order = account.orders.find_order(record.order_id);
  if (order == nullptr) {
    return nullptr;
  }
  if (record.type > EngineRecordType::kFence) {
    stale_requests_[order->id] = {record, fence};
    return nullptr;
  }
  const bool is_enter = record.type == EngineRecordType::kEnter;
  const bool has_equal_terms = order->quantity == record.quantity && order->price == record.price &&
                               is_enter == (order->original_id == OrderId{});
  if (!has_equal_terms && !order->is_ambiguous) {
    return nullptr;
  }
  if (fence != Fence{record.epoch, record.gateway_id} || record.epoch < order->minimum_epoch) {
    stale_requests_[order->id] = {record, fence};
    return nullptr;
  }
  const std::uint8_t id_series = account.get_id_series(record.epoch);
  if (id_series < order->id_series && !order->is_ambiguous) {
    return nullptr;  // The record is of an earlier day's order.
  }
  // An order from before this history has request_index 0 and counts as logged from the start.
  if (order->is_logged && is_enter && !order->is_ambiguous && order->request_index != 0 &&
      id_series == order->id_series && id_series != AccountState::kUnknownIdSeries &&
      record.epoch >= account.min_series_epoch) {
    account.add_violation(Promise::kProtocol, order->id, "entered a second time, at engine {}",
                          record.engine_id);
  }
  account.shard.result.counts.logged_ack_count += order->is_acked && !order->is_logged ? 1 : 0;
  if (!order->is_logged && !order->is_ambiguous) {
    order->command_index = account.shard.commands.get_last_index(record.engine_id);
  }
  order->is_logged = true;
  order->id_series = id_series;
  account.spent_epoch = std::max(account.spent_epoch, record.epoch);
  check_gap_refusal(account, *order);
  return order;
}

void EngineLogCheck::prune_stale_requests(AccountState& account) {
  std::erase_if(stale_requests_, [&](const auto& entry) {
    return account.orders.find_order(entry.first) == nullptr;
  });
}

bool EngineLogCheck::is_awaiting_logs(const AccountState& account) const {
  return account.shard.has_engine_logs() &&
         (std::ranges::any_of(account.orders.get_orders(), &Order::is_awaiting_log) ||
          std::ranges::any_of(std::views::iota(std::size_t{0}, fences_.size()),
                              [&](std::size_t index) { return is_unfenced(account, index); }));
}

void EngineLogCheck::finish_checks(const AccountState& account) const {
  if (!account.shard.has_engine_logs()) {
    return;
  }
  for (const Order& order : account.orders.get_orders()) {
    if (order.is_awaiting_log()) {
      report_unlogged_order(account, order);
    }
  }
  for (std::size_t engine_index = 0; engine_index < fences_.size(); ++engine_index) {
    if (is_unfenced(account, engine_index)) {
      account.add_violation(Promise::kSingleOwner, {},
                            "epoch {} has spent, but engine {} is fenced only at epoch {}",
                            account.spent_epoch, engine_index, fences_[engine_index].epoch);
    }
  }
}

bool EngineLogCheck::is_unfenced(const AccountState& account, std::size_t index) const {
  if (fences_[index].epoch >= account.spent_epoch) {
    return false;
  }
  if (fences_[index].gateway_id != kNoGateway) {
    return true;
  }
  if (const auto sets = account.shard.engine_sets.find(account.id);
      sets != account.shard.engine_sets.end()) {
    if (const auto later_set = sets->second.lower_bound(account.spent_epoch);
        later_set != sets->second.begin()) {
      return (std::prev(later_set)->second & make_engine_mask(static_cast<EngineId>(index))) != 0;
    }
  }
  return account.shard.result.starts_at_genesis;
}

void EngineLogCheck::report_unlogged_order(const AccountState& account, const Order& order) const {
  const auto entry = stale_requests_.find(order.id);
  if (entry == stale_requests_.end()) {
    account.add_violation(Promise::kDurableAck, order.id,
                          "acked for {} at {}, but in no engine's committed log", order.quantity,
                          format_price(order.price));
    return;
  }
  const auto& [record, fence] = entry->second;
  if (record.type > EngineRecordType::kFence) {
    account.add_violation(Promise::kProtocol, order.id, "accepted, but engine {} logged it {}",
                          record.engine_id, describe_broken_rule(record.type));
    return;
  }
  account.add_violation(Promise::kSingleOwner, order.id,
                        "accepted under epoch {} of gateway {}, but engine {} was fenced at epoch "
                        "{} of gateway {}, and epoch {} had spent",
                        record.epoch, record.gateway_id, record.engine_id, fence.epoch,
                        fence.gateway_id, order.minimum_epoch);
}

void check_gap_refusal(const AccountState& account, const Order& order) {
  if (order.is_refused_for_gap && order.is_logged) {
    account.add_violation(Promise::kGapRefusal, order.id,
                          "refused for a stream gap, but in an engine's committed log");
  }
}

}  // namespace kestrel::history
