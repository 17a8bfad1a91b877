#include "admin/audit/audit_record.h"

#include <algorithm>
#include <sstream>

namespace kestrel::admin {

void set_attempt_identity(Json& record, const RequestKey& key,
                          std::span<const AdminRequest> batch) {
  record["attempt"] = {key.id, key.id_high, key.attempt_id};
  record["request_hash"] = compute_batch_hash(key.id, batch);
}

std::optional<AttemptIdentity> find_attempt_identity(const Json& record) {
  const auto values = record.find("attempt");
  if (values == record.end()) {
    return std::nullopt;
  }
  return AttemptIdentity{
      {values->at(0).get<RequestId>(), values->at(1)}, record.at("request_hash"), values->at(2)};
}

void set_account_ranges(Json& record, std::span<const AdminRequest> batch) {
  std::vector<std::uint64_t> account_ids;
  for (const AdminRequest& request : batch) {
    if (request.event.account_id != kNoAccount) {
      account_ids.push_back(to_underlying(request.event.account_id));
    } else if (request.event.type == EventType::kEngineSetChanged) {
      account_ids.push_back(to_underlying(request.event.get_body<EngineSetChange>().account_id));
    }
  }
  if (account_ids.empty() || !record["account_id"].is_null()) {
    return;
  }
  std::ranges::sort(account_ids);
  account_ids.erase(std::unique(account_ids.begin(), account_ids.end()), account_ids.end());
  std::string text;
  for (auto id = account_ids.begin(); id != account_ids.end(); ++id) {
    const std::uint64_t first_id = *id;
    while (id + 1 != account_ids.end() && id[1] == *id + 1) {
      ++id;
    }
    text += fmt::format("{}{}", text.empty() ? "" : ",", first_id);
    text += *id == first_id ? "" : fmt::format("-{}", *id);
  }
  record[kAccountRangesKey] = std::move(text);
}

bool is_in_account_ranges(const Json& record, std::uint64_t account_id) {
  std::istringstream stream{record.value(kAccountRangesKey, "")};
  char separator = ',';
  for (std::uint64_t bound = 0; stream >> bound; stream >> separator) {
    if (bound >= account_id) {
      return bound == account_id || separator == '-';
    }
  }
  return false;
}

void add_outcome(Json& record, const ApiResult<Json>& result) {
  constexpr std::size_t kMaxErrorBytes = 8192;
  if (result && result->value("dry_run", false)) {
    record["outcome"] = "dry_run";
  } else if (result) {
    record["outcome"] = result->at("duplicate").get<bool>() ? "duplicate" : "applied";
    record["sequence"] = result->at("sequence");
    record["error"] = nullptr;
  } else {
    record["outcome"] = result.error().kind.http_status >= 500 ? "unknown" : "refused";
    record["error"] = result.error().message.substr(0, kMaxErrorBytes);
  }
}

bool add_stored_outcome(Json& record, const CompletedRequest& outcome) {
  const AttemptIdentity identity = find_attempt_identity(record).value_or(AttemptIdentity{});
  const bool is_applied = outcome.status == RequestStatus::kOk;
  const bool is_own = is_applied && outcome.refused_index == identity.attempt_id;
  if (!is_own && outcome.request_hash != identity.request_hash) {
    return false;
  }
  if (is_applied) {
    add_outcome(record, Json{{"duplicate", !is_own}, {"sequence", outcome.sequence}});
  } else {
    add_outcome(record, make_api_error(kInvalidArgument, "{}", describe_status(outcome.status)));
  }
  return true;
}

void remove_secret_request_id(Json& record) {
  const bool may_import_logins = record["action"] == "account import" &&
                                 record["request_id"].is_string() &&
                                 has_random_form(record["request_id"]);
  if (may_import_logins || record["action"] == "login create" ||
      record["action"] == "login reset-password" || record["action"] == "operator create" ||
      record["action"] == "operator reset-token") {
    record["request_id"] = nullptr;
  }
}

}  // namespace kestrel::admin
