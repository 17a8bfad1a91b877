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

void RequestHandler::start_request(const Message& request, WallTime arrival_time) {
  arrival_time_ = arrival_time;
  request_day_ = day_confirmer_.find_request_day(request, arrival_time);
  accounts_.skip_used_order_ids();
  auto original = request.contains(Tag::kOrigClOrdId)
                      ? accounts_.find_request(request.at(Tag::kOrigClOrdId))
                      : std::nullopt;
  original_order_ = original ? std::move(original->order) : std::nullopt;
  account_ = original_order_ ? original->account
                             : accounts_.find_account(get_field(request, Tag::kAccount));
  if (account_ == nullptr) {
    account_ = &accounts_.get_first_account();
  }
}

tl::expected<void, OrderRejection> RequestHandler::check_selection(const Message& request) const {
  if (accounts_.get_size() > 1 && !request.contains(Tag::kAccount)) {
    return tl::unexpected{OrderRejection{
        OrderRejectCode::kUnknownAccount,
        fmt::format("Account (1) is required: the login has {} accounts", accounts_.get_size())}};
  }
  if (accounts_.get_size() > 1 && request.at(Tag::kAccount) != format_enum(account_->get_id())) {
    return tl::unexpected{OrderRejection{
        OrderRejectCode::kUnknownAccount,
        fmt::format("Account (1) '{}' is no account id that the login had at the Logon",
                    request.at(Tag::kAccount))}};
  }
  return {};
}

tl::expected<void, OrderRejection> RequestHandler::check_account(
    const Message& request, const AccountSession& account) const {
  const std::string account_id = format_enum(account.get_id());
  if (accounts_.get_size() > 1 && get_field(request, Tag::kAccount, account_id) != account_id) {
    return tl::unexpected{OrderRejection{OrderRejectCode::kUnknownAccount,
                                         fmt::format("the order has Account (1) {}", account_id)}};
  }
  return {};
}

/// The only account of a login also has the username as its name.
ExpectedValues RequestHandler::get_expected_values(const Message& request) const {
  const std::string account_id = format_enum(account_->get_id());
  return {get_field(request, Tag::kAccount) == account_id ? account_id : context_.username,
          context_.adapter.currency};
}

void RequestHandler::on_request(const Message& request, WallTime arrival_time) {
  start_request(request, arrival_time);
  const std::string& type = request.at(Tag::kMsgType);
  const auto earlier = accounts_.find_request(request.at(Tag::kClOrdId));
  const std::optional<Order> order = earlier ? earlier->order : std::nullopt;
  const bool is_repeated = earlier && get_field(request, Tag::kPossResend) == "Y";
  const bool is_rejected_order =
      earlier && earlier->rejection && type == message_type::kNewOrderSingle;
  const bool is_duplicate = is_repeated || (earlier && earlier->is_in_scope);
  const bool is_day_known =
      accounts_.has_reconciled() ||
      (earlier && earlier->is_in_scope && earlier->account->get_tracker().has_reconciled());
  if (!is_day_known && (is_duplicate || type == message_type::kOrderStatusRequest)) {
    send_answer(make_unavailable_reject(request));  // The stored day may have ended.
  } else if (type == message_type::kOrderStatusRequest) {
    // The client may be asking about a lost order of today that reuses the ClOrdID.
    const bool is_other_order =
        earlier && !earlier->is_in_scope && (!order || !has_symbol_and_side(request, *order));
    answer_status_request(
        request, earlier && !is_other_order ? *earlier : AccountSet::OwnedRequest{{}, account_});
  } else if (is_repeated && is_rejected_order &&
             earlier->rejection->code == OrderRejectCode::kDuplicateOrder) {
    // An Order Status of Rejected would deny the original order, which may be live.
    send_answer(make_order_reject(request, *earlier->rejection));
  } else if (is_repeated &&
             (is_rejected_order || (order && type != message_type::kOrderMassCancelRequest))) {
    answer_status_request(request, *earlier);
  } else if (is_duplicate) {
    answer_duplicate(request, *earlier);
  } else if (type == message_type::kNewOrderSingle) {
    enter_order(request);
  } else if (type == message_type::kOrderMassCancelRequest) {
    start_mass_cancel(request);
  } else {
    amend_order(request);
  }
}

