#pragma once

#include "simulation/ground_truth.h"
#include "simulation/trading_client.h"

namespace kestrel::simulation {

/// Makes one client send random requests until `end_time`. Many of them are at, or one unit past,
/// what the account can afford.
class OrderGenerator {
 public:
  OrderGenerator(GroundTruth& truth, TradingClient& client, Duration end_time);
  OrderGenerator(const OrderGenerator&) = delete;
  OrderGenerator& operator=(const OrderGenerator&) = delete;

 private:
  void schedule_burst();
  void send_request();
  void enter_order(std::uint8_t account_index);
  void replace_order(std::uint8_t account_index, OrderId order_id);
  void reduce_order(std::uint8_t account_index, OrderId order_id);
  void cancel_orders(std::uint8_t account_index);
  Quantity draw_quantity(std::uint8_t account_index, std::int64_t price);
  TimeInForce draw_time_in_force();
  /// Sometimes makes `request` post-only or a market order, or gives it a minimum quantity.
  template <typename Request>
  Request add_conditions(Request request);

  GroundTruth& truth_;
  Random& random_;
  TradingClient& client_;
  Duration end_time_;
  double aggressive_probability_;
  double cancel_probability_;
  double replace_probability_;
  double query_probability_;
  double condition_probability_;
};

}  // namespace kestrel::simulation
