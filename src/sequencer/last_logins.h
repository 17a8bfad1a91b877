#pragma once

#include <map>

#include "core/ids.h"
#include "core/serialization.h"
#include "core/time.h"

namespace kestrel {

struct LastLogin {
  LogTime arrival_time = LogTime::min();  // At its gateway, or later by the transit time.
  Sequence sequence{};                    // Of its grant; for a killed account, of the next event.
};

/// The newest login of each account. Logs of earlier releases leave it empty, and then it adds
/// nothing to a checkpoint.
class LastLogins {
 public:
  void set_login(AccountId account_id, LastLogin login) { logins_[account_id] = login; }
  [[nodiscard]] LastLogin get_login(AccountId account_id) const {
    const auto entry = logins_.find(account_id);
    return entry == logins_.end() ? LastLogin{} : entry->second;
  }

  /// A count must follow it in the checkpoint.
  void save_state(CheckpointWriter& checkpoint) const {
    if (!logins_.empty()) {
      save_fields(checkpoint, kSectionMarker, std::uint64_t{logins_.size()});
    }
    for (const auto& [account_id, login] : logins_) {
      save_fields(checkpoint, account_id, login.arrival_time, login.sequence);
    }
  }

  void load_state(Bytes& checkpoint) {
    logins_.clear();
    if (load_value<std::uint64_t>(checkpoint) != kSectionMarker) {
      return;
    }
    std::uint64_t marker = 0;
    std::uint64_t login_count = 0;
    load_fields(checkpoint, marker, login_count);
    while (logins_.size() < login_count) {
      AccountId account_id{};
      LastLogin login;
      load_fields(checkpoint, account_id, login.arrival_time, login.sequence);
      logins_.emplace(account_id, login);
    }
  }

 private:
  static constexpr std::uint64_t kSectionMarker = UINT64_MAX;  // No count has this value.

  std::map<AccountId, LastLogin> logins_;
};

}  // namespace kestrel
