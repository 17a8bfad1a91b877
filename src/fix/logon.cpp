#include "fix/logon.h"

#include <algorithm>
#include <cctype>

#include "fix/engine/session_engine.h"

namespace kestrel::fix {
namespace {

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

}  // namespace

Result<LogonCredentials> parse_logon(const std::string& text) {
  if (const std::string error = find_logon_error(text); !error.empty()) {
    return make_error("{}", error);
  }
  const Message message = parse_message(text);
  const std::string sender = get_field(message, Tag::kSenderCompId);
  if (const std::string name = get_field(message, Tag::kUsername); name != sender) {
    return make_error("Username (553) is '{}'; expected '{}'", name, sender);
  }
  const auto username = pad_text<Username>(sender);
  if (!username || !is_canonical_username(sender)) {
    return make_error("Username (553) '{}' is not 1 to {} characters in upper case", sender,
                      sizeof(Username));
  }
  const auto password = pad_text<Password>(get_field(message, Tag::kPassword));
  if (!password) {
    return make_error("Password (554) exceeds {} characters", sizeof(Password));
  }
  LogonCredentials credentials{*username, *password};
  if (get_field(message, Tag::kResetSeqNumFlag) != "Y") {
    credentials.sequence_number = std::stoi(message.at(Tag::kMsgSeqNum));
  }
  return credentials;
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
