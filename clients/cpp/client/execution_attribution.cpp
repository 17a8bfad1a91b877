#include "client/execution_attribution.h"

#include <ranges>

namespace kestrel {
namespace {

bool matches_terms(const ClientOrder& order, const ouch::Executed& report) {
  const ouch::EnterOrder& terms = order.terms;
  return report.quantity <= order.open_quantity &&
         ouch::is_within_limit(report.price, terms.side, terms.price) &&
         is_buy(report.order_side.value_or(terms.side)) == is_buy(terms.side) &&
         report.order_symbol.value_or(terms.symbol) == terms.symbol;
}

/// Returns true if `epoch` is 0, which means unknown.
bool matches_generation(const ouch::Executed& report, Epoch epoch) {
  return epoch == Epoch{} || get_counter_generation(to_underlying(report.match_number)) ==
                                 get_counter_generation(to_underlying(epoch));
}

}  // namespace

bool may_be_same_order(const ClientOrder& known, const ClientOrder& restated) {
  return known.state != ClientOrder::State::kPendingMassCancel &&
         (known.order_reference == 0 || known.order_reference == restated.order_reference) &&
         known.terms.client_order_id == restated.terms.client_order_id &&
         known.terms.symbol == restated.terms.symbol &&
         ouch::is_same_price(known.terms.price, restated.terms.price) &&
         is_buy(known.terms.side) == is_buy(restated.terms.side);
}

bool is_same_order(const ClientOrder& known, const ClientOrder& restated) {
  return may_be_same_order(known, restated) &&
         (known.state == ClientOrder::State::kOpen || !known.precedes_other_client);
}

ExecutionAttribution::ExecutionAttribution(ClientOrderTable& orders,
                                           const PreviousSession& previous_session,
                                           const std::map<OrderId, ClientOrder>& open_orders,
                                           const ouch::AccountQueryResponse& end_marker)
    : orders_{orders},
      previous_session_{previous_session},
      open_orders_{open_orders},
      end_marker_{end_marker} {
  for (const auto& [order_id, open_order] : open_orders | std::views::reverse) {
    if (is_still_open(order_id)) {
      highest_open_order_id_ = order_id;
      break;
    }
  }
}

void ExecutionAttribution::attribute_execution(const ouch::Executed& report) {
  ClientOrder* const order = orders_.find_order(report.order_id);
  if (order == nullptr || is_of_other_order(*order, report)) {
    return;
  }
  if (may_have_reused_id(*order, report) && may_follow_other_client(report)) {
    order->has_ambiguous_execution = true;
  } else {
    order->executed_quantity += report.quantity;
    order->open_quantity -= report.quantity;
  }
}

bool ExecutionAttribution::is_still_open(OrderId order_id) const {
  const ClientOrder* const order = orders_.find_order(order_id);
  if (order == nullptr || order->is_provisional) {
    return false;
  }
  const auto entry = open_orders_.find(order_id);
  return entry != open_orders_.end() && is_same_order(*order, entry->second);
}

bool ExecutionAttribution::is_of_current_generation(const ouch::Executed& report) const {
  return matches_generation(report, end_marker_.account_epoch.value_or(Epoch{}));
}

bool ExecutionAttribution::is_of_other_order(const ClientOrder& order,
                                             const ouch::Executed& report) const {
  if (!matches_terms(order, report) || !matches_generation(report, previous_session_.epoch) ||
      (order.state == ClientOrder::State::kPendingReplace &&
       is_still_open(order.original_order_id))) {
    return true;
  }
  if (report.is_of_current_day && is_of_current_generation(report) &&
      open_orders_.contains(report.order_id)) {
    return !is_still_open(report.order_id);
  }
  // An unanswered request may have arrived after a later open, but an answered one preceded it.
  const std::uint32_t day =
      report.is_of_current_day ? end_marker_.trading_day : report.execution_day;
  return order.state == ClientOrder::State::kOpen && previous_session_.trading_day != 0 &&
         day > previous_session_.trading_day;
}

bool ExecutionAttribution::may_have_reused_id(const ClientOrder& order,
                                              const ouch::Executed& report) const {
  if (order.state != ClientOrder::State::kOpen) {
    return !report.is_of_current_day || !is_of_current_generation(report) ||
           report.order_id > highest_open_order_id_;
  }
  return !report.is_of_current_day && report.execution_day == 0 &&
         (!is_of_current_generation(report) ||
          end_marker_.trading_day != previous_session_.trading_day + 1);
}

bool ExecutionAttribution::may_follow_other_client(const ouch::Executed& report) const {
  return previous_session_.precedes_other_client &&
         (!report.account_epoch || *report.account_epoch > previous_session_.epoch);
}

}  // namespace kestrel
