#pragma once

#include <xxhash.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "sequencer/action_times.h"
#include "sequencer/admin_actions.h"
#include "sequencer/admin_validation.h"
#include "sequencer/awaited_bounds.h"
#include "sequencer/break_checks.h"
#include "sequencer/dry_run.h"
#include "sequencer/kill_audit_rows.h"
#include "sequencer/request_log.h"
#include "sequencer/trade_breaks.h"
#include "sequencer/usage_watches.h"
#include "wire/transfer_request.h"

namespace kestrel {

/// Applies each administrative request once. A long one, such as an import or a market open, runs
/// in slices: while has_unfinished_request(), call only resume_request().
class AdminProcessor {
 public:
  AdminProcessor(const Genesis& genesis, ExchangeState& state, SuspendedOwners& suspended_owners,
                 ChannelTable& channels);

  // One for each of AdminToSequencer. `time` is that of the log entry.
  void on_message(NodeId peer, const AdminRequest& request, EntryTime time);
  void on_message(NodeId peer, const OrderedAdminRequest& ordered, EntryTime time);
  void on_message(NodeId peer, const TransferRequest& transfer, EntryTime time);
  void on_message(NodeId peer, const ActionTimeRequest& request, EntryTime time);
  void on_message(NodeId peer, const AuditRowPart& part, EntryTime time);
  void on_message(NodeId peer, const AuditRowRelease& release, EntryTime time);

  [[nodiscard]] bool has_unfinished_request() const { return active_.has_value(); }
  void resume_request();

  void on_withdrawal_decision(NodeId gateway, const WithdrawalDecision& decision, EntryTime time);
  void on_command_applied(NodeId engine, const CommandApplied& confirmation);
  void on_status_report(const InstrumentStatus& status) { actions_.on_status_report(status); }
  [[nodiscard]] const EngineCommands& get_engine_commands() const { return commands_; }
  [[nodiscard]] EngineSets& get_engine_sets() { return actions_.get_engine_sets(); }
  [[nodiscard]] RetainedCredits& get_retained_credits() { return actions_.get_retained_credits(); }
  [[nodiscard]] BreakChecks& get_break_checks() { return break_checks_; }
  void on_usage_report(NodeId engine, const UsageReport& report);
  void on_break_report(const BreakReport& report);
  void on_channel_closed(NodeId peer);
  void on_view_started(const ViewGap& gap) { action_times_.on_view_started(gap); }
  /// Ends an open day, as if the risk desk had asked for it.
  void close_market();

  /// Returns whether this generation has ordered the break of the day's match.
  [[nodiscard]] bool is_broken(MatchNumber match_number) const {
    return breaks_.check_match(match_number) == RequestStatus::kAlreadyBroken;
  }
  [[nodiscard]] const RequestLog& get_request_log() const { return request_log_; }
  [[nodiscard]] const ActionClock& get_action_clock() const { return action_times_.get_clock(); }
  /// Returns null unless the id has an outcome that no engine has yet to apply.
  [[nodiscard]] const CompletedRequest* find_confirmed_outcome(OutcomeRequest request) const;
  /// As KillAuditRows::list_rows, with the outcomes.
  [[nodiscard]] std::vector<KillAuditRow> list_kill_audit_rows(AuditRowKey first,
                                                               std::size_t limit) const;
  [[nodiscard]] std::size_t get_state_size() const;

  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  using Batch = SnapshotVector<AdminRequest>;
  /// Does one unit of work, on the element `index` of the active request's current phase.
  using Step = void (AdminProcessor::*)(std::size_t index);

  /// Never in a checkpoint, because none starts during a command.
  struct ActiveRequest {
    NodeId peer;
    Batch& batch;
    CompletedRequest outcome;
    AccountIndex existing_account_count = 0;
    EntryTime time;                              // Of the log entry.
    std::optional<LogTime> issue_time;           // Only of an OrderedAdminRequest.
    Duration uncertainty{};                      // Of `issue_time`.
    FirmId repeated_firm_id = kAllFirms;         // See OrderedAdminRequest.
    std::optional<std::string> request_id_text;  // Only of a TransferRequest.
    Step step = &AdminProcessor::hash_part;
    std::size_t next_index = 0;
    std::unique_ptr<DryRun> dry_run;
    /// Of an import: its refusal with the lowest index.
    std::optional<std::pair<std::size_t, RequestStatus>> first_refusal;
    bool has_unconfirmed_commands = false;  // When the import began.
    StreamEvent market_open;                // Committed once the accounts are reset.
  };

  void on_request(NodeId peer, const AdminRequest& request, EntryTime time,
                  std::optional<LogTime> issue_time = std::nullopt, Duration uncertainty = {},
                  FirmId repeated_firm_id = kAllFirms,
                  std::optional<std::string> request_id_text = std::nullopt);

  void hash_part(std::size_t index);
  void find_equal_transfer(std::size_t index);
  void check_part(std::size_t index);
  void check_addition_part(std::size_t index);
  void apply_part(std::size_t index);
  void check_import_part(std::size_t index);
  void check_import_result(std::size_t index);
  void apply_import_part(std::size_t index);
  void prepare_market_open(std::size_t index);
  void adopt_old_price(std::size_t index);

  void report_import_finding(std::size_t index, RequestStatus status, bool is_creation = false);
  [[nodiscard]] bool is_new_account(AccountId account_id) const;
  void begin_phase(Step step);
  void identify_request();
  void admit_request();
  /// Returns the active transfer as it has applied under the key of `key`, or is pending. Returns
  /// null if that key is unused, or has a refusal or another request.
  [[nodiscard]] const CompletedRequest* find_accepted_transfer(const CompletedRequest& key) const;
  [[nodiscard]] bool answer_duplicate(NodeId peer, const CompletedRequest& request);
  [[nodiscard]] RequestStatus check_admission() const;
  /// `request` is the active one, or has the effect of one of its parts.
  [[nodiscard]] bool is_superseded(const AdminRequest& request) const;
  void record_creation(const StreamEvent& event);
  void record_ordered_action();
  void begin_withdrawal(const StreamEvent& event);
  [[nodiscard]] bool has_break_context() const;
  void begin_break(const StreamEvent& event);
  void start_position_counts(const BreakOrder& order);
  void complete_request(NodeId peer, CompletedRequest request, std::size_t refused_index = 0);
  void complete_active_request(RequestStatus status, std::size_t refused_index = 0);
  void refuse_active_request(RequestStatus status);
  void end_active_request();

  ExchangeState& state_;
  SuspendedOwners& suspended_owners_;
  ChannelTable& channels_;
  RequestLog request_log_;
  EngineCommands commands_;
  PendingWithdrawals withdrawals_;
  AdminActions actions_;
  ActionTimes action_times_;
  AwaitedBounds awaited_bounds_;
  KillAuditRows kill_audit_rows_;
  TradeBreaks breaks_;
  BreakChecks break_checks_;
  UsageWatches usage_watches_;
  std::map<NodeId, Batch> batches_;  // What each peer has sent of its next request.
  std::optional<ActiveRequest> active_;
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash_state_{XXH3_createState(),
                                                                       XXH3_freeState};
};

}  // namespace kestrel
