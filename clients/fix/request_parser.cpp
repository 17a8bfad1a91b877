#include "fix/request_parser.h"

#include <algorithm>

#include "core/decimal.h"
#include "wire/ouch.h"

namespace kestrel::fix {
namespace {

using enum OrderRejectCode;

template <typename Value = void>
using ParseResult = tl::expected<Value, OrderRejection>;

using SideCode = std::pair<std::string_view, Side>;
constexpr SideCode kSideCodes[] = {
    {"1", Side::kBuy}, {"2", Side::kSell}, {"5", Side::kSellShort}, {"6", Side::kSellShortExempt}};

/// Fields that change what, when or how an order executes, and so must not be ignored.
constexpr std::pair<int, const char*> kUnsupportedFields[] = {
    {18, "ExecInst"},        {65, "SymbolSfx"},          {99, "StopPx"},
    {110, "MinQty"},         {111, "MaxFloor"},          {126, "ExpireTime"},
    {152, "CashOrderQty"},   {168, "EffectiveTime"},     {210, "MaxShow"},
    {211, "PegOffsetValue"}, {386, "NoTradingSessions"}, {388, "DiscretionInst"},
    {432, "ExpireDate"},     {516, "OrderPercent"},      {847, "TargetStrategy"}};

template <typename... Arguments>
auto make_rejection(OrderRejectCode code, fmt::format_string<Arguments...> format,
                    Arguments&&... arguments) {
  return tl::unexpected{
      OrderRejection{code, fmt::format(format, std::forward<Arguments>(arguments)...)}};
}

/// FIX allows "23." and ".5".
std::string normalize_decimal(std::string text) {
  if (text.size() > 1 && text.starts_with('.')) {
    return '0' + text;
  }
  if (text.size() > 1 && text.ends_with('.')) {
    text.push_back('0');
  }
  return text;
}

ParseResult<> check_instructions(const Message& request, const std::string& username) {
  if (const std::string account = get_field(request, Tag::kAccount, username);
      account != username) {
    return make_rejection(kUnknownAccount, "Account (1) '{}' is not the username '{}'", account,
                          username);
  }
  if (const std::string type = get_field(request, Tag::kOrdType); type != "2") {
    return make_rejection(kUnsupportedCharacteristic, "OrdType (40) '{}' is not 2 (limit)", type);
  }
  for (const auto& [tag, name] : kUnsupportedFields) {
    if (request.contains(Tag{tag})) {
      return make_rejection(kUnsupportedCharacteristic, "{} ({}) is not supported", name, tag);
    }
  }
  return {};
}

ParseResult<> parse_codes(const Message& request, ouch::EnterOrder& order) {
  const std::string side = get_field(request, Tag::kSide);
  const auto* side_code = std::ranges::find(kSideCodes, side, &SideCode::first);
  if (side_code == std::end(kSideCodes)) {
    return make_rejection(kUnsupportedCharacteristic, "Side (54) '{}' is not 1, 2, 5 or 6", side);
  }
  const std::string time_in_force = get_field(request, Tag::kTimeInForce, "0");
  if (time_in_force != "0" && time_in_force != "3") {
    return make_rejection(kUnsupportedCharacteristic, "TimeInForce (59) '{}' is not 0 or 3",
                          time_in_force);
  }
  const std::string capacity = get_field(request, Tag::kOrderCapacity, "A");
  if (capacity != "A" && capacity != "P" && capacity != "R") {
    return make_rejection(kUnsupportedCharacteristic, "OrderCapacity (528) '{}' is not A, P or R",
                          capacity);
  }
  order.side = side_code->second;
  order.time_in_force = TimeInForce{time_in_force.front()};
  order.capacity = capacity.front();
  return {};
}

ParseResult<> parse_amounts(const Message& request, ouch::EnterOrder& order) {
  const std::string quantity_text = get_field(request, Tag::kOrderQty);
  const std::int64_t units = parse_money(normalize_decimal(quantity_text)).value_or(Money{}).units;
  if (units <= 0 || units % kUnitsPerCurrency != 0 || units / kUnitsPerCurrency > kMaxQuantity) {
    return make_rejection(kIncorrectQuantity, "OrderQty (38) '{}' is not an integer from 1 to {}",
                          quantity_text, kMaxQuantity);
  }
  const std::string price_text = get_field(request, Tag::kPrice);
  const Price price = parse_price(normalize_decimal(price_text)).value_or(Price{});
  if (price == Price{}) {
    return make_rejection(kOther, "Price (44) '{}' is not a multiple of 0.0001 from 0.0001 to {}",
                          price_text, format_price(kMaxPrice));
  }
  order.quantity = units / kUnitsPerCurrency;
  order.price = to_underlying(price);
  return {};
}

OrderRejectCode get_reject_code(RejectReason reason) {
  switch (reason) {
    case RejectReason::kUnknownSymbol:
      return kUnknownSymbol;
    case RejectReason::kMarketClosed:
    case RejectReason::kHalted:
      return kExchangeClosed;
    case RejectReason::kInsufficientBalance:
    case RejectReason::kMessageRateLimit:
    case RejectReason::kOpenOrderLimit:
    case RejectReason::kOrderNotionalLimit:
    case RejectReason::kOrderQuantityLimit:
      return kExceedsLimit;
    default:
      return kOther;
  }
}

}  // namespace

ParseResult<ouch::EnterOrder> parse_order(const Message& request, const std::string& username) {
  const std::string symbol_text = get_field(request, Tag::kSymbol);
  const auto symbol = pad_text<Symbol>(symbol_text);
  if (!symbol) {
    return make_rejection(kUnknownSymbol, "Symbol (55) '{}' exceeds {} characters", symbol_text,
                          sizeof(Symbol));
  }
  ouch::EnterOrder order{.symbol = *symbol};
  KESTREL_RETURN_IF_ERROR(check_instructions(request, username));
  KESTREL_RETURN_IF_ERROR(parse_codes(request, order));
  KESTREL_RETURN_IF_ERROR(parse_amounts(request, order));
  return order;
}

std::string format_side(Side side) {
  const auto* side_code = std::ranges::find(kSideCodes, side, &SideCode::second);
  KESTREL_ASSERT(side_code != std::end(kSideCodes), "side {} was not validated", side);
  return std::string{side_code->first};
}

OrderRejection convert_reject_reason(RejectReason reason) {
  return {get_reject_code(reason), ouch::get_reject_reason_name(reason)};
}

}  // namespace kestrel::fix
