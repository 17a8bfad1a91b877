#include "checker/account_checker.h"

// How an AccountChecker records what clients send.

namespace kestrel::history {
namespace {

Order make_order(const auto& request) {
  return {.id = request.order_id,
          .quantity = request.quantity,
          .price = convert_price(request.price),
          .is_immediate = is_immediate_order(request),
          .is_post_only = request.post_only == ouch::kPostOnly};
}

bool is_resend(const Order& first, const Order& second) {
  return first.session_index == second.session_index && first.original_id == second.original_id &&
         first.quantity == second.quantity && first.price == second.price;
}

}  // namespace

void AccountChecker::on_request(std::uint32_t session_index, const ouch::EnterOrder& request) {
  Order order = make_order(request);
  order.side = request.side;
  state_.add_order_terms(request);
  add_request(session_index, order);
}

void AccountChecker::on_request(std::uint32_t session_index, const ouch::ReplaceOrder& request) {
  Order order = make_order(request);
  order.original_id = request.original_order_id;
  if (Order* original = state_.orders.find_order(order.original_id)) {
    original->has_replace_request = true;
    order.side = original->side;
    order.is_ambiguous = original->is_ambiguous && original->state == OrderState::kUnanswered;
  } else if (session_index != view_session_index_) {
    on_mass_cancel();  // The original may yet be restated.
    order.is_ambiguous = true;
  }
  add_request(session_index, order);
}

void AccountChecker::on_request(std::uint32_t session_index, const ouch::CancelOrder& request) {
  Order* order = state_.orders.find_order(request.order_id);
  if (order != nullptr && request.quantity < order->cancel_quantity) {
    order->cancel_quantity = request.quantity;
    // The cancel of a displaced session may be rejected by epoch, and is then never credited.
    order->cancel_request_index =
        session_index == view_session_index_ ? ++state_.request_count : UINT32_MAX;
  } else if (order == nullptr && session_index != view_session_index_) {
    on_mass_cancel();  // The order may yet be restated.
  }
}

void AccountChecker::on_resent_replace(std::uint32_t session_index,
                                       const ouch::ReplaceOrder& request) {
  Order order = make_order(request);
  order.original_id = request.original_order_id;
  order.session_index = session_index;
  Order* earlier = state_.orders.find_order(order.id);
  if (earlier != nullptr && is_resend(*earlier, order)) {
    earlier->is_resent = true;
  }
}

void AccountChecker::on_mass_cancel(const ouch::MassCancel& request) {
  state_.mass_cancel_request_index = ++state_.request_count;
  restatement_check_.on_mass_cancel(request, state_.request_count);
}

void AccountChecker::add_request(std::uint32_t session_index, Order& order) {
  if (order.id <= state_.highest_accepted_id) {
    return;  // Every gateway must take it for a resend.
  }
  order.request_index = ++state_.request_count;
  order.session_index = session_index;
  order.send_sequence = state_.shard.stream_sequence;
  order.minimum_epoch = state_.spent_epoch;
  order.id_series = state_.get_id_series(view_epoch_);
  if (state_.orders.is_full()) {
    state_.orders.compact_orders(state_.shard.has_engine_logs());
  }
  Order* earlier = state_.orders.find_order(order.id);
  if (earlier == nullptr) {
    state_.orders.insert_order(order);
  } else if (earlier->state == OrderState::kClosed) {
    order.is_ambiguous |= abandoned_order_ids_.erase(order.id) > 0;
    *earlier = order;
  } else if (is_resend(*earlier, order)) {
    earlier->is_resent = true;
  } else {
    if (session_index == view_session_index_ && earlier->session_index != session_index) {
      earlier->request_index = order.request_index;  // Only this session's answers are applied.
    }
    earlier->is_ambiguous = true;
    earlier->session_index = session_index;
  }
}

}  // namespace kestrel::history
