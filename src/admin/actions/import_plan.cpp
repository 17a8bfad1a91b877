#include "admin/actions/import_plan.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <ranges>
#include <set>

#include "admin/actions/login_password.h"
#include "admin/queries/account_export.h"
#include "admin/queries/account_usage.h"
#include "core/password.h"

namespace kestrel::admin {
namespace {

constexpr std::uint8_t kAllLimits = KeptFields::kMaxOrderNotional | KeptFields::kMaxOrderQuantity |
                                    KeptFields::kMaxOpenOrders | KeptFields::kMaxMessagesPerSecond |
                                    KeptFields::kSelfTradePrevention;

std::string fold_case(const FirmName& name) {
  return boost::to_upper_copy(std::string{trim_text(name)});
}

bool has_control(const AccountRow& row) {
  return row.kill_column != nullptr || !row.restricted_symbols.empty() || row.is_firm_blocked;
}

/// No request has these cells, but a file that differs in one is not a repeat.
std::uint32_t hash_controls(std::span<const AccountRow> rows) {
  std::string text;
  for (const AccountRow& row : rows | std::views::filter(has_control)) {
    text += fmt::format("{} {} {}{}\n", row.id, row.kill_column != nullptr, row.restricted_symbols,
                        row.is_firm_blocked ? "\tfirm" : "");
  }
  return text.empty() ? 0 : XXH32(text.data(), text.size(), 0);
}

}  // namespace

ImportPlan::ImportPlan(const Call& call, const SecretKey& password_key)
    : file_name_{call.get_value<std::string>("file")},
      password_key_{password_key},
      mode_{call.find_value<bool>("update").value_or(false) ? ImportMode::kUpdate
                                                            : ImportMode::kCreate},
      is_dry_run_{call.find_value<bool>("dry_run").value_or(false)} {}

// The firms come first and the logins last, because the sequencer takes the requests in order.
ApiResult<std::shared_ptr<ImportPlan>> ImportPlan::create(Call& call, const SecretKey& password_key,
                                                          bool is_repeat) {
  std::shared_ptr<ImportPlan> plan{new ImportPlan{call, password_key}};
  KESTREL_RETURN_IF_ERROR(plan->read_rows(call));
  const bool has_invalid_rows = !plan->errors_.empty();
  if (!is_repeat) {
    KESTREL_RETURN_IF_ERROR(plan->check_against_state(call));
  }
  plan->add_firms();
  for (const AccountRow& row : plan->rows_) {
    plan->add_account(row);
  }
  plan->add_logins(call);
  // If a row is invalid, the sequencer only lists the others that are.
  for (AdminRequest& request : plan->batch_) {
    request.is_dry_run = plan->is_dry_run_ || has_invalid_rows;
  }
  if (plan->batch_.empty()) {
    KESTREL_RETURN_IF_ERROR(plan->apply_findings(Json::object(), {}));
    return make_api_error(kInvalidArgument, "{} contains no accounts", plan->file_name_);
  }
  plan->batch_.front().precondition_hash = hash_controls(plan->rows_);
  // The state may change, so that a delayed attempt would pass the check.
  if (!plan->errors_.empty() && !plan->batch_.front().is_dry_run) {
    plan->add_invalid_request();
  }
  return plan;
}

std::string ImportPlan::format_location(std::size_t request_index) const {
  return request_index < cells_.size() ? format_cell(cells_[request_index]) : file_name_;
}

ApiResult<Json> ImportPlan::apply_findings(ApiResult<Json> result,
                                           std::span<const ImportFinding> findings) const {
  auto errors = errors_;
  for (const auto& [type, status, is_creation, padding, index, request_id] : findings) {
    const AdminRequest& request = batch_.at(index);
    if (status != RequestStatus::kOk && index < cells_.size()) {
      errors.try_emplace(
          cells_[index].row_number, get_error_kind(status),
          fmt::format("{}: {}", format_location(index), describe_refusal_cause(status, request)));
    }
  }
  if (errors.empty()) {
    return result.map([&](Json fields) {
      if (is_dry_run_) {
        fields = {{"dry_run", true}};
      }
      fields["row_count"] = rows_.size();
      if (!fields.value("duplicate", false)) {
        fields.update(summarize_changes(findings));
      }
      if (!ignored_headers_.empty()) {
        fields["ignored_columns"] = ignored_headers_;
      }
      return fields;
    });
  }
  std::vector<std::string_view> lines;
  lines.reserve(errors.size());
  for (const auto& [row_number, error] : errors) {
    lines.push_back(error.message);
  }
  lines.erase(std::unique(lines.begin(), lines.end()), lines.end());
  return make_api_error(errors.begin()->second.kind, "{}", fmt::join(lines, "\n"));
}

ApiResult<> ImportPlan::add_passwords(Call& call, Json& result) const {
  Json& rows = result["created_logins"] = Json::array();
  const auto add_rows = [&](const ReferenceData& data) {
    for (const AdminRequest& request : batch_) {
      if (request.event.type != EventType::kCredentialChanged) {
        continue;
      }
      const auto credential = request.event.get_body<Credential>();
      if (data.find_login(credential.username)->credential.password_hash ==
          credential.password_hash) {
        const Password password = derive_password(call, password_key_, credential.username);
        rows.push_back(
            {{"username", trim_text(credential.username)}, {"password", trim_text(password)}});
      }
    }
  };
  return call.visit_reference_data(add_rows).map([](Sequence) {});
}

ApiResult<> ImportPlan::read_rows(const Call& call) {
  CsvSource source{file_name_, call.get_body()};
  source.max_row_count = kMaxAdminBatchSize;  // Each row is at least one request.
  source.on_ignored_columns = [this](std::string_view, std::span<const std::string> headers) {
    ignored_headers_.assign(headers.begin(), headers.end());
  };
  source.on_invalid_row = [this](std::uint64_t row_number, const Error& error) {
    errors_.try_emplace(row_number, kInvalidArgument, error.message);
  };
  auto rows = load_account_rows(source, /*requires_balance=*/mode_ == ImportMode::kCreate);
  if (!rows) {
    return make_api_error(kInvalidArgument, "{}", rows.error().message);
  }
  rows_ = std::move(*rows);
  for (const AccountRow& row : rows_) {
    if (row.firm) {
      merge_setting(firms_[*row.firm], row.firm_limit, {row.row_number, "firm_limit"});
    }
    for (const AccountRow::Binding& binding : row.logins) {
      merge_setting(logins_[binding.username], binding.cancel_on_disconnect,
                    {row.row_number, "cancel_on_disconnect"});
    }
  }
  return {};
}

// A control that a file cannot set must be in effect already, so that the import does not drop it.
ApiResult<> ImportPlan::check_against_state(Call& call) {
  std::map<AccountId, AccountLedger> ledgers;
  if (std::ranges::any_of(rows_, has_control)) {
    const auto copy = fetch_all_ledgers(call);
    KESTREL_RETURN_IF_ERROR(copy);
    for (const AccountLedger& ledger : copy->ledgers) {
      ledgers.emplace(ledger.account_id, ledger);
    }
  } else if (firms_.empty()) {
    return {};
  }
  const auto check_rows = [&](const ReferenceData& data) {
    const auto add_control_error = [&](Cell cell, const char* command) {
      add_error(cell,
                fmt::format("a file cannot set this control; clear the cell, and run `kestrel "
                            "{}` before the account gets a login",
                            command));
    };
    for (const AccountRow& row : rows_ | std::views::filter(has_control)) {
      const AccountLedger& ledger = ledgers[row.id];
      if (row.kill_column != nullptr && !ledger.is_killed) {
        add_control_error({row.row_number, row.kill_column}, "account kill");
      } else if (!row.restricted_symbols.empty() &&
                 row.restricted_symbols != format_restricted_symbols(ledger, data)) {
        add_control_error({row.row_number, "restricted_symbols"}, "account restrict");
      } else if (row.is_firm_blocked) {
        const auto& settings = data.get_risk_settings();
        const Firm* const firm =
            row.firm ? settings.find_firm(*row.firm) : &settings.get_firm(ledger.firm_id);
        if (firm == nullptr || !firm->is_blocked()) {
          add_control_error({row.row_number, "firm_state"}, "firm kill` or `suspend");
        }
      }
    }
    std::map<std::string, FirmName> spellings;
    for (const Firm& firm : data.get_risk_settings().get_firms()) {
      spellings.emplace(fold_case(firm.name), firm.name);
    }
    for (const auto& [name, setting] : firms_) {
      const FirmName& other_name = spellings.emplace(fold_case(name), name).first->second;
      if (other_name != name && data.get_risk_settings().find_firm(name) == nullptr) {
        add_error({setting.row_number, "firm"},
                  fmt::format("\"{}\" would be a new firm, but differs from \"{}\" only in case",
                              trim_text(name), trim_text(other_name)));
      }
    }
  };
  return call.visit_reference_data(check_rows).map([](Sequence) {});
}

void ImportPlan::add_firms() {
  for (const auto& [name, setting] : firms_) {
    const FirmChange change{{.name = name, .limit = setting.value.value_or(Money{})},
                            setting.value ? FirmAction::kSetLimit : FirmAction::kCreate};
    add_request({setting.row_number, setting.value ? "firm_limit" : "firm"},
                make_event(EventType::kFirmChanged, kNoAccount, change));
  }
}

void ImportPlan::add_account(const AccountRow& row) {
  const auto add_event = [&](const char* column_name, EventType type, const auto& body,
                             std::uint8_t kept_mask = 0) {
    add_request({row.row_number, column_name}, make_event(type, row.id, body), kept_mask);
  };
  const bool is_update = mode_ == ImportMode::kUpdate;
  const std::size_t previous_size = batch_.size();
  if (row.balance) {
    add_event(is_update ? "balance" : "account_id", EventType::kAccountCreated,
              AccountOpeningRequest{{.amount = *row.balance}, row.firm.value_or(FirmName{})});
  }
  if (row.firm && is_update) {
    add_event("firm", EventType::kFirmAssigned, FirmAssignment{*row.firm});
  }
  if (row.mode && (is_update || row.mode != ExposureMode::kGross)) {
    add_event("mode", EventType::kExposureModeSet, *row.mode);
  }
  if (row.engines && (is_update || row.engines != kAllEngines)) {
    add_request({row.row_number, "engines"},
                make_event(EventType::kEngineSetChanged, kNoAccount,
                           EngineSetChange{.account_id = row.id, .next_engines = *row.engines}));
  }
  // Each row has a request, so that the sequencer refuses an unknown account.
  if (is_update ? row.limit_mask != 0 || batch_.size() == previous_size
                : row.limits != AccountLimits{}) {
    add_event("limits", EventType::kLimitsChanged, row.limits, kAllLimits & ~row.limit_mask);
  }
}

void ImportPlan::add_logins(const Call& call) {
  for (const auto& [username, setting] : logins_) {
    const Password password = derive_password(call, password_key_, username);
    const Credential credential{.username = username,
                                .cancel_on_disconnect = setting.value.value_or(false),
                                .password_hash = hash_password(password_key_, username, password)};
    add_request({setting.row_number, "logins"},
                make_event(EventType::kCredentialChanged, kNoAccount, credential),
                KeptFields::kIsEnabled | KeptFields::kPasswordHash |
                    (setting.value ? 0 : KeptFields::kCancelOnDisconnect));
  }
  std::multimap<std::size_t, std::pair<const AccountRow*, Username>> bindings;  // By index.
  for (const AccountRow& row : rows_) {
    for (const auto& [username, index, cancel_on_disconnect] : row.logins) {
      bindings.emplace(index ? *index : kMaxAccountsPerLogin, std::pair{&row, username});
    }
  }
  for (const auto& [index, entry] : bindings) {
    const auto& [row, username] = entry;
    const auto required_position =
        static_cast<std::uint16_t>(index < kMaxAccountsPerLogin ? index + 1 : 0);
    add_request({row->row_number, "logins"},
                make_event(EventType::kAccountBound, kNoAccount,
                           AccountBinding{username, required_position, row->id}));
  }
}

void ImportPlan::add_request(Cell cell, const StreamEvent& event, std::uint8_t kept_mask) {
  batch_.push_back({.kept_fields = {kept_mask}, .import_mode = mode_, .event = event});
  cells_.push_back(cell);
}

void ImportPlan::add_error(Cell cell, std::string_view message) {
  errors_.try_emplace(cell.row_number, kInvalidArgument,
                      fmt::format("{}: {}", format_cell(cell), message));
}

template <typename Value>
void ImportPlan::merge_setting(SharedSetting<Value>& setting, const std::optional<Value>& value,
                               Cell cell) {
  if (setting.row_number == 0 || (value && !setting.value)) {
    setting = {cell.row_number, value};
  } else if (value && value != setting.value) {
    add_error(cell, fmt::format("the value differs from that in row {}", setting.row_number));
  }
}

std::string ImportPlan::format_cell(Cell cell) const {
  return fmt::format("{}: row {}, column {}", file_name_, cell.row_number, cell.column_name);
}

// Only a dry run lists each change, and only those of what exists.
Json ImportPlan::summarize_changes(std::span<const ImportFinding> findings) const {
  std::set<std::uint64_t> created_rows;
  std::set<std::uint64_t> changed_rows;
  std::size_t login_count = 0;
  Json firm_names = Json::array();
  Json changes = Json::array();
  for (const ImportFinding& finding : findings) {
    const auto [row_number, column_name] = cells_.at(finding.index);
    const RequestedEvent& event = batch_[finding.index].event;
    if (finding.is_creation && event.type == EventType::kFirmChanged) {
      firm_names.push_back(trim_text(event.get_body<FirmChange>().firm.name));
    } else if (finding.is_creation && event.type == EventType::kCredentialChanged) {
      ++login_count;
    } else if (finding.is_creation) {
      created_rows.insert(row_number);
    } else if (!created_rows.contains(row_number) || event.type == EventType::kCredentialChanged) {
      changed_rows.insert(row_number);
      if (is_dry_run_) {
        changes.push_back({{"row", row_number}, {"column", column_name}});
      }
    }
  }
  Json summary{{"created_account_count", created_rows.size()},
               {"changed_row_count", changed_rows.size()},
               {"created_login_count", login_count},
               {"created_firms", std::move(firm_names)}};
  if (is_dry_run_) {
    summary["changes"] = std::move(changes);
  }
  return summary;
}

}  // namespace kestrel::admin
