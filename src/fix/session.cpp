#include "fix/session.h"

#include <cstdint>

#include "wire/order_rename.h"
#include "wire/ouch.h"

namespace kestrel::fix {
namespace {

constexpr std::size_t kReadSize = 64 << 10;
constexpr Duration kEpochQueryInterval = 100ms;

}  // namespace

Session::Session(AdapterContext& context, const LogonCredentials& credentials)
    : context_{context},
      store_{context.database, credentials.username, context.now.wall},
      tracker_{store_, context.now.wall, *this},
      socket_{context.runtime.create_gateway_socket()},
      client_{{.username = pad_text<Username>(credentials.username).value(),
               .password = pad_text<Password>(credentials.password).value(),
               .gateway_count = context.runtime.get_gateway_count(),
               .max_output_bytes = SIZE_MAX,  // No cancel is refused; RequestHandler limits orders.
               .run = context.runtime.draw_run(),
               .client_token = context.client_token ^ std::hash<std::string>{}(get_username()),
               .max_output_delay = Duration::max(),
               .reports_trading_status = context.reports_security_status},
              *this,
              tracker_,
              this},
      request_handler_{store_,  tracker_,         day_confirmer_,
                       client_, context.now.wall, context.currency} {
  if (const auto& cursor = store_.get_execution_cursor()) {
    client_.set_execution_cursor(0, *cursor);
  } else {
    client_.request_day_executions(0);
  }
  for (const std::string& symbol : store_.list_suspended_symbols()) {
    client_.request_trading_status(pad_text<Symbol>(symbol).value());
  }
}

void Session::poll_gateway() {
  std::array<std::byte, kReadSize> buffer;
  const Result<Bytes> input = socket_->read(buffer);
  if (!input) {
    client_.on_disconnect(context_.now.monotonic, input.error().message);
  } else if (!input->empty()) {
    gateway_read_time_ = context_.runtime.read_clocks();
    client_.on_data(*input, gateway_read_time_.monotonic);
  }
  tracker_.repeat_cancels(std::exchange(changed_order_ids_, {}));
  if (tracker_.is_awaiting_day() && !is_day_requested_) {
    is_day_requested_ = client_.query_balance().has_value();
  }
  // After a close, the answer would make the next start of day overtake the last reports.
  if (is_epoch_query_due_ && !is_market_closed_ && context_.now.monotonic >= epoch_query_time_ &&
      client_.query_balance()) {
    is_epoch_query_due_ = false;
    epoch_query_time_ = context_.now.monotonic + kEpochQueryInterval;
  }
  client_.on_poll(context_.now.monotonic);
}

MonotonicTime Session::get_poll_deadline() const {
  if (!tracker_.is_current() || client_.get_output_size() > 0) {
    return context_.now.monotonic;
  }
  return std::min(client_.get_poll_deadline(), is_epoch_query_due_ && !is_market_closed_
                                                   ? epoch_query_time_
                                                   : MonotonicTime::max());
}

void Session::process_slice() {
  tracker_.process_slice(context_.slice_size);
  day_confirmer_.on_tracker_slice();
  request_handler_.process_deferred_requests();
  if (store_.may_have_expired_rows()) {
    store_.delete_expired_rows();
  }
}

bool Session::has_pending_cancels() {
  return client_.has_pending_reductions() || (!tracker_.is_ready() && store_.has_pending_cancels());
}

void Session::save_state() {
  if (engine_) {
    store_.save_state();
    engine_->save_state();
  }
}

void Session::stop_engine() {
  save_state();
  engine_.reset();
}

void Session::flush_gateway_output() {
  is_flushing_ = state_ != State::kClosed;
  client_.flush();
  is_flushing_ = false;
}

void Session::on_fix_request(const Message& request, WallTime arrival_time) {
  day_confirmer_.on_message(request);
  request_handler_.on_request(request, arrival_time);
}

void Session::on_session_start(std::size_t /*gateway_index*/, const soup::LoginAccepted& /*login*/,
                               bool is_resumed) {
  state_ = State::kAuthenticated;
  if (!is_resumed) {
    context_.recovery_count.add();
    recovery_executed_quantities_.clear();
    tracker_.start_recovery(client_.get_grant(0).value());
    return;
  }
  // The library now resends the unanswered requests, which the gateway may not have read.
  for (const OrderId order_id : client_.get_orders(0).list_unanswered_ids()) {
    if (const std::optional<Order> order = store_.find_open_order(order_id)) {
      const OrderTerms& terms = order_id == order->terms.order_id ? order->terms : order->new_terms;
      client_.label_request({.order_id = order_id, .text = terms.client_order_id});
      label_cancel(*order, order_id);
    }
  }
}

void Session::label_cancel(const Order& order, OrderId order_id) {
  if (order.has_pending_cancel()) {
    client_.label_request({true, 0, order_id, order.cancel_client_order_id});
  } else if (order.has_pending_reduction() && !order.is_mass_canceled) {
    client_.label_request({true, 0, order_id, order.new_terms.client_order_id});
  }
}

/// The client library passes on no end marker, and no restated order before it.
void Session::on_report(Bytes message) {
  // The library handles a message that cannot be decoded.
  std::ignore = ouch::decode_report(message, [this]<typename Report>(const Report& report) {
    if constexpr (requires { report.account_index; }) {
      if (report.account_index != 0) {
        return;  // The login's other accounts have their own order ids.
      }
    }
    if constexpr (std::is_same_v<Report, ouch::AccountQueryResponse>) {
      is_day_requested_ = false;
      recovery_executed_quantities_.clear();
      tracker_.on_query_answer(report, gateway_read_time_);
    } else if constexpr (std::is_same_v<Report, ouch::Rejected>) {
      is_day_requested_ &= report.order_id != OrderId{};  // A query has no order id.
    } else if constexpr (std::is_same_v<Report, ouch::Accepted>) {
      if (report.is_restated) {
        tracker_.on_restated_order(report);
        changed_order_ids_.push_back(report.order_id);
        recovery_executed_quantities_[report.order_id] += report.executed_quantity;
      } else {
        is_epoch_query_due_ = true;
      }
    } else if constexpr (std::is_same_v<Report, ouch::Executed>) {
      if (!report.is_restated) {
        on_live_execution(report);
      }
    } else if constexpr (std::is_same_v<Report, ouch::SystemEvent>) {
      is_market_closed_ = report.code == ouch::EventCode::kEndOfDay;
    }
  });
}

void Session::on_live_execution(const ouch::Executed& report) {
  if (!tracker_.is_ready()) {
    recovery_executed_quantities_[report.order_id] += report.quantity;
  }
  changed_order_ids_.push_back(report.order_id);
}

Quantity Session::get_executed_quantity(const ClientOrder& order) const {
  const auto entry = recovery_executed_quantities_.find(order.terms.order_id);
  return std::max(order.executed_quantity,
                  entry == recovery_executed_quantities_.end() ? 0 : entry->second);
}

/// The library's orders are those of the book.
const ClientOrder* Session::find_live_order(const Order& order, const OrderTerms& terms) const {
  const ClientOrder* const live_order = client_.get_orders(0).find_order(terms.order_id);
  return live_order != nullptr &&
                 order.matches_entry(terms, live_order->terms, live_order->order_reference)
             ? live_order
             : nullptr;
}

void Session::send_rename(const Order& order) {
  const ClientOrder* const live_order = find_live_order(order, order.terms);
  if (live_order != nullptr && tracker_.is_ready() && !order.is_mass_canceled) {
    label_cancel(order, order.terms.order_id);
    std::ignore = client_.send_untracked(
        ouch::ModifyOrder{order.terms.order_id, live_order->terms.side, kRenameQuantity});
  }
}

/// The library keeps a cancel pending across failovers.
void Session::send_cancel(const Order& order, Quantity open_quantity) {
  for (const OrderTerms* terms : {&order.terms, &order.new_terms}) {
    const ClientOrder* const live_order = find_live_order(order, *terms);
    if (live_order == nullptr) {
      continue;
    }
    if (order.has_pending_reduction()) {  // The stored order may lack executions.
      open_quantity = std::min(
          open_quantity,
          subtract_saturating(order.new_terms.quantity, get_executed_quantity(*live_order)));
    }
    if (open_quantity < std::min(live_order->cancel_quantity, live_order->open_quantity)) {
      label_cancel(order, terms->order_id);
      // It refuses only if the session has stopped.
      std::ignore = client_.cancel_order({.order_id = terms->order_id, .quantity = open_quantity});
    }
  }
}

void Session::send_report(const Message& report) {
  KESTREL_ASSERT(engine_, "login {} has a report without a FIX session", get_username());
  engine_->send_report(report);
}

}  // namespace kestrel::fix
