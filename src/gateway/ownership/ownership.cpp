#include "gateway/ownership/ownership.h"

namespace kestrel::gateway {
namespace {

// The time between a killed account's probes, while a request waits for one and while none does.
constexpr Duration kKillProbeInterval = 5ms;
constexpr Duration kIdleKillProbeInterval = 1s;

Epoch get_next_epoch(Epoch epoch) { return Epoch{to_underlying(epoch) + 1}; }

// Such a login is closed if its earliest possible arrival loses, so that its client can retry. A
// grant would end both sessions, because the other login may have declared its requests dead.
bool has_undated_requests(const LoginTerms& terms) {
  return terms.early_request_sequence &&
         terms.max_arrival_time - terms.arrival_time > kLateGrantDelay;
}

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
      move_count_{node.metrics.add_counter("gateway_accounts_moved_total",
                                           "Accounts lost to a later owner")},
      kill_count_{node.metrics.add_counter("gateway_accounts_killed_total",
                                           "Accounts stopped by the kill switch")} {}

Account& Ownership::acquire_account(AccountId account_id, ClientAddress client,
                                    bool cancel_on_disconnect, const LoginTerms& terms) {
  if (Account* const previous = accounts_.find_current(account_id)) {
    if (is_superseded(terms, *previous)) {
      if (has_undated_requests(terms)) {
        client.send_report({.type = ReportType::kOvertaken, .code = 1});
      }
      move_count_.add();
      return add_moved_account(account_id, client);
    }
    deactivate_account(*previous, AccountState::kMoved);
  }
  claims_[account_id] = {
      .terms = terms,
      .expected_epoch = terms.expected_epoch,
      .login_sequence = terms.early_request_sequence.value_or(stream_.get_applied_sequence()),
      .login_time = terms.early_request_sequence ? terms.arrival_time : context_.now.monotonic,
      .is_sessionless = client.sink == nullptr,
      .cancel_on_disconnect = cancel_on_disconnect};
  if (client.sink == nullptr) {
    send_acquire_request(account_id);
  } else {
    send_login_request(account_id, terms);
  }
  Account& account = accounts_.add_account(account_id, client);
  accounts_.make_current(account);
  return account;
}

Account& Ownership::add_moved_account(AccountId account_id, ClientAddress client) {
  Account& account = accounts_.add_account(account_id, client);
  account.deactivate(AccountState::kMoved);
  accounts_.mark_changed(account);
  return account;
}

// A conditional login continues an earlier session, so it supersedes only a login whose requests
// its end marker may have declared dead.
bool Ownership::is_superseded(const LoginTerms& terms, const Account& owner) const {
  const LoginTerms& owner_terms = claims_.at(owner.get_id()).terms;
  const MonotonicTime arrival_time =
      has_undated_requests(terms) ? terms.arrival_time : terms.max_arrival_time;
  return !terms.is_abandoned && arrival_time < owner_terms.arrival_time &&
         context_.now.monotonic - terms.arrival_time > kLateGrantDelay &&
         (owner_terms.expected_epoch == Epoch{} ||
          (terms.early_request_sequence && owner.get_epoch() != Epoch{}));
}

// A query reports the ledger's epoch, which is the kill's while the account is killed.
bool Ownership::is_session_epoch(const Account& account, Epoch epoch) const {
  const Epoch first_epoch = claims_.at(account.get_id()).first_epoch;
  return first_epoch != Epoch{} && first_epoch <= epoch &&
         epoch <= std::max(account.get_epoch(), account.get_ledger().epoch);
}

void Ownership::release_account(Account& account) {
  if (account.get_state() != AccountState::kMoved) {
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
    send_acquire_request(account.get_id());
  }
}

void Ownership::on_acquire_reply(const AcquireReply& reply, std::optional<Epoch> prior_epoch) {
  const auto entry = claims_.find(reply.account_id);
  if (entry == claims_.end() || entry->second.tag != reply.tag) {
    return;
  }
  Account& account = *accounts_.find_current(reply.account_id);
  Claim& claim = entry->second;
  claim.tag = 0;
  if (prior_epoch) {
    account.set_prior_epoch(*prior_epoch);
  }
  // The sequencer grants a conditional request only if no later login has superseded this one.
  const bool is_unconditional = std::exchange(claim.expected_epoch, reply.epoch) == Epoch{};
  if (reply.status == RequestStatus::kOk) {
    if (is_unconditional) {
      check_overtaken_login(account, claim, reply);
    }
    on_grant(account, claim, reply);
  } else if (reply.status == RequestStatus::kAccountKilled) {
    on_kill_confirmed(account, claim, reply.epoch);
  } else if (is_unconditional && reply.status == RequestStatus::kStaleEpoch) {
    on_login_refused(account, claim.terms);
  } else {
    on_account_lost(account, may_have_missed_withdrawal(account));
  }
}

// The first request has the earliest possible arrival, so that its record supersedes no later
// login. End of Session is final, so it requires that the latest possible arrival loses too.
void Ownership::on_login_refused(Account& account, LoginTerms& terms) {
  if (has_undated_requests(terms)) {
    account.mark_move_unconfirmed();
    account.get_client().send_report({.type = ReportType::kOvertaken, .code = 1});
  } else if (terms.arrival_time < terms.max_arrival_time && account.get_client().sink != nullptr) {
    terms.arrival_time = terms.max_arrival_time;
    return send_login_request(account.get_id(), terms);
  }
  on_account_lost(account, /*may_be_withdrawal=*/false);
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

// A later login may have declared the held orders dead. The session's close can follow the
// takeover.
void Ownership::check_overtaken_login(Account& account, const Claim& claim,
                                      const AcquireReply& grant) const {
  const MonotonicTime now = context_.now.monotonic;
  const bool is_conflict_earlier =
      now - grant.conflict_age_ms * 1ms <= std::min(claim.login_time, claim.terms.min_request_time);
  if (account.get_client().sink != nullptr && grant.previous_sequence > claim.login_sequence &&
      now - claim.login_time > kLateGrantDelay && !is_conflict_earlier) {
    account.get_client().send_report(
        {.type = ReportType::kOvertaken, .code = account.has_held_requests()});
    account.abandon_held_orders();
  }
}

void Ownership::on_grant(Account& account, Claim& claim, const AcquireReply& grant) {
  if (claim.first_epoch == Epoch{}) {
    claim.first_epoch = grant.epoch;
  }
  account.start_epoch(grant.epoch, claim.cancel_on_disconnect);
  stream_.load_ledger(grant.account_id, grant.grant_sequence);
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
void Ownership::on_kill_confirmed(Account& account, Claim& claim, Epoch epoch) {
  if (account.get_state() != AccountState::kKilled) {
    deactivate_account(account, AccountState::kKilled);
  }
  account.confirm_kill(epoch, claim.send_time);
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
  if (claim.expected_epoch == Epoch{} || epoch <= claim.expected_epoch) {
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
  return channel_reset_time_ >= claims_.at(account.get_id()).login_time &&
         stream_time - *channel_reset_time_ < context_.config.login_timeout;
}

void Ownership::on_sequencer_reset() {
  channel_reset_time_ = context_.now.monotonic;
  accounts_.visit_current([this](Account& account) {
    if (claims_.at(account.get_id()).tag != 0) {
      // The grant is in doubt, and a repeated request could take the account from a later owner.
      account.get_client().send_report({.type = ReportType::kAborted});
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
      !std::exchange(claims_.at(account.get_id()).was_detached, true)) {
    account.broadcast_deferred_reductions();
  }
}

bool Ownership::has_detached_reductions(AccountId account_id) const {
  const Account* const account = accounts_.find_current(account_id);
  return account != nullptr && account->has_unsent_requests() &&
         claims_.at(account_id).was_detached;
}

void Ownership::cancel_all_orders(Account& account) {
  const bool is_moved = account.get_state() == AccountState::kMoved;
  if (account.get_epoch() == Epoch{}) {
    if (!is_moved) {
      claims_.at(account.get_id()).has_disconnected = true;
    }
  } else if (is_moved) {
    delayed_cancels_.push_back({context_.now.monotonic + context_.config.login_timeout,
                                account.get_id(), account.get_epoch()});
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
      send_acquire_request(account_id);
    }
  }
  for (; !delayed_cancels_.empty() && delayed_cancels_.front().send_time <= now;
       delayed_cancels_.pop_front()) {
    send_delayed_cancel(delayed_cancels_.front());
  }
}

AcquireRequest Ownership::start_request(AccountId account_id) {
  Claim& claim = claims_.at(account_id);
  claim.tag = ++acquire_count_;
  claim.send_time = context_.now.monotonic;
  claim.probe_time = MonotonicTime::max();
  return {.is_sessionless = claim.is_sessionless,
          .uses_v3_rules = true,
          .uses_grant_age = true,
          .account_id = account_id,
          .expected_epoch = claim.expected_epoch,
          .tag = claim.tag};
}

void Ownership::send_login_request(AccountId account_id, const LoginTerms& terms) {
  const Duration age = context_.now.monotonic - terms.arrival_time;
  const LoginAcquireRequest request{
      .has_early_requests = terms.early_request_sequence.has_value(),
      .is_abandoned = terms.is_abandoned,
      .is_resumable = terms.is_resumable,
      .age_us = static_cast<std::uint32_t>(std::min<std::int64_t>(age / 1us, UINT32_MAX)),
      .send_time = context_.now.wall,
      .min_send_time = sequencer_clock_.get_min_time(context_.now.monotonic),
      .acquire = start_request(account_id)};
  if (terms.client_token == 0) {
    sequencer_.send_message(request);
  } else {
    sequencer_.send_message(
        TokenAcquireRequest{.client_token = terms.client_token, .login = request});
  }
}

void Ownership::send_acquire_request(AccountId account_id) {
  sequencer_.send_message(start_request(account_id));
}

void Ownership::send_delayed_cancel(const DelayedCancel& cancel) {
  // An account whose session still exists receives the responses, so it must count the requests.
  if (Account* const account = accounts_.find_by_epoch(cancel.account_id, cancel.epoch)) {
    account->cancel_all_orders();
    return;
  }
  const MassCancelRequest request{
      .reason = CancelReason::kSystem, .account_id = cancel.account_id, .epoch = cancel.epoch};
  for (EngineLink& engine : context_.engines) {
    engine.send_request(request, {.epoch = cancel.epoch});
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
