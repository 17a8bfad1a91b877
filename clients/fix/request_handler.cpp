#include "fix/request_handler.h"

namespace kestrel::fix {
namespace {

using AmendResult = tl::expected<void, CancelRejection>;

constexpr const char* kPossibleDuplicate =
    "possible_duplicate: the account has orders that this adapter has not stored";

bool is_resend(const Message& request) {
  return get_field(request, Tag::kPossDupFlag) == "Y" ||
         get_field(request, Tag::kPossResend) == "Y";
}

auto make_rejection(CancelRejectCode code, std::string text) {
  return tl::unexpected{CancelRejection{code, std::move(text)}};
}

OrderRejection convert_submit_error(SubmitError error) {
  switch (error) {
    case SubmitError::kBackPressure:
      return convert_reject_reason(RejectReason::kOverloaded);
    case SubmitError::kInvalidOrderId:
      return convert_reject_reason(RejectReason::kInvalidOrderId);
    default:
      return convert_reject_reason(RejectReason::kUnavailable);
  }
}

AmendResult check_amendment(const Message& request, const std::optional<Order>& order) {
  using enum CancelRejectCode;
  if (!order) {
    return make_rejection(kUnknownOrder, "OrigClOrdID (41) is unknown");
  }
  if (!order->is_open()) {
    return make_rejection(kTooLate, "the order is closed");
  }
  if (order->has_pending_cancel() || order->has_pending_replace()) {
    return make_rejection(kAlreadyPending, "a cancel or replace is pending");
  }
  if (request.at(Tag::kOrigClOrdId) != order->terms.client_order_id) {
    return make_rejection(kOther, fmt::format("OrigClOrdID (41) is not the current ClOrdID '{}'",
                                              order->terms.client_order_id));
  }
  const std::string side = format_side(order->side);
  if (request.at(Tag::kSymbol) != order->symbol || request.at(Tag::kSide) != side) {
    return make_rejection(
        kOther, fmt::format("the order has Symbol (55) {} and Side (54) {}", order->symbol, side));
  }
  return {};
}

}  // namespace

void RequestHandler::on_request(const Message& request) {
  store_.skip_used_order_ids(client_.get_next_order_id(0));
  const std::string& type = request.at(Tag::kMsgType);
  const bool is_status_request = type == message_type::kOrderStatusRequest;
  const std::optional<Order> order = store_.find_order(request.at(Tag::kClOrdId));
  if (order && (is_status_request || get_field(request, Tag::kPossResend) == "Y")) {
    tracker_.send_message(make_execution_report(*order, ExecType::kOrderStatus));
  } else if (order) {
    answer_duplicate(request, *order);
  } else if (is_status_request) {
    tracker_.send_message(
        make_order_reject(request, {OrderRejectCode::kUnknownOrder, "ClOrdID (11) is unknown"}));
  } else if (type == message_type::kNewOrderSingle) {
    enter_order(request);
  } else {
    amend_order(request);
  }
}

void RequestHandler::answer_duplicate(const Message& request, const Order& order) {
  const std::string text = "ClOrdID (11) is already used";
  if (request.at(Tag::kMsgType) == message_type::kNewOrderSingle) {
    Message report = make_order_reject(order, {OrderRejectCode::kDuplicateOrder, text});
    report[Tag::kClOrdId] = request.at(Tag::kClOrdId);
    tracker_.send_message(std::move(report));
  } else {
    const std::optional<Order> original = store_.find_order(request.at(Tag::kOrigClOrdId));
    tracker_.send_message(
        make_cancel_reject(request, original, {CancelRejectCode::kDuplicateClOrdId, text}));
  }
}

void RequestHandler::enter_order(const Message& request) {
  if (store_.has_unknown_orders() && is_resend(request)) {
    tracker_.send_message(
        make_order_reject(request, {OrderRejectCode::kDuplicateOrder, kPossibleDuplicate}));
    return;
  }
  auto entry = parse_order(request, store_.get_username());
  if (!entry) {
    tracker_.send_message(make_order_reject(request, entry.error()));
    return;
  }
  entry->order_id = store_.allocate_order_id();
  if (const auto result = client_.enter_order(*entry); !result) {
    tracker_.send_message(make_order_reject(request, convert_submit_error(result.error())));
    return;
  }
  const Order order = make_order(*entry, request.at(Tag::kClOrdId));
  store_.save_order(order);
  store_.save_request(order, order.terms.client_order_id, order.chain_id);
}

void RequestHandler::amend_order(const Message& request) {
  const bool is_cancel = request.at(Tag::kMsgType) == message_type::kOrderCancelRequest;
  std::optional<Order> order = store_.find_order(request.at(Tag::kOrigClOrdId));
  const AmendResult result = check_amendment(request, order).and_then([&] {
    return is_cancel ? cancel_order(request, *order) : replace_order(request, *order);
  });
  if (!result) {
    tracker_.send_message(make_cancel_reject(request, order, result.error()));
    return;
  }
  store_.save_order(*order);
  store_.save_request(*order, request.at(Tag::kClOrdId), order->new_terms.order_id);
}

AmendResult RequestHandler::cancel_order(const Message& request, Order& order) {
  const auto result = client_.cancel_order({.order_id = order.terms.order_id});
  if (!result && result.error() != SubmitError::kNotReady) {  // See resend_cancels.
    return make_rejection(CancelRejectCode::kOther, convert_submit_error(result.error()).text);
  }
  order.cancel_client_order_id = request.at(Tag::kClOrdId);
  return {};
}

AmendResult RequestHandler::replace_order(const Message& request, Order& order) {
  auto entry = parse_order(request, store_.get_username());
  if (!entry) {
    return make_rejection(CancelRejectCode::kOther, entry.error().text);
  }
  entry->order_id = store_.allocate_order_id();
  const auto result = client_.replace_order(
      {order.terms.order_id, entry->order_id, entry->quantity, entry->price, entry->time_in_force});
  if (!result) {
    return make_rejection(CancelRejectCode::kOther, convert_submit_error(result.error()).text);
  }
  order.new_terms = make_terms(*entry, request.at(Tag::kClOrdId));
  return {};
}

bool RequestHandler::resend_cancels() {
  return std::ranges::all_of(store_.load_open_orders(), [&](const Order& order) {
    return !order.has_pending_cancel() || client_.cancel_order({.order_id = order.terms.order_id});
  });
}

}  // namespace kestrel::fix
