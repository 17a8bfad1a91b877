#pragma once

#include <map>
#include <vector>

#include "wire/numbered_login.h"
#include "wire/ouch.h"

namespace kestrel {

/// Returns the answer to a numbered login that takes account 0, which no other client has had.
inline ByteBuffer encode_login_answer() {
  ByteBuffer packets;
  soup::append_debug(packets, soup::encode_grant({.epoch = Epoch{1}}));
  soup::append_login_accepted(packets, {*pad_text<soup::SessionName>("S"), 1});
  return packets;
}

/// The gateway side of docs/protocol.md for one account on two engines, without I/O. Reports
/// accumulate in `session_packets`, whether or not a client is connected.
struct ExchangeModel {
  struct Order {
    Quantity open_quantity = 0;
    Quantity executed_quantity = 0;
  };

  void start_session() {
    session_packets.clear();
    fence_execution_count = executions.size();
    for (const auto& [order_id, order] : open_orders) {
      send_report(ouch::Accepted{.order_id = order_id,
                                 .quantity = order.open_quantity,
                                 .is_restated = true,
                                 .executed_quantity = order.executed_quantity});
    }
  }

  void execute_order(OrderId order_id, EngineId engine_id) {
    const MatchNumber match_number{get_engine_base(engine_id, 0) + executions.size()};
    executions.push_back({.order_id = order_id, .quantity = 1, .match_number = match_number});
    send_report(executions.back());
    Order& order = open_orders.at(order_id);
    ++order.executed_quantity;
    set_open_quantity(order_id, order.open_quantity - 1);
  }

  void on_request(const ouch::EnterOrder& request) {
    if (use_order_id(request.order_id)) {
      set_open_quantity(request.order_id, request.quantity);
      send_report(ouch::Accepted{.order_id = request.order_id, .quantity = request.quantity});
    }
  }

  void on_request(const ouch::ReplaceOrder& request) {
    if (!open_orders.contains(request.original_order_id) || !use_order_id(request.order_id)) {
      return;
    }
    const Order order = open_orders.extract(request.original_order_id).mapped();
    const Quantity quantity =
        request.quantity - std::min(request.quantity, order.executed_quantity);
    open_orders[request.order_id] = order;
    set_open_quantity(request.order_id, quantity);
    send_report(
        ouch::Replaced{.original_order_id = request.original_order_id,
                       .order_id = request.order_id,
                       .quantity = quantity,
                       .state = quantity > 0 ? ouch::OrderState::kLive : ouch::OrderState::kDead});
  }

  void on_request(const ouch::CancelOrder& request) {
    const auto entry = open_orders.find(request.order_id);
    if (entry != open_orders.end() && request.quantity < entry->second.open_quantity) {
      send_report(ouch::Canceled{.order_id = request.order_id,
                                 .quantity = entry->second.open_quantity - request.quantity});
      set_open_quantity(request.order_id, request.quantity);
    }
  }

  void on_request(const ouch::AccountQuery& query) {
    ouch::ExecutionCursor cursor{};
    for (ouch::Executed execution : std::span{executions}.first(fence_execution_count)) {
      const std::size_t engine_index = to_underlying(get_engine_id(execution.match_number));
      ++cursor[engine_index];
      if (query.execution_cursor &&
          cursor[engine_index] > (*query.execution_cursor)[engine_index]) {
        execution.is_restated = true;
        send_report(execution);
      }
    }
    send_report(ouch::AccountQueryResponse{
        .next_order_id = OrderId{to_underlying(highest_order_id) + 1}, .execution_cursor = cursor});
  }

  void on_request(const auto& /*request*/) { KESTREL_ASSERT(false, "request is not modelled"); }

  bool use_order_id(OrderId order_id) {
    return order_id >
           std::exchange(highest_order_id, OrderId{std::max(highest_order_id, order_id)});
  }

  void set_open_quantity(OrderId order_id, Quantity quantity) {
    open_orders[order_id].open_quantity = quantity;
    if (quantity == 0) {
      open_orders.erase(order_id);
    }
  }

  void send_report(const auto& report) {
    ouch::append_packet(session_packets.emplace_back(), report);
  }

  std::map<OrderId, Order> open_orders;
  std::vector<ouch::Executed> executions;
  std::vector<ByteBuffer> session_packets;
  std::size_t fence_execution_count = 0;
  OrderId highest_order_id{};
};

}  // namespace kestrel
