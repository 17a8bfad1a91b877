#pragma once

#include <chrono>
#include <climits>
#include <map>
#include <string>

// This header is valid C++14 and C++20, and includes nothing from QuickFIX.

namespace kestrel {
namespace fix {

enum class Tag : int {
  kAccount = 1,
  kAvgPx = 6,
  kBeginSeqNo = 7,
  kBeginString = 8,
  kBodyLength = 9,
  kCheckSum = 10,
  kClOrdId = 11,
  kCumQty = 14,
  kCurrency = 15,
  kEndSeqNo = 16,
  kExecId = 17,
  kExecInst = 18,
  kExecRefId = 19,
  kSecurityIdSource = 22,
  kLastPx = 31,
  kLastQty = 32,
  kLinesOfText = 33,
  kMsgSeqNum = 34,
  kMsgType = 35,
  kNewSeqNo = 36,
  kOrderId = 37,
  kOrderQty = 38,
  kOrdStatus = 39,
  kOrdType = 40,
  kOrigClOrdId = 41,
  kPossDupFlag = 43,
  kPrice = 44,
  kRefSeqNum = 45,
  kSecurityId = 48,
  kSenderCompId = 49,
  kSenderSubId = 50,
  kSendingTime = 52,
  kSide = 54,
  kSymbol = 55,
  kTargetCompId = 56,
  kTargetSubId = 57,
  kText = 58,
  kTimeInForce = 59,
  kTransactTime = 60,
  kTradeDate = 75,
  kRawData = 96,
  kPossResend = 97,
  kEncryptMethod = 98,
  kStopPx = 99,
  kCxlRejReason = 102,
  kOrdRejReason = 103,
  kHeartBtInt = 108,
  kMinQty = 110,
  kTestReqId = 112,
  kOnBehalfOfCompId = 115,
  kOnBehalfOfSubId = 116,
  kSettlCurrency = 120,
  kOrigSendingTime = 122,
  kGapFillFlag = 123,
  kExpireTime = 126,
  kDeliverToCompId = 128,
  kDeliverToSubId = 129,
  kResetSeqNumFlag = 141,
  kSenderLocationId = 142,
  kTargetLocationId = 143,
  kOnBehalfOfLocationId = 144,
  kDeliverToLocationId = 145,
  kHeadline = 148,
  kExecType = 150,
  kLeavesQty = 151,
  kCashOrderQty = 152,
  kUnsolicitedIndicator = 325,
  kSecurityTradingStatus = 326,
  kRefTagId = 371,
  kRefMsgType = 372,
  kSessionRejectReason = 373,
  kExecRestatementReason = 378,
  kBusinessRejectRefId = 379,
  kBusinessRejectReason = 380,
  kMaxMessageSize = 383,
  kExpireDate = 432,
  kCxlRejResponseTo = 434,
  kCfiCode = 461,
  kTestMessageIndicator = 464,
  kOrderPercent = 516,
  kSecondaryClOrdId = 526,
  kSecondaryExecId = 527,
  kOrderCapacity = 528,
  kMassCancelRequestType = 530,
  kMassCancelResponse = 531,
  kMassCancelRejectReason = 532,
  kTotalAffectedOrders = 533,
  kUsername = 553,
  kPassword = 554,
  kClOrdLinkId = 583,
  kNextExpectedMsgSeqNum = 789,
  kOrdStatusReqId = 790,
  kCopyMsgIndicator = 797,
  kLastLiquidityInd = 851,
};

/// Header and body fields as text, so that no price passes through a floating-point type. A
/// repeating group appears only as its count.
using Message = std::map<Tag, std::string>;

/// Returns `default_value` if `message` has no field with `tag`.
inline std::string get_field(const Message& message, Tag tag,
                             const std::string& default_value = "") {
  const auto entry = message.find(tag);
  return entry == message.end() ? default_value : entry->second;
}

/// Returns -1 if the field is absent, negative or not an `int`.
int get_number(const Message& message, Tag tag);

/// The results are ordered as the times are.
inline std::string truncate_to_seconds(const std::string& timestamp) {
  return timestamp.substr(0, timestamp.find('.'));
}

constexpr const char* kBeginString = "FIX.4.4";
constexpr const char* kAdapterCompId = "KESTREL";
constexpr std::size_t kMaxMessageSize = 4 << 10;

/// A client's message that has yet to use its sequence number.
struct InboundMessage {
  std::string text;
  bool is_truncated = false;  // It exceeds kMaxMessageSize, and `text` is only its start.
  bool is_answered = false;   // It is a TestRequest that was answered while it was held.
  // It reached the socket between these times.
  std::chrono::steady_clock::time_point min_receive_time;
  std::chrono::steady_clock::time_point read_time;
};

/// Takes a UTCTimestamp, and limits its year to the range from 1970 to 2199. Returns the start of
/// that range if `text` is malformed.
std::chrono::system_clock::time_point parse_timestamp(const std::string& text);

/// Values of SessionRejectReason (373).
enum class SessionRejectCode : int {
  kInvalidTagNumber = 0,
  kRequiredTagMissing = 1,
  kTagNotDefinedForMessage = 2,
  kTagWithoutValue = 4,
  kIncorrectValue = 5,
  kIncorrectDataFormat = 6,
  kCompIdProblem = 9,
  kSendingTimeProblem = 10,
  kInvalidMsgType = 11,
  kRepeatedTag = 13,
  kTagOutOfOrder = 14,
  kIncorrectGroupCount = 16,
  kOther = 99,
};

/// Not 0 or -1, which a client can send as a tag.
constexpr auto kNoTag = static_cast<Tag>(INT_MIN);

/// The content of a Reject.
struct SessionError {
  std::string text;  // Empty if there is no error.
  SessionRejectCode code = SessionRejectCode::kOther;
  Tag tag = kNoTag;
};

struct DecodedMessage {
  Message fields;  // Empty if the message is garbled. They may end before the cause of `error`.
  SessionError error;
};

// The functions below use the FIX 4.4 dictionary.

/// Parses and validates `input`.
DecodedMessage decode_message(const InboundMessage& input);

/// Does not validate. Returns an empty message if `text` is malformed or has a wrong checksum.
Message parse_message(const std::string& text);

/// Adds BeginString, BodyLength and CheckSum, and omits the fields that have no value.
std::string encode_message(const Message& fields);

/// Returns whether `text` belongs to the session layer, as Logon and Heartbeat do.
bool is_session_message(const std::string& text);

/// Returns whether `text` is an OrderCancelRequest or an OrderMassCancelRequest.
bool is_cancel_message(const std::string& text);
/// Also true for a replace: only the stored order shows whether that is a size reduction.
bool may_reduce_orders(const std::string& text);

/// Returns whether `tag` belongs to neither the standard header nor the trailer.
bool is_body_field(Tag tag);

/// Returns the optional header fields that route an answer back to the sender of `request`.
Message reverse_route(const Message& request);

/// Returns, for example, "Price (44)".
std::string describe_tag(Tag tag);

namespace message_type {
constexpr const char* kHeartbeat = "0";
constexpr const char* kTestRequest = "1";
constexpr const char* kResendRequest = "2";
constexpr const char* kReject = "3";
constexpr const char* kSequenceReset = "4";
constexpr const char* kLogout = "5";
constexpr const char* kExecutionReport = "8";
constexpr const char* kOrderCancelReject = "9";
constexpr const char* kLogon = "A";
constexpr const char* kNews = "B";
constexpr const char* kNewOrderSingle = "D";
constexpr const char* kOrderCancelRequest = "F";
constexpr const char* kOrderCancelReplaceRequest = "G";
constexpr const char* kOrderStatusRequest = "H";
constexpr const char* kSecurityStatus = "f";
constexpr const char* kBusinessMessageReject = "j";
constexpr const char* kOrderMassCancelRequest = "q";
constexpr const char* kOrderMassCancelReport = "r";
}  // namespace message_type

inline Message make_news(const std::string& headline, const std::string& text) {
  // Fields are written in tag order, so Text directly follows its group's count.
  return {{Tag::kMsgType, message_type::kNews},
          {Tag::kLinesOfText, "1"},
          {Tag::kText, text},
          {Tag::kHeadline, headline}};
}

}  // namespace fix
}  // namespace kestrel
