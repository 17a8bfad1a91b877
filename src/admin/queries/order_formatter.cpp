#include "admin/queries/order_formatter.h"

#include <fmt/compile.h>

#include <boost/algorithm/hex.hpp>

#include "core/decimal.h"
#include "wire/ouch.h"

namespace kestrel::admin {
namespace {

enum class Column : std::uint8_t {
  kTime,
  kEventId,
  kEvent,
  kAccountId,
  kOrderId,
  kClientOrderId,
  kOriginalOrderId,
  kSymbol,
  kSide,
  kOrderType,
  kTimeInForce,
  kPrice,
  kQuantity,
  kOpenQuantity,
  kExecutedQuantity,
  kOrderReference,
  kMatchNumber,
  kLiquidity,
  kReason,
  kUsername,
  kLabel,
};

constexpr auto kColumnNames = std::to_array<std::string_view>({"time",
                                                               "event_id",
                                                               "event",
                                                               "account_id",
                                                               "order_id",
                                                               "client_order_id",
                                                               "original_order_id",
                                                               "symbol",
                                                               "side",
                                                               "order_type",
                                                               "time_in_force",
                                                               "price",
                                                               "quantity",
                                                               "open_quantity",
                                                               "executed_quantity",
                                                               "order_reference",
                                                               "match_number",
                                                               "liquidity",
                                                               "reason",
                                                               "username",
                                                               "label"});

/// Appends one row. Its fields are added in the order of their columns, starting with the first.
class RowWriter {
 public:
  RowWriter(TradeFormat format, std::string& rows)
      : is_csv_{format == TradeFormat::kCsv}, rows_{rows} {}

  void add_number(Column column, std::uint64_t number) {
    start_field(column);
    const fmt::format_int text{number};
    rows_.append(text.data(), text.size());
  }

  /// The formatted text has at most 64 characters, none of which needs an escape.
  void add_formatted(Column column, const auto& pattern, const auto&... values) {
    std::array<char, 64> text;
    add_name(column, {text.data(), fmt::format_to(text.data(), pattern, values...)});
  }

  /// No character of `name` needs an escape.
  void add_name(Column column, std::string_view name) {
    start_field(column);
    if (is_csv_) {
      rows_ += name;
    } else {
      rows_.append(1, '"').append(name).append(1, '"');
    }
  }

  void add_text(Column column, std::string_view text) {
    if (std::ranges::all_of(text, [](unsigned char value) { return std::isalnum(value) != 0; })) {
      return add_name(column, text);
    }
    start_field(column);
    const std::string cell = is_csv_ ? escape_csv_cell(text) : format_json(text);
    rows_ += cell;
    if (!is_csv_ && cell.find("\uFFFD") != std::string::npos) {  // It replaces invalid UTF-8.
      rows_ += fmt::format(R"(,"{}_hex":"{}")", kColumnNames[to_underlying(column)],
                           boost::algorithm::hex(std::string{text}));
    }
  }

  void end_row() {
    if (is_csv_) {
      rows_.append(kColumnNames.size() - 1 - column_index_, ',').append(1, '\n');
    } else {
      rows_ += "}\n";
    }
  }

 private:
  void start_field(Column column) {
    const std::size_t index = to_underlying(column);
    if (is_csv_) {
      rows_.append(index - column_index_, ',');
    } else {
      rows_.append(index == 0 ? "{\"" : ",\"").append(kColumnNames[index]).append("\":");
    }
    column_index_ = index;
  }

