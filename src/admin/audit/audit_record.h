#pragma once

#include <optional>
#include <span>

#include "admin/actions/request_id.h"
#include "admin/api/api_result.h"
#include "admin/event_json.h"
#include "wire/sequencer_messages.h"

namespace kestrel::admin {

/// What the audit record of an attempt keeps, so that any admin node can look up its outcome.
struct AttemptIdentity {
  OutcomeRequest request;
  std::uint64_t request_hash = 0;  // As in CompletedRequest.
  std::uint32_t attempt_id = 0;
};

void set_attempt_identity(Json& record, const RequestKey& key, std::span<const AdminRequest> batch);
/// Returns std::nullopt for an attempt that was never sent, and for a record of an earlier release.
[[nodiscard]] std::optional<AttemptIdentity> find_attempt_identity(const Json& record);

/// The field with the accounts of an import, ascending, such as "1-500,7001". It is one string,
/// so that parsing 100,000 ids allocates once.
inline constexpr const char* kAccountRangesKey = "account_ranges";

/// Sets kAccountRangesKey to the accounts that `batch` names, unless `record` has an account id.
void set_account_ranges(Json& record, std::span<const AdminRequest> batch);
[[nodiscard]] bool is_in_account_ranges(const Json& record, std::uint64_t account_id);

/// A `result` that is no error has "sequence" and "duplicate".
void add_outcome(Json& record, const ApiResult<Json>& result);
/// Adds the sequencer's `outcome` to the record of an attempt. Returns false, and does nothing, if
/// it is that of a different request with the same id.
[[nodiscard]] bool add_stored_outcome(Json& record, const CompletedRequest& outcome);

/// A repeat of an action that sets a password or a token returns it, so only its "request_key" is
/// recorded. An import of accounts counts as one until its id is used for a batch without a login.
void remove_secret_request_id(Json& record);

}  // namespace kestrel::admin
