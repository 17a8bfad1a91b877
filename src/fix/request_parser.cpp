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

// A body field that none of the following lists names is rejected, because it could change what,
// when or how the order executes or settles.

/// The fields that the adapter acts on.
constexpr int kInterpretedTags[] = {11, 18, 37, 38, 40, 41, 44, 54, 55, 59, 110, 528, 530};

/// References, descriptions of the parties and the instrument, and notes for brokers.
constexpr int kInformationalTags[] = {21,  22,  23,  48,  58,  60,  66,  77,  106, 107, 140, 229,
                                      255, 348, 349, 350, 351, 354, 355, 376, 377, 427, 453, 454,
                                      470, 471, 472, 526, 529, 543, 581, 582, 583, 635, 660};

/// Fields with one value that describes what every order does anyway.
using NeutralValue = std::pair<int, std::string_view>;
constexpr NeutralValue kNeutralValues[] = {
    {63, "0"},              // SettlType: regular.
    {78, "0"},              // NoAllocs.
    {81, "0"},              // ProcessCode: regular.
    {100, kAdapterCompId},  // ExDestination.
    {114, "N"},             // LocateReqd.
    {121, "N"},             // ForexReq.
    {128, kAdapterCompId},  // DeliverToCompID.
    {167, "CS"},            // SecurityType: common stock.
    {207, kAdapterCompId},  // SecurityExchange.
    {231, "1"},             // ContractMultiplier.
    {232, "0"},             // NoStipulations.
    {386, "0"},             // NoTradingSessions.
    {423, "2"},             // PriceType: per unit.
    {460, "5"},             // Product: equity.
    {544, "1"},             // CashMargin: cash.
    {711, "0"},             // NoUnderlyings.
    {775, "0"},             // BookingType: regular.
    {854, "0"},             // QtyType: units.
    {864, "0"},             // NoEvents.
};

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

/// Returns the only value that the field `tag` of `request` may have, if there is such a value.
std::optional<std::string> find_expected_value(Tag tag, const Message& request,
                                               const ExpectedValues& expected_values) {
  switch (tag) {
    case Tag::kAccount:
      return expected_values.account;
    case Tag::kCurrency:
    case Tag::kSettlCurrency:
      return expected_values.currency;
    case Tag::kTradeDate:
      return request.at(Tag::kSendingTime).substr(0, std::string_view{"YYYYMMDD"}.size());
    case Tag::kSecurityId:
      if (get_field(request, Tag::kSecurityIdSource) == "8") {  // Exchange symbol.
        return get_field(request, Tag::kSymbol);
      }
      return std::nullopt;
    default:
      const auto* entry =
          std::ranges::find(kNeutralValues, static_cast<int>(tag), &NeutralValue::first);
      return entry == std::end(kNeutralValues) ? std::nullopt
                                               : std::optional{std::string{entry->second}};
  }
}

bool is_supported(Tag tag, const std::string& value) {
  const bool is_share_code = tag == Tag::kCfiCode && value.starts_with("ES");  // ISO 10962.
  return is_share_code || !is_body_field(tag) ||
         std::ranges::count(kInterpretedTags, static_cast<int>(tag)) > 0 ||
         std::ranges::count(kInformationalTags, static_cast<int>(tag)) > 0;
}

ParseResult<> check_fields(const Message& request, const ExpectedValues& expected_values) {
  for (const auto& [tag, value] : request) {
    const auto expected_value = find_expected_value(tag, request, expected_values);
    if (expected_value && value != *expected_value) {
      return make_rejection(tag == Tag::kAccount ? kUnknownAccount : kUnsupportedCharacteristic,
                            "{} is '{}'; only '{}' is supported", describe_tag(tag), value,
                            *expected_value);
    }
    if (!expected_value && !is_supported(tag, value)) {
      return make_rejection(kUnsupportedCharacteristic, "{} is not supported", describe_tag(tag));
    }
  }
  return {};
}

