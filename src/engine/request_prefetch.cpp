#include "engine/request_prefetch.h"

#include <array>

// A request follows a chain of dependent cache misses. Applying it also mispredicts branches, which
// keeps the CPU from starting the next request's chain. So each kind of request has a loop that
// follows its chains without a data-dependent branch, and the misses of a whole batch overlap.

namespace kestrel {
namespace {

// Every order request starts like a cancel.
constexpr std::size_t kAccountIdOffset = offsetof(CancelRequest, account_id);
constexpr std::size_t kOrderIdOffset = offsetof(CancelRequest, order_id);
static_assert(offsetof(EnterRequest, account_id) == kAccountIdOffset &&
              offsetof(EnterRequest, order_id) == kOrderIdOffset &&
              offsetof(ReplaceRequest, account_id) == kAccountIdOffset &&
              offsetof(ReplaceRequest, order_id) == kOrderIdOffset &&
              offsetof(ReplaceRequest, original_order_id) == kOrderIdOffset + sizeof(OrderId));

/// A mask, because a comparison with each type would be an unpredictable branch.
constexpr std::uint64_t kPrefetchedTypes =
    std::uint64_t{1} << to_underlying(MessageType::kEnterRequest) |
    std::uint64_t{1} << to_underlying(MessageType::kReplaceRequest) |
    std::uint64_t{1} << to_underlying(MessageType::kCancelRequest);

/// A list that can be appended to conditionally without a branch.
template <typename Value>
class BatchList {
 public:
  void append_if(bool condition, Value value) {
    values_[size_] = value;
    size_ += condition;
  }
  [[nodiscard]] std::span<Value> get_values() { return {values_.data(), size_}; }

 private:
  std::array<Value, kPrefetchBatchSize> values_;
  std::size_t size_ = 0;
};

struct OrderKey {
  AccountIndex account_index;
  OrderId order_id;
};

struct DayOrder {
  const std::byte* message;
  AccountIndex account_index;
};

class BatchPrefetcher {
 public:
  BatchPrefetcher(const EngineAccountTable& accounts, const OrderStore& orders)
      : accounts_{accounts},
        orders_{orders},
        ids_{orders.get_ids()},
        levels_{orders.get_levels()} {}

  void add_request(const std::byte* message) {
    const auto type = load_unaligned<MessageType>(message);
    if (to_underlying(type) >= 64 || (kPrefetchedTypes >> to_underlying(type) & 1) == 0)
        [[unlikely]] {
      return;
    }
    const AccountIndex account_index =
        accounts_.find_index(load_unaligned<AccountId>(message + kAccountIdOffset));
    if (account_index == kNoAccountIndex) [[unlikely]] {
      return;
    }
    accounts_.prefetch_account(account_index);
    orders_.prefetch_account(account_index);
    ids_.prefetch_bucket(account_index, load_unaligned<OrderId>(message + kOrderIdOffset));

    const bool is_enter = type == MessageType::kEnterRequest;
    const bool is_replace = type == MessageType::kReplaceRequest;
    const bool is_day = is_enter && load_unaligned<EnterRequest>(message).policy.can_rest();
    day_orders_.append_if(is_enter & is_day, {message, account_index});
    takers_.append_if(is_enter & !is_day, message);
    const auto target_id =
        load_unaligned<OrderId>(message + kOrderIdOffset + is_replace * sizeof(OrderId));
    targets_.append_if(!is_enter, {account_index, target_id});
  }

  void prefetch_orders() {
    BatchList<OrderIndex> removed_orders;
    for (const std::byte* const message : takers_.get_values()) {
      const auto request = load_unaligned<EnterRequest>(message);
      if (levels_.has_instrument(request.instrument_id)) [[likely]] {
        const auto book_index =
            PriceLevels::get_book_index(request.instrument_id, !is_buy(unpack_side(request.side)));
        const OrderIndex index = levels_.find_best_order(book_index);
        orders_.prefetch_order(index);
        removed_orders.append_if(true, index);
      }
    }
    const std::size_t maker_count = removed_orders.get_values().size();
    for (const auto [account_index, order_id] : targets_.get_values()) {
      const OrderIndex index = ids_.predict_order(account_index, order_id);
      orders_.prefetch_order(index);
      removed_orders.append_if(true, index);
    }
    for (const auto [message, account_index] : day_orders_.get_values()) {
      const auto request = load_unaligned<EnterRequest>(message);
      if (levels_.has_instrument(request.instrument_id)) [[likely]] {
        const bool is_bid = is_buy(unpack_side(request.side));
        orders_.prefetch_insertion(account_index,
                                   levels_.make_key(request.instrument_id, is_bid, request.price));
      }
    }
    // add_request has prefetched the account and the bucket of each target.
    for (const OrderIndex index : removed_orders.get_values().subspan(maker_count)) {
      orders_.prefetch_adjacent_nodes(orders_.get_node(index));
    }
    for (const OrderIndex index : removed_orders.get_values().first(maker_count)) {
      const OrderNode& node = orders_.get_node(index);
      accounts_.prefetch_account(node.account_index);
      orders_.prefetch_removal(node);
    }
  }

 private:
  const EngineAccountTable& accounts_;
  const OrderStore& orders_;
  const OrderIdIndex& ids_;
  const PriceLevels& levels_;
  BatchList<DayOrder> day_orders_;
  BatchList<const std::byte*> takers_;  // IOC orders.
  BatchList<OrderKey> targets_;         // Of cancels and replaces.
};

}  // namespace

[[gnu::flatten]] std::size_t prefetch_requests(std::span<const Bytes> commands,
                                               const EngineAccountTable& accounts,
                                               const OrderStore& orders) {
  BatchPrefetcher prefetcher{accounts, orders};
  std::size_t count = 0;
  for (Bytes messages : commands) {
    for (Bytes message;
         count < kPrefetchBatchSize && !(message = consume_message(messages)).empty(); ++count) {
      prefetcher.add_request(message.data());
    }
  }
  prefetcher.prefetch_orders();
  return count;
}

}  // namespace kestrel
