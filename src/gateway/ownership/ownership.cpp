#include "gateway/ownership/ownership.h"

#include <algorithm>
#include <ranges>

namespace kestrel::gateway {
namespace {

// The time between a killed account's probes, while a request waits for one and while none does.
constexpr Duration kKillProbeInterval = 5ms;
constexpr Duration kIdleKillProbeInterval = 1s;
// A grant makes every other request for its account conflict and repeat, so n logins would make
// n * (n + 1) / 2 requests without a limit.
constexpr std::size_t kMaxLoginRequestsPerAccount = 4;

Epoch get_next_epoch(Epoch epoch) { return Epoch{to_underlying(epoch) + 1}; }

}  // namespace

Ownership::Ownership(const NodeContext& node, const AccountContext& context, AccountTable& accounts,
                     ChannelClient& sequencer, StreamSubscriber& stream)
    : node_id_{node.node_id},
      context_{context},
      accounts_{accounts},
      sequencer_{sequencer},
      stream_{stream},
      reacquire_count_{node.metrics.add_counter(
          "gateway_reacquires_total", "Conditional logins started to recover an account")},
      conflict_count_{node.metrics.add_counter(
          "gateway_login_conflicts_total", "Account requests that overlapped with another login")},
      move_count_{node.metrics.add_counter("gateway_accounts_moved_total",
                                           "Accounts lost to a later owner")},
      kill_count_{node.metrics.add_counter("gateway_accounts_killed_total",
                                           "Accounts stopped by the kill switch")} {}

Account& Ownership::request_account(AccountId account_id, Client& client,
                                    std::uint8_t account_index, bool cancel_on_disconnect,
                                    const LoginTerms& terms) {
  Account& account = accounts_.add_account(account_id, {&client, account_index});
  const Candidate candidate{.account = account,
                            .client = client,
                            .request = {.is_reconnect = terms.numbering.is_reconnect,
                                        .account_id = account_id,
                                        .expected_epoch = terms.expected_epoch,
                                        .max_sequence = terms.input_position.sequence,
                                        .client_token = terms.client_token,
                                        .run = terms.numbering.run,
                                        .number = terms.numbering.number},
                            .input_time = terms.input_position.time,
                            .claim = {.start_time = context_.now.monotonic,
                                      .cancel_on_disconnect = cancel_on_disconnect}};
  candidates_.emplace(account_id, candidate);
  send_due_login_requests(account_id);
  return account;
}

Account& Ownership::acquire_sessionless_account(AccountId account_id, Epoch expected_epoch) {
  Account& account = accounts_.add_account(account_id, {});
  accounts_.make_current(account);
  claims_[account_id] = {.expected_epoch = expected_epoch, .start_time = context_.now.monotonic};
  send_acquire_request(account);
  return account;
}

Account& Ownership::add_moved_account(AccountId account_id, ClientAddress client) {
  Account& account = accounts_.add_account(account_id, client);
  account.deactivate(AccountState::kMoved);
  accounts_.mark_changed(account);
  return account;
}

// A query reports the ledger's epoch, which is the kill's while the account is killed.
bool Ownership::has_other_owner(AccountId account_id, Epoch epoch) const {
  if (candidates_.contains(account_id)) {
    return true;
  }
  const Account* const account = accounts_.find_current(account_id);
  if (account == nullptr || account->get_client().sink == nullptr) {
    return false;
  }
  const Epoch first_epoch = claims_.at(account_id).first_epoch;
  return first_epoch == Epoch{} || epoch < first_epoch ||
         epoch > std::max(account->get_epoch(), account->get_ledger().epoch);
}

Ownership::Candidates::iterator Ownership::find_candidate(AccountId account_id,
                                                          const auto& predicate) {
  const auto [first, last] = candidates_.equal_range(account_id);
  const auto entry = std::ranges::find_if(first, last, predicate, &Candidates::value_type::second);
  return entry == last ? candidates_.end() : entry;
}

Ownership::Candidates::iterator Ownership::find_candidate(const Account& account) {
  return find_candidate(account.get_id(),
                        [&](const Candidate& candidate) { return &candidate.account == &account; });
}

Ownership::Claim& Ownership::get_claim(const Account& account) {
  const auto entry = find_candidate(account);
  return entry != candidates_.end() ? entry->second.claim : claims_.at(account.get_id());
}

void Ownership::release_account(Account& account) {
  if (const auto entry = find_candidate(account); entry != candidates_.end()) {
    candidates_.erase(entry);
    send_due_login_requests(account.get_id());
  } else if (account.get_state() != AccountState::kMoved) {
    stream_.cancel_ledger_load(account.get_id());
    claims_.erase(account.get_id());
  }
  accounts_.erase_account(account);
}

void Ownership::reacquire_account(Account& account) {
  const AccountState state = account.get_state();
  if (state == AccountState::kFencing || state == AccountState::kActive) {
    reacquire_count_.add();
    deactivate_account(account, AccountState::kAcquiring);
    send_acquire_request(account);
  }
}

// Replies arrive in log order, so each grant follows that of the current account.
void Ownership::on_login_reply(const ConditionalLoginReply& reply, const GrantScope& scope) {
  const AccountId account_id = reply.acquire.account_id;
  const auto entry = find_candidate(account_id, [&](const Candidate& candidate) {
    return candidate.claim.tag == reply.acquire.tag;
  });
  if (entry == candidates_.end() || (reply.acquire.status == RequestStatus::kConflict &&
                                     resolve_conflict(entry->second, reply.ordinal))) {
    return;
  }
  const Candidate candidate = candidates_.extract(entry).mapped();
  send_due_login_requests(account_id);
  Account& account = candidate.account;
  if (!has_taken_account(reply.acquire)) {
    move_count_.add();
    account.deactivate(AccountState::kMoved);
    accounts_.mark_changed(account);
    return candidate.client.on_login_decided(std::nullopt);
  }
  if (Account* const previous = accounts_.find_current(account_id)) {
    deactivate_account(*previous, AccountState::kMoved);
  }
  accounts_.make_current(account);
  if (candidate.request.client_token != 0 || candidate.request.run != 0) {
    account.set_prior_epoch(reply.prior_epoch);
  }
  Claim& claim = claims_[account_id] = candidate.claim;
  claim.ordinal = reply.ordinal;
  apply_reply(account, claim, reply.acquire, scope);
  candidate.client.on_login_decided(
      soup::Grant{account.get_client().account_index, reply.acquire.epoch, reply.prior_epoch,
                  account_id, /*login_generation=*/std::nullopt, candidate.request.max_sequence});
}

// The other login's end marker may have declared the held orders dead. If this login's client has
// left, the other login may be its next, so the account is taken only for the sake of a reduction.
bool Ownership::resolve_conflict(Candidate& candidate, LoginOrdinal conflict_ordinal) {
  conflict_count_.add();
  Account& account = candidate.account;
  const ConflictAction action =
      candidate.client.on_login_conflict(account.get_client().account_index);
  if (action == ConflictAction::kYieldAccount ||
      (action == ConflictAction::kApplyReductions &&
       (!account.has_unsent_requests() ||
        context_.now.monotonic - candidate.input_time >= context_.config.client_timeout))) {
    return false;
  }
  account.refuse_held_orders();
  if (action != ConflictAction::kAwaitDisconnect) {
    candidate.request.conflict_ordinal = conflict_ordinal;
  }
  send_login_request(candidate);
  return true;
}

void Ownership::on_acquire_reply(const AcquireReply& reply, const GrantScope& scope) {
  if (const auto entry = claims_.find(reply.account_id);
      entry != claims_.end() && entry->second.tag == reply.tag) {
    apply_reply(*accounts_.find_current(reply.account_id), entry->second, reply, scope);
  }
}

void Ownership::apply_reply(Account& account, Claim& claim, const AcquireReply& reply,
                            const GrantScope& scope) {
  if (std::exchange(claim.is_repeated, false) && !has_taken_account(reply)) {
    // The lost request may have been granted, so the refusal proves no move.
    return account.get_client().send_report({.type = ReportType::kAborted});
  }
  claim.tag = 0;
  claim.expected_epoch = reply.epoch;
  if (reply.status == RequestStatus::kOk) {
    on_grant(account, claim, reply, scope);
  } else if (reply.status == RequestStatus::kAccountKilled) {
    on_kill_confirmed(account, claim, reply.epoch, scope);
  } else {
    on_account_lost(account, may_have_missed_withdrawal(account));
  }
}

// The sequencer gives a withdrawal to another gateway once the owner's channel has closed. End of
// Session would then tell the client that another login has its account, and stop it for good.
void Ownership::on_account_lost(Account& account, bool may_be_withdrawal) {
  if (may_be_withdrawal && account.get_client().sink != nullptr) {
    account.mark_move_unconfirmed();
    account.get_client().send_report({.type = ReportType::kAborted});
  }
  deactivate_account(account, AccountState::kMoved);
}

void Ownership::on_grant(Account& account, Claim& claim, const AcquireReply& grant,
                         const GrantScope& scope) {
  if (claim.first_epoch == Epoch{}) {
    claim.first_epoch = grant.epoch;
  }
  account.start_epoch(grant.epoch, claim.cancel_on_disconnect, scope);
  stream_.load_ledger(grant.account_id, grant.grant_sequence);
  if (account.get_ledger().epoch != Epoch{}) {
    stream_.reuse_ledger(account.get_ledger(), account.get_ledger_sequence());
  }
  if (claim.was_detached) {
    account.broadcast_deferred_reductions();
  }
  if (std::exchange(claim.has_disconnected, false)) {
    account.cancel_all_orders();
  }
  accounts_.mark_changed(account);
}

// A snapshot may predate the kill or the last trades, and the gateway does not get the account's
// later events, so each probe loads another.
void Ownership::on_kill_confirmed(Account& account, Claim& claim, Epoch epoch,
                                  const GrantScope& scope) {
  if (account.get_state() != AccountState::kKilled) {
    deactivate_account(account, AccountState::kKilled);
  }
  account.confirm_kill(epoch, claim.send_time, scope);
  if (account.get_client().sink != nullptr &&
      !std::exchange(claim.is_loading_killed_ledger, true)) {
    claim.killed_load_time = context_.now.monotonic;
    stream_.load_ledger(account.get_id());
  }
  accounts_.mark_changed(account);
}

void Ownership::on_ledger_loaded(Account& account, const AccountLedger& ledger) {
  if (account.get_state() == AccountState::kKilled) {
    Claim& claim = claims_.at(account.get_id());
    claim.is_loading_killed_ledger = false;
    account.on_killed_ledger_loaded(ledger, claim.killed_load_time);
    return accounts_.mark_changed(account);
  }
  if (ledger.epoch != account.get_epoch()) {
    // A killed account's probe reveals any move before the kill.
    return ledger.owner == kNoGateway
               ? deactivate_account(account, AccountState::kKilled)
               : on_account_lost(account, may_have_missed_withdrawal(account));
  }
  account.on_ledger_loaded(ledger);
  accounts_.mark_changed(account);
}

void Ownership::on_epoch_event(Account& account, const StreamEvent& event) {
  const Claim& claim = claims_.at(account.get_id());
  const Epoch epoch = event.get_body<EpochChange>().epoch;
  if (epoch <= claim.expected_epoch) {
    return;
  }
  // The stream can overtake an acquire reply, so the event may be this account's own grant or
  // follow it. The reply and the ledger load then determine the state.
  const bool is_kill = event.type == EventType::kAccountKilled;
  const bool prevents_own_grant = !is_kill && epoch == get_next_epoch(claim.expected_epoch) &&
                                  make_gateway_node(event.owner) != node_id_;
  if (claim.tag == 0 && is_kill) {
    deactivate_account(account, AccountState::kKilled);
  } else if (claim.tag == 0 || prevents_own_grant) {
    on_account_lost(account, event.get_body<EpochChange>().is_sessionless);
  }
}

// Otherwise the stream would have reported the grant.
bool Ownership::may_have_missed_withdrawal(const Account& account) const {
  const MonotonicTime stream_time =
      context_.stream.get_gap_start_time().value_or(context_.now.monotonic);
  return channel_reset_time_ >= claims_.at(account.get_id()).start_time &&
         stream_time - *channel_reset_time_ < context_.config.login_timeout;
}

void Ownership::on_sequencer_reset() {
  channel_reset_time_ = context_.now.monotonic;
  // A grant is in doubt, and a repeated login could take the account from a later owner. A renewal
  // is conditional.
  for (const auto& [account_id, candidate] : candidates_) {
    candidate.account.get_client().send_report({.type = ReportType::kAborted});
  }
  accounts_.visit_current([this](Account& account) {
    if (Claim& claim = claims_.at(account.get_id()); claim.tag != 0) {
      claim.is_repeated = true;
      send_acquire_request(account);
    } else if (account.has_withdrawals()) {
      reacquire_account(account);
    }
  });
}

void Ownership::schedule_kill_probe(const Account& account, bool has_waiting_requests) {
  Claim& claim = claims_.at(account.get_id());
  const MonotonicTime time =
      claim.send_time + (has_waiting_requests ? kKillProbeInterval : kIdleKillProbeInterval);
  if (claim.tag == 0 && time < claim.probe_time) {
    claim.probe_time = time;
    kill_probes_.emplace(time, account.get_id());
  }
}

void Ownership::on_client_detached(Account& account) {
  if (account.get_state() != AccountState::kMoved && account.has_unsent_requests() &&
      !std::exchange(get_claim(account).was_detached, true)) {
    account.broadcast_deferred_reductions();
  }
}

bool Ownership::has_detached_reductions(AccountId account_id) const {
  const Account* const account = accounts_.find_current(account_id);
  const auto [first, last] = candidates_.equal_range(account_id);
  return (account != nullptr && account->has_unsent_requests() &&
          claims_.at(account_id).was_detached) ||
         std::any_of(first, last, [](const auto& entry) {
           return entry.second.claim.was_detached && entry.second.account.has_unsent_requests();
         });
}

std::size_t Ownership::count_acquiring_accounts() const {
  const auto& engines = context_.engines;
  // With engine sets, the least loaded engine may get no fence at all.
  if (context_.reference_data.get_risk_settings().has_engine_sets()) {
    const auto count_fences = [](const EngineLink& engine) {
      return engine.get_channel().is_answering() ? engine.count_fencing_accounts() : 0;
    };
    return candidates_.size() + std::ranges::max(engines | std::views::transform(count_fences));
  }
  return candidates_.size() +
         std::ranges::min_element(engines, {}, &EngineLink::count_fencing_accounts)
             ->count_fencing_accounts();
}

void Ownership::cancel_all_orders(Account& account) {
  const bool is_moved = account.get_state() == AccountState::kMoved;
  if (account.get_epoch() == Epoch{}) {
    if (!is_moved) {
      get_claim(account).has_disconnected = true;
    }
  } else if (is_moved) {
    delayed_cancels_.push_back({context_.now.monotonic + context_.config.login_timeout,
                                account.get_id(), account.get_epoch(),
                                account.get_orders().get_allowed_engines()});
  } else {
    account.cancel_all_orders();
  }
}

void Ownership::run_timers() {
  const MonotonicTime now = context_.now.monotonic;
  while (!kill_probes_.empty() && kill_probes_.begin()->first <= now) {
    const auto [time, account_id] = kill_probes_.extract(kill_probes_.begin()).value();
    const auto entry = claims_.find(account_id);
    if (entry != claims_.end() && entry->second.probe_time == time) {
      send_acquire_request(*accounts_.find_current(account_id));
    }
  }
  for (; !delayed_cancels_.empty() && delayed_cancels_.front().send_time <= now;
       delayed_cancels_.pop_front()) {
    send_delayed_cancel(delayed_cancels_.front());
  }
}

std::uint64_t Ownership::start_request(Claim& claim) {
  claim.tag = ++acquire_count_;
  claim.send_time = context_.now.monotonic;
  claim.probe_time = MonotonicTime::max();
  return claim.tag;
}

void Ownership::send_due_login_requests(AccountId account_id) {
  const auto [first, last] = candidates_.equal_range(account_id);
  std::size_t count = 0;
  for (auto entry = first; entry != last && count < kMaxLoginRequestsPerAccount; ++entry, ++count) {
    if (entry->second.claim.tag == 0) {
      send_login_request(entry->second);
    }
  }
}

void Ownership::send_login_request(Candidate& candidate) {
  candidate.request.tag = start_request(candidate.claim);
  sequencer_.send_message(candidate.request);
}

void Ownership::send_acquire_request(const Account& account) {
  Claim& claim = claims_.at(account.get_id());
  const std::uint64_t tag = start_request(claim);
  if (account.get_client().sink == nullptr) {
    sequencer_.send_message(AcquireRequest{.is_sessionless = true,
                                           .account_id = account.get_id(),
                                           .expected_epoch = claim.expected_epoch,
                                           .tag = tag});
  } else {
    sequencer_.send_message(RenewalRequest{.account_id = account.get_id(),
                                           .expected_epoch = claim.expected_epoch,
                                           .tag = tag,
                                           .ordinal = claim.ordinal});
  }
}

void Ownership::send_delayed_cancel(const DelayedCancel& cancel) {
  // An account whose session still exists receives the responses, so it must count the requests.
  if (Account* const account = accounts_.find_by_epoch(cancel.account_id, cancel.epoch)) {
    account->cancel_all_orders();
    return;
  }
  const MassCancelRequest request{
      .reason = CancelReason::kSystem, .account_id = cancel.account_id, .epoch = cancel.epoch};
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    if (cancel.engines[index]) {
      context_.engines[index].send_request(/*tracker=*/nullptr, request, {.epoch = cancel.epoch});
    }
  }
}

void Ownership::deactivate_account(Account& account, AccountState state) {
  kill_count_.add(state == AccountState::kKilled && account.get_state() != state ? 1 : 0);
  account.deactivate(state);
  stream_.cancel_ledger_load(account.get_id());
  accounts_.mark_changed(account);
  if (state == AccountState::kMoved) {
    move_count_.add();
    claims_.erase(account.get_id());
    accounts_.retire_account(account);
  } else {
    claims_.at(account.get_id()).is_loading_killed_ledger = false;
  }
}

}  // namespace kestrel::gateway