ParseResult<Symbol> parse_symbol(const Message& request) {
  const std::string text = get_field(request, Tag::kSymbol);
  const auto symbol = pad_text<Symbol>(text);
  if (!symbol || text.empty() || text.ends_with(' ')) {
    return make_rejection(kUnknownSymbol, "Symbol (55) '{}' is not 1 to {} characters, unpadded",
                          text, sizeof(Symbol));
  }
  return *symbol;
}

ParseResult<Side> parse_side(const Message& request) {
  const std::string side = get_field(request, Tag::kSide);
  const auto* side_code = std::ranges::find(kSideCodes, side, &SideCode::first);
  if (side_code == std::end(kSideCodes)) {
    return make_rejection(kUnsupportedCharacteristic, "Side (54) '{}' is not 1, 2, 5 or 6", side);
  }
  return side_code->second;
}

ParseResult<> parse_codes(const Message& request, ouch::EnterOrder& order) {
  const auto side = parse_side(request);
  KESTREL_RETURN_IF_ERROR(side);
  const std::string capacity = get_field(request, Tag::kOrderCapacity, "A");
  if (capacity != "A" && capacity != "P" && capacity != "R") {
    return make_rejection(kUnsupportedCharacteristic, "OrderCapacity (528) '{}' is not A, P or R",
                          capacity);
  }
  order.side = *side;
  order.capacity = capacity.front();
  return {};
}

ParseResult<Quantity> parse_quantity(const Message& request, Tag tag, Quantity min_quantity,
                                     Quantity max_quantity) {
  const std::string text = get_field(request, tag, min_quantity == 0 ? "0" : "");
  const std::int64_t units = parse_money(normalize_decimal(text)).value_or(Money{-1}).units;
  if (units < min_quantity * kUnitsPerCurrency || units % kUnitsPerCurrency != 0 ||
      units / kUnitsPerCurrency > max_quantity) {
    return make_rejection(kIncorrectQuantity, "{} '{}' is not an integer from {} to {}",
                          describe_tag(tag), text, min_quantity, max_quantity);
  }
  return static_cast<Quantity>(units / kUnitsPerCurrency);
}

ParseResult<ouch::RawPrice> parse_order_price(const Message& request) {
  const std::string type = get_field(request, Tag::kOrdType);
  if (type == "1" && request.contains(Tag::kPrice)) {
    return make_rejection(kUnsupportedCharacteristic, "OrdType (40) 1 takes no Price (44)");
  }
  if (type == "1") {
    return ouch::kMarketPrice;
  }
  if (type != "2") {
    return make_rejection(kUnsupportedCharacteristic, "OrdType (40) '{}' is not 1 or 2", type);
  }
  const std::string price_text = get_field(request, Tag::kPrice);
  const Price price = parse_price(normalize_decimal(price_text)).value_or(Price{});
  if (price == Price{}) {
    return make_rejection(kOther, "Price (44) '{}' is not a multiple of 0.0001 from 0.0001 to {}",
                          price_text, format_price(kMaxPrice));
  }
  return to_underlying(price);
}

ParseResult<> parse_amounts(const Message& request, ouch::EnterOrder& order) {
  const auto quantity = parse_quantity(request, Tag::kOrderQty, 1, kMaxQuantity);
  KESTREL_RETURN_IF_ERROR(quantity);
  const auto minimum_quantity = parse_quantity(request, Tag::kMinQty, 0, *quantity);
  KESTREL_RETURN_IF_ERROR(minimum_quantity);
  const auto price = parse_order_price(request);
  KESTREL_RETURN_IF_ERROR(price);
  order.quantity = *quantity;
  order.minimum_quantity = *minimum_quantity > 1 ? *minimum_quantity : 0;
  order.price = *price;
  return {};
}

