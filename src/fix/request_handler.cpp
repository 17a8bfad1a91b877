#include "fix/request_handler.h"

#include <utility>

namespace kestrel::fix {
namespace {

constexpr std::size_t kMaxGatewayOutputSize = 4 << 20;
constexpr std::size_t kMaxEventCount = 1 << 18;
constexpr const char* kStaleText =
    "stale_order: the request may have been first sent before this trading day began";
constexpr const char* kConnectionClosedText =
    "connection_closed: the request was still waiting when its connection ended";
constexpr const char* kDuplicateText = "ClOrdID (11) is already used";
constexpr const char* kPossibleDuplicate =
    "possible_duplicate: the account may have orders that this adapter has not stored";

bool has_symbol_and_side(const Message& request, const Order& order) {
  return request.at(Tag::kSymbol) == order.symbol &&
         request.at(Tag::kSide) == format_side(order.side);
}

auto make_rejection(CancelRejectCode code, std::string text) {
  return tl::unexpected{CancelRejection{code, std::move(text)}};
}

OrderRejection convert_submit_error(SubmitError error) {
  return convert_reject_reason(error == SubmitError::kInvalidOrderId ? RejectReason::kInvalidOrderId
                                                                     : RejectReason::kUnavailable);
}

ClientOrderId get_ouch_client_order_id(const Order& order) {
  return pad_text<ClientOrderId>(order.get_request_client_order_id())
      .value_or(ouch::kBlankClientOrderId);
}

bool has_order_id(const Message& request, const Order& order) {
  return get_field(request, Tag::kOrderId, order.fix_order_id) == order.fix_order_id;
}

tl::expected<void, CancelRejection> check_amendment(const Message& request,
                                                    const std::optional<Order>& order) {
  using enum CancelRejectCode;
  if (!order) {
    return make_rejection(kUnknownOrder, "OrigClOrdID (41) is unknown");
  }
  if (!has_order_id(request, *order)) {
    return make_rejection(kUnknownOrder,
                          fmt::format("the order has OrderID (37) {}", order->fix_order_id));
  }
  if (!order->is_open()) {
    return make_rejection(kTooLate, "the order is closed");
  }
  if (order->has_pending_cancel() || order->has_pending_replace() || order->is_mass_canceled) {
    return make_rejection(kAlreadyPending, "a cancel or replace is pending");
  }
  if (request.at(Tag::kOrigClOrdId) != order->terms.client_order_id) {
    return make_rejection(kOther, fmt::format("OrigClOrdID (41) is not the current ClOrdID '{}'",
                                              order->terms.client_order_id));
  }
  if (!has_symbol_and_side(request, *order)) {
    return make_rejection(kOther, fmt::format("the order has Symbol (55) {} and Side (54) {}",
                                              order->symbol, format_side(order->side)));
  }
  return {};
}

}  // namespace

void RequestHandler::on_request(const Message& request, WallTime arrival_time) {
  arrival_time_ = arrival_time;
  request_day_ = day_confirmer_.find_request_day(request, arrival_time);
  if (client_.is_account_ready(0)) {
    store_.skip_used_order_ids(client_.get_next_order_id(0));
  }
  const std::string& type = request.at(Tag::kMsgType);
  const std::optional<StoredRequest> earlier = store_.find_request(request.at(Tag::kClOrdId));
  const std::optional<Order> order = earlier ? earlier->order : std::nullopt;
  const bool is_repeated = earlier && get_field(request, Tag::kPossResend) == "Y";
  const bool is_rejected_order =
      earlier && earlier->rejection && type == message_type::kNewOrderSingle;
  const bool is_duplicate = is_repeated || (earlier && earlier->is_in_scope);
  if (!tracker_.has_reconciled() && (is_duplicate || type == message_type::kOrderStatusRequest)) {
    tracker_.send_answer(make_unavailable_reject(request));  // The stored day may have ended.
  } else if (type == message_type::kOrderStatusRequest) {
    // The client may be asking about a lost order of today that reuses the ClOrdID.
    const bool is_other_order =
        earlier && !earlier->is_in_scope && (!order || !has_symbol_and_side(request, *order));
    answer_status_request(request, earlier && !is_other_order ? *earlier : StoredRequest{});
  } else if (is_repeated && is_rejected_order &&
             earlier->rejection->code == OrderRejectCode::kDuplicateOrder) {
    // An Order Status of Rejected would deny the original order, which may be live.
    tracker_.send_answer(make_order_reject(request, *earlier->rejection));
  } else if (is_repeated &&
             (is_rejected_order || (order && type != message_type::kOrderMassCancelRequest))) {
    answer_status_request(request, *earlier);
  } else if (is_duplicate) {
    answer_duplicate(request, order);
  } else if (type == message_type::kNewOrderSingle) {
    enter_order(request);
  } else if (type == message_type::kOrderMassCancelRequest) {
    start_mass_cancel(request);
  } else {
    amend_order(request);
  }
}

void RequestHandler::process_deferred_requests() {
  while (may_have_deferred_requests_ && tracker_.has_reconciled() && !tracker_.has_mass_cancel()) {
    std::optional<DeferredRequest> request = store_.pop_deferred_request();
    may_have_deferred_requests_ = request.has_value();
    if (request) {
      request->fields.erase(Tag::kMsgSeqNum);  // A reset may have followed it.
      on_request(request->fields, request->arrival_time);
    }
  }
}

void RequestHandler::answer_status_request(const Message& request,
                                           const StoredRequest& stored_request) {
  const std::optional<Order>& order = stored_request.order;
  if (order && order->is_open() && !tracker_.is_current()) {
    tracker_.send_answer(make_unavailable_reject(request));
    return;
  }
  Message report;
  if (order && has_order_id(request, *order)) {
    report = make_execution_report(*order, ExecType::kOrderStatus);
  } else {
    report = make_order_reject(request, stored_request.rejection.value_or(OrderRejection{
                                            OrderRejectCode::kUnknownOrder,
                                            "no order has this ClOrdID (11) and OrderID (37)"}));
    report[Tag::kExecType] = format_enum(ExecType::kOrderStatus);
  }
  if (order && !stored_request.is_in_scope) {
    report.emplace(Tag::kText, "previous_day: the ClOrdID has not been used on this trading day");
  }
  copy_fields(request, {Tag::kOrdStatusReqId}, report);
  tracker_.send_answer(std::move(report));
}

void RequestHandler::answer_duplicate(const Message& request, const std::optional<Order>& order) {
  const std::string& type = request.at(Tag::kMsgType);
  if (type == message_type::kNewOrderSingle) {
    const OrderRejection rejection{OrderRejectCode::kDuplicateOrder, kDuplicateText};
    Message report =
        order ? make_order_reject(*order, rejection) : make_order_reject(request, rejection);
    report[Tag::kClOrdId] = request.at(Tag::kClOrdId);
    tracker_.send_answer(std::move(report));
  } else if (type == message_type::kOrderMassCancelRequest) {
    tracker_.send_answer(
        make_mass_cancel_reject(request, {MassCancelRejectCode::kOther, kDuplicateText}));
  } else {
    tracker_.send_answer(make_cancel_reject(request, select_echoed_fields(request),
                                            find_original_order(request),
                                            {CancelRejectCode::kDuplicateClOrdId, kDuplicateText}));
  }
}

tl::expected<void, OrderRejection> RequestHandler::check_availability() const {
  if (is_connection_closed_) {
    return tl::unexpected{OrderRejection{OrderRejectCode::kOther, kConnectionClosedText}};
  }
  if (!tracker_.is_current()) {
    return tl::unexpected{convert_reject_reason(RejectReason::kUnavailable)};
  }
  return {};
}

bool RequestHandler::may_be_duplicate(const Message& request) const {
  return (store_.has_unknown_orders() || !tracker_.has_reconciled()) && is_resend(request);
}

tl::expected<ouch::EnterOrder, OrderRejection> RequestHandler::check_order(const Message& request) {
  if (!request_day_) {
    return tl::unexpected{OrderRejection{OrderRejectCode::kStaleOrder, kStaleText}};
  }
  if (client_.get_output_size() >= kMaxGatewayOutputSize ||
      tracker_.get_event_count() >= kMaxEventCount) {
    return tl::unexpected{convert_reject_reason(RejectReason::kOverloaded)};
  }
  return parse_order(request, expected_values_).map([&](ouch::EnterOrder entry) {
    entry.order_id = store_.get_next_order_id();
    return entry;
  });
}

OrderTerms RequestHandler::make_request_terms(const Message& request,
                                              const ouch::EnterOrder& entry) const {
  OrderTerms terms = make_terms(entry, request.at(Tag::kClOrdId));
  terms.time_in_force = OrderDuration{get_field(request, Tag::kTimeInForce, "0").front()};
  terms.echoed_fields.merge(select_echoed_fields(request));
  if (entry.minimum_quantity != 0) {
    copy_fields(request, {Tag::kMinQty}, terms.echoed_fields);
  }
  terms.request_time = now_;
  return terms;
}

std::optional<Order> RequestHandler::find_original_order(const Message& request) {
  return store_.find_request(request.at(Tag::kOrigClOrdId)).value_or(StoredRequest{}).order;
}

tl::expected<ouch::EnterOrder, OrderRejection> RequestHandler::check_new_order(
    const Message& request) {
  if (may_be_duplicate(request)) {  // Even if it seems stale: the day's start time is only a bound.
    return tl::unexpected{OrderRejection{OrderRejectCode::kDuplicateOrder, kPossibleDuplicate}};
  }
  return check_order(request);
}

void RequestHandler::enter_order(const Message& request) {
  const auto result = check_new_order(request).and_then(
      [&](const ouch::EnterOrder& entry) { return submit_order(request, entry); });
  if (!result) {
    // A possible duplicate may be live today, and its times may be truncated to whole seconds.
    const WallTime start_time = tracker_.get_observed_day_start_time();
    const bool is_of_earlier_day = result.error().code == OrderRejectCode::kStaleOrder ||
                                   is_resend_from_before(request, now_ + 1s, start_time);
    store_.save_rejection(request.at(Tag::kClOrdId), result.error(), is_of_earlier_day);
    tracker_.send_answer(make_order_reject(request, result.error()));
  }
}

tl::expected<void, OrderRejection> RequestHandler::submit_order(const Message& request,
                                                                ouch::EnterOrder entry) {
  KESTREL_RETURN_IF_ERROR(check_availability());
  const Order order = store_.create_order(entry, make_request_terms(request, entry));
  entry.client_order_id = get_ouch_client_order_id(order);
  entry.expected_day = request_day_.value();  // A close or an open may be in transit.
  client_.label_request({.order_id = entry.order_id, .text = order.terms.client_order_id});
  KESTREL_RETURN_IF_ERROR(client_.enter_order(entry).map_error(convert_submit_error));
  store_.advance_order_id();
  store_.save_order(order);
  store_.save_request(order.terms.client_order_id, order.key);
  return {};
}

void RequestHandler::amend_order(const Message& request) {
  std::optional<Order> order = find_original_order(request);
  AmendResult result = check_amendment(request, order);
  const bool is_cancel = request.at(Tag::kMsgType) == message_type::kOrderCancelRequest;
  if (result && !is_cancel) {
    result = replace_order(request, *order);
  } else if (result && get_field(request, Tag::kPossResend) == "Y" &&
             day_confirmer_.is_stale_resend(request, arrival_time_)) {
    // Today's order may reuse the OrigClOrdID. Any other cancel precedes that order in sequence.
    result = make_rejection(CancelRejectCode::kOther, kStaleText);
  } else if (result) {
    order->cancel_client_order_id = request.at(Tag::kClOrdId);
  }
  if (!result) {
    if (!is_cancel && order && order->is_open() && request_day_) {
      store_.save_request(request.at(Tag::kClOrdId), order->key);
    }
    tracker_.send_answer(
        make_cancel_reject(request, select_echoed_fields(request), order, result.error()));
    return;
  }
  store_.save_request(request.at(Tag::kClOrdId), order->key);
  tracker_.update_order(*order);
}

RequestHandler::AmendResult RequestHandler::replace_order(const Message& request, Order& order) {
  const auto entry = check_order(request);
  if (!entry) {
    return make_rejection(CancelRejectCode::kOther, entry.error().text);
  }
  if (request.contains(Tag::kOrderCapacity) && order.capacity != 0 &&
      entry->capacity != order.capacity) {
    return make_rejection(CancelRejectCode::kOther,
                          fmt::format("the order has OrderCapacity (528) {}", order.capacity));
  }
  OrderTerms terms = make_request_terms(request, *entry);
  if ((terms.is_auction_only() || order.terms.is_auction_only()) &&
      terms.time_in_force != order.terms.time_in_force) {
    return make_rejection(CancelRejectCode::kOther,
                          "TimeInForce (59) cannot change to or from 2 or 7");
  }
  const bool is_reduction = terms.price == order.terms.price &&
                            terms.time_in_force == order.terms.time_in_force &&
                            terms.is_post_only() == order.terms.is_post_only() &&
                            entry->minimum_quantity == 0 && terms.quantity <= order.terms.quantity;
  // Without availability, a replace is stored only if it reduces the order.
  if (const auto availability = check_availability();
      !availability &&
      (!is_reduction || terms.quantity >= order.executed_quantity + order.open_quantity)) {
    return make_rejection(CancelRejectCode::kOther, availability.error().text);
  }
  if (!is_reduction) {
    client_.label_request({.order_id = entry->order_id, .text = terms.client_order_id});
  }
  if (is_reduction) {
    terms.order_id = order.terms.order_id;  // See Order::has_pending_reduction.
  } else if (const auto result =
                 client_.replace_order({.original_order_id = order.terms.order_id,
                                        .order_id = entry->order_id,
                                        .quantity = entry->quantity,
                                        .price = entry->price,
                                        .time_in_force = entry->time_in_force,
                                        .client_order_id = get_ouch_client_order_id(order),
                                        .post_only = entry->post_only,
                                        .minimum_quantity = entry->minimum_quantity});
             result || result.error() == SubmitError::kUnknownOrder) {
    // If the order has closed, the queued report of that will reject the replace.
    store_.advance_order_id();
  } else {
    return make_rejection(CancelRejectCode::kOther, convert_submit_error(result.error()).text);
  }
  order.new_terms = std::move(terms);
  return {};
}

void RequestHandler::start_mass_cancel(const Message& request) {
  if (const auto result = check_mass_cancel(request, expected_values_); !result) {
    tracker_.send_answer(make_mass_cancel_reject(request, result.error()));
    return;
  }
  // Only a recovery shows whether it is a duplicate, and no client would see a reject and retry.
  if (is_connection_closed_ && !tracker_.has_reconciled() && is_resend(request)) {
    store_.push_deferred_request({request, arrival_time_});
    return;
  }
  if (!request_day_ || may_be_duplicate(request)) {  // It would cancel later orders.
    tracker_.send_answer(make_mass_cancel_reject(
        request, {MassCancelRejectCode::kOther,
                  may_be_duplicate(request) ? kPossibleDuplicate : kStaleText}));
    return;
  }
  store_.save_request(request.at(Tag::kClOrdId), 0);
  store_.get_mass_cancel() = {make_mass_cancel_report(request, store_.allocate_identifier())};
  submit_mass_cancel(store_.get_mass_cancel().report);
}

/// Clears the book at once, whatever its size. It may be lost or refused: the tracker's single
/// cancels, which follow in slices, are the ones that survive a failure.
void RequestHandler::submit_mass_cancel(const Message& filter) {
  const Symbol symbol = pad_text<Symbol>(get_field(filter, Tag::kSymbol)).value();
  const auto submit_request = [&](std::optional<Side> side) {
    // During a recovery, the library uses no id and cancels each order as it is restated.
    const auto order_id = client_.cancel_orders(
        {.order_id = store_.get_next_order_id(), .symbol = symbol, .side_filter = side});
    if (order_id.value_or(OrderId{}) != OrderId{}) {
      store_.advance_order_id();
    }
  };
  if (!filter.contains(Tag::kSide)) {
    submit_request(std::nullopt);
    return;
  }
  for (const Side side : {Side::kBuy, Side::kSell, Side::kSellShort, Side::kSellShortExempt}) {
    if (matches_side_filter(side, filter)) {
      submit_request(side);
    }
  }
}

}  // namespace kestrel::fix
