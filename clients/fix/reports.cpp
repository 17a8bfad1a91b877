#include "fix/reports.h"

#include <fmt/chrono.h>

#include "core/decimal.h"

namespace kestrel::fix {
namespace {

constexpr const char* kNoOrderId = "NONE";

std::string format_enum(auto value) { return fmt::format("{}", to_underlying(value)); }

OrderStatus get_reported_status(const Order& order) {
  if (order.is_open() && order.has_pending_cancel()) {
    return OrderStatus::kPendingCancel;
  }
  return order.is_open() && order.has_pending_replace() ? OrderStatus::kPendingReplace
                                                        : order.status;
}

/// Rounds half up to eight decimal places.
std::string format_average_price(const Order& order) {
  constexpr std::int64_t kScale = 100'000'000;
  const std::int64_t quantity = order.reported_quantity;
  if (quantity == 0) {
    return "0";
  }
  const auto notional = static_cast<__int128>(order.reported_notional.units);
  const auto average = static_cast<std::int64_t>(
      (notional * (kScale / kUnitsPerCurrency) + quantity / 2) / quantity);
  return fmt::format("{}.{:08}", average / kScale, average % kScale);
}

/// OUCH timestamps have no date. Selects the latest one, allowing for a minute of clock skew.
WallTime convert_timestamp(ouch::Timestamp timestamp, WallTime now) {
  const WallTime latest_time = now + 1min;
  const WallTime time = std::chrono::floor<std::chrono::days>(latest_time) + Duration{timestamp};
  return time > latest_time ? time - 24h : time;
}

}  // namespace

Message make_execution_report(const Order& order, ExecType type, Message fields) {
  fields.insert({{Tag::kMsgType, message_type::kExecutionReport},
                 {Tag::kOrderId, format_enum(order.chain_id)},
                 {Tag::kClOrdId, order.terms.client_order_id},
                 {Tag::kExecType, format_enum(type)},
                 {Tag::kOrdStatus, format_enum(get_reported_status(order))},
                 {Tag::kSymbol, order.symbol},
                 {Tag::kSide, format_side(order.side)},
                 {Tag::kOrdType, "2"},
                 {Tag::kOrderQty, std::to_string(order.terms.quantity)},
                 {Tag::kPrice, format_price(order.terms.price)},
                 {Tag::kTimeInForce, format_enum(order.terms.time_in_force)},
                 {Tag::kLeavesQty, std::to_string(order.open_quantity)},
                 {Tag::kCumQty, std::to_string(order.executed_quantity)},
                 {Tag::kAvgPx, format_average_price(order)}});
  return fields;
}

Message make_trade_report(const Order& order, const ouch::Executed& execution, WallTime now) {
  // Both sides of a match have the same number, and both may belong to this account.
  return make_execution_report(
      order, ExecType::kTrade,
      {{Tag::kExecId, format_enum(execution.match_number) + format_enum(execution.liquidity)},
       {Tag::kLastQty, std::to_string(execution.quantity)},
       {Tag::kLastPx, format_price(static_cast<Price>(execution.price))},
       {Tag::kLastLiquidityInd, execution.liquidity == Liquidity::kAdded ? "1" : "2"},
       {Tag::kTransactTime, format_timestamp(convert_timestamp(execution.timestamp, now))}});
}

Message make_restatement(const Order& order, const std::string& text) {
  constexpr const char* kExchangeOption = "8";
  return make_execution_report(
      order, ExecType::kRestated,
      {{Tag::kExecRestatementReason, kExchangeOption}, {Tag::kText, text}});
}

Message make_order_reject(const Order& order, const OrderRejection& rejection) {
  return make_execution_report(
      order, ExecType::kRejected,
      {{Tag::kOrdRejReason, format_enum(rejection.code)}, {Tag::kText, rejection.text}});
}

Message make_order_reject(const Message& request, const OrderRejection& rejection) {
  const bool is_status = request.at(Tag::kMsgType) == message_type::kOrderStatusRequest;
  return {{Tag::kMsgType, message_type::kExecutionReport},
          {Tag::kOrderId, kNoOrderId},
          {Tag::kClOrdId, request.at(Tag::kClOrdId)},
          {Tag::kExecType, format_enum(is_status ? ExecType::kOrderStatus : ExecType::kRejected)},
          {Tag::kOrdStatus, format_enum(OrderStatus::kRejected)},
          {Tag::kSymbol, request.at(Tag::kSymbol)},
          {Tag::kSide, request.at(Tag::kSide)},
          {Tag::kLeavesQty, "0"},
          {Tag::kCumQty, "0"},
          {Tag::kAvgPx, "0"},
          {Tag::kOrdRejReason, format_enum(rejection.code)},
          {Tag::kText, rejection.text}};
}

Message make_cancel_reject(const Message& request, const std::optional<Order>& order,
                           const CancelRejection& rejection) {
  const bool is_cancel = request.at(Tag::kMsgType) == message_type::kOrderCancelRequest;
  const OrderStatus status = order ? get_reported_status(*order) : OrderStatus::kRejected;
  return {{Tag::kMsgType, message_type::kOrderCancelReject},
          {Tag::kOrderId, order ? format_enum(order->chain_id) : kNoOrderId},
          {Tag::kClOrdId, request.at(Tag::kClOrdId)},
          {Tag::kOrigClOrdId, request.at(Tag::kOrigClOrdId)},
          {Tag::kOrdStatus, format_enum(status)},
          {Tag::kCxlRejResponseTo, is_cancel ? "1" : "2"},
          {Tag::kCxlRejReason, format_enum(rejection.code)},
          {Tag::kText, rejection.text}};
}

Message make_news(const std::string& headline, const std::string& text) {
  // Fields are written in tag order, so Text directly follows its group's count.
  return {{Tag::kMsgType, message_type::kNews},
          {Tag::kLinesOfText, "1"},
          {Tag::kText, text},
          {Tag::kHeadline, headline}};
}

std::string format_timestamp(WallTime time) {
  const Duration offset = time.time_since_epoch();
  return fmt::format("{:%Y%m%d-%H:%M:%S}.{:03}", fmt::gmtime(offset / 1s), offset % 1s / 1ms);
}

const char* get_cancel_reason_name(CancelReason reason) {
  switch (reason) {
    case CancelReason::kUser:
      return "user";
    case CancelReason::kImmediateOrCancel:
      return "immediate_or_cancel";
    case CancelReason::kExpired:
      return "expired";
    case CancelReason::kSupervisory:
      return "supervisory";
    case CancelReason::kSystem:
      return "system";
    case CancelReason::kSelfTrade:
      return "self_trade";
    case CancelReason::kReservePrice:
      return "reserve_price";
  }
  return "unknown";
}

}  // namespace kestrel::fix
