#include "fix/logon.h"

#include <cctype>
#include <charconv>

#include "fix/engine/session_engine.h"

namespace kestrel::fix {
namespace {

constexpr int kMaxHeartbeatSeconds = 300;

Result<> check_field(const Message& message, Tag tag, const char* name,
                     const std::string& expected_value) {
  const std::string value = get_field(message, tag);
  if (value != expected_value) {
    return make_error("{} ({}) is '{}'; expected '{}'", name, static_cast<int>(tag), value,
                      expected_value);
  }
  return {};
}

/// Without heartbeats, a dead connection would block its login indefinitely.
Result<> check_heartbeat_interval(const std::string& text) {
  int seconds = 0;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data(), end, seconds).ptr != end || seconds < 1 ||
      seconds > kMaxHeartbeatSeconds) {
    return make_error("HeartBtInt (108) '{}' is not from 1 to {}", text, kMaxHeartbeatSeconds);
  }
  return {};
}

/// Gateways ignore case and padding, so other spellings would give one login several sessions.
bool is_canonical_username(const std::string& text) {
  return !text.empty() && std::ranges::all_of(text, [](unsigned char character) {
    return std::isgraph(character) != 0 && std::islower(character) == 0;
  });
}

}  // namespace

Result<LogonCredentials> parse_logon(const Message& message) {
  if (message.empty()) {
    return make_error("the first message is malformed or has a wrong CheckSum (10)");
  }
  const std::string sender = get_field(message, Tag::kSenderCompId);
  KESTREL_RETURN_IF_ERROR(check_field(message, Tag::kBeginString, "BeginString", kBeginString));
  KESTREL_RETURN_IF_ERROR(check_field(message, Tag::kMsgType, "MsgType", message_type::kLogon));
  KESTREL_RETURN_IF_ERROR(check_field(message, Tag::kTargetCompId, "TargetCompID", kAdapterCompId));
  KESTREL_RETURN_IF_ERROR(check_field(message, Tag::kUsername, "Username", sender));
  KESTREL_RETURN_IF_ERROR(check_heartbeat_interval(get_field(message, Tag::kHeartBtInt)));
  const auto username = pad_text<Username>(sender);
  if (!username || !is_canonical_username(sender)) {
    return make_error("Username (553) '{}' is not 1 to {} characters in upper case", sender,
                      sizeof(Username));
  }
  const auto password = pad_text<Password>(get_field(message, Tag::kPassword));
  if (!password) {
    return make_error("Password (554) exceeds {} characters", sizeof(Password));
  }
  return LogonCredentials{*username, *password};
}

}  // namespace kestrel::fix
