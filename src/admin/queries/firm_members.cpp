#include "admin/queries/firm_members.h"

#include <thread>

#include "admin/queries/account_usage.h"

namespace kestrel::admin {

ApiResult<> check_firm_argument(Call& call) {
  const auto firm_id = call.resolve_firm();
  KESTREL_RETURN_IF_ERROR(firm_id);
  if (*firm_id == kAllFirms || !call.find_value<AccountId>("account_id")) {
    return {};
  }
  const auto snapshot = call.fetch_ledger();
  KESTREL_RETURN_IF_ERROR(snapshot);
  return snapshot->ledger.firm_id == *firm_id
             ? ApiResult<>{}
             : make_api_error(kInvalidArgument, "account {} does not belong to firm {}",
                              call.get_account_id(), trim_text(call.get_value<FirmName>("firm")));
}

ApiResult<FirmMembers::Pointer> FirmMembers::fetch(Call& call) {
  if (!call.find_value<FirmName>("firm")) {
    return nullptr;
  }
  const auto copy = fetch_firm_ledgers(call);
  KESTREL_RETURN_IF_ERROR(copy);
  auto members = std::make_shared<FirmMembers>(copy->first_sequence);
  for (const AccountLedger& ledger : copy->ledgers) {
    members->account_ids.insert(ledger.account_id);
  }
  return members;
}

ApiResult<FirmMembers::Pointer> FirmMemberCache::fetch_for_page(Call& call, SequenceRange range,
                                                                EventSpan events,
                                                                bool is_first_page) {
  const auto& firm_name = call.get_value<FirmName>("firm");
  std::unique_lock lock{mutex_};
  if (const auto position = entries_.find(firm_name);
      position != entries_.end() && !is_first_page && position->second.sequence >= range.after) {
    Entry& entry = position->second;
    if (std::ranges::none_of(events, [&](const StreamEvent& event) {
          return event.sequence > entry.sequence && (event.type == EventType::kAccountCreated ||
                                                     event.type == EventType::kFirmAssigned);
        })) {
      entry.sequence = std::max(entry.sequence, range.last);
      return entry.members;
    }
  }
  lock.unlock();
  auto members = FirmMembers::fetch(call);
  KESTREL_RETURN_IF_ERROR(members);
  lock.lock();
  if (Entry& entry = entries_[firm_name]; (*members)->sequence >= entry.sequence) {
    entry = {*members, (*members)->sequence};
  }
  return members;
}

ApiResult<std::vector<AccountId>> FirmDirectory::list_accounts(Call& call, FirmId firm_id,
                                                               Sequence min_sequence) {
  constexpr Duration kLockTimeout = 3s;
  constexpr Duration kMaxPause = 250ms;
  const std::unique_lock lock{mutex_, kLockTimeout};
  if (!lock) {
    return make_api_error(kUnavailable, "no account service has sent the firms' accounts");
  }
  if (sequence_ < min_sequence) {
    std::this_thread::sleep_for(copy_time_ - read_clocks().monotonic);
    const MonotonicTime start_time = read_clocks().monotonic;
    const auto copy = fetch_all_ledgers(call);
    KESTREL_RETURN_IF_ERROR(copy);
    account_ids_.clear();
    for (const AccountLedger& ledger : copy->ledgers) {
      account_ids_[ledger.firm_id].push_back(ledger.account_id);
    }
    for (auto& [id, account_ids] : account_ids_) {
      std::ranges::sort(account_ids);
    }
    sequence_ = copy->first_sequence;
    const MonotonicTime end_time = read_clocks().monotonic;
    copy_time_ = end_time + std::min(4 * (end_time - start_time), kMaxPause);
  }
  return account_ids_[firm_id];
}

}  // namespace kestrel::admin
