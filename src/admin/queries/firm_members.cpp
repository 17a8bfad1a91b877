#include "admin/queries/firm_members.h"

#include <thread>

#include "admin/queries/account_usage.h"
#include "stream/client/range_fetcher.h"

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
  auto members = std::make_shared<FirmMembers>();
  for (const AccountLedger& ledger : copy->ledgers) {
    members->account_ids.insert(ledger.account_id);
  }
  return members;
}

ApiResult<std::set<Username>> list_foreign_logins(
    Call& call, const std::map<Username, AccountId>& account_ids) {
  const Caller& caller = call.get_caller();
  std::set<Username> usernames;
  if (!caller.has_firm() || account_ids.empty()) {
    return usernames;
  }
  std::map<Username, AccountId> other_account_ids;  // Of the logins that no longer have theirs.
  const auto sequence = call.visit_reference_data([&](const ReferenceData& data) {
    for (const auto& [username, account_id] : account_ids) {
      const Login* const login = data.find_login(username);
      if (login == nullptr || (login->account_ids.empty() && login->firm_id != caller.firm_id)) {
        usernames.insert(username);
      } else if (!login->account_ids.empty() &&
                 std::ranges::count(login->account_ids, account_id) == 0) {
        other_account_ids.emplace(username, login->account_ids.front());
      }
    }
  });
  KESTREL_RETURN_IF_ERROR(sequence);
  for (const auto& [username, account_id] : other_account_ids) {
    const auto snapshot = call.get_reader().fetch_ledger(account_id, *sequence);
    KESTREL_RETURN_IF_ERROR(snapshot);
    if (snapshot->ledger.firm_id != caller.firm_id) {
      usernames.insert(username);
    }
  }
  return usernames;
}

ApiResult<std::vector<AccountId>> FirmDirectory::list_accounts(Call& call, FirmId firm_id,
                                                               Sequence min_sequence,
                                                               std::uint64_t max_event_count) {
  constexpr Duration kLockTimeout = 3s;
  const std::unique_lock lock{mutex_, kLockTimeout};
  if (!lock) {
    return make_api_error(kUnavailable, "no account service has sent the firms' accounts");
  }
  if (sequence_ && sequence_ < min_sequence && min_sequence <= *sequence_ + max_event_count) {
    const auto result = call.get_reader().visit_range(
        {*sequence_, min_sequence}, [this](EventSpan events) { apply_events(events); });
    if (!result && result.error().kind.http_status != kNotRetained.http_status) {
      return tl::unexpected{result.error()};
    }
  }
  if (sequence_ < min_sequence) {
    KESTREL_RETURN_IF_ERROR(catch_up(call, min_sequence));
  }
  if (account_ids_.empty()) {
    for (const auto& [account_id, id] : firm_ids_) {
      account_ids_[id].push_back(account_id);
    }
    for (auto& [id, account_ids] : account_ids_) {
      std::ranges::sort(account_ids);
    }
  }
  return account_ids_[firm_id];
}

// A copy needs an account service of every shard, but any of them has the whole stream.
ApiResult<> FirmDirectory::catch_up(Call& call, Sequence min_sequence) {
  constexpr Duration kCopyRetryInterval = 30s;
  constexpr Duration kReplayTimeout = 2s;
  if (read_clocks().monotonic >= copy_retry_time_) {
    const auto result = copy_ledgers(call);
    if (result) {
      return result;
    }
    copy_retry_time_ = read_clocks().monotonic + kCopyRetryInterval;
  }
  if (!sequence_) {
    const Genesis& genesis = call.get_cluster().get_genesis();
    for (const GenesisAccount& account : genesis.accounts) {
      firm_ids_[account.id] = account.firm_id;
    }
    sequence_ = get_base_sequence(genesis);
  }
  for (const MonotonicTime deadline = read_clocks().monotonic + kReplayTimeout;
       sequence_ < min_sequence;) {
    if (read_clocks().monotonic >= deadline) {  // The next call continues.
      return make_api_error(kUnavailable,
                            "a shard's account services do not answer, and the firms' "
                            "accounts are known only through sequence {} so far",
                            *sequence_);
    }
    auto result = call.get_reader().visit_range(
        {*sequence_, std::min(min_sequence, *sequence_ + kMaxEventCount)},
        [this](EventSpan events) { apply_events(events); });
    // The sequencer trims its journal only up to its stored copy of the ledgers.
    if (!result && result.error().kind.http_status == kNotRetained.http_status) {
      result = call.get_reader()
                   .fetch_ledger_pages(*sequence_ + 1, /*accepts_stored_copy=*/true)
                   .map([this](const LedgerCopy& copy) { apply_copy(copy); });
    }
    if (!result) {
      copy_retry_time_ = {};
      return make_api_error(kUnavailable, "a shard's account services do not answer, and {}",
                            result.error().message);
    }
  }
  return {};
}

void FirmDirectory::add_events(SequenceRange range, EventSpan events) {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (lock && sequence_ >= range.after && sequence_ < range.last) {
    apply_events(get_events_after(events, *sequence_));
  }
}

void FirmDirectory::apply_events(EventSpan events) {
  for (const StreamEvent& event : events) {
    if (event.type == EventType::kAccountCreated || event.type == EventType::kFirmAssigned) {
      firm_ids_[event.account_id] = event.type == EventType::kAccountCreated
                                        ? event.get_body<AccountOpening>().firm_id
                                        : event.get_body<FirmAssignment>().firm_id;
      account_ids_.clear();
    }
    sequence_ = event.sequence;
  }
}

void FirmDirectory::apply_copy(const LedgerCopy& copy) {
  for (const AccountLedger& ledger : copy.ledgers) {
    firm_ids_[ledger.account_id] = ledger.firm_id;
  }
  account_ids_.clear();
  sequence_ = copy.first_sequence;
}

ApiResult<> FirmDirectory::copy_ledgers(Call& call) {
  constexpr Duration kMaxPause = 250ms;
  std::this_thread::sleep_for(copy_time_ - read_clocks().monotonic);
  const MonotonicTime start_time = read_clocks().monotonic;
  const auto copy = call.begin_read().and_then(
      [&](Sequence sequence) { return call.get_reader().fetch_ledger_pages(sequence); });
  KESTREL_RETURN_IF_ERROR(copy);
  apply_copy(*copy);
  const MonotonicTime end_time = read_clocks().monotonic;
  copy_time_ = end_time + std::min(4 * (end_time - start_time), kMaxPause);
  return {};
}

}  // namespace kestrel::admin
