#include "gateway/session/reject_log.h"

namespace kestrel::gateway {

void RejectLog::add_reject(AccountId account_id, const RejectRecord& reject) {
  auto entry = accounts_.find(account_id);
  if (entry == accounts_.end()) {
    const WallTime complete_time = complete_time_;
    if (accounts_.size() == kMaxAccountCount) {
      const auto oldest = accounts_.find(account_ids_.front());
      complete_time_ = std::max(complete_time_, oldest->second.rejects.back().time);
      accounts_.erase(oldest);
      account_ids_.pop_front();
    }
    entry = accounts_.emplace(account_id, AccountRejects{complete_time}).first;
    account_ids_.push_back(account_id);
  }
  auto& [complete_time, rejects] = entry->second;
  if (rejects.full()) {
    complete_time = std::max(complete_time, rejects.front().time);
  }
  rejects.push_back(reject);
}

RejectLog::Listing RejectLog::list_rejects(AccountId account_id) const {
  const auto entry = accounts_.find(account_id);
  if (entry == accounts_.end()) {
    return {{complete_time_}};
  }
  const auto& [complete_time, rejects] = entry->second;
  return {{complete_time}, {rejects.begin(), rejects.end()}};
}

}  // namespace kestrel::gateway
