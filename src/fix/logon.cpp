#include "fix/logon.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cctype>
#include <climits>

#include "fix/reports.h"

namespace kestrel::fix {
namespace {

constexpr int kMaxHeartbeatSeconds = 300;
// A report can echo the fields of an order, of its replace, and of the request that it refuses.
constexpr int kMaxOutboundMessageSize = 4 * kMaxMessageSize;

struct FailureLimit {
  int burst_count;
  Duration interval;

  [[nodiscard]] bool has_token(MonotonicTime refill_time, MonotonicTime now) const {
    return refill_time - now <= (burst_count - 1) * interval;
  }
};

constexpr FailureLimit kUsernameLimit{5, 1s};
constexpr FailureLimit kAddressLimit{50, 100ms};

/// Gateways ignore case and padding, so other spellings would give one login several sessions.
bool is_canonical_username(const std::string& text) {
  return !text.empty() && std::ranges::all_of(text, [](unsigned char character) {
    return std::isgraph(character) != 0 && std::islower(character) == 0;
  });
}

auto make_field_error(const Message& fields, Tag tag, std::string_view expected_value) {
  return make_error("{} is '{}'; expected {}", describe_tag(tag), get_field(fields, tag),
                    expected_value);
}

Result<LogonCredentials> parse_credentials(const Message& fields) {
  const std::string sender = get_field(fields, Tag::kSenderCompId);
  if (get_field(fields, Tag::kUsername) != sender) {
    return make_field_error(fields, Tag::kUsername, fmt::format("'{}'", sender));
  }
  return LogonCredentials{sender, get_field(fields, Tag::kPassword)};
}

/// Checks the fields that `Logon` does not keep.
Result<> check_logon(const DecodedMessage& decoded) {
  const auto& [fields, error] = decoded;
  if (fields.empty()) {
    return make_error("the Logon is malformed or has a wrong CheckSum (10)");
  }
  for (const auto& [tag, expected_value] : {std::pair{Tag::kBeginString, kBeginString},
                                            {Tag::kMsgType, message_type::kLogon},
                                            {Tag::kTargetCompId, kAdapterCompId},
                                            {Tag::kEncryptMethod, "0"}}) {
    if (get_field(fields, tag, expected_value) != expected_value) {
      return make_field_error(fields, tag, expected_value);
    }
  }
  if (!error.text.empty()) {
    return make_error("{}{}", error.tag == kNoTag ? "" : describe_tag(error.tag) + ": ",
                      error.text);
  }
  if (get_field(fields, Tag::kTestMessageIndicator) == "Y") {
    return make_field_error(fields, Tag::kTestMessageIndicator, "N, because every order is real");
  }
  if (fields.contains(Tag::kRawData)) {
    return make_error("RawData (96) is not supported; authenticate with Password (554)");
  }
  if (fields.contains(Tag::kMaxMessageSize) &&
      get_number(fields, Tag::kMaxMessageSize) < kMaxOutboundMessageSize) {
    return make_field_error(fields, Tag::kMaxMessageSize,
                            fmt::format("at least {}", kMaxOutboundMessageSize));
  }
  return {};
}

}  // namespace

Result<Logon> parse_logon(const InboundMessage& input, ClockReading now,
                          const LogonCredentials* session_credentials) {
  DecodedMessage decoded = decode_message(input);
  KESTREL_RETURN_IF_ERROR(check_logon(decoded));
  Message& fields = decoded.fields;
  if (session_credentials != nullptr) {
    fields.emplace(Tag::kUsername, session_credentials->username);
    fields.emplace(Tag::kPassword, session_credentials->password);
  }
  const Result<LogonCredentials> credentials = parse_credentials(fields);
  KESTREL_RETURN_IF_ERROR(credentials);
  Logon logon{.credentials = *credentials,
              .sequence_number = get_number(fields, Tag::kMsgSeqNum),
              .is_reset = get_field(fields, Tag::kResetSeqNumFlag) == "Y",
              .heartbeat_interval = get_number(fields, Tag::kHeartBtInt) * 1s,
              .sending_time = parse_timestamp(fields.at(Tag::kSendingTime))};
  if (session_credentials != nullptr && (*credentials != *session_credentials || !logon.is_reset)) {
    return make_error("a Logon within a session needs its credentials and ResetSeqNumFlag (141)");
  }
  // Without heartbeats, a dead connection would block its login indefinitely.
  if (logon.heartbeat_interval < 1s || logon.heartbeat_interval > kMaxHeartbeatSeconds * 1s) {
    return make_field_error(fields, Tag::kHeartBtInt, fmt::format("1 to {}", kMaxHeartbeatSeconds));
  }
  if (!has_accurate_sending_time(fields, input, now)) {
    return make_field_error(fields, Tag::kSendingTime, "about " + format_timestamp(now.wall));
  }
  if (logon.sequence_number < 1 || logon.sequence_number == INT_MAX) {
    return make_field_error(fields, Tag::kMsgSeqNum, fmt::format("1 to {}", INT_MAX - 1));
  }
  if (logon.is_reset && logon.sequence_number != 1) {
    return make_field_error(fields, Tag::kMsgSeqNum, "1 with ResetSeqNumFlag");
  }
  if (fields.contains(Tag::kNextExpectedMsgSeqNum)) {
    logon.next_expected_number = get_number(fields, Tag::kNextExpectedMsgSeqNum);
    if (logon.next_expected_number < 1 || (logon.is_reset && logon.next_expected_number != 1)) {
      return make_field_error(fields, Tag::kNextExpectedMsgSeqNum,
                              logon.is_reset ? "1 with ResetSeqNumFlag" : "at least 1");
    }
  }
  return logon;
}

Result<> check_gateway_credentials(const LogonCredentials& credentials) {
  if (credentials.username.size() > sizeof(Username) ||
      !is_canonical_username(credentials.username)) {
    return make_error("Username (553) '{}' is not 1 to {} characters in upper case",
                      credentials.username, sizeof(Username));
  }
  if (credentials.password.size() > sizeof(Password)) {
    return make_error("Password (554) exceeds {} characters", sizeof(Password));
  }
  return {};
}

bool has_accurate_sending_time(const Message& fields, const InboundMessage& input,
                               ClockReading now) {
  const Duration wait_duration = now.monotonic - input.min_receive_time;
  const std::string time = truncate_to_seconds(get_field(fields, Tag::kSendingTime));
  return time >= truncate_to_seconds(format_timestamp(now.wall - wait_duration - kMaxClockSkew)) &&
         time <= format_timestamp(now.wall + kMaxClockSkew);
}

std::string refuse_logon(AdapterContext& context, const std::string& text,
                         const std::string& reason) {
  const Message logon = parse_message(text);
  const std::string target_comp_id = get_field(logon, Tag::kSenderCompId, "UNKNOWN");
  spdlog::info("refusing the logon of {:.16}: {:.200}", target_comp_id, reason);
  context.logon_refusal_count.add();
  // An initiator counts this Logout, and would later skip a stored report unless it resets.
  if (get_field(logon, Tag::kResetSeqNumFlag) != "Y") {
    return "";
  }
  return encode_message({{Tag::kMsgType, message_type::kLogout},
                         {Tag::kMsgSeqNum, "1"},
                         {Tag::kSenderCompId, kAdapterCompId},
                         {Tag::kSendingTime, format_timestamp(context.now.wall)},
                         {Tag::kTargetCompId, target_comp_id},
                         {Tag::kText, reason}});
}

bool LogonThrottle::start_attempt(std::uint32_t address, const Username& username,
                                  MonotonicTime now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + 1s;
    std::erase_if(refill_times_, [&](const auto& entry) { return entry.second <= now; });
  }
  MonotonicTime& address_time = refill_times_[{address, Username{}}];
  MonotonicTime& username_time = refill_times_[{address, username}];
  if (!kAddressLimit.has_token(address_time, now) ||
      !kUsernameLimit.has_token(username_time, now)) {
    return false;
  }
  address_time = std::max(address_time, now) + kAddressLimit.interval;
  username_time = std::max(username_time, now) + kUsernameLimit.interval;
  return true;
}

void LogonThrottle::record_success(std::uint32_t address, const Username& username) {
  refill_times_[{address, Username{}}] -= kAddressLimit.interval;
  refill_times_[{address, username}] -= kUsernameLimit.interval;
}

}  // namespace kestrel::fix
