#include "sequencer/admin_processor.h"

#include <algorithm>
#include <array>
#include <vector>

#include "core/checkpoint_section.h"
#include "sequencer/operator_validation.h"
#include "sequencer/risk_validation.h"
#include "stream/request_key.h"
#include "stream/symbol_request.h"
#include "wire/stream_messages.h"

namespace kestrel {
namespace {

using enum RequestStatus;

/// A row of an import can take 5 us, and a poll with a log backlog runs up to 16 slices.
constexpr int kStepsPerSlice = 64;

/// An id from beyond tomorrow counts as chosen: its date would expire the ids of today.
Date get_expiry_date(const AdminRequest& request, WallTime time) {
  return to_underlying(request.request_date) <= to_underlying(get_date(time)) + 1
             ? request.request_date
             : Date{};
}

/// Returns whether `step` sets a value, also an equal one, of a subject that `state` has.
bool is_setting_step(const AdminRequest& request, const ImportStep& step,
                     const ExchangeState& state) {
  return !step.is_creation && !is_firm_action(request.event, FirmAction::kCreate) &&
         (step.event.account_id == kNoAccount || state.find_ledger(step.event.account_id));
}

/// An instrument's addition and an operator's creation are recorded as settings instead.
bool is_creation(const AdminRequest& request) {
  return request.event.type == EventType::kAccountCreated ||
         is_firm_action(request.event, FirmAction::kCreate) ||
         (request.event.type == EventType::kCredentialChanged && request.is_new_login);
}

/// Returns the single action that has the effect of `step`.
AdminRequest make_setting_request(const AdminRequest& request, const ImportStep& step) {
  return {.kept_fields = request.kept_fields, .event = step.event};
}

}  // namespace

AdminProcessor::AdminProcessor(const Genesis& genesis, ExchangeState& state,
                               SuspendedOwners& suspended_owners, ChannelTable& channels)
    : state_{state},
      suspended_owners_{suspended_owners},
      channels_{channels},
      request_log_{genesis},
      commands_{channels},
      withdrawals_{state, channels},
      actions_{state, suspended_owners, commands_, withdrawals_},
      action_times_{genesis.generation} {}

void AdminProcessor::on_message(NodeId peer, const AdminRequest& request, EntryTime time) {
  on_request(peer, request, time);
}

void AdminProcessor::on_message(NodeId peer, const OrderedAdminRequest& ordered, EntryTime time) {
  const bool has_firm =
      ordered.repeated_firm_number != 0 && state_.get_rule_version() >= RuleVersion::kRelease041;
  on_request(peer, ordered.request, time, ordered.issue_time, ordered.uncertainty_ms * 1ms,
             has_firm ? static_cast<FirmId>(ordered.repeated_firm_number - 1) : kAllFirms);
}

void AdminProcessor::on_message(NodeId peer, const TransferRequest& transfer, EntryTime time) {
  on_request(peer, transfer.to_request(), time, std::nullopt, {}, kAllFirms,
             std::string{transfer.get_request_id_text()});
}

void AdminProcessor::on_message(NodeId peer, const ActionTimeRequest& request, EntryTime time) {
  channels_.send_message(
      peer, ActionTimeReply{.tag = request.tag, .time = action_times_.read_clock(time.log)});
}

void AdminProcessor::on_message(NodeId peer, const AuditRowPart& part, EntryTime /*time*/) {
  if (!kill_audit_rows_.add_part(peer, part) &&
      state_.get_rule_version() >= RuleVersion::kRelease041) {
    channels_.send_message(
        peer, ImportFinding{.status = kCapacityExceeded, .request_id = part.key.request_id});
  }
}

void AdminProcessor::on_message(NodeId /*peer*/, const AuditRowRelease& release,
                                EntryTime /*time*/) {
  kill_audit_rows_.release_row(release.key);
}

void AdminProcessor::on_request(NodeId peer, const AdminRequest& request, EntryTime time,
                                std::optional<LogTime> issue_time, Duration uncertainty,
                                FirmId repeated_firm_id,
                                std::optional<std::string> request_id_text) {
  Batch& batch = batches_[peer];
  if (batch.size() <= kMaxAdminBatchSize) {  // One excess request suffices for the refusal.
    batch.push_back(request);
  }
  if (request.is_continued) {
    return;
  }
  const CompletedRequest outcome{.request_id = request.request_id,
                                 .refused_index = request.attempt_id,
                                 .is_transfer = is_transfer(request.event),
                                 .request_date = get_expiry_date(request, time.wall),
                                 .request_id_high = request.request_id_high};
  active_.emplace(ActiveRequest{peer, batch, outcome, state_.get_ledgers().get_count(), time,
                                issue_time, uncertainty, repeated_firm_id,
                                std::move(request_id_text)});
  XXH3_64bits_reset(hash_state_.get());
  resume_request();
}

void AdminProcessor::resume_request() {
  for (int count = 0; count < kStepsPerSlice && active_; ++count) {
    (this->*active_->step)(active_->next_index++);
  }
}

void AdminProcessor::on_withdrawal_decision(NodeId gateway, const WithdrawalDecision& decision,
                                            EntryTime time) {
  const auto withdrawal = withdrawals_.on_decision(gateway, decision);
  if (!withdrawal) {
    return;
  }
  CompletedRequest request = withdrawal->request;
  request.status = decision.status;
  if (decision.status == kOk) {
    actions_.commit_withdrawal(request, withdrawal->event);
    commands_.reply_when_applied(gateway, request, false);
  }
  if (request.status == kOk) {
    action_times_.record_transfer(withdrawal->event, time.log);
  }
  complete_request(withdrawal->peer, request);
}

// The replies come last, so that a query that follows one sees the closed market or the kill.
void AdminProcessor::on_command_applied(NodeId engine, const CommandApplied& confirmation) {
  const Sequence sequence = confirmation.sequence;
  if (confirmation.progress == CommandProgress::kStarted) {
    return commands_.add_unfinished_command(sequence,
                                            make_engine_mask(static_cast<EngineId>(engine.index)));
  }
  if (confirmation.progress == CommandProgress::kFinished) {
    commands_.on_command_finished(engine, sequence);
    return commands_.send_due_replies(engine);
  }
  for (const StreamEvent& completion : actions_.on_command_applied(engine, sequence)) {
    awaited_bounds_.take_requests(completion.account_id, [&](CompletedRequest request) {
      commands_.raise_reply_sequence(request.sequence, completion.sequence);
      if (commands_.is_confirmed(request.sequence)) {
        request.engine_mask = 0;  // A repeat must not wait for the commands in between.
      }
      request.sequence = completion.sequence;
      request_log_.update_confirmation(request);
    });
  }
  commands_.send_due_replies(engine);
}

// The reply now awaits every engine, because each event is a control.
void AdminProcessor::on_break_report(const BreakReport& report) {
  CompletedRequest request = breaks_.complete_break(report.order.match_number);
  const Sequence order_sequence = request.sequence;
  break_checks_.begin_checks(state_, report.order, actions_.commit_break(request, report),
                             select_first_engines(state_.get_market().engine_count), commands_);
  request_log_.add_request(request, /*keeps_min_count=*/request.refused_index != 0);
  commands_.extend_replies(order_sequence, request);
}

void AdminProcessor::on_usage_report(NodeId engine, const UsageReport& report) {
  const auto engine_id = static_cast<EngineId>(engine.index);
  RetainedCredits& credits = actions_.get_retained_credits();
  // A net account's break has the engines' only watch of its event.
  const bool is_first_measurement = credits.has_measurement(report) &&
                                    !usage_watches_.has_watch(report.sequence) &&
                                    !break_checks_.has_measurement(report.sequence);
  if (usage_watches_.consume_report(engine_id, report, commands_)) {
    return;
  }
  actions_.on_usage_report(engine, report);
  break_checks_.on_usage_report(state_, engine_id, report, commands_);
  if (is_first_measurement && !credits.has_measurement(report)) {
    usage_watches_.on_measurement(state_, report, credits, commands_);
  }
}

void AdminProcessor::on_channel_closed(NodeId peer) {
  if (const auto batch = batches_.find(peer); batch != batches_.end()) {
    batch->second.clear();
  }
  withdrawals_.on_channel_closed(peer);
  kill_audit_rows_.on_channel_closed(peer);
}

void AdminProcessor::close_market() {
  const AdminRequest request{.event = make_event(EventType::kMarketChanged, kNoAccount,
                                                 MarketState{.phase = MarketPhase::kClosing})};
  if (const auto event = validate_admin_request(request, state_)) {
    CompletedRequest outcome;
    actions_.commit_event(outcome, *event);
  }
}

const CompletedRequest* AdminProcessor::find_confirmed_outcome(OutcomeRequest request) const {
  const CompletedRequest* outcome = request_log_.find_request(
      {.request_id = request.request_id, .request_id_high = request.request_id_high});
  return outcome != nullptr && commands_.is_confirmed(outcome->sequence, outcome->engine_mask)
             ? outcome
             : nullptr;
}

std::vector<KillAuditRow> AdminProcessor::list_kill_audit_rows(AuditRowKey first,
                                                               std::size_t limit) const {
  std::vector<KillAuditRow> rows = kill_audit_rows_.list_rows(first, limit);
  for (KillAuditRow& row : rows) {
    if (const auto* outcome =
            find_confirmed_outcome({row.key.request_id, row.key.request_id_high})) {
      row.outcome = *outcome;
    }
  }
  return rows;
}

std::size_t AdminProcessor::get_state_size() const {
  std::size_t size = request_log_.get_state_size() + kill_audit_rows_.get_state_size() +
                     actions_.get_engine_sets().get_state_size();
  for (const auto& [peer, batch] : batches_) {
    size += batch.size() * sizeof(AdminRequest);
  }
  return size;
}

void AdminProcessor::save_state(CheckpointWriter& checkpoint) const {
  KESTREL_ASSERT(!active_, "request {} is unfinished", active_->outcome.request_id);
  save_section(checkpoint, SectionTag::kEngineCommands, commands_);
  save_section(checkpoint, SectionTag::kPendingWithdrawals, withdrawals_);
  save_section(checkpoint, SectionTag::kAdminActions, actions_);
  save_section(checkpoint, SectionTag::kAdminBatches, batches_);
  save_section(checkpoint, SectionTag::kRequestLog, request_log_);
  save_optional_section(checkpoint, SectionTag::kActionTimes, action_times_);
  save_optional_section(checkpoint, SectionTag::kAwaitedBounds, awaited_bounds_);
  save_optional_section(checkpoint, SectionTag::kKillAuditRows, kill_audit_rows_);
  save_optional_section(checkpoint, SectionTag::kTradeBreaks, breaks_);
  save_optional_section(checkpoint, SectionTag::kUsageMeasurements,
                        actions_.get_retained_credits());
  save_optional_section(checkpoint, SectionTag::kEngineSets, actions_.get_engine_sets());
  save_optional_section(checkpoint, SectionTag::kPendingBands, actions_.get_band_sequences());
  save_optional_section(checkpoint, SectionTag::kBreakChecks, break_checks_);
  save_optional_section(checkpoint, SectionTag::kUsageWatches, usage_watches_);
  save_optional_section(checkpoint, SectionTag::kUnfinishedCommands,
                        commands_.get_unfinished_commands());
}

void AdminProcessor::load_state(Bytes& checkpoint) {
  active_.reset();
  load_section(checkpoint, SectionTag::kEngineCommands, commands_);
  load_section(checkpoint, SectionTag::kPendingWithdrawals, withdrawals_);
  load_section(checkpoint, SectionTag::kAdminActions, actions_);
  load_section(checkpoint, SectionTag::kAdminBatches, batches_);
  load_section(checkpoint, SectionTag::kRequestLog, request_log_);
  load_optional_section(checkpoint, SectionTag::kActionTimes, action_times_);
  load_optional_section(checkpoint, SectionTag::kAwaitedBounds, awaited_bounds_);
  load_optional_section(checkpoint, SectionTag::kKillAuditRows, kill_audit_rows_);
  load_optional_section(checkpoint, SectionTag::kTradeBreaks, breaks_);
  load_optional_section(checkpoint, SectionTag::kUsageMeasurements,
                        actions_.get_retained_credits());
  load_optional_section(checkpoint, SectionTag::kEngineSets, actions_.get_engine_sets());
  load_optional_section(checkpoint, SectionTag::kPendingBands, actions_.get_band_sequences());
  load_optional_section(checkpoint, SectionTag::kBreakChecks, break_checks_);
  load_optional_section(checkpoint, SectionTag::kUsageWatches, usage_watches_);
  load_optional_section(checkpoint, SectionTag::kUnfinishedCommands,
                        commands_.get_unfinished_commands());
}

void AdminProcessor::hash_part(std::size_t index) {
  const auto bytes = get_hashed_bytes(active_->batch[index]);
  XXH3_64bits_update(hash_state_.get(), bytes.data(), bytes.size());
  if (index + 1 == active_->batch.size()) {
    active_->outcome.request_hash = XXH3_64bits_digest(hash_state_.get());
    identify_request();
  }
}

// Step 0 tries the venue's key. Only a request under that key continues with those of the firms,
// all of them, because the account may have changed its firm. A stored refusal is final only for
// the party whose key has it.
void AdminProcessor::find_equal_transfer(std::size_t index) {
  const std::string& text = *active_->request_id_text;
  const auto firms = state_.get_risk_settings().get_firms();
  const RequestIdHash key =
      hash_request_id(text, index == 0 ? "" : trim_text(firms[index - 1].name));
  const CompletedRequest* const accepted = find_accepted_transfer(
      {.request_id = key.request_id, .request_id_high = key.request_id_high});
  if (accepted == nullptr) {
    if (index == firms.size() || (index == 0 && key.request_id != active_->outcome.request_id)) {
      admit_request();
    }
  } else if (accepted->sequence == Sequence{}) {  // Its gateway has yet to decide.
    refuse_active_request(kUnavailable);
  } else {
    CompletedRequest outcome = *accepted;
    outcome.request_id = active_->outcome.request_id;
    commands_.reply_when_applied(active_->peer, outcome, true);
    end_active_request();
  }
}

// Unlike check_part, it continues after a refusal: the rows of an instrument import are
// independent.
void AdminProcessor::check_addition_part(std::size_t index) {
  const AdminRequest& request = active_->batch[index];
  if (const auto step = active_->dry_run->try_request(request, index); !step) {
    report_import_finding(index, step.error());
  } else if (is_superseded(request)) {
    report_import_finding(index, kSuperseded);
  }
  if (index + 1 < active_->batch.size()) {
    return;
  }
  if (const auto refusal = active_->first_refusal) {
    complete_active_request(refusal->second, refusal->first);
  } else {
    begin_phase(&AdminProcessor::apply_part);
  }
}

void AdminProcessor::check_part(std::size_t index) {
  const auto step = active_->dry_run->try_request(active_->batch[index], index);
  if (!step) {
    complete_active_request(step.error(), index);
  } else if (is_superseded(active_->batch[index])) {
    complete_active_request(kSuperseded, index);
  } else if (index + 1 == active_->batch.size()) {
    begin_phase(&AdminProcessor::apply_part);
  }
}

// Only a batch of one request can be refused here, or be a withdrawal or a market open.
void AdminProcessor::apply_part(std::size_t index) {
  const auto event =
      validate_admin_request(active_->batch[index], state_, active_->repeated_firm_id);
  if (!event) {
    KESTREL_ASSERT(!active_->dry_run, "the dry run missed status {}", event.error());
    return complete_active_request(event.error());
  }
  if (is_superseded(active_->batch[0])) {
    return complete_active_request(kSuperseded);
  }
  if (event->type == EventType::kWithdrawal) {
    return begin_withdrawal(*event);
  }
  if (event->type == EventType::kPositionLimitSet &&
      (break_checks_.must_follow_break(event->get_body<PositionLimit>()) ||
       break_checks_.must_follow_cancel(event->get_body<PositionLimit>(), commands_))) {
    return refuse_active_request(kUnavailable);
  }
  if (event->type == EventType::kBreakOrdered) {
    return begin_break(*event);
  }
  if (is_market_open(*event)) {
    active_->market_open = *event;
    if (active_->batch[index].request_hour != CyclicHour{}) {  // Earlier logs replay unchanged.
      active_->market_open.set_body(
          MarketOpen{.market = event->get_body<MarketState>(), .time = active_->time.wall});
    }
    return begin_phase(&AdminProcessor::prepare_market_open);
  }
  // The requests of earlier releases have no hour, so their logs replay unchanged.
  const AdminRequest& request = active_->batch[index];
  if (request.removal != Removal::kNone &&
      (event->type == EventType::kCredentialChanged || event->type == EventType::kAccountBound)) {
    actions_.commit_removal(active_->outcome, *event);
    return complete_active_request(kOk);
  }
  if (event->type == EventType::kInstrumentChanged &&
      request.instrument_change == InstrumentChange::kSetBands) {
    actions_.record_band(event->get_body<Instrument>().id);
  }
  actions_.commit_event(active_->outcome, *event, is_new_account(event->account_id),
                        !request.is_new_login && request.request_hour != CyclicHour{});
  if (is_creation(request)) {
    record_creation(*event);
  }
  if (index + 1 == active_->batch.size()) {
    complete_active_request(kOk);
  }
}

// Unlike check_part, it continues after a refusal.
void AdminProcessor::check_import_part(std::size_t index) {
  const AdminRequest& request = active_->batch[index];
  if (const auto step = active_->dry_run->try_request(request, index); !step) {
    report_import_finding(index, step.error());
  } else if (active_->issue_time && is_setting_step(request, *step, state_) &&
             is_superseded(make_setting_request(request, *step))) {
    report_import_finding(index, kSuperseded);
  } else if (step->is_change) {
    report_import_finding(index, kOk, step->is_creation);
  }
  if (index + 1 == active_->batch.size()) {
    begin_phase(&AdminProcessor::check_import_result);
  }
}

void AdminProcessor::check_import_result(std::size_t index) {
  if (active_->dry_run->check_result(index,
                                     [this](std::size_t request_index, RequestStatus status) {
                                       report_import_finding(request_index, status);
                                     })) {
    return;
  }
  const auto [refused_index, status] = active_->first_refusal.value_or(std::pair{0, kOk});
  if (active_->batch[0].is_dry_run) {
    channels_.send_message(active_->peer,
                           AdminReply{.status = status,
                                      .refused_index = static_cast<std::uint32_t>(refused_index),
                                      .request_id = active_->outcome.request_id});
    end_active_request();
  } else if (status != kOk) {
    complete_active_request(status, refused_index);
  } else {
    begin_phase(&AdminProcessor::apply_import_part);
  }
}

void AdminProcessor::apply_import_part(std::size_t index) {
  const AdminRequest& request = active_->batch[index];
  const auto step = plan_import_step(request, state_);
  KESTREL_ASSERT(step.has_value(), "the dry run missed status {}", step.error());
  const bool is_new = is_new_account(step->event.account_id);
  // An equal value may be that of an action which an engine has yet to apply.
  if (step->is_change || (active_->has_unconfirmed_commands && !is_new)) {
    actions_.commit_import_step(active_->outcome, *step, is_new);
  }
  if (step->is_creation) {
    record_creation(step->event);
  }
  if (active_->issue_time && !is_new && is_setting_step(request, *step, state_)) {
    action_times_.record_action(make_setting_request(request, *step), *active_->issue_time,
                                active_->time.log, active_->uncertainty);
  }
  if (index + 1 == active_->batch.size()) {
    active_->issue_time.reset();  // Each setting is recorded.
    complete_active_request(kOk);
  }
}

void AdminProcessor::report_import_finding(std::size_t index, RequestStatus status,
                                           bool is_creation) {
  channels_.send_message(active_->peer, ImportFinding{.status = status,
                                                      .is_creation = is_creation,
                                                      .index = static_cast<std::uint32_t>(index),
                                                      .request_id = active_->outcome.request_id});
  if (status != kOk && (!active_->first_refusal || index < active_->first_refusal->first)) {
    active_->first_refusal = {index, status};
  }
}

bool AdminProcessor::is_new_account(AccountId account_id) const {
  const AccountIndex index = state_.get_ledgers().find_index(account_id);
  return index != kNoAccountIndex && index >= active_->existing_account_count;
}

void AdminProcessor::prepare_market_open(std::size_t index) {
  // This precedes the first reset, so a refused request has published nothing.
  if (const LedgerStore& ledgers = state_.get_ledgers();
      is_repeated_start(active_->batch[0], state_.get_market()) && index < ledgers.get_count() &&
      ledgers.get_ledger(index).filled != Money{}) {
    return complete_active_request(kRepeatedDayStart);
  }
  if (!actions_.reset_for_new_day(index, active_->market_open.get_body<MarketState>())) {
    breaks_.start_day();
    break_checks_.start_day();
    actions_.commit_event(active_->outcome, active_->market_open);
    complete_active_request(kOk);
  }
}

// A price that the sequencer has is of the same or a later trade. A request without an instrument
// ends the search.
void AdminProcessor::adopt_old_price(std::size_t index) {
  auto change = active_->batch[index].event.get_body<LastPriceChange>();
  const Instrument* const instrument =
      state_.get_reference_data().find_instrument(change.scope.instrument_id);
  if (instrument != nullptr && !state_.get_unpriced_trades().is_empty() &&
      change.price != Price{} && state_.get_last_price(instrument->id) == Price{} &&
      !is_broken(change.match_number)) {
    change.scope = {instrument->symbol, instrument->id, instrument->engine_id};
    change.match_number = change.is_of_today ? change.match_number : MatchNumber{};
    actions_.commit_event(active_->outcome,
                          make_event(EventType::kLastPriceSet, kNoAccount, change));
  } else if (instrument == nullptr) {
    state_.get_unpriced_trades() = {};
  } else if (!state_.get_unpriced_trades().is_empty() && !change.is_of_today) {
    actions_.adopt_earlier_price(*instrument, change.price);
  }
  if (index + 1 == active_->batch.size()) {
    active_->outcome.engine_mask = 0;  // A later command follows these at each engine.
    complete_active_request(kOk);
  }
}

void AdminProcessor::begin_phase(Step step) {
  active_->step = step;
  active_->next_index = 0;
}

// After generation 0, the venue repeats a firm's lost transfer, and may not know the firm's key. So
// the venue's and a firm's transfer with the same id and arguments are duplicates of each other.
void AdminProcessor::identify_request() {
  const AdminRequest& request = active_->batch[0];
  const Operator* const requester = find_requester(request, state_);
  if (requester == nullptr) {
    return refuse_active_request(kOperatorRevoked);
  }
  // A firm may learn the venue's outcome only for its own account. A request without the high half
  // of a key was not derived from an id's text.
  if (state_.get_rule_version() < RuleVersion::kRelease041 || state_.get_generation() == 0 ||
      !is_transfer(request.event) || request.event.account_id == kNoAccount ||
      request.request_id_high == 0 || request.is_repeat_only ||
      check_firm_scope(*requester, request, state_) != kOk ||
      find_accepted_transfer(active_->outcome) != nullptr) {
    admit_request();
  } else if (active_->request_id_text) {
    begin_phase(&AdminProcessor::find_equal_transfer);
  } else {  // It was sent before the activation. Its retry is a TransferRequest.
    refuse_active_request(kUnavailable);
  }
}

const CompletedRequest* AdminProcessor::find_accepted_transfer(const CompletedRequest& key) const {
  const PendingWithdrawal* const pending = withdrawals_.find_withdrawal(key.request_id);
  const CompletedRequest* const outcome =
      pending != nullptr ? &pending->request : request_log_.find_request(key);
  if (outcome == nullptr || outcome->status != kOk) {
    return nullptr;
  }
  AdminRequest request = active_->batch[0];
  request.request_id = key.request_id;
  const auto bytes = get_hashed_bytes(request);
  return XXH3_64bits(bytes.data(), bytes.size()) == outcome->request_hash ? outcome : nullptr;
}

void AdminProcessor::admit_request() {
  if (answer_duplicate(active_->peer, active_->outcome)) {
    end_active_request();
  } else if (active_->batch[0].is_repeat_only) {
    refuse_active_request(kRequestIdConflict);
  } else if (const RequestStatus status = check_admission(); status != kOk) {
    refuse_active_request(status);
  } else if (active_->batch.size() > kMaxAdminBatchSize) {
    complete_active_request(kInvalidArgument, kMaxAdminBatchSize);
  } else if (active_->batch[0].import_mode != ImportMode::kNone) {
    active_->dry_run = std::make_unique<DryRun>(state_);
    active_->has_unconfirmed_commands = !commands_.is_confirmed(state_.get_last_sequence());
    begin_phase(&AdminProcessor::check_import_part);
  } else if (state_.get_rule_version() >= RuleVersion::kRelease041 &&
             active_->batch[0].event.type == EventType::kLastPriceSet) {
    begin_phase(&AdminProcessor::adopt_old_price);
  } else if (state_.get_rule_version() >= RuleVersion::kRelease041 &&
             active_->batch[0].event.type == EventType::kBreakOrdered &&
             active_->batch[0].is_dry_run) {
    start_position_counts(active_->batch[0].event.get_body<BreakOrder>());
  } else if (active_->batch.size() > 1 && !has_break_context()) {
    active_->dry_run = std::make_unique<DryRun>(state_);
    const bool lists_refusals = state_.get_rule_version() >= RuleVersion::kRelease041 &&
                                active_->batch[0].event.type == EventType::kInstrumentChanged &&
                                active_->batch[0].instrument_change == InstrumentChange::kAdd;
    begin_phase(lists_refusals ? &AdminProcessor::check_addition_part
                               : &AdminProcessor::check_part);
  } else {
    if (state_.get_rule_version() >= RuleVersion::kRelease041) {  // The hash has the symbol.
      active_->batch[0].event =
          resolve_symbol(active_->batch[0].event, state_.get_reference_data());
    }
    begin_phase(&AdminProcessor::apply_part);
  }
}

// Returns false if the id of `request` is new.
bool AdminProcessor::answer_duplicate(NodeId peer, const CompletedRequest& request) {
  const CompletedRequest* completed = request_log_.find_request(request);
  completed = completed != nullptr ? completed : breaks_.find_pending_request(request);
  if (completed != nullptr) {
    if (completed->request_hash == request.request_hash) {
      commands_.reply_when_applied(peer, *completed, true);
    } else {
      send_refusal(channels_, peer, request.request_id, kRequestIdConflict);
    }
    return true;
  }
  const PendingWithdrawal* const pending = withdrawals_.find_withdrawal(request.request_id);
  if (pending == nullptr) {
    return false;
  }
  const bool is_same_id = pending->request.request_id_high == request.request_id_high;
  if (is_same_id && pending->request.request_hash != request.request_hash) {
    send_refusal(channels_, peer, request.request_id, kRequestIdConflict);
  } else if (!is_same_id || pending->peer != peer) {  // The outcome goes to the first peer only.
    send_refusal(channels_, peer, request.request_id, kUnavailable);
  }
  return true;
}

RequestStatus AdminProcessor::check_admission() const {
  const StreamEvent& event = active_->batch[0].event;
  if (is_kill(event) && active_->batch.size() == 1) {
    return kOk;
  }
  // A kill that reached an engine after the next login would cancel that login's orders.
  if ((event.type == EventType::kAccountReinstated ||
       is_firm_action(event, FirmAction::kReinstate)) &&
      !actions_.are_kills_confirmed()) {
    return kUnavailable;
  }
  // The break's events must precede the reset of `filled`.
  if (is_market_open(event) && breaks_.has_pending_breaks()) {
    return kUnavailable;
  }
  // A moved instrument keeps its status in the stream, which an unconfirmed command can change.
  if (active_->batch[0].instrument_change == InstrumentChange::kSetEngine &&
      state_.get_market().phase == MarketPhase::kClosed &&
      !commands_.is_confirmed(state_.get_last_sequence())) {
    return kUnavailable;
  }
  return request_log_.check_new_id(active_->outcome, active_->batch[0].is_date_recent);
}

bool AdminProcessor::is_superseded(const AdminRequest& request) const {
  if (!active_->issue_time) {
    return false;
  }
  const LogTime issue_time = *active_->issue_time;
  if (state_.get_rule_version() < RuleVersion::kRelease041) {
    return action_times_.is_superseded(request, issue_time);
  }
  // An import assigns each account itself.
  const bool moves_linked_accounts = request.event.type == EventType::kFirmAssigned &&
                                     active_->batch[0].import_mode == ImportMode::kNone;
  const auto is_superseded_for = [&](AccountId account_id) {
    AdminRequest account_request = request;
    account_request.event.account_id = account_id;
    return action_times_.is_superseded(account_request, issue_time) ||
           action_times_.precedes_subject(account_request, issue_time);
  };
  return is_superseded_for(request.event.account_id) ||
         action_times_.precedes_other_scope(request.event, issue_time) ||
         (moves_linked_accounts &&
          std::ranges::any_of(list_linked_accounts(request.event.account_id, state_),
                              is_superseded_for));
}

void AdminProcessor::record_creation(const StreamEvent& event) {
  if (state_.get_rule_version() >= RuleVersion::kRelease041) {
    action_times_.record_creation(event, active_->issue_time.value_or(LogTime::max()),
                                  active_->time.log, active_->uncertainty);
  }
}

void AdminProcessor::record_ordered_action() {
  const StreamEvent& event = active_->batch[0].event;
  for (std::size_t index = 0; index < active_->batch.size(); ++index) {
    action_times_.record_action(active_->batch[index], *active_->issue_time, active_->time.log,
                                active_->uncertainty);
  }
  if (state_.get_rule_version() >= RuleVersion::kRelease041) {
    action_times_.record_scope(event, *active_->issue_time, active_->time.log,
                               active_->uncertainty);
  }
  if (event.type == EventType::kFirmAssigned) {
    AdminRequest linked_request = active_->batch[0];
    for (const AccountId account_id : list_linked_accounts(event.account_id, state_)) {
      linked_request.event.account_id = account_id;
      action_times_.record_action(linked_request, *active_->issue_time, active_->time.log,
                                  active_->uncertainty);
    }
  }
  if ((event.type == EventType::kAccountKilled &&
       state_.find_ledger(event.account_id)->is_kill_pending) ||
      (event.type == EventType::kMarketChanged && !is_market_open(event))) {
    active_->outcome.engine_mask = kAllEngines;  // As its completion requires.
    awaited_bounds_.add_request(event.account_id, active_->outcome);
  }
}

void AdminProcessor::begin_withdrawal(const StreamEvent& event) {
  const AccountLedger ledger = *state_.find_ledger(event.account_id);
  if (!ledger.is_killed) {
    withdrawals_.begin_withdrawal({event, active_->outcome, active_->peer},
                                  suspended_owners_.get_owner(ledger).gateway_id);
    return end_active_request();
  }
  // P1: once every engine has confirmed the kill, no order is open and every trade is published.
  if (!actions_.are_kills_confirmed()) {
    return refuse_active_request(kUnavailable);
  }
  if (event.get_body<Transfer>().amount >
      ledger.balance - state_.get_ledgers().get_filled_exposure(event.account_id)) {
    return complete_active_request(kInsufficientBalance);
  }
  actions_.commit_withdrawal(active_->outcome, event);
  complete_active_request(active_->outcome.status);
}

bool AdminProcessor::has_break_context() const {
  return active_->batch.size() == 2 && active_->batch[0].event.type == EventType::kBreakOrdered &&
         is_break_context(active_->batch[1]) &&
         state_.get_rule_version() >= RuleVersion::kRelease041;
}

void AdminProcessor::begin_break(const StreamEvent& event) {
  const auto order = event.get_body<BreakOrder>();
  if (const RequestStatus status = breaks_.check_match(order.match_number); status != kOk) {
    return complete_active_request(status);
  }
  // A request without a context was sent before the activation.
  const auto context =
      has_break_context() ? active_->batch[1].event.get_body<BreakContext>() : BreakContext{};
  if (!break_checks_.has_positions(state_, order, context)) {
    return refuse_active_request(kUnavailable);  // A repeat of the command reads them.
  }
  CompletedRequest& outcome = active_->outcome;
  outcome.request_date = request_log_.select_storage_date(outcome, get_date(active_->time.wall));
  break_checks_.prepare_checks(state_, order, context, commands_);
  actions_.commit_event(outcome, event);
  if (has_break_context()) {
    actions_.link_broken_trade(order, context);
  }
  breaks_.add_pending_break(order.match_number, outcome);
  commands_.reply_when_applied(active_->peer, outcome, false);
  end_active_request();
}

// It stores no outcome.
void AdminProcessor::start_position_counts(const BreakOrder& order) {
  const auto event = validate_admin_request(active_->batch[0], state_);
  const RequestStatus status = event ? breaks_.check_match(order.match_number) : event.error();
  const auto sequence = status == kOk ? break_checks_.start_counts(state_, order) : std::nullopt;
  if (!sequence) {
    return refuse_active_request(status == kOk ? kUnavailable : status);
  }
  channels_.send_message(
      active_->peer, AdminReply{.request_id = active_->outcome.request_id, .sequence = *sequence});
  end_active_request();
}

// Until here, `request.refused_index` is the attempt id.
void AdminProcessor::complete_request(NodeId peer, CompletedRequest request,
                                      std::size_t refused_index) {
  const bool has_attempt_id = request.refused_index != 0;
  if (request.status != kOk) {
    request.refused_index = static_cast<std::uint32_t>(refused_index);
  }
  request_log_.add_request(request, has_attempt_id);
  commands_.reply_when_applied(peer, request, false);
}

void AdminProcessor::complete_active_request(RequestStatus status, std::size_t refused_index) {
  active_->outcome.status = status;
  if (status == kOk && active_->issue_time) {
    record_ordered_action();
  }
  if (status == kOk && is_transfer(active_->batch[0].event)) {
    action_times_.record_transfer(active_->batch[0].event, active_->time.log);
  }
  if (is_secret_claim(active_->batch[0].event) &&
      state_.get_rule_version() >= RuleVersion::kRelease041) {
    active_->outcome.sequence = state_.get_last_sequence();
  }
  if (active_->batch[0].request_hour != CyclicHour{}) {  // Earlier logs replay unchanged.
    active_->outcome.request_date =
        request_log_.select_storage_date(active_->outcome, get_date(active_->time.wall));
  }
  complete_request(active_->peer, active_->outcome, refused_index);
  end_active_request();
}

// Unlike a completion, this stores no outcome.
void AdminProcessor::refuse_active_request(RequestStatus status) {
  send_refusal(channels_, active_->peer, active_->outcome.request_id, status);
  end_active_request();
}

void AdminProcessor::end_active_request() {
  active_->batch.clear();
  active_.reset();
}

}  // namespace kestrel
