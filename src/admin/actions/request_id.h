#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "core/date.h"
#include "core/ids.h"
#include "core/result.h"
#include "wire/admin_messages.h"

namespace kestrel::admin {

/// What the sequencer knows of a caller's request id.
struct RequestKey {
  RequestId id{};             // Also the `request_key` of journals and audit records.
  std::uint64_t id_high = 0;  // An independent hash of the same text.
  Date date{};                // Only of an id in the form of generate_request_id.
  bool is_date_recent = false;
  std::uint32_t attempt_id = 0;         // Random and non-zero.
  CyclicHour hour{};                    // Of this attempt.
  LogTime issue_time = LogTime::max();  // See OrderedAdminRequest.
  std::uint32_t uncertainty_ms = 0;     // Likewise.
  bool is_repeat_only = false;          // See AdminRequest.
  bool is_urgent = false;               // See OrderedAdminRequest.
  FirmId repeated_firm_id = kAllFirms;  // Likewise.
  std::string transfer_id_text;         // If not empty, the request is sent as a TransferRequest.

  [[nodiscard]] AuditRowKey get_row_key() const { return {id, id_high, attempt_id}; }
};

/// Returns "auto-YYYYMMDD-" and 32 random hexadecimal digits. The console makes the same form.
[[nodiscard]] std::string generate_request_id();

/// Fails unless `request_id` is UTF-8. JSON would replace other bytes, and so merge different ids.
[[nodiscard]] Result<> check_request_id_encoding(const std::string& request_id);

/// Returns whether `request_id` contains 32 consecutive hexadecimal digits, not counting hyphens,
/// as a generated id and a UUID do. A name, a counter or a time does not.
[[nodiscard]] bool has_random_form(std::string request_id);

/// Each call gives another `attempt_id`. `firm_name` is as for hash_request_id.
[[nodiscard]] RequestKey make_request_key(std::string_view request_id,
                                          std::string_view firm_name = {});

/// Returns the CompletedRequest::request_hash that the sequencer gives `batch` under `request_id`.
[[nodiscard]] std::uint64_t compute_batch_hash(RequestId request_id,
                                               std::span<const AdminRequest> batch);

}  // namespace kestrel::admin
