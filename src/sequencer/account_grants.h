#pragma once

#include "channel/channel_table.h"
#include "core/metrics.h"
#include "sequencer/client_tokens.h"
#include "sequencer/exchange_state.h"
#include "sequencer/last_logins.h"
#include "sequencer/login_records.h"
#include "sequencer/session_epochs.h"
#include "sequencer/suspended_owners.h"

namespace kestrel {

/// Decides which gateway gets each account, and publishes the grants of its epochs (P2).
class AccountGrants {
 public:
  AccountGrants(ExchangeState& state, SuspendedOwners& suspended_owners, ChannelTable& channels,
                Metrics& metrics);

  [[nodiscard]] ConditionalLoginReply decide_login(GatewayId gateway_id,
                                                   const ConditionalLoginRequest& request);
  [[nodiscard]] AcquireReply decide_renewal(GatewayId gateway_id, const RenewalRequest& request);
  [[nodiscard]] AcquireReply decide_acquire(GatewayId gateway_id, const AcquireRequest& request);

  [[nodiscard]] const LoginRecords& get_login_records() const { return login_records_; }

  /// Applies a login from the log of a release before 0.4.0.
  [[nodiscard]] TokenAcquireReply replay_login(GatewayId gateway_id,
                                               const LoginAcquireRequest& request,
                                               std::uint64_t client_token, EntryTime time);
  /// The state of replay_login. It is empty from RuleVersion::kRelease040.
  [[nodiscard]] LastLogins& get_last_logins() { return last_logins_; }

  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  /// Gives the account to a login that its predecessor does not exclude. Sets no `ordinal`.
  [[nodiscard]] ConditionalLoginReply take_account(GatewayId gateway_id, AcquireRequest request,
                                                   std::uint64_t client_token);
  [[nodiscard]] AcquireReply acquire_account(GatewayId gateway_id, const AcquireRequest& request);
  /// Returns whether the newest session began during a kill, and has had no grant. Every epoch that
  /// a client knows is then of an earlier session.
  [[nodiscard]] bool has_session_without_epoch(AccountId account_id) const;
  /// Returns whether another session has taken the account since `expected_epoch`.
  [[nodiscard]] bool has_later_owner(const AccountLedger& ledger, GatewayId gateway_id,
                                     Epoch expected_epoch);

  ExchangeState& state_;
  SuspendedOwners& suspended_owners_;
  ChannelTable& channels_;
  LoginRecords login_records_;
  EarlierRuns earlier_runs_;
  ClientTokens client_tokens_;
  SessionEpochs session_epochs_;
  LastLogins last_logins_;
  Metric& grant_count_;
};

}  // namespace kestrel
