#include "engine/request_prefetch.h"

#include <boost/container/static_vector.hpp>

namespace kestrel {
namespace {

/// The order that a request adds, or else removes.
struct Target {
  AccountId account_id{};
  OrderId order_id{};
  AccountIndex account_index = 0;
  OrderIndex order_index = kNoOrder;
};

using Targets = boost::container::static_vector<Target, 2 * kPrefetchBatchSize>;

void add_targets(Bytes message, Targets& targets) {
  const MessageType type = get_message_type(message);
  if (type == MessageType::kEnterRequest) {
    const auto request = load_value<EnterRequest>(message);
    targets.push_back({request.account_id, request.order_id});
  } else if (type == MessageType::kCancelRequest) {
    const auto request = load_value<CancelRequest>(message);
    targets.push_back({request.account_id, request.order_id});
  } else if (type == MessageType::kReplaceRequest) {
    const auto request = load_value<ReplaceRequest>(message);
    targets.push_back({request.account_id, request.original_order_id});
    targets.push_back({request.account_id, request.order_id});
  }
}

// A request follows a chain of dependent cache misses. Each pass takes one step for all targets.
void prefetch_targets(Targets& targets, const EngineAccountTable& accounts,
                      const OrderStore& orders) {
  for (Target& target : targets) {
    if (const AccountIndex index = accounts.find_index(target.account_id);
        index != kNoAccountIndex) {
      target.account_index = index;
      accounts.prefetch_account(index);
      orders.prefetch_id(index, target.order_id);
    }
  }
  for (Target& target : targets) {
    target.order_index = orders.prefetch_order(target.account_index, target.order_id);
  }
  for (const Target& target : targets) {
    if (target.order_index != kNoOrder) {
      orders.prefetch_neighbors(target.order_index);
    }
  }
}

}  // namespace

Bytes prefetch_requests(Bytes& messages, const EngineAccountTable& accounts,
                        const OrderStore& orders) {
  const Bytes all_messages = messages;
  Targets targets;
  for (std::size_t count = 0; count < kPrefetchBatchSize; ++count) {
    const Bytes message = consume_message(messages);
    if (message.empty()) {
      break;
    }
    add_targets(message, targets);
  }
  prefetch_targets(targets, accounts, orders);
  return all_messages.first(all_messages.size() - messages.size());
}

}  // namespace kestrel
