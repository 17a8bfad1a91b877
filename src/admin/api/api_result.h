#pragma once

#include "core/result.h"

namespace kestrel::admin {

/// In every response of an admin node: its name. It tells the node's answer from a proxy's.
inline constexpr const char* kAdminNodeHeader = "Kestrel-Admin-Node";

/// A status below 500 is a refusal: nothing changed. Other requests may be retried at any node.
struct ErrorKind {
  int http_status = 0;
  const char* code = "";
};

inline constexpr ErrorKind kInvalidArgument{400, "invalid_argument"};
/// It has no code, because it is not the outcome of a request id.
inline constexpr ErrorKind kUnauthorized{401, nullptr};
inline constexpr ErrorKind kForbidden{403, "forbidden"};
inline constexpr ErrorKind kUnknownOperator{404, "unknown_operator"};
inline constexpr ErrorKind kUnknownAccount{404, "unknown_account"};
inline constexpr ErrorKind kUnknownInstrument{404, "unknown_instrument"};
inline constexpr ErrorKind kUnknownLogin{404, "unknown_login"};
inline constexpr ErrorKind kUnknownFirm{404, "unknown_firm"};
inline constexpr ErrorKind kHistoryMismatch{409, "history_mismatch"};
inline constexpr ErrorKind kArchiveFailed{409, "archive_failed"};
inline constexpr ErrorKind kNotRetained{410, "not_retained"};
inline constexpr ErrorKind kUnavailable{503, "unavailable"};
inline constexpr ErrorKind kOutcomeUnknown{504, "outcome_unknown"};
/// The exception: the action is applied, but the standby lacks it. The body also has its result.
inline constexpr ErrorKind kNotCopied{202, "not_copied"};
/// Never sent; see Call::retry_later.
inline constexpr ErrorKind kDeferred{0, "deferred"};

struct ApiError {
  ErrorKind kind;
  std::string message;
};

template <typename Value = void>
using ApiResult = tl::expected<Value, ApiError>;

template <typename... Values>
[[nodiscard]] tl::unexpected<ApiError> make_api_error(ErrorKind kind,
                                                      fmt::format_string<Values...> format,
                                                      Values&&... values) {
  return tl::unexpected{ApiError{kind, fmt::format(format, std::forward<Values>(values)...)}};
}

}  // namespace kestrel::admin