/// The amounts of `order` are set.
ParseResult<> parse_conditions(const Message& request, ouch::EnterOrder& order) {
  const std::string code = get_field(request, Tag::kTimeInForce, "0");
  if (code.size() != 1 || std::string_view{"02347"}.find(code) == std::string_view::npos) {
    return make_rejection(kUnsupportedCharacteristic,
                          "TimeInForce (59) '{}' is not 0, 2, 3, 4 or 7", code);
  }
  const OrderDuration duration{code.front()};
  if (duration == OrderDuration::kImmediateOrCancel || duration == OrderDuration::kFillOrKill) {
    order.time_in_force = TimeInForce::kImmediateOrCancel;
  } else if (order.minimum_quantity != 0) {
    return make_rejection(kUnsupportedCharacteristic, "MinQty (110) needs TimeInForce (59) 3 or 4");
  }
  if (duration == OrderDuration::kFillOrKill) {
    order.minimum_quantity = order.quantity;
  } else if (duration == OrderDuration::kAtTheOpening || duration == OrderDuration::kAtTheClose) {
    order.cross = duration == OrderDuration::kAtTheOpening ? 'O' : 'C';
  }
  if (const auto field = request.find(Tag::kExecInst); field != request.end()) {
    if (field->second != kParticipateDoNotInitiate || duration != OrderDuration::kDay ||
        ouch::is_market_price(order.price)) {
      return make_rejection(kUnsupportedCharacteristic,
                            "ExecInst (18) is '{}'; only '6' on a day limit order is supported",
                            field->second);
    }
    order.post_only = ouch::kPostOnly;
  }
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
    case RejectReason::kPositionLimit:
      return kExceedsLimit;
    case RejectReason::kExpired:
      return kStaleOrder;
    default:
      return kOther;
  }
}

}  // namespace

ParseResult<ouch::EnterOrder> parse_order(const Message& request,
                                          const ExpectedValues& expected_values) {
  const ParseResult<Symbol> symbol = parse_symbol(request);
  KESTREL_RETURN_IF_ERROR(symbol);
  ouch::EnterOrder order{.symbol = *symbol};
  KESTREL_RETURN_IF_ERROR(check_fields(request, expected_values));
  KESTREL_RETURN_IF_ERROR(parse_codes(request, order));
  KESTREL_RETURN_IF_ERROR(parse_amounts(request, order));
  KESTREL_RETURN_IF_ERROR(parse_conditions(request, order));
  return order;
}

tl::expected<void, MassCancelRejection> check_mass_cancel(const Message& request,
                                                          const ExpectedValues& expected_values) {
  const auto make_failure = [](MassCancelRejectCode code, std::string text) {
    return tl::unexpected{MassCancelRejection{code, std::move(text)}};
  };
  const std::string& type = request.at(Tag::kMassCancelRequestType);
  if (type == "1") {
    if (const auto symbol = parse_symbol(request); !symbol) {
      return make_failure(MassCancelRejectCode::kInvalidSecurity, symbol.error().text);
    }
  } else if (type != "7") {
    return make_failure(MassCancelRejectCode::kNotSupported,
                        fmt::format("MassCancelRequestType (530) '{}' is not 1 or 7", type));
  }
  if (const auto side = parse_side(request); !side && request.contains(Tag::kSide)) {
    return make_failure(MassCancelRejectCode::kOther, side.error().text);
  }
  if (const auto result = check_fields(request, expected_values); !result) {
    return make_failure(MassCancelRejectCode::kOther, result.error().text);
  }
  return {};
}

bool matches_side_filter(Side side, const Message& filter) {
  const std::string code = get_field(filter, Tag::kSide, format_side(side));
  return code == format_side(side) || (code == format_side(Side::kSell) && !is_buy(side));
}

bool matches_filter(const Order& order, const Message& filter) {
  return get_field(filter, Tag::kSymbol, order.symbol) == order.symbol &&
         matches_side_filter(order.side, filter);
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
