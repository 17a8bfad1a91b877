#pragma once

#include <map>
#include <string>

// The headers of this directory are valid C++14 and C++20, and include nothing from QuickFIX.

namespace kestrel {
namespace fix {

enum class Tag : int {
  kAccount = 1,
  kAvgPx = 6,
  kBeginString = 8,
  kClOrdId = 11,
  kCumQty = 14,
  kExecId = 17,
  kLastPx = 31,
  kLastQty = 32,
  kLinesOfText = 33,
  kMsgType = 35,
  kOrderId = 37,
  kOrderQty = 38,
  kOrdStatus = 39,
  kOrdType = 40,
  kOrigClOrdId = 41,
  kPossDupFlag = 43,
  kPrice = 44,
  kSenderCompId = 49,
  kSide = 54,
  kSymbol = 55,
  kTargetCompId = 56,
  kText = 58,
  kTimeInForce = 59,
  kTransactTime = 60,
  kPossResend = 97,
  kCxlRejReason = 102,
  kOrdRejReason = 103,
  kHeartBtInt = 108,
  kResetSeqNumFlag = 141,
  kHeadline = 148,
  kExecType = 150,
  kLeavesQty = 151,
  kExecRestatementReason = 378,
  kCxlRejResponseTo = 434,
  kOrderCapacity = 528,
  kUsername = 553,
  kPassword = 554,
  kLastLiquidityInd = 851,
};

/// Header and body fields as text, so that no price passes through a floating-point type.
using Message = std::map<Tag, std::string>;

/// Returns `default_value` if `message` has no field with `tag`.
inline std::string get_field(const Message& message, Tag tag,
                             const std::string& default_value = "") {
  const auto entry = message.find(tag);
  return entry == message.end() ? default_value : entry->second;
}

namespace message_type {
constexpr const char* kExecutionReport = "8";
constexpr const char* kOrderCancelReject = "9";
constexpr const char* kLogon = "A";
constexpr const char* kNews = "B";
constexpr const char* kNewOrderSingle = "D";
constexpr const char* kOrderCancelRequest = "F";
constexpr const char* kOrderCancelReplaceRequest = "G";
constexpr const char* kOrderStatusRequest = "H";
}  // namespace message_type

}  // namespace fix
}  // namespace kestrel