void RequestHandler::process_deferred_requests() {
  while (may_have_deferred_requests_ && accounts_.has_reconciled() &&
         !accounts_.has_mass_cancel()) {
    std::optional<DeferredRequest> request = accounts_.pop_deferred_request();
    may_have_deferred_requests_ = request.has_value();
    if (request) {
      request->fields.erase(Tag::kMsgSeqNum);  // A reset may have followed it.
      on_request(request->fields, request->arrival_time);
    }
  }
}

void RequestHandler::answer_status_request(const Message& request,
                                           const AccountSet::OwnedRequest& earlier) {
  const std::optional<Order>& order = earlier.order;
  account_ = earlier.account;
  if (order && order->is_open() && !account_->get_tracker().is_current()) {
    send_answer(make_unavailable_reject(request));
    return;
  }
  Message report;
  if (!order || !has_order_id(request, *order)) {
    report = make_order_reject(request, earlier.rejection.value_or(OrderRejection{
                                            OrderRejectCode::kUnknownOrder,
                                            "no order has this ClOrdID (11) and OrderID (37)"}));
  } else if (const auto result = check_account(request, *account_);
             !result && request.at(Tag::kMsgType) == message_type::kOrderStatusRequest) {
    report = make_order_reject(request, result.error());
  } else {
    report = make_execution_report(*order, ExecType::kOrderStatus);
  }
  report[Tag::kExecType] = format_enum(ExecType::kOrderStatus);
  if (order && !earlier.is_in_scope) {
    report.emplace(Tag::kText, "previous_day: the ClOrdID has not been used on this trading day");
  }
  copy_fields(request, {Tag::kOrdStatusReqId}, report);
  send_answer(std::move(report));
}

void RequestHandler::answer_duplicate(const Message& request,
                                      const AccountSet::OwnedRequest& earlier) {
  const std::string& type = request.at(Tag::kMsgType);
  if (type == message_type::kNewOrderSingle) {
    const std::optional<Order>& order = earlier.order;
    account_ = earlier.account;
    const OrderRejection rejection{OrderRejectCode::kDuplicateOrder, kDuplicateText};
    Message report =
        order ? make_order_reject(*order, rejection) : make_order_reject(request, rejection);
    report[Tag::kClOrdId] = request.at(Tag::kClOrdId);
    send_answer(std::move(report));
  } else if (type == message_type::kOrderMassCancelRequest) {
    send_answer(make_mass_cancel_reject(request, {MassCancelRejectCode::kOther, kDuplicateText}));
  } else {
    send_answer(make_cancel_reject(request, select_echoed_fields(request), original_order_,
                                   {CancelRejectCode::kDuplicateClOrdId, kDuplicateText}));
  }
}

tl::expected<void, OrderRejection> RequestHandler::check_availability() const {
  if (is_connection_closed_) {
    return tl::unexpected{OrderRejection{OrderRejectCode::kOther, kConnectionClosedText}};
  }
  // A deferred mass cancel waits for every account, and must not cancel a later order.
  if (!account_->get_tracker().is_current() || !day_confirmer_.is_current() ||
      (may_have_deferred_requests_ && get_store().has_deferred_request())) {
    return tl::unexpected{convert_reject_reason(RejectReason::kUnavailable)};
  }
  return {};
}

bool RequestHandler::may_be_duplicate(const Message& request) const {
  return (get_store().has_unknown_orders() || !accounts_.has_reconciled()) && is_resend(request);
}

