#pragma once

#include <deque>
#include <vector>

#include "sequencer/band_sequences.h"
#include "sequencer/engine_commands.h"
#include "sequencer/engine_sets.h"
#include "sequencer/exchange_state.h"
#include "sequencer/import_validation.h"
#include "sequencer/pending_withdrawals.h"
#include "sequencer/retained_credits.h"
#include "sequencer/suspended_owners.h"
#include "wire/break_context.h"

namespace kestrel {

/// Gives effect to the risk desk's validated events: publishes each, forwards it to the engines
/// that it concerns, and publishes what their confirmations complete.
class AdminActions {
 public:
  AdminActions(ExchangeState& state, SuspendedOwners& suspended_owners, EngineCommands& commands,
               PendingWithdrawals& withdrawals)
      : state_{state},
        suspended_owners_{suspended_owners},
        commands_{commands},
        withdrawals_{withdrawals} {}

  /// Records in `request` the last sequence and the engines that its reply has to await. No order
  /// can exist for an account that `is_new_account`, so its controls are not forwarded. If
  /// `is_login_change`, the engines get the credential's event; see CredentialRequest.
  void commit_event(CompletedRequest& request, StreamEvent event, bool is_new_account = false,
                    bool is_login_change = false);
  /// The next event sets the instrument's band, even if to its present value.
  void record_band(InstrumentId instrument_id);
  /// As commit_event, for a step of an import.
  void commit_import_step(CompletedRequest& request, const ImportStep& step, bool is_new_account);
  /// `event` is the validated event of a request with a Removal.
  void commit_removal(CompletedRequest& request, const StreamEvent& event);
  /// The amount is reserved, or the account is killed and has it available. Records the outcome in
  /// `request`.
  void commit_withdrawal(CompletedRequest& request, const StreamEvent& event);
  /// Publishes both events of the break, records them in `request`, and returns them.
  std::array<StreamEvent, 2> commit_break(CompletedRequest& request, const BreakReport& report);
  /// Records which trade sets the last price if the match of `order` would.
  void link_broken_trade(const BreakOrder& order, const BreakContext& context);
  /// The instrument had no unbroken trade of the current day at the activation of
  /// RuleVersion::kRelease041. `price` is that of its newest one, or 0 if it is unknown.
  void adopt_earlier_price(const Instrument& instrument, Price price);
  /// Prepares one account, instrument or balance for the open of `market`. Returns false, and does
  /// nothing, if `index` is past the last.
  [[nodiscard]] bool reset_for_new_day(std::size_t index, const MarketState& market);
  /// Returns the events that the confirmation has published: a closed market and confirmed kills of
  /// accounts. Sends no reply.
  [[nodiscard]] std::vector<StreamEvent> on_command_applied(NodeId engine, Sequence sequence);

  void on_usage_report(NodeId engine, const UsageReport& report) {
    retained_credits_.on_usage_report(state_, static_cast<EngineId>(engine.index), report);
  }

  /// Publishes the status and, after a closing auction, the next day's band.
  void on_status_report(const InstrumentStatus& status);

  [[nodiscard]] bool are_kills_confirmed() const { return commands_.is_confirmed(kill_sequence_); }

  /// They have a checkpoint section of their own.
  [[nodiscard]] RetainedCredits& get_retained_credits() { return retained_credits_; }
  [[nodiscard]] const RetainedCredits& get_retained_credits() const { return retained_credits_; }
  /// Likewise.
  [[nodiscard]] EngineSets& get_engine_sets() { return engine_sets_; }
  [[nodiscard]] const EngineSets& get_engine_sets() const { return engine_sets_; }
  /// Likewise.
  [[nodiscard]] BandSequences& get_band_sequences() { return band_sequences_; }
  [[nodiscard]] const BandSequences& get_band_sequences() const { return band_sequences_; }

  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  struct PendingKill {
    Sequence sequence{};
    AccountId account_id{};  // kNoAccount for the kill of `firm_id`.
    FirmId firm_id{};
    std::uint16_t padding = 0;
  };

  void publish_and_forward(CompletedRequest& request, StreamEvent& event, EngineMask engines);
  void commit_trading_action(CompletedRequest& request, StreamEvent event);
  void restore_last_price(InstrumentId instrument_id);
  void hand_over_instrument(const Instrument& instrument);
  /// Gives newly added engines the market's halt and rules.
  void send_market_controls(EngineMask engines);
  void record_band_change(const Instrument& instrument);
  void on_kill_published(const StreamEvent& event);
  void commit_engine_set(CompletedRequest& request, StreamEvent event, const MarketState& market);
  void commit_firm_change(CompletedRequest& request, StreamEvent event);
  void free_credit(CompletedRequest& request, AccountId account_id);
  void confirm_firm_kill(FirmId firm_id);
  /// Precedes the publication of `assignment`.
  void record_move(CompletedRequest& request, const StreamEvent& assignment);
  void assign_linked_accounts(CompletedRequest& request, const StreamEvent& event);
  [[nodiscard]] bool apply_next_balance();
  void disable_accounts(CompletedRequest& request, const Username& username);
  [[nodiscard]] EngineMask select_engines(const StreamEvent& event) const;

  ExchangeState& state_;
  SuspendedOwners& suspended_owners_;
  EngineCommands& commands_;
  PendingWithdrawals& withdrawals_;
  Sequence market_sequence_{};             // Of the request that last changed the market phase.
  Sequence kill_sequence_{};               // Of the newest kill of any account or firm.
  std::deque<PendingKill> pending_kills_;  // Those that lack a confirmation, oldest first.
  RetainedCredits retained_credits_;
  EngineSets engine_sets_;
  BandSequences band_sequences_;
};

}  // namespace kestrel
