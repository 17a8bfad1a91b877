#include "admin/api/call.h"

namespace kestrel::admin {
namespace {

std::string_view describe_capacity(EventType type) {
  static_assert(kMaxRestrictedInstruments == 32 && kMaxAccountsPerLogin == 256);
  if (type == EventType::kSymbolRestricted) {
    return "the account has the maximum of 32 restricted symbols";
  }
  if (type == EventType::kBreakOrdered) {
    return "the day has the maximum of 30,000 trade breaks";
  }
  if (type == EventType::kAccountBound) {
    return "the login has the maximum of 256 accounts";
  }
  return type == EventType::kFirmChanged ? "the exchange has the maximum of 65,535 firms"
                                         : "the exchange has the maximum of 65,535 instruments";
}

}  // namespace

ErrorKind get_error_kind(RequestStatus status) {
  constexpr int kConflict = 409;
  switch (status) {
    case RequestStatus::kUnknownAccount:
      return kUnknownAccount;
    case RequestStatus::kUnknownInstrument:
      return kUnknownInstrument;
    case RequestStatus::kUnknownLogin:
      return kUnknownLogin;
    case RequestStatus::kUnknownFirm:
      return kUnknownFirm;
    case RequestStatus::kUnknownMatch:
      return {kUnknownAccount.http_status, "unknown_match"};
    case RequestStatus::kAlreadyBroken:
      return {kConflict, "already_broken"};
    case RequestStatus::kFirmLimitExceeded:
      return {kConflict, "firm_limit_exceeded"};
    case RequestStatus::kFirmMismatch:
      return {kConflict, "firm_mismatch"};
    case RequestStatus::kAccountClosed:
      return {kConflict, "account_closed"};
    case RequestStatus::kAccountNotKilled:
    case RequestStatus::kLoginEnabled:
      return {kConflict, "still_active"};
    case RequestStatus::kFirmBlocked:
      return {kConflict, "firm_blocked"};
    case RequestStatus::kUnknownOperator:
      return kUnknownOperator;
    case RequestStatus::kOperatorRevoked:
      return kUnauthorized;
    case RequestStatus::kVenueOnly:
    case RequestStatus::kFirmLimitRaised:
    case RequestStatus::kBlockedByVenue:
      return kForbidden;
    case RequestStatus::kOperatorExists:
    case RequestStatus::kFirmExists:
    case RequestStatus::kAccountExists:
    case RequestStatus::kInstrumentExists:
    case RequestStatus::kLoginExists:
    case RequestStatus::kLoginDeleted:
    case RequestStatus::kAccountAlreadyBound:
      return {kConflict, "already_exists"};
    case RequestStatus::kAccountKilled:  // Only as an outcome that the first release stored.
      return {kConflict, "account_killed"};
    case RequestStatus::kInsufficientBalance:
      return {kConflict, "insufficient_balance"};
    case RequestStatus::kBalanceTooLarge:
    case RequestStatus::kCapacityExceeded:
    case RequestStatus::kRequestTableFull:
    case RequestStatus::kSequencesExhausted:
      return {kConflict, "capacity_exceeded"};
    case RequestStatus::kWrongMarketPhase:
    case RequestStatus::kRepeatedDayStart:
    case RequestStatus::kNotInCall:
    case RequestStatus::kTradingHalted:
      return {kConflict, "wrong_market_phase"};
    case RequestStatus::kSuperseded:
      return {kConflict, "superseded"};
    case RequestStatus::kRequestIdConflict:
      return {kConflict, "request_id_conflict"};
    case RequestStatus::kRequestIdExpired:
      return {kConflict, "request_id_expired"};
    default:
      return kInvalidArgument;
  }
}

std::string_view describe_refusal_cause(RequestStatus status, const AdminRequest& request) {
  if (status == RequestStatus::kFirmLimitExceeded &&
      request.event.type == EventType::kExposureModeSet) {
    return "gross mode counts all fills of the day, which could exceed the firm's limit; it needs "
           "a killed account or an ended day, and `filled` within that limit";
  }
  if (status == RequestStatus::kFirmLimitExceeded && request.import_mode == ImportMode::kUpdate) {
    return "the firm's credit could exceed its limit; an account that may have open orders frees "
           "credit only after the import, so lower such balances first";
  }
  if (status == RequestStatus::kFirmMismatch && request.event.type == EventType::kFirmAssigned) {
    return "the account shares a login with one that would be in another firm";
  }
  if (status == RequestStatus::kCapacityExceeded) {
    return describe_capacity(request.event.type);
  }
  if (request.import_mode != ImportMode::kNone && status == RequestStatus::kIndexesWouldChange) {
    return "the account would have another UserRefIdx than the cell gives; a login's indexes "
           "have no gap or repeat, and an import changes none";
  }
  if (request.import_mode == ImportMode::kCreate && status == RequestStatus::kFirmExists) {
    return "the firm has another limit; --update changes it";
  }
  if (request.import_mode == ImportMode::kUpdate && status == RequestStatus::kUnknownAccount) {
    return "the account does not exist, and a new one needs a balance";
  }
  return describe_status(status);
}

ApiError Submission::describe_refusal(const AdminReply& reply) const {
  return {
      get_error_kind(reply.status),
      fmt::format("{}: {}{}", format_subject(reply.refused_index, batch.at(reply.refused_index)),
                  describe_refusal_cause(reply.status, batch.at(reply.refused_index)),
                  reply.is_duplicate ? " (the earlier outcome of this request id)" : "")};
}

ApiResult<Json> Call::submit_batch(std::vector<AdminRequest> batch,
                                   Submission::SubjectFormatter format_subject) {
  if (batch.size() > kMaxAdminBatchSize) {
    return make_api_error(
        kInvalidArgument, "{}: the limit is {} changes in one import; split the file",
        format_subject(kMaxAdminBatchSize, batch[kMaxAdminBatchSize]), kMaxAdminBatchSize);
  }
  for (AdminRequest& request : batch) {
    request.operator_id = caller_.id;
  }
  submission_.batch = std::move(batch);
  submission_.format_subject = std::move(format_subject);
  return Json{{"request_id", get_value<std::string>("request_id")},
              {"sequence", nullptr},
              {"duplicate", nullptr}};
}

ApiResult<Json> Call::submit_request(const AdminRequest& request, const std::string& subject) {
  return submit_batch({request}, [subject](std::size_t, const AdminRequest&) { return subject; });
}

ApiResult<Sequence> Call::begin_read() {
  if (!reader_) {
    auto reader = cluster_.acquire_reader();
    KESTREL_RETURN_IF_ERROR(reader);
    reader_ = std::move(*reader);
    reader_->set_cancellation(request_.is_abandoned);
  }
  return reader_->fetch_last_sequence();
}

ApiResult<LedgerSnapshot> Call::fetch_ledger() {
  return begin_read().and_then(
      [&](Sequence sequence) { return reader_->fetch_ledger(get_account_id(), sequence); });
}

ApiResult<Sequence> Call::visit_reference_data(
    const std::function<void(const ReferenceData&)>& visit) {
  return begin_read().and_then(
      [&](Sequence sequence) { return cluster_.visit_reference_data(*reader_, sequence, visit); });
}

ApiResult<FirmId> Call::resolve_firm() {
  const auto name = find_value<FirmName>("firm");
  if (!name) {
    return kAllFirms;
  }
  ApiResult<FirmId> result = make_unknown_firm_error(*name);
  KESTREL_RETURN_IF_ERROR(visit_reference_data([&](const ReferenceData& data) {
    if (const Firm* firm = data.get_risk_settings().find_firm(*name)) {
      result = firm->id;
    }
  }));
  return result;
}

}  // namespace kestrel::admin
