#include "fix/reports.h"

#include <fmt/chrono.h>

#include "core/decimal.h"

namespace kestrel::fix {
namespace {

OrderStatus get_reported_status(const Order& order) {
  if (order.is_open() && (order.has_pending_cancel() || order.is_mass_canceled)) {
    return OrderStatus::kPendingCancel;
  }
  return order.is_open() && order.has_pending_replace() ? OrderStatus::kPendingReplace
                                                        : order.status;
}

/// Rounds half up to eight decimal places. Returns 0 unless every execution's price is known.
std::string format_average_price(const Order& order) {
  constexpr std::int64_t kScale = 100'000'000;
  const std::int64_t quantity = order.reported_quantity;
  if (quantity == 0 || quantity != order.executed_quantity) {
    return "0";
  }
  const auto notional = static_cast<__int128>(order.reported_notional.units);
  const auto average = static_cast<std::int64_t>(
      (notional * (kScale / kUnitsPerCurrency) + quantity / 2) / quantity);
  return fmt::format("{}.{:08}", average / kScale, average % kScale);
}

/// Returns the SecurityTradingStatus (326) and the Text.
std::pair<const char*, const char*> describe_trading_status(const ouch::TradingStatus& status) {
  switch (status.state) {
    case ouch::TradingState::kHalted:
      return {"2", "halted"};
    case ouch::TradingState::kVolatilityCall:
      return {"21", "volatility_call"};
    case ouch::TradingState::kCall:
      if (status.cross == 'C') {
        return {"21", "closing_call"};
      }
      return {"21", status.cross == 'O' ? "opening_call" : "reopening_call"};
    case ouch::TradingState::kClosed:
      return {"18", "closed"};
    case ouch::TradingState::kTrading:
      break;
  }
  return {"3", "trading"};
}

}  // namespace

void copy_fields(const Message& source, std::initializer_list<Tag> tags, Message& destination) {
  for (const Tag tag : tags) {
    if (const auto field = source.find(tag); field != source.end()) {
      destination.insert(*field);
    }
  }
}

Message select_echoed_fields(const Message& request) {
  using enum Tag;
  Message fields = reverse_route(request);
  copy_fields(request, {kAccount, kSecondaryClOrdId, kClOrdLinkId, kCurrency, kOrderCapacity},
              fields);
  return fields;
}

Message make_execution_report(const Order& order, ExecType type, Message fields) {
  fields.insert({{Tag::kMsgType, message_type::kExecutionReport},
                 {Tag::kOrderId, order.fix_order_id},
                 {Tag::kClOrdId, order.terms.client_order_id},
                 {Tag::kExecType, format_enum(type)},
                 {Tag::kOrdStatus, format_enum(get_reported_status(order))},
                 {Tag::kSymbol, order.symbol},
                 {Tag::kSide, format_side(order.side)},
                 {Tag::kOrdType, order.terms.is_market() ? "1" : "2"},
                 {Tag::kOrderQty, std::to_string(order.terms.quantity)},
                 {Tag::kTimeInForce, format_enum(order.terms.time_in_force)},
                 {Tag::kLeavesQty, std::to_string(order.open_quantity)},
                 {Tag::kCumQty, std::to_string(order.executed_quantity)},
                 {Tag::kAvgPx, format_average_price(order)}});
  if (!order.terms.is_market()) {
    fields.emplace(Tag::kPrice, format_price(order.terms.price));
  }
  fields.insert(order.terms.echoed_fields.begin(), order.terms.echoed_fields.end());
  return fields;
}

std::string format_execution_id(MatchNumber match_number, Liquidity sided_liquidity) {
  return format_enum(match_number) + format_enum(sided_liquidity);
}

Message make_trade_report(const Order& order, const ouch::Executed& execution) {
  Message fields{
      {Tag::kExecId, format_execution_id(execution.match_number, execution.get_sided_liquidity())},
      {Tag::kLastQty, std::to_string(execution.quantity)},
      {Tag::kLastPx, format_price(static_cast<Price>(execution.price))}};
  if (!is_auction_report(execution.liquidity)) {  // FIX 4.4 has no value for an auction.
    fields.emplace(Tag::kLastLiquidityInd, execution.liquidity == Liquidity::kAdded ? "1" : "2");
  }
  return make_execution_report(order, ExecType::kTrade, std::move(fields));
}

Message make_trade_cancel(const std::optional<Order>& order, const ouch::BrokenTrade& report) {
  using enum Tag;
  const std::string execution_id = format_execution_id(report.match_number, report.sided_liquidity);
  Message fields{{kExecId, execution_id + 'B'},
                 {kExecRefId, execution_id},
                 {kLastQty, std::to_string(report.broken_quantity)},
                 {kLastPx, format_price(static_cast<Price>(report.broken_price))}};
  if (order) {
    return make_execution_report(*order, ExecType::kTradeCancel, std::move(fields));
  }
  fields.insert({{kMsgType, message_type::kExecutionReport},
                 {kOrderId, kNoOrderId},
                 {kExecType, format_enum(ExecType::kTradeCancel)},
                 {kOrdStatus, format_enum(OrderStatus::kDoneForDay)},
                 {kSymbol, std::string{trim_text(report.symbol)}},
                 {kSide, format_side(report.side)},
                 {kLeavesQty, "0"},
                 {kCumQty, "0"},
                 {kAvgPx, "0"}});
  return fields;
}

Message make_security_status(const ouch::TradingStatus& status) {
  const auto [code, text] = describe_trading_status(status);
  Message message{{Tag::kMsgType, message_type::kSecurityStatus},
                  {Tag::kSymbol, std::string{trim_text(status.symbol)}},
                  {Tag::kUnsolicitedIndicator, "Y"},
                  {Tag::kSecurityTradingStatus, code},
                  {Tag::kText, text}};
  if (status.state == ouch::TradingState::kClosed && status.auction_price != 0) {
    message.emplace(Tag::kLastPx, format_price(static_cast<Price>(status.auction_price)));
  }
  return message;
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
  using enum Tag;
  Message report = select_echoed_fields(request);
  report.insert({{kMsgType, message_type::kExecutionReport},
                 {kOrderId, kNoOrderId},
                 {kExecType, format_enum(ExecType::kRejected)},
                 {kOrdStatus, format_enum(OrderStatus::kRejected)},
                 {kLeavesQty, "0"},
                 {kCumQty, "0"},
                 {kAvgPx, "0"},
                 {kOrdRejReason, format_enum(rejection.code)},
                 {kText, rejection.text}});
  // FIX requires each of these in the report if the order had it.
  copy_fields(request,
              {kClOrdId, kSymbol, kSide, kOrderQty, kCashOrderQty, kOrderPercent, kOrdType, kPrice,
               kStopPx, kTimeInForce, kExpireTime, kExpireDate},
              report);
  return report;
}

Message make_cancel_reject(const Message& request, Message echoed_fields,
                           const std::optional<Order>& order, const CancelRejection& rejection) {
  const bool is_cancel = request.at(Tag::kMsgType) == message_type::kOrderCancelRequest;
  const OrderStatus status = order ? get_reported_status(*order) : OrderStatus::kRejected;
  Message reject = std::move(echoed_fields);
  for (const Tag tag : {Tag::kCurrency, Tag::kOrderCapacity, Tag::kExecInst, Tag::kMinQty}) {
    reject.erase(tag);  // The dictionary has none of them in an OrderCancelReject.
  }
  reject.insert({{Tag::kMsgType, message_type::kOrderCancelReject},
                 {Tag::kOrderId, order ? order->fix_order_id : kNoOrderId},
                 {Tag::kOrdStatus, format_enum(status)},
                 {Tag::kCxlRejResponseTo, is_cancel ? "1" : "2"},
                 {Tag::kCxlRejReason, format_enum(rejection.code)},
                 {Tag::kText, rejection.text}});
  copy_fields(request, {Tag::kClOrdId, Tag::kOrigClOrdId}, reject);
  return reject;
}

Message make_mass_cancel_report(const Message& request, const std::string& order_id) {
  using enum Tag;
  const std::string& type = request.at(kMassCancelRequestType);
  Message report = select_echoed_fields(request);
  report.erase(kAccount);  // The client's dictionary does not have it in this message.
  report.insert({{kMsgType, message_type::kOrderMassCancelReport},
                 {kOrderId, order_id},
                 {kMassCancelResponse, type}});
  copy_fields(request, {kClOrdId, kMassCancelRequestType, kSide}, report);
  if (type == "1") {
    copy_fields(request, {kSymbol}, report);
  }
  return report;
}

Message make_mass_cancel_reject(const Message& request, const MassCancelRejection& rejection) {
  return convert_to_reject(make_mass_cancel_report(request, kNoOrderId), rejection);
}

Message convert_to_reject(Message report, const MassCancelRejection& rejection) {
  report.erase(Tag::kTotalAffectedOrders);
  report[Tag::kOrderId] = kNoOrderId;
  report[Tag::kMassCancelResponse] = kMassCancelRejected;
  report[Tag::kText] = rejection.text;
  // FIX 4.4 gives this optional field the type char, so a validating client would refuse "99".
  if (rejection.code != MassCancelRejectCode::kOther) {
    report[Tag::kMassCancelRejectReason] = format_enum(rejection.code);
  }
  return report;
}

Message make_unavailable_reject(const Message& request) {
  constexpr const char* kApplicationNotAvailable = "4";
  Message reject = reverse_route(request);
  reject.insert(
      {{Tag::kMsgType, message_type::kBusinessMessageReject},
       {Tag::kRefSeqNum, request.at(Tag::kMsgSeqNum)},
       {Tag::kRefMsgType, request.at(Tag::kMsgType)},
       {Tag::kBusinessRejectRefId, request.at(Tag::kClOrdId)},
       {Tag::kBusinessRejectReason, kApplicationNotAvailable},
       {Tag::kText, "unavailable: the order's status is unknown until the recovery ends"}});
  return reject;
}

WallTime find_latest_time(ouch::Timestamp timestamp, WallTime bound) {
  const WallTime time = std::chrono::floor<std::chrono::days>(bound) + Duration{timestamp};
  return time > bound ? time - 24h : time;
}

std::string format_timestamp(WallTime time) {
  const Duration offset = time.time_since_epoch();
  return fmt::format("{:%Y%m%d-%H:%M:%S}.{:03}", fmt::gmtime(offset / 1s), offset % 1s / 1ms);
}

}  // namespace kestrel::fix
