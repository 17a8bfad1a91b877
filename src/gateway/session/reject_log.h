#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "wire/order_record.h"

namespace kestrel::gateway {

/// The newest rejects of each account, so that no account's rejects displace another's.
class RejectLog {
 public:
  using Listing = RecordBody<RejectHistory, RejectRecord>;

  static constexpr std::size_t kMaxRejectCount = 100;  // Of one account.
  /// One more removes the account that was added first. The log takes at most 46 MB.
  static constexpr std::size_t kMaxAccountCount = 8'192;

  RejectLog() { accounts_.reserve(kMaxAccountCount); }

  /// An earlier process of this gateway may have sent rejects until `time`.
  void set_start_time(WallTime time) { complete_time_ = std::max(complete_time_, time); }
  void add_reject(AccountId account_id, const RejectRecord& reject);
  /// Returns the oldest first.
  [[nodiscard]] Listing list_rejects(AccountId account_id) const;

 private:
  struct AccountRejects {
    WallTime complete_time;
    boost::circular_buffer<RejectRecord> rejects{kMaxRejectCount};
  };

  boost::unordered_flat_map<AccountId, AccountRejects> accounts_;
  std::deque<AccountId> account_ids_;  // In the order of their addition.
  WallTime complete_time_;             // Of an account without an entry.
};

}  // namespace kestrel::gateway