tl::expected<ouch::EnterOrder, OrderRejection> RequestHandler::check_order(const Message& request) {
  if (!request_day_) {
    return tl::unexpected{OrderRejection{OrderRejectCode::kStaleOrder, kStaleText}};
  }
  if (client_.get_output_size() >= kMaxGatewayOutputSize ||
      accounts_.get_event_count() >= kMaxEventCount) {
    return tl::unexpected{convert_reject_reason(RejectReason::kOverloaded)};
  }
  return parse_order(request, get_expected_values(request)).map([&](ouch::EnterOrder entry) {
    entry.order_id = accounts_.get_next_order_id(*account_);
    entry.account_index = account_->get_index();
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

tl::expected<ouch::EnterOrder, OrderRejection> RequestHandler::check_new_order(
    const Message& request) {
  KESTREL_RETURN_IF_ERROR(check_selection(request));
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
    const WallTime start_time = account_->get_tracker().get_observed_day_start_time();
    const bool is_of_earlier_day = result.error().code == OrderRejectCode::kStaleOrder ||
                                   is_resend_from_before(request, now_ + 1s, start_time);
    get_store().save_rejection(request.at(Tag::kClOrdId), result.error(), is_of_earlier_day);
    send_answer(make_order_reject(request, result.error()));
  }
}

tl::expected<void, OrderRejection> RequestHandler::submit_order(const Message& request,
                                                                ouch::EnterOrder entry) {
  KESTREL_RETURN_IF_ERROR(check_availability());
  const Order order = get_store().create_order(entry, make_request_terms(request, entry));
  entry.client_order_id = get_ouch_client_order_id(order);
  entry.expected_day = request_day_.value();  // A close or an open may be in transit.
  account_->label_order(entry.order_id, order.terms);
  KESTREL_RETURN_IF_ERROR(client_.enter_order(entry).map_error(convert_submit_error));
  get_store().use_order_id(entry.order_id);
  get_store().save_order(order);
  get_store().save_request(order.terms.client_order_id, order.key);
  return {};
}

void RequestHandler::amend_order(const Message& request) {
  std::optional<Order>& order = original_order_;
  AmendResult result = check_amendment(request, order).and_then([&] {
    return check_account(request, *account_).map_error([](const OrderRejection& rejection) {
      return CancelRejection{CancelRejectCode::kOther, rejection.text};
    });
  });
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
      get_store().save_request(request.at(Tag::kClOrdId), order->key);
    }
    send_answer(make_cancel_reject(request, select_echoed_fields(request), order, result.error()));
    return;
  }
  get_store().save_request(request.at(Tag::kClOrdId), order->key);
  account_->get_tracker().update_order(*order);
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
  // The Canceled of a closing order would confirm a reduction, but rejects an OUCH Replace.
  const bool is_reduction = !account_->is_order_closing(order) &&
                            terms.price == order.terms.price &&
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
    account_->label_order(entry->order_id, terms);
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
                                        .account_index = entry->account_index,
                                        .post_only = entry->post_only,
                                        .minimum_quantity = entry->minimum_quantity});
             result || result.error() == SubmitError::kUnknownOrder) {
    // If the order has closed, the queued report of that will reject the replace.
    get_store().use_order_id(entry->order_id);
  } else {
    return make_rejection(CancelRejectCode::kOther, convert_submit_error(result.error()).text);
  }
  order.new_terms = std::move(terms);
  return {};
}

void RequestHandler::start_mass_cancel(const Message& request) {
  if (const auto result = check_selection(request); !result) {
    send_answer(
        make_mass_cancel_reject(request, {MassCancelRejectCode::kOther, result.error().text}));
    return;
  }
  if (const auto result = check_mass_cancel(request, get_expected_values(request)); !result) {
    send_answer(make_mass_cancel_reject(request, result.error()));
    return;
  }
  // Only a recovery shows whether it is a duplicate, and no client would see a reject and retry.
  if (is_connection_closed_ && !accounts_.has_reconciled() && is_resend(request)) {
    get_store().push_deferred_request({request, arrival_time_});
    return;
  }
  if (!request_day_ || may_be_duplicate(request)) {  // It would cancel later orders.
    send_answer(make_mass_cancel_reject(
        request, {MassCancelRejectCode::kOther,
                  may_be_duplicate(request) ? kPossibleDuplicate : kStaleText}));
    return;
  }
  get_store().save_request(request.at(Tag::kClOrdId), 0);
  get_store().get_mass_cancel() = {
      make_mass_cancel_report(request, get_store().allocate_identifier())};
  account_->submit_mass_cancel(get_store().get_mass_cancel().report,
                               accounts_.get_next_order_id(*account_));
}

}  // namespace kestrel::fix