  bool is_csv_;
  std::string& rows_;
  std::size_t column_index_ = 0;
};

std::string_view get_event_name(const OrderEvent& event) {
  switch (event.type) {
    case OrderEventType::kAccepted:
      return "accepted";
    case OrderEventType::kReplaced:
      return "replaced";
    case OrderEventType::kExecuted:
      return "executed";
    case OrderEventType::kCanceled:
      return "canceled";
    case OrderEventType::kModified:
      return "modified";
    case OrderEventType::kRejected:
      return "rejected";
    case OrderEventType::kCancelRejected:
      return "cancel_rejected";
    case OrderEventType::kBroken:
      return "broken";
    case OrderEventType::kLabeled:
      return event.label.is_for_cancel ? "cancel_label" : "order_label";
  }
  return "unknown";
}

std::string_view get_order_type_name(ExecutionPolicy policy) {
  if (policy.is_market()) {
    return "market";
  }
  return policy.is_post_only() ? "post_only" : "limit";
}

std::string_view get_time_in_force_name(ExecutionPolicy policy) {
  constexpr auto kCrossNames = std::to_array<std::string_view>({"", "open", "close", "reopen"});
  constexpr auto kLifetimeNames = std::to_array<std::string_view>({"day", "ioc", "fok"});
  if (policy.get_cross() != CrossType::kNone) {
    return kCrossNames[to_underlying(policy.get_cross())];
  }
  const std::size_t index = to_underlying(policy.get_lifetime());
  return index < kLifetimeNames.size() ? kLifetimeNames[index] : "unknown";
}

/// Returns an empty text for a field that is unset.
template <std::size_t Size>
std::string_view get_text(const PaddedText<Size>& text) {
  return text == PaddedText<Size>{} ? std::string_view{} : trim_text(text);
}

Json describe_limit(Price price, ExecutionPolicy policy) {
  return policy.is_market() || price == Price{} ? Json() : Json(format_price(price));
}

void add_terms(const OrderEvent& event, RowWriter& row) {
  using enum Column;
  if (event.side != Side{}) {
    row.add_name(kSide, get_side_name(event.side));
  }
  if (event.type != OrderEventType::kBroken) {
    row.add_name(kOrderType, get_order_type_name(event.policy));
    row.add_name(kTimeInForce, get_time_in_force_name(event.policy));
  }
  if (const auto price = to_underlying(event.price);
      !event.policy.is_market() || event.match_number != MatchNumber{}) {
    row.add_formatted(kPrice, FMT_COMPILE("{}.{:04}"), price / kUnitsPerCurrency,
                      price % kUnitsPerCurrency);
  }
  row.add_number(kQuantity, event.quantity);
}

}  // namespace

Json describe_open_order(const OrderEvent& order, const Instrument& instrument) {
  return {{"account_id", order.account_id},
          {"order_id", order.order_id},
          {"client_order_id", get_text(order.attributes.client_order_id)},
          {"symbol", trim_text(instrument.symbol)},
          {"side", get_side_name(order.side)},
          {"order_type", get_order_type_name(order.policy)},
          {"time_in_force", get_time_in_force_name(order.policy)},
          {"price", describe_limit(order.price, order.policy)},
          {"open_quantity", order.open_quantity},
          {"executed_quantity", order.executed_quantity},
          {"order_reference", std::to_string(order.order_reference)}};
}

Json describe_reject(const RejectRecord& reject, NodeId gateway) {
  const bool has_symbol = !get_text(reject.symbol).empty();
  return {{"time", format_time(reject.time)},
          {"order_id", reject.order_id},
          {"client_order_id", get_text(reject.client_order_id)},
          {"reason", ouch::get_reject_reason_name(reject.reason)},
          {"symbol", has_symbol ? Json(get_text(reject.symbol)) : Json()},
          {"side", reject.side == Side{} ? Json() : Json(get_side_name(reject.side))},
          {"price", describe_limit(reject.price, reject.policy)},
          {"quantity", reject.quantity == 0 ? Json() : Json(reject.quantity)},
          {"username", get_text(reject.username)},
          {"gateway", format_node_name(gateway)}};
}

OrderFormatter::OrderFormatter(TradeFormat format, std::span<const Instrument> instruments,
                               std::uint8_t generation)
    : format_{format}, generation_{generation} {
  std::ranges::transform(instruments, std::back_inserter(symbols_), &Instrument::symbol);
}

std::string OrderFormatter::format_csv_header() {
  return fmt::format("{}\n", fmt::join(kColumnNames, ","));
}

void OrderFormatter::append_event(std::size_t engine_index, const OrderEvent& event,
                                  std::string& rows) {
  using enum Column;
  RowWriter row{format_, rows};
  row.add_name(kTime, times_.format_time(event.time));
  row.add_formatted(kEventId, FMT_COMPILE("{}-{}-{}-{}"), generation_, engine_index,
                    event.position.index, event.position.ordinal);
  row.add_name(kEvent, get_event_name(event));
  row.add_number(kAccountId, to_underlying(event.account_id));
  row.add_number(kOrderId, to_underlying(event.order_id));
  if (const std::string_view text = get_text(event.attributes.client_order_id); !text.empty()) {
    row.add_text(kClientOrderId, text);
  }
  if (event.original_order_id != OrderId{}) {
    row.add_number(kOriginalOrderId, to_underlying(event.original_order_id));
  }
  if (to_underlying(event.instrument_id) < symbols_.size()) {
    row.add_text(kSymbol, trim_text(symbols_[to_underlying(event.instrument_id)]));
  }
  if (event.type == OrderEventType::kLabeled) {
    if (event.label.target_quantity != 0) {
      row.add_number(kQuantity, event.label.target_quantity);
    }
    row.add_text(kUsername, trim_text(event.label.username));
    row.add_text(kLabel, event.label.get_text());
  } else if (event.type != OrderEventType::kCancelRejected) {
    add_terms(event, row);
  }
  if (event.order_reference != 0) {
    row.add_number(kOpenQuantity, event.open_quantity);
    row.add_number(kExecutedQuantity, event.executed_quantity);
    row.add_formatted(kOrderReference, FMT_COMPILE("{}"), event.order_reference);
  }
  if (event.match_number != MatchNumber{}) {
    row.add_formatted(kMatchNumber, FMT_COMPILE("{}"), to_underlying(event.match_number));
    row.add_name(kLiquidity, get_liquidity_name(static_cast<Liquidity>(event.code)));
  } else if (event.type == OrderEventType::kCanceled) {
    row.add_name(kReason, ouch::get_cancel_reason_name(static_cast<CancelReason>(event.code)));
  } else if (event.type == OrderEventType::kRejected ||
             event.type == OrderEventType::kCancelRejected) {
    row.add_name(kReason, ouch::get_reject_reason_name(static_cast<RejectReason>(event.code)));
  }
  row.end_row();
}

void OrderFormatter::append_gap(WallTime time, const std::string& description, std::string& rows) {
  RowWriter row{format_, rows};
  row.add_name(Column::kTime, times_.format_time(time));
  row.add_name(Column::kEvent, "gap");
  row.add_text(Column::kReason, description);
  row.end_row();
}

}  // namespace kestrel::admin
