#include "gateway/order_reporter.h"

#include <boost/container/static_vector.hpp>
#include <utility>

#include "gateway/session.h"

namespace kestrel::gateway {

template <typename Report>
Report OrderReporter::make_order_report(const Order& order, std::uint64_t order_reference) const {
  return {.timestamp = timestamp_,
          .order_id = order.id,
          .side = order.side,
          .quantity = order.open_quantity,
          .symbol = reference_data_.find_instrument(order.instrument_id)->symbol,
          .price = to_underlying(order.price),
          .time_in_force = order.time_in_force,
          .display = order.attributes.display,
          .order_reference = order_reference,
          .capacity = order.attributes.capacity,
          .state = order.open_quantity > 0 ? ouch::OrderState::kLive : ouch::OrderState::kDead,
          .client_order_id = order.attributes.client_order_id};
}

void OrderReporter::prefetch_responses(Bytes messages) const {
  boost::container::static_vector<std::pair<const Account*, OrderId>, kPrefetchBatchSize> orders;
  for (std::size_t count = 0; count < kPrefetchBatchSize; ++count) {
    const auto response = consume_value<OrderResponse>(messages);
    if (!response || response->type != MessageType::kOrderResponse) {
      break;
    }
    if (const Account* const account = context_.accounts.find_current(response->account_id)) {
      account->prefetch_fields();
      orders.emplace_back(account, response->order_id);
    }
  }
  for (const auto& [account, order_id] : orders) {
    account->orders.prefetch(order_id);
  }
}

void OrderReporter::on_response(Account& account, EngineId engine_id,
                                const OrderResponse& response) {
  // A release under an earlier epoch is already part of the current epoch's fence reply.
  if (response.epoch == account.epoch) [[likely]] {
    account.exposure.release(response.released);
  }
  if (Order* const order = account.orders.find(response.order_id)) {
    update_order(account, *order, response);
    if (order->open_quantity == 0) {
      account.orders.erase(response.order_id);
    }
    if (response.outcome == Outcome::kReplaced) {
      account.orders.erase(response.original_order_id);
    }
  }
  if (response.completed_request != MessageType{}) {
    complete_request(account, engine_id, response);
  }
}

void OrderReporter::on_open_order(Account& account, EngineId engine_id,
                                  const OpenOrder& open_order) {
  // After its first fence reply, an engine's responses have kept the order table current.
  if (account.session == nullptr || !account.unrestated_engines[to_underlying(engine_id)]) {
    return;
  }
  // The stream lags behind the engine, so the symbol is unknown. The client logs in again.
  if (reference_data_.find_instrument(open_order.instrument_id) == nullptr) {
    account.session->request_close(SessionState::kAborted);
    return;
  }
  const Order order{.id = open_order.order_id,
                    .instrument_id = open_order.instrument_id,
                    .engine_id = engine_id,
                    .side = open_order.side,
                    .price = open_order.price,
                    .open_quantity = open_order.open_quantity,
                    .executed_quantity = open_order.executed_quantity,
                    .attributes = open_order.attributes};
  account.orders.insert(order);
  auto report = make_order_report<ouch::Accepted>(order, open_order.order_reference);
  report.executed_quantity = order.executed_quantity;
  send_restated_report(account, report);
}

inline void OrderReporter::update_order(Account& account, Order& order,
                                        const OrderResponse& response) {
  switch (response.outcome) {
    case Outcome::kAccepted:
      latency_histogram_.record_value(to_wrapping_microseconds(context_.now.monotonic) -
                                      order.arrival_time_us);
      send_report(account, make_order_report<ouch::Accepted>(order, response.reference));
      break;
    case Outcome::kReplaced:
      on_replaced(account, order, response);
      break;
    case Outcome::kExecuted:
      order.open_quantity -= response.quantity;
      order.executed_quantity += response.quantity;
      send_report(account, ouch::Executed{.timestamp = timestamp_,
                                          .order_id = response.order_id,
                                          .quantity = response.quantity,
                                          .price = to_underlying(response.price),
                                          .liquidity = static_cast<Liquidity>(response.code),
                                          .match_number = MatchNumber{response.reference}});
      break;
    case Outcome::kCanceled:
      order.open_quantity -= response.quantity;
      send_report(account, ouch::Canceled{.timestamp = timestamp_,
                                          .order_id = response.order_id,
                                          .quantity = response.quantity,
                                          .reason = static_cast<CancelReason>(response.code)});
      break;
    case Outcome::kRejected:
    case Outcome::kIgnored:
      on_refused(account, order, response);
      break;
    case Outcome::kModified:
      order.open_quantity = response.quantity;
      order.side = static_cast<Side>(response.code);
      break;
  }
  if (response.completed_request == MessageType::kCancelRequest) {
    cancels_.on_cancel_answered(account, order);
  }
}

void OrderReporter::on_replaced(Account& account, Order& order, const OrderResponse& response) {
  order.executed_quantity += order.open_quantity - response.quantity;  // Raced the replace.
  order.open_quantity = response.quantity;
  auto report = make_order_report<ouch::Replaced>(order, response.reference);
  report.original_order_id = response.original_order_id;
  send_report(account, report);
}

void OrderReporter::on_refused(Account& account, Order& order, const OrderResponse& response) {
  const bool is_replace = response.completed_request == MessageType::kReplaceRequest;
  if (!is_replace && response.completed_request != MessageType::kEnterRequest) {
    return;  // A cancel that had no effect leaves its order as it is.
  }
  order.open_quantity = 0;
  if (response.outcome == Outcome::kRejected) {
    send_report(account, ouch::Rejected{.timestamp = timestamp_,
                                        .order_id = response.order_id,
                                        .reason = static_cast<RejectReason>(response.code),
                                        .client_order_id = order.attributes.client_order_id});
  } else if (is_replace && response.order_id == account.highest_order_id) {
    // OUCH leaves the new number free if the original order was gone.
    account.highest_order_id = OrderId{to_underlying(response.order_id) - 1};
  }
}

inline void OrderReporter::complete_request(Account& account, EngineId engine_id,
                                            const OrderResponse& response) {
  if (response.completed_request == MessageType::kFenceRequest) [[unlikely]] {
    return;
  }
  account.pending_requests.remove(engine_id);
  if (response.completed_request == MessageType::kMassCancelRequest) [[unlikely]] {
    cancels_.on_mass_cancel_answered(account, response.order_id,
                                     response.outcome == Outcome::kRejected);
  }
  if (account.has_held_requests || account.state == AccountState::kMoved) [[unlikely]] {
    context_.accounts.mark_changed(account);
  }
}

}  // namespace kestrel::gateway
