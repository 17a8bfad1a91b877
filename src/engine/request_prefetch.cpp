#include "engine/request_prefetch.h"

#include <boost/container/static_vector.hpp>

// A request follows a chain of dependent cache misses: account, id table, order, adjacent orders.
// Each pass takes one step for the whole batch, so that the misses of that step overlap.

namespace kestrel {
namespace {

/// A request, with its account and the resting order that it will touch.
struct Target {
  Bytes message;
  AccountIndex account_index = 0;
  OrderIndex order_index = kNoOrder;
};

// Every order request starts like a cancel.
constexpr std::size_t kAccountIdOffset = offsetof(CancelRequest, account_id);
constexpr std::size_t kOrderIdOffset = offsetof(CancelRequest, order_id);
static_assert(offsetof(EnterRequest, account_id) == kAccountIdOffset &&
              offsetof(EnterRequest, order_id) == kOrderIdOffset &&
              offsetof(ReplaceRequest, account_id) == kAccountIdOffset &&
              offsetof(ReplaceRequest, order_id) == kOrderIdOffset);

bool is_order_request(MessageType type) {
  return type == MessageType::kEnterRequest || type == MessageType::kReplaceRequest ||
         type == MessageType::kCancelRequest;
}

/// Returns the id that the request looks up first.
OrderId get_order_id(Bytes message) {
  const bool is_replace = get_message_type(message) == MessageType::kReplaceRequest;
  return load_value<OrderId>(
      message.subspan(is_replace ? offsetof(ReplaceRequest, original_order_id) : kOrderIdOffset));
}

/// Returns the resting order that the request will probably touch first, or kNoOrder.
OrderIndex predict_order(const Target& target, const OrderStore& orders) {
  if (get_message_type(target.message) != MessageType::kEnterRequest) {
    return orders.find_order(target.account_index, get_order_id(target.message));
  }
  const auto request = load_value<EnterRequest>(target.message);
  return request.time_in_force == TimeInForce::kImmediateOrCancel
             ? orders.find_match(request.instrument_id, request.side, request.price)
             : orders.find_first_at_price(request.instrument_id, request.side, request.price);
}

void prefetch_orders(std::span<Target> targets, const EngineAccountTable& accounts,
                     const OrderStore& orders) {
  for (const Target& target : targets) {
    orders.prefetch_id(target.account_index, get_order_id(target.message));
  }
  for (Target& target : targets) {
    target.order_index = predict_order(target, orders);
    if (target.order_index != kNoOrder) {
      prefetch_line(&orders.get_order(target.order_index));
    }
  }
  for (const Target& target : targets) {
    if (target.order_index != kNoOrder) {
      const Order& order = orders.get_order(target.order_index);
      orders.prefetch_neighbors(target.order_index);
      accounts.prefetch_account(order.account_index);  // A maker's.
      orders.prefetch_id(order.account_index, order.order_id);
    }
  }
}

}  // namespace

Bytes prefetch_requests(Bytes& messages, const EngineAccountTable& accounts,
                        const OrderStore& orders) {
  const Bytes all_messages = messages;
  boost::container::static_vector<Target, kPrefetchBatchSize> targets;
  for (std::size_t count = 0; count < kPrefetchBatchSize; ++count) {
    const Bytes message = consume_message(messages);
    if (message.empty()) {
      break;
    }
    if (!is_order_request(get_message_type(message))) {
      continue;
    }
    const auto account_id = load_value<AccountId>(message.subspan(kAccountIdOffset));
    if (const AccountIndex index = accounts.find_index(account_id); index != kNoAccountIndex) {
      accounts.prefetch_account(index);
      orders.prefetch_account(index);
      targets.emplace_back(message, index);
    }
  }
  if (targets.size() > 1) {
    prefetch_orders({targets.data(), targets.size()}, accounts, orders);
  }
  return all_messages.first(all_messages.size() - messages.size());
}

}  // namespace kestrel
