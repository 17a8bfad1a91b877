#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "core/ids.h"

namespace kestrel::history {

enum class Promise : std::uint8_t {
  kExposure,      // P1
  kSingleOwner,   // P2
  kExactBalance,  // P3
  kDurableAck,    // P4
  kGapRefusal,    // P5
  kProtocol,
  kLimit,
  kNoWrongRefusal,  // Counted in wrong_refusal_count, not in violation_count.
};

struct Violation {
  Promise promise{};
  AccountId account_id = kNoAccount;
  OrderId order_id{};  // 0 if no single order is involved.
  std::string message;

  bool operator==(const Violation&) const = default;
};

/// How much evidence the checker examined. A check whose count is 0 has shown nothing.
struct CheckCounts {
  std::uint64_t request_count = 0;
  std::uint64_t report_count = 0;
  std::uint64_t stream_event_count = 0;
  std::uint64_t engine_record_count = 0;
  std::uint64_t logged_ack_count = 0;         // Acks found in an engine's log.
  std::uint64_t matched_execution_count = 0;  // Executions compared with their trade report.
  std::uint64_t paired_match_count = 0;       // Matches whose two trade reports were compared.
  std::uint64_t balance_answer_count = 0;     // Balance answers compared with the replay.
  std::uint64_t restatement_count = 0;
  std::uint64_t balance_reject_count = 0;
  std::uint64_t limited_order_count = 0;   // Orders compared with the limits at their stamps.
  std::uint64_t final_reserved_count = 0;  // Accounts whose final `reserved` was compared.
  std::uint64_t skipped_check_count = 0;   // Checks that lacked evidence or exceeded a bound.

  bool operator==(const CheckCounts&) const = default;
};

struct CheckResult {
  static constexpr std::size_t kMaxListedCount = 100;

  std::uint64_t violation_count = 0;
  std::uint64_t wrong_refusal_count = 0;
  std::vector<Violation> violations;      // At most kMaxListedCount.
  std::vector<Violation> wrong_refusals;  // At most kMaxListedCount.
  CheckCounts counts;
  bool is_stream_checked = true;
  bool are_engine_logs_checked = true;
  bool starts_at_genesis = true;
  /// Why a configured source could not be read to its end. The history is then incomplete.
  std::vector<std::string> source_errors;

  bool operator==(const CheckResult&) const = default;

  void add_violation(Violation violation);
  void merge_result(const CheckResult& other);

  template <typename... Arguments>
  [[gnu::cold, gnu::noinline]] void add_violation(Promise promise, AccountId account_id,
                                                  OrderId order_id,
                                                  fmt::format_string<Arguments...> format,
                                                  Arguments... arguments) {
    add_violation({promise, account_id, order_id, fmt::format(format, std::move(arguments)...)});
  }
};

/// Returns "P1" to "P5", "protocol", "limit" or "wrong_refusal".
[[nodiscard]] const char* get_promise_name(Promise promise);

/// Returns one line, such as "P1 account 7 order 12: exposure 100.0001 exceeds ...".
[[nodiscard]] std::string format_violation(const Violation& violation);

/// Returns a summary of several lines that names the sources checked and lists the violations.
[[nodiscard]] std::string format_result(const CheckResult& result);

/// Lets nlohmann::json convert a result. See README.md.
void to_json(nlohmann::json& output, const CheckResult& result);

/// Converts a result without loss, for another process of the same build.
[[nodiscard]] nlohmann::json encode_result(const CheckResult& result);
/// Throws nlohmann::json::exception if `document` is not from encode_result.
[[nodiscard]] CheckResult decode_result(const nlohmann::json& document);

}  // namespace kestrel::history
