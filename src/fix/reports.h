#pragma once

#include <fmt/format.h>

#include <initializer_list>

#include "fix/request_parser.h"

// Builds outbound application messages. OrderTracker adds ExecID and TransactTime.

namespace kestrel::fix {

inline constexpr const char* kNoOrderId = "NONE";
inline constexpr const char* kMassCancelRejected = "0";  // MassCancelResponse (531).

/// Values of ExecType (150).
enum class ExecType : char {
  kNew = '0',
  kDoneForDay = '3',
  kCanceled = '4',
  kReplaced = '5',
  kRejected = '8',
  kExpired = 'C',
  kRestated = 'D',
  kTrade = 'F',
  kTradeCancel = 'H',
  kOrderStatus = 'I',
};

/// Values of CxlRejReason (102).
enum class CancelRejectCode : std::uint8_t {
  kTooLate = 0,
  kUnknownOrder = 1,
  kAlreadyPending = 3,
  kDuplicateClOrdId = 6,
  kOther = 99,
};

struct CancelRejection {
  CancelRejectCode code;
  std::string text;
};

[[nodiscard]] std::string format_enum(auto value) {
  return fmt::format("{}", to_underlying(value));
}

/// Copies those of `tags` that `source` has.
void copy_fields(const Message& source, std::initializer_list<Tag> tags, Message& destination);

/// Returns the client's own references in `request`, and the header fields that route an answer.
[[nodiscard]] Message select_echoed_fields(const Message& request);

/// Describes `order`. An entry of `fields` overrides the field with the same tag.
[[nodiscard]] Message make_execution_report(const Order& order, ExecType type, Message fields = {});
/// Returns the ExecID of a trade. Both sides of a match may belong to one account.
[[nodiscard]] std::string format_execution_id(MatchNumber match_number, Liquidity sided_liquidity);
[[nodiscard]] Message make_trade_report(const Order& order, const ouch::Executed& execution);
/// `order` is absent if it is unknown.
[[nodiscard]] Message make_trade_cancel(const std::optional<Order>& order,
                                        const ouch::BrokenTrade& report);
[[nodiscard]] Message make_security_status(const ouch::TradingStatus& status);
[[nodiscard]] Message make_restatement(const Order& order, const std::string& text);
[[nodiscard]] Message make_order_reject(const Order& order, const OrderRejection& rejection);
/// Answers a request that has no stored order.
[[nodiscard]] Message make_order_reject(const Message& request, const OrderRejection& rejection);

/// Answers a cancel or replace `request`. `order` is absent if it is unknown.
[[nodiscard]] Message make_cancel_reject(const Message& request, Message echoed_fields,
                                         const std::optional<Order>& order,
                                         const CancelRejection& rejection);

/// The result lacks TotalAffectedOrders. It has Symbol only if the request is for one security.
[[nodiscard]] Message make_mass_cancel_report(const Message& request, const std::string& order_id);
[[nodiscard]] Message make_mass_cancel_reject(const Message& request,
                                              const MassCancelRejection& rejection);
/// `report` is a result of make_mass_cancel_report.
[[nodiscard]] Message convert_to_reject(Message report, const MassCancelRejection& rejection);

/// Refuses `request`, which needs an Order Status, without stating one.
[[nodiscard]] Message make_unavailable_reject(const Message& request);

/// OUCH timestamps have no date. Returns the last time up to `bound` that has `timestamp`.
[[nodiscard]] WallTime find_latest_time(ouch::Timestamp timestamp, WallTime bound);
[[nodiscard]] std::string format_timestamp(WallTime time);

}  // namespace kestrel::fix
