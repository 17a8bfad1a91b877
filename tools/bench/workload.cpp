#include "bench/workload.h"

#include <cmath>
#include <utility>

#include "core/prefetch.h"

namespace kestrel::bench {
namespace {

constexpr std::size_t kOrdersPerLevel = 4;
constexpr std::size_t kPrefetchDistance = 3;  // In draws, for each LookupStep.

std::vector<double> draw_book_shares(const WorkloadConfig& config,
                                     std::span<const Instrument> instruments) {
  std::vector<double> shares = draw_instrument_shares(config, instruments.size());
  for (std::size_t index = 0; index < shares.size(); ++index) {
    if (config.shape.stress.kind == StressKind::kSweeps && is_swept(instruments[index])) {
      shares[index] = 0;
    }
  }
  return shares;
}

}  // namespace

Workload::Workload(const WorkloadConfig& config, std::span<const Instrument> instruments,
                   std::span<const double> account_shares, std::uint64_t stream_index)
    : shape_{config.shape},
      random_{~config.seed, stream_index},
      schedule_{config.rates, sum_weights(account_shares), config.seed},
      account_table_{account_shares},
      book_table_{draw_book_shares(config, instruments)},
      next_order_ids_(account_shares.size()),
      max_day_order_count_{static_cast<std::size_t>(
          std::ceil(static_cast<double>(shape_.orders_per_book * instruments.size()) *
                    sum_weights(account_shares)))},
      next_time_{schedule_.draw_next_time(random_)} {
  const auto max_level_count =
      static_cast<std::uint32_t>(shape_.orders_per_book / (2 * kOrdersPerLevel));
  for (const Instrument& instrument : instruments) {
    const std::uint32_t middle_price = to_underlying(get_middle_price(instrument));
    const std::uint32_t tick_size = to_underlying(instrument.tick_size);
    const std::uint32_t lowest_price = std::min(to_underlying(instrument.lower_band), middle_price);
    books_.push_back({instrument.symbol, middle_price, tick_size,
                      std::min((middle_price - lowest_price) / tick_size, max_level_count)});
  }
  day_orders_.reserve(max_day_order_count_);
  for (std::size_t count = 0; count < DrawQueue<AccountSlot>::kSize; ++count) {
    account_bits_.exchange_value(random_.draw_bits());
    account_slots_.exchange_value(account_table_.draw_index(random_));
    day_order_indexes_.exchange_value(random_.draw_index(max_day_order_count_));
  }
}

void Workload::on_start(const OrderView& orders) {
  for (AccountSlot slot = 0; slot < next_order_ids_.size(); ++slot) {
    next_order_ids_[slot] = to_underlying(orders.get_next_order_id(slot));
  }
}

ScheduledRequest Workload::take_request(const OrderView& orders) {
  ScheduledRequest request = draw_request(orders);
  request.time = std::exchange(next_time_, schedule_.draw_next_time(random_));
  return request;
}

ScheduledRequest Workload::draw_request(const OrderView& orders) {
  const double fraction = random_.draw_fraction();
  if (fraction < shape_.ioc_share) {
    return draw_new_order(TimeInForce::kImmediateOrCancel, orders);
  }
  while (fraction < shape_.ioc_share + shape_.replace_share && !day_orders_.empty()) {
    if (const auto order = remove_day_order(orders)) {
      return draw_replace(*order);
    }
  }
  if (day_orders_.size() >= max_day_order_count_) {
    if (const auto order = remove_day_order(orders)) {
      return {.account_slot = order->account_slot,
              .order_id = order->order_id,
              .action = Action::kCancel};
    }
  }
  return draw_new_order(TimeInForce::kDay, orders);
}

AccountSlot Workload::draw_account_slot(const OrderView& orders) {
  const AccountSlot far_slot = account_slots_.peek_value(2 * kPrefetchDistance);
  prefetch_line(&next_order_ids_[far_slot]);
  orders.prefetch_order(far_slot, OrderId{}, LookupStep::kAccount);
  const AccountSlot near_slot = account_slots_.peek_value(kPrefetchDistance);
  orders.prefetch_order(near_slot, OrderId{next_order_ids_[near_slot]}, LookupStep::kOrderId);
  const std::uint64_t bits = random_.draw_bits();
  account_table_.prefetch_entry(bits);
  const AccountSlot new_slot = account_table_.select_index(account_bits_.exchange_value(bits));
  orders.prefetch_slot(new_slot);
  return account_slots_.exchange_value(new_slot);
}

std::size_t Workload::draw_day_order_index(const OrderView& orders) {
  const auto prefetch_order = [&](std::size_t distance, LookupStep step) {
    if (const std::size_t index = day_order_indexes_.peek_value(distance);
        index < day_orders_.size()) {
      orders.prefetch_order(day_orders_[index].account_slot, day_orders_[index].order_id, step);
    }
  };
  if (const std::size_t far_index = day_order_indexes_.peek_value(4 * kPrefetchDistance);
      far_index < day_orders_.size()) {
    orders.prefetch_slot(day_orders_[far_index].account_slot);
  }
  prefetch_order(3 * kPrefetchDistance, LookupStep::kAccount);
  prefetch_order(2 * kPrefetchDistance, LookupStep::kOrderId);
  prefetch_order(kPrefetchDistance, LookupStep::kOrder);
  const std::uint32_t new_index = random_.draw_index(max_day_order_count_);
  prefetch_line(day_orders_.data() + new_index);
  // Rejection sampling: the queued index was drawn before the size was known.
  const std::size_t index = day_order_indexes_.exchange_value(new_index);
  return index < day_orders_.size() ? index : random_.draw_index(day_orders_.size());
}

ScheduledRequest Workload::draw_new_order(TimeInForce time_in_force, const OrderView& orders) {
  const AccountSlot slot = draw_account_slot(orders);
  const DayOrder order{
      .account_slot = slot,
      .order_id = allocate_order_id(slot),
      .book_index = static_cast<std::uint16_t>(book_table_.draw_index(random_)),
      .side = random_.draw_index(2) == 0 ? Side::kBuy : Side::kSell,
      .quantity = static_cast<std::uint8_t>(1 + random_.draw_index(kMaxWorkloadQuantity))};
  if (time_in_force == TimeInForce::kDay) {
    day_orders_.push_back(order);
  }
  const Book& book = books_[order.book_index];
  return {.symbol = book.symbol,
          .account_slot = slot,
          .order_id = order.order_id,
          .price = draw_price(book, order.side, time_in_force),
          .quantity = order.quantity,
          .side = order.side,
          .time_in_force = time_in_force};
}

ScheduledRequest Workload::draw_replace(DayOrder order) {
  order.original_order_id = std::exchange(order.order_id, allocate_order_id(order.account_slot));
  day_orders_.push_back(order);
  return {.account_slot = order.account_slot,
          .order_id = order.order_id,
          .original_order_id = order.original_order_id,
          .price = draw_price(books_[order.book_index], order.side, TimeInForce::kDay),
          .quantity = order.quantity,
          .action = Action::kReplace};
}

Price Workload::draw_price(const Book& book, Side side, TimeInForce time_in_force) {
  // An IOC order is priced at the last level of the opposite side.
  const bool is_day_order = time_in_force == TimeInForce::kDay;
  const std::uint32_t level =
      book.level_count - (is_day_order ? random_.draw_index(book.level_count) : 0);
  const std::uint32_t offset = level * book.tick_size;
  return Price{is_buy(side) == is_day_order ? book.middle_price - offset
                                            : book.middle_price + offset};
}

std::optional<Workload::DayOrder> Workload::remove_day_order(const OrderView& orders) {
  DayOrder order = std::exchange(day_orders_[draw_day_order_index(orders)], day_orders_.back());
  day_orders_.pop_back();
  if (!orders.is_order_closed(order.account_slot, order.order_id)) {
    return order;
  }
  // A rejected replace leaves its original order open.
  order.order_id = std::exchange(order.original_order_id, OrderId{});
  if (order.order_id != OrderId{} && !orders.is_order_closed(order.account_slot, order.order_id)) {
    return order;
  }
  return std::nullopt;
}

}  // namespace kestrel::bench
