#include "sequencer/import_validation.h"

#include "sequencer/admin_validation.h"
#include "sequencer/operator_validation.h"

namespace kestrel {
namespace {

using enum RequestStatus;
using StepResult = tl::expected<ImportStep, RequestStatus>;

StepResult plan_firm(AdminRequest request, const ExchangeState& state) {
  auto change = request.event.get_body<FirmChange>();
  if (change.action > FirmAction::kSetLimit) {
    return tl::unexpected{kInvalidArgument};
  }
  const Firm* const firm = state.get_risk_settings().find_firm(change.firm.name);
  if (firm != nullptr && change.action == FirmAction::kCreate) {
    change.firm.limit = firm->limit;
  }
  const bool is_change = firm == nullptr || firm->limit != change.firm.limit;
  if (firm != nullptr && is_change && request.import_mode != ImportMode::kUpdate) {
    return tl::unexpected{kFirmExists};
  }
  change.action = firm == nullptr ? FirmAction::kCreate : FirmAction::kSetLimit;
  request.event = make_event(EventType::kFirmChanged, kNoAccount, change);
  return validate_admin_request(request, state).map([&](StreamEvent event) {
    event.set_body(FirmChange{event.get_body<FirmChange>().firm, change.action, true});
    return ImportStep{event, is_change, firm == nullptr};
  });
}

StepResult plan_account(const AdminRequest& request, const std::optional<AccountLedger>& ledger,
                        const ExchangeState& state) {
  const auto [transfer, firm_name] = request.event.get_body<AccountOpeningRequest>();
  const AccountId account_id = request.event.account_id;
  const Money balance = transfer.amount;
  if (balance < Money{} || balance > kMaxBalance || account_id == kNoAccount) {
    return tl::unexpected{kInvalidArgument};
  }
  if (ledger && request.import_mode != ImportMode::kUpdate) {
    return tl::unexpected{kAccountExists};
  }
  if (ledger) {
    return ImportStep{make_event(EventType::kBalanceSet, account_id,
                                 BalanceChange{balance, balance - ledger->balance}),
                      balance != ledger->balance};
  }
  const RiskSettings& settings = state.get_risk_settings();
  const Firm* const firm =
      firm_name == FirmName{} ? &settings.get_firm(kDefaultFirm) : settings.find_firm(firm_name);
  if (firm == nullptr) {
    return tl::unexpected{kUnknownFirm};
  }
  const AccountOpening opening{{request.request_id, balance, request.request_id_high}, firm->id};
  return ImportStep{.event = make_event(EventType::kAccountCreated, account_id, opening),
                    .is_creation = true};
}

StepResult plan_assignment(StreamEvent event, const AccountLedger& ledger,
                           const RiskSettings& settings) {
  const Firm* const firm = settings.find_firm(event.get_body<FirmAssignment>().firm_name);
  if (firm == nullptr) {
    return tl::unexpected{kUnknownFirm};
  }
  const bool is_change = firm->id != ledger.firm_id;
  if (is_change && (firm->is_blocked() || settings.get_firm(ledger.firm_id).is_blocked())) {
    return tl::unexpected{kFirmBlocked};
  }
  event.set_body(FirmAssignment{firm->name, firm->id});
  return ImportStep{event, is_change};
}

StepResult plan_mode(StreamEvent event, const AccountLedger& ledger, const ExchangeState& state) {
  const auto mode = event.get_body<ExposureMode>();
  if (mode > ExposureMode::kNet || (mode == ExposureMode::kNet && !state.supports_net_mode())) {
    return tl::unexpected{mode == ExposureMode::kNet ? kGenerationTooOld : kInvalidArgument};
  }
  event.set_body(ModeChange{mode, /*is_imported=*/true});
  return ImportStep{event, mode != ledger.limits.exposure_mode};
}

StepResult plan_engine_set(const AdminRequest& request, const ExchangeState& state) {
  return validate_admin_request(request, state).map([&](StreamEvent event) {
    auto change = event.get_body<EngineSetChange>();
    const EngineSetChange current = state.get_risk_settings().get_engine_set(change.account_id);
    change.is_batched = true;
    event.set_body(change);
    return ImportStep{event, change.next_engines != current.next_engines};
  });
}

StepResult plan_login(AdminRequest request, const ExchangeState& state) {
  const Login* const login =
      state.get_reference_data().find_login(request.event.get_body<Credential>().username);
  request.is_new_login =
      login == nullptr || login->is_deleted() || request.import_mode != ImportMode::kUpdate;
  if (request.is_new_login) {
    request.kept_fields = {};
  }
  return validate_admin_request(request, state).map([&](const StreamEvent& event) {
    return ImportStep{event, login == nullptr || event.get_body<Credential>() != login->credential,
                      login == nullptr};
  });
}

StepResult find_or_add_binding(const AdminRequest& request, const ExchangeState& state) {
  auto binding = request.event.get_body<AccountBinding>();
  if (const Login* const login = state.get_reference_data().find_login(binding.username)) {
    const std::vector<AccountId>& ids = login->account_ids;
    if (const auto position = std::ranges::find(ids, binding.account_id); position != ids.end()) {
      binding.user_ref_index = static_cast<std::uint16_t>(position - ids.begin());
      return ImportStep{make_event(EventType::kAccountBound, kNoAccount, binding), false};
    }
  }
  return validate_admin_request(request, state).map([](const StreamEvent& event) {
    return ImportStep{event};
  });
}

/// The request's `user_ref_index` is 0 for any index, or else the required one plus 1.
StepResult plan_binding(const AdminRequest& request, const ExchangeState& state) {
  const int required_position = request.event.get_body<AccountBinding>().user_ref_index;
  StepResult step = find_or_add_binding(request, state);
  if (step && required_position != 0 &&
      step->event.get_body<AccountBinding>().user_ref_index + 1 != required_position) {
    return tl::unexpected{kIndexesWouldChange};
  }
  return step;
}

StepResult plan_account_step(const AdminRequest& request, const ExchangeState& state) {
  const StreamEvent event = request.event;
  const auto ledger = state.find_ledger(event.account_id);
  if (ledger && ledger->is_closed) {
    return tl::unexpected{kAccountClosed};
  }
  if (event.type == EventType::kAccountCreated) {
    return plan_account(request, ledger, state);
  }
  if (!ledger) {
    return tl::unexpected{kUnknownAccount};
  }
  if (event.type == EventType::kFirmAssigned) {
    return plan_assignment(event, *ledger, state.get_risk_settings());
  }
  if (event.type == EventType::kExposureModeSet) {
    return plan_mode(event, *ledger, state);
  }
  if (event.type != EventType::kLimitsChanged) {
    return tl::unexpected{kInvalidArgument};
  }
  return validate_admin_request(request, state).map([&](const StreamEvent& completed_event) {
    return ImportStep{completed_event, completed_event.get_body<AccountLimits>() != ledger->limits};
  });
}

}  // namespace

StepResult plan_import_step(const AdminRequest& request, const ExchangeState& state) {
  if (const Operator* const requester = find_requester(request, state);
      requester == nullptr || requester->has_firm()) {
    return tl::unexpected{kVenueOnly};
  }
  if (request.import_mode > ImportMode::kUpdate || request.removal != Removal::kNone) {
    return tl::unexpected{kInvalidArgument};
  }
  if (request.event.type == EventType::kFirmChanged) {
    return plan_firm(request, state);
  }
  if (request.event.type == EventType::kCredentialChanged) {
    return plan_login(request, state);
  }
  if (request.event.type == EventType::kEngineSetChanged) {
    return plan_engine_set(request, state);
  }
  return request.event.type == EventType::kAccountBound ? plan_binding(request, state)
                                                        : plan_account_step(request, state);
}

}  // namespace kestrel
