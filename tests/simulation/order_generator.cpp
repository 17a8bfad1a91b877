#include "simulation/order_generator.h"

#include <algorithm>

namespace kestrel::simulation {

OrderGenerator::OrderGenerator(GroundTruth& truth, TradingClient& client, Duration end_time)
    : truth_{truth},
      random_{truth.environment.random},
      client_{client},
      end_time_{end_time},
      aggressive_probability_{random_.draw_value({0.03, 0.2, 0.5})},
      cancel_probability_{random_.draw_value({0.1, 0.35})},
      replace_probability_{random_.draw_value({0.0, 0.15, 0.4})},
      query_probability_{random_.draw_value({0.002, 0.15})},
      condition_probability_{random_.draw_value({0.0, 0.0, 0.15})} {
  schedule_burst();
}

void OrderGenerator::schedule_burst() {
  Scheduler& scheduler = truth_.environment.scheduler;
  const Duration delay = random_.draw_duration(2 * truth_.environment.scenario.request_interval);
  if (scheduler.get_time() + delay >= end_time_) {
    return;
  }
  scheduler.schedule_task(delay, [this] {
    const int request_count = random_.draw_chance(0.01) ? 60 : random_.draw_value({1, 1, 2, 5});
    for (int index = 0; index < request_count && !client_.get_poller().is_paused(); ++index) {
      send_request();
    }
    schedule_burst();
  });
}

void OrderGenerator::send_request() {
  const std::uint8_t account_index = random_.draw_below(client_.get_views().size());
  const auto& orders = client_.get_views()[account_index].get_orders();
  const OrderId order_id = orders.empty() ? OrderId{} : random_.draw_element(orders).first;
  const bool has_order =
      !orders.empty() && orders.at(order_id).client_order_id != ouch::kBlankClientOrderId;
  if (random_.draw_chance(query_probability_)) {
    client_.query_balance(account_index);
  } else if (random_.draw_chance(0.015)) {
    cancel_orders(account_index);
  } else if (has_order && random_.draw_chance(cancel_probability_)) {
    reduce_order(account_index, order_id);
  } else if (has_order && random_.draw_chance(replace_probability_)) {
    replace_order(account_index, order_id);
  } else {
    enter_order(account_index);
  }
}

template <typename Request>
Request OrderGenerator::add_conditions(Request request) {
  if constexpr (requires { request.cross; }) {
    if (truth_.environment.scenario.has_auctions && random_.draw_chance(0.1)) {
      request.cross = random_.draw_value({'O', 'C', 'H'});
    }
  }
  if (condition_probability_ == 0) {
    return request;
  }
  if (random_.draw_chance(condition_probability_)) {
    request.post_only = ouch::kPostOnly;
  }
  if (random_.draw_chance(condition_probability_)) {
    request.price = random_.draw_value({ouch::kMarketPrice, ouch::kCrossMarketPrice});
  }
  if (random_.draw_chance(condition_probability_)) {
    request.time_in_force = TimeInForce::kImmediateOrCancel;
    request.minimum_quantity = random_.draw_value({request.quantity, request.quantity / 2, 2U});
  }
  return request;
}

void OrderGenerator::enter_order(std::uint8_t account_index) {
  const Side side = random_.draw_value({Side::kBuy, Side::kBuy, Side::kSell, Side::kSellShort});
  const bool is_above_mid = (side == Side::kBuy) == random_.draw_chance(aggressive_probability_);
  const std::uint32_t distance = kTickSize * random_.draw_between(1, 5);
  const std::uint32_t price = is_above_mid ? kMidPrice + distance : kMidPrice - distance;
  client_.enter_order(
      add_conditions<ouch::EnterOrder>({.side = side,
                                        .quantity = draw_quantity(account_index, price),
                                        .symbol = random_.draw_element(truth_.instruments).symbol,
                                        .price = random_.draw_chance(0.005) ? price + 1 : price,
                                        .time_in_force = draw_time_in_force(),
                                        .account_index = account_index}));
}

void OrderGenerator::replace_order(std::uint8_t account_index, OrderId order_id) {
  const std::uint32_t price = kMidPrice - 4 * kTickSize + kTickSize * random_.draw_between(0, 8);
  client_.replace_order(
      add_conditions<ouch::ReplaceOrder>({.original_order_id = order_id,
                                          .quantity = draw_quantity(account_index, price),
                                          .price = price,
                                          .time_in_force = draw_time_in_force(),
                                          .account_index = account_index}));
}

void OrderGenerator::reduce_order(std::uint8_t account_index, OrderId order_id) {
  const Quantity quantity = random_.draw_value({0U, 0U, 0U, 1U, 4U});
  if (random_.draw_chance(0.2)) {
    const Side side = random_.draw_value({Side::kBuy, Side::kSell, Side::kSellShort});
    client_.modify_order({order_id, side, quantity, account_index});
  } else {
    client_.cancel_order({order_id, quantity, account_index});
  }
}

void OrderGenerator::cancel_orders(std::uint8_t account_index) {
  ouch::MassCancel request{.account_index = account_index};
  if (random_.draw_chance(0.3)) {
    request.symbol = random_.draw_element(truth_.instruments).symbol;
  }
  if (random_.draw_chance(0.3)) {
    request.side_filter = random_.draw_value({Side::kBuy, Side::kSell});
  }
  client_.cancel_orders(request);
}

Quantity OrderGenerator::draw_quantity(std::uint8_t account_index, std::int64_t price) {
  if (random_.draw_chance(0.005)) {
    return random_.draw_value({0U, kMaxQuantity, kMaxQuantity + 1});
  }
  if (random_.draw_chance(0.1)) {
    const std::int64_t available =
        client_.get_views()[account_index].get_true_account().get_available();
    return std::clamp<std::int64_t>(available / price + random_.draw_between(0, 1), 1,
                                    kMaxQuantity);
  }
  return random_.draw_between(1, random_.draw_value({2U, kMaxOrderQuantity}));
}

TimeInForce OrderGenerator::draw_time_in_force() {
  return random_.draw_chance(0.15) ? TimeInForce::kImmediateOrCancel : TimeInForce::kDay;
}

}  // namespace kestrel::simulation
