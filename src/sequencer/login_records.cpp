#include "sequencer/login_records.h"

#include <algorithm>
#include <iterator>

namespace kestrel {

RequestStatus LoginRecords::check_login(const ConditionalLoginRequest& request) const {
  const Record* const record = records_.find_value(request.account_id);
  if (record == nullptr) {
    return RequestStatus::kOk;
  }
  const Record& last = *record;
  const bool is_same_client = last.run == request.run;
  if (is_same_client && request.run != 0 && last.number > request.number) {
    return RequestStatus::kStaleEpoch;
  }
  if (request.is_reconnect && !is_same_client) {
    return RequestStatus::kStaleEpoch;
  }
  // Logins to a killed account can share a sequence, so a repeat names the login that it follows.
  if (last.sequence > request.max_sequence && last.ordinal != request.conflict_ordinal) {
    return RequestStatus::kConflict;
  }
  return RequestStatus::kOk;
}

void LoginRecords::add_login(const ConditionalLoginRequest& request, Sequence sequence) {
  Record& record = records_[request.account_id];
  record = {LoginOrdinal{to_underlying(record.ordinal) + 1}, sequence, request.run, request.number};
}

void LoginRecords::copy_displaced_run(const ConditionalLoginRequest& request,
                                      EarlierRuns& earlier_runs) const {
  const Record* const record = records_.find_value(request.account_id);
  if (record != nullptr && record->run != request.run) {
    earlier_runs.add_run(request.account_id, record->run, record->number);
  }
}

LoginOrdinal LoginRecords::get_last_ordinal(AccountId account_id) const {
  const Record* const record = records_.find_value(account_id);
  return record == nullptr ? LoginOrdinal{} : record->ordinal;
}

std::vector<GenesisOwner> LoginRecords::list_owners(
    std::span<const GenesisOwner> earlier_owners) const {
  std::vector<GenesisOwner> current_owners;
  records_.visit_entries([&](AccountId account_id, const Record& record) {
    current_owners.push_back(
        {.account_id = account_id, .sequence = record.sequence, .run = record.run});
  });
  std::vector<GenesisOwner> owners;
  std::ranges::set_union(current_owners, earlier_owners, std::back_inserter(owners), {},
                         &GenesisOwner::account_id, &GenesisOwner::account_id);
  return owners;
}

}  // namespace kestrel
