#include "sequencer/dry_run.h"

#include "sequencer/admin_validation.h"
#include "sequencer/retained_credits.h"
#include "wire/event_definitions.h"

namespace kestrel {
namespace {

Genesis make_accountless_genesis(const ExchangeState& state) {
  const auto instruments = state.get_reference_data().get_instruments();
  const auto firms = state.get_risk_settings().get_firms();
  Genesis genesis{.generation = state.get_generation(),
                  .instruments = {instruments.begin(), instruments.end()},
                  .market = state.get_market(),
                  .firms = {firms.begin(), firms.end()},
                  .engine_count = state.get_market().engine_count,
                  .rule_version = state.get_rule_version()};
  if (!state.supports_net_mode()) {
    genesis.first_counted_generation.reset();
  }
  return genesis;
}

tl::expected<ImportStep, RequestStatus> plan_step(const AdminRequest& request,
                                                  const ExchangeState& state) {
  if (request.import_mode != ImportMode::kNone) {
    return plan_import_step(request, state);
  }
  if (get_event_traits(request.event.type).origin != EventOrigin::kAdminBatch ||
      request.removal != Removal::kNone) {
    return tl::unexpected{RequestStatus::kInvalidArgument};
  }
  return validate_admin_request(request, state).map([](const StreamEvent& event) {
    return ImportStep{event};
  });
}

}  // namespace

DryRun::DryRun(const ExchangeState& source)
    : source_{source},
      genesis_{make_accountless_genesis(source)},
      copy_{genesis_, [](EventSpan) {}},
      next_login_{source.get_reference_data().get_logins().begin()} {}

tl::expected<ImportStep, RequestStatus> DryRun::try_request(const AdminRequest& request,
                                                            std::size_t index) {
  copy_.copy_subjects(source_, request);
  auto step = plan_step(request, copy_);
  if (!step || !step->is_change) {
    return step;
  }
  const StreamEvent& event = step->event;
  if (event.account_id != kNoAccount && event.type != EventType::kLimitsChanged) {
    CreditChange& change = credit_changes_[event.account_id];
    change.request_index = index;
    if (const auto ledger = copy_.find_ledger(event.account_id)) {
      const ExposureMode mode = event.type == EventType::kExposureModeSet
                                    ? event.get_body<ExposureMode>()
                                    : ledger->limits.exposure_mode;
      change.max_use = std::max(change.max_use, compute_max_use(*ledger, mode, source_));
    }
  }
  copy_.publish_event(event);
  if (event.type == EventType::kFirmAssigned) {
    assignment_request_indexes_[event.account_id] = index;
  }
  return step;
}

bool DryRun::check_result(std::size_t step_index, const RefusalHandler& on_refusal) {
  const auto firms = copy_.get_risk_settings().get_firms();
  firm_credits_.resize(firms.size());
  const std::size_t old_count = source_.get_ledgers().get_count();
  const std::size_t account_count = old_count + copy_.get_ledgers().get_count();
  if (step_index < old_count) {
    add_old_credit(step_index);
  } else if (step_index < account_count) {
    add_credit_change(copy_.get_ledgers().get_ledger(step_index - old_count));
  } else if (const std::size_t firm_index = step_index - account_count; firm_index < firms.size()) {
    // As for a single action, a firm that is above a lowered limit is refused only an increase.
    const auto& [old_sum, increase, request_index] = firm_credits_[firm_index];
    if (const Money limit = firms[firm_index].limit;
        limit != Money{} && increase > 0 && old_sum + increase > limit.units) {
      on_refusal(*request_index, RequestStatus::kFirmLimitExceeded);
    }
  } else if (!assignment_request_indexes_.empty() &&
             next_login_ != source_.get_reference_data().get_logins().end()) {
    check_login_firm(next_login_++->second, on_refusal);
  } else {
    return false;
  }
  return true;
}

void DryRun::add_old_credit(AccountIndex source_index) {
  const LedgerStore& ledgers = source_.get_ledgers();
  firm_credits_[to_underlying(ledgers.get_firm_id(source_index))].old_sum +=
      source_.get_risk_settings()
          .compute_credit(ledgers.get_account_id(source_index), ledgers.get_balance(source_index))
          .units;
}

// A lowered balance keeps the credit that the account may have used; see compute_max_use.
void DryRun::add_credit_change(const AccountLedger& ledger) {
  const auto change = credit_changes_.find(ledger.account_id);
  if (change == credit_changes_.end()) {
    return;
  }
  Money credit = std::max(ledger.balance, change->second.max_use);
  Money previous_credit;  // In the account's new firm.
  if (const auto old_ledger = source_.find_ledger(ledger.account_id)) {
    const Money old_credit =
        source_.get_risk_settings().compute_credit(ledger.account_id, old_ledger->balance);
    credit = source_.get_risk_settings().compute_credit(ledger.account_id, credit);
    firm_credits_[to_underlying(old_ledger->firm_id)].increase -= old_credit.units;
    previous_credit = old_ledger->firm_id == ledger.firm_id ? old_credit : Money{};
  }
  FirmCredit& firm_credit = firm_credits_[to_underlying(ledger.firm_id)];
  firm_credit.increase += credit.units;
  if (credit > previous_credit && !firm_credit.request_index) {
    firm_credit.request_index = change->second.request_index;
  }
}

void DryRun::check_login_firm(const Login& login, const RefusalHandler& on_refusal) const {
  const auto have_different_firms = [&](AccountId first, AccountId second) {
    return get_firm_id(first) != get_firm_id(second);
  };
  if (std::ranges::adjacent_find(login.account_ids, have_different_firms) ==
      login.account_ids.end()) {
    return;
  }
  for (const AccountId account_id : login.account_ids) {
    if (const auto entry = assignment_request_indexes_.find(account_id);
        entry != assignment_request_indexes_.end()) {
      on_refusal(entry->second, RequestStatus::kFirmMismatch);
    }
  }
}

FirmId DryRun::get_firm_id(AccountId account_id) const {
  const LedgerStore& ledgers =
      (assignment_request_indexes_.contains(account_id) ? copy_ : source_).get_ledgers();
  return ledgers.get_firm_id(ledgers.find_index(account_id));
}

}  // namespace kestrel
