#include "sequencer/account_grants.h"

#include "core/checkpoint_section.h"

namespace kestrel {
namespace {

AcquireRequest make_acquire_request(const auto& request) {
  return {.uses_v3_rules = true,
          .account_id = request.account_id,
          .expected_epoch = request.expected_epoch,
          .tag = request.tag};
}

}  // namespace

AccountGrants::AccountGrants(ExchangeState& state, SuspendedOwners& suspended_owners,
                             ChannelTable& channels, Metrics& metrics)
    : state_{state},
      suspended_owners_{suspended_owners},
      channels_{channels},
      grant_count_{metrics.add_counter("sequencer_epoch_grants_total", "Epochs granted")} {}

ConditionalLoginReply AccountGrants::decide_login(GatewayId gateway_id,
                                                  const ConditionalLoginRequest& request) {
  ConditionalLoginReply reply{.acquire = {.status = login_records_.check_login(request),
                                          .account_id = request.account_id,
                                          .tag = request.tag}};
  if (earlier_runs_.has_later_login(request)) {
    reply.acquire.status = RequestStatus::kStaleEpoch;
  }
  if (reply.acquire.status == RequestStatus::kOk && request.expected_epoch != Epoch{} &&
      has_session_without_epoch(request.account_id) &&
      state_.get_rule_version() >= RuleVersion::kRelease041) {
    reply.acquire.status = RequestStatus::kStaleEpoch;
  }
  if (reply.acquire.status == RequestStatus::kOk) {
    const Sequence sequence = state_.get_last_sequence() + 1;
    reply = take_account(gateway_id, make_acquire_request(request),
                         request.client_token != 0 ? request.client_token : request.run);
    if (has_taken_account(reply.acquire)) {
      if (state_.get_rule_version() >= RuleVersion::kRelease041) {
        login_records_.copy_displaced_run(request, earlier_runs_);
      }
      login_records_.add_login(request, sequence);
    }
  }
  reply.ordinal = login_records_.get_last_ordinal(request.account_id);
  return reply;
}

// The epoch alone does not show a later login to a killed account.
AcquireReply AccountGrants::decide_renewal(GatewayId gateway_id, const RenewalRequest& request) {
  if (request.ordinal != login_records_.get_last_ordinal(request.account_id)) {
    return {
        .status = RequestStatus::kStaleEpoch, .account_id = request.account_id, .tag = request.tag};
  }
  return acquire_account(gateway_id, make_acquire_request(request));
}

AcquireReply AccountGrants::decide_acquire(GatewayId gateway_id, const AcquireRequest& request) {
  const AcquireReply reply = acquire_account(gateway_id, request);
  if (reply.status == RequestStatus::kOk) {
    client_tokens_.on_grant(gateway_id, request);
  }
  return reply;
}

ConditionalLoginReply AccountGrants::take_account(GatewayId gateway_id, AcquireRequest request,
                                                  std::uint64_t client_token) {
  if (const auto ledger = state_.find_ledger(request.account_id);
      ledger && session_epochs_.is_newest_session(*ledger, request.expected_epoch)) {
    request.expected_epoch = {};  // Unlike a renewal, a login restates what its client has missed.
  }
  const AcquireReply reply = acquire_account(gateway_id, request);
  if (!has_taken_account(reply)) {
    return {.acquire = reply};
  }
  const Epoch previous_epoch{to_underlying(reply.epoch) -
                             (reply.status == RequestStatus::kOk ? 1 : 0)};
  return {.prior_epoch =
              client_tokens_.add_login(reply.account_id, gateway_id, client_token, previous_epoch),
          .acquire = reply};
}

// P2: each epoch goes out in exactly one reply, on the session of one gateway process.
AcquireReply AccountGrants::acquire_account(GatewayId gateway_id, const AcquireRequest& request) {
  AcquireReply reply{.status = RequestStatus::kUnknownAccount,
                     .account_id = request.account_id,
                     .tag = request.tag};
  const auto ledger = state_.find_ledger(request.account_id);
  if (!ledger) {
    return reply;
  }
  reply.epoch = ledger->epoch;
  const bool is_login = request.expected_epoch == Epoch{};
  if (!is_login && has_later_owner(*ledger, gateway_id, request.expected_epoch)) {
    reply.status = RequestStatus::kStaleEpoch;
  } else if (ledger->is_killed) {
    reply.status = RequestStatus::kAccountKilled;
    if (is_login) {
      suspended_owners_.on_login(*ledger, gateway_id);
      session_epochs_.erase_epoch(request.account_id);
    }
  } else {
    suspended_owners_.on_grant(request.account_id);
    const EpochChange change{.epoch = Epoch{to_underlying(ledger->epoch) + 1},
                             .previous_owner = ledger->owner,
                             .is_sessionless = request.is_sessionless};
    StreamEvent event = make_event(EventType::kEpochGranted, request.account_id, change);
    event.owner = gateway_id;
    reply.status = RequestStatus::kOk;
    reply.epoch = change.epoch;
    reply.previous_sequence = ledger->last_sequence;
    reply.grant_sequence = state_.publish_event(event);
    grant_count_.add();
    if (request.uses_v3_rules && !request.is_sessionless &&
        (is_login || !session_epochs_.has_epoch(request.account_id))) {
      session_epochs_.set_epoch(request.account_id, change.epoch);
    }
  }
  return reply;
}

bool AccountGrants::has_session_without_epoch(AccountId account_id) const {
  return login_records_.get_last_ordinal(account_id) != LoginOrdinal{} &&
         !session_epochs_.has_epoch(account_id);
}

bool AccountGrants::has_later_owner(const AccountLedger& ledger, GatewayId gateway_id,
                                    Epoch expected_epoch) {
  const SuspendedOwner owner = suspended_owners_.get_owner(ledger);
  if (expected_epoch < owner.granted_epoch || expected_epoch > ledger.epoch) {
    return true;
  }
  if (ledger.owner != kNoGateway || owner.gateway_id == kNoGateway ||
      owner.gateway_id == gateway_id) {
    return false;
  }
  // A withdrawal must be able to acquire the account of a gateway that is gone.
  return channels_.get_channel(make_gateway_node(owner.gateway_id)).state.is_open();
}

TokenAcquireReply AccountGrants::replay_login(GatewayId gateway_id,
                                              const LoginAcquireRequest& request,
                                              std::uint64_t client_token, EntryTime time) {
  if (last_logins_.is_superseded(gateway_id, request, time)) {
    return {.acquire = {.status = RequestStatus::kStaleEpoch,
                        .account_id = request.acquire.account_id,
                        .tag = request.acquire.tag}};
  }
  const Sequence sequence = state_.get_last_sequence() + 1;
  ConditionalLoginReply reply = take_account(gateway_id, request.acquire, client_token);
  if (has_taken_account(reply.acquire)) {
    last_logins_.add_login(gateway_id, request, time, sequence, reply.acquire);
  }
  return {.prior_epoch = reply.prior_epoch, .acquire = reply.acquire};
}

void AccountGrants::save_state(CheckpointWriter& checkpoint) const {
  save_optional_section(checkpoint, SectionTag::kLastLogins, last_logins_);
  save_optional_section(checkpoint, SectionTag::kClientTokens, client_tokens_);
  save_optional_section(checkpoint, SectionTag::kSessionEpochs, session_epochs_);
  save_optional_section(checkpoint, SectionTag::kLoginRecords, login_records_);
  save_optional_section(checkpoint, SectionTag::kEarlierRuns, earlier_runs_);
}

void AccountGrants::load_state(Bytes& checkpoint) {
  load_optional_section(checkpoint, SectionTag::kLastLogins, last_logins_);
  load_optional_section(checkpoint, SectionTag::kClientTokens, client_tokens_);
  load_optional_section(checkpoint, SectionTag::kSessionEpochs, session_epochs_);
  load_optional_section(checkpoint, SectionTag::kLoginRecords, login_records_);
  load_optional_section(checkpoint, SectionTag::kEarlierRuns, earlier_runs_);
}

}  // namespace kestrel
