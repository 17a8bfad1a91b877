#include "bench/load_result.h"

#include <istream>

namespace kestrel::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Latencies, accept, round_trip)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupStatistics, latencies, unavailable_count, disconnect_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PeriodStatistics, sent_counts, unsent_count, reject_counts,
                                   uninterrupted, interrupted, received_accept_count,
                                   execution_count, resolved_count, outage_start_time,
                                   outage_end_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadStatistics, periods, gateways, send_delay,
                                   scheduled_to_accept, stress_accounts, bystanders,
                                   last_activity_time, budget, unanswered_count,
                                   reused_order_id_count, send_call_count, disconnect_counts)

namespace {

using CountArray = std::array<std::uint64_t, sizeof(history::CheckCounts) / sizeof(std::uint64_t)>;
using ViolationRows = std::vector<std::tuple<history::Promise, AccountId, OrderId, std::string>>;

struct EncodedResult : history::CheckResult {
  LoadStatistics statistics;
  std::size_t unrecovered_account_count = 0;
  CountArray count_array{};
  ViolationRows violation_rows;
  ViolationRows wrong_refusal_rows;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EncodedResult, violation_count, wrong_refusal_count,
                                   is_stream_checked, are_engine_logs_checked, starts_at_genesis,
                                   source_errors, statistics, unrecovered_account_count,
                                   count_array, violation_rows, wrong_refusal_rows)

ViolationRows encode_violations(const std::vector<history::Violation>& violations) {
  ViolationRows rows;
  for (const auto& [promise, account_id, order_id, message] : violations) {
    rows.emplace_back(promise, account_id, order_id, message);
  }
  return rows;
}

std::vector<history::Violation> decode_violations(const ViolationRows& rows) {
  std::vector<history::Violation> violations;
  for (const auto& [promise, account_id, order_id, message] : rows) {
    violations.push_back({promise, account_id, order_id, message});
  }
  return violations;
}

}  // namespace

void write_load_result(std::ostream& output, const LoadResult& result) {
  const history::CheckResult& check = result.check;
  output << nlohmann::json(EncodedResult{check, result.statistics, result.unrecovered_account_count,
                                         std::bit_cast<CountArray>(check.counts),
                                         encode_violations(check.violations),
                                         encode_violations(check.wrong_refusals)});
}

Result<LoadResult> read_load_result(std::istream& input) {
  const auto document = nlohmann::json::parse(input, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) {
    return make_error("a load process exited without a result");
  }
  auto encoded = document.get<EncodedResult>();
  encoded.counts = std::bit_cast<history::CheckCounts>(encoded.count_array);
  encoded.violations = decode_violations(encoded.violation_rows);
  encoded.wrong_refusals = decode_violations(encoded.wrong_refusal_rows);
  const history::CheckResult& check = encoded;
  return LoadResult{std::move(encoded.statistics), check, encoded.unrecovered_account_count};
}

}  // namespace kestrel::bench
