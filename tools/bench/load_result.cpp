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
                                   last_activity_time, last_execution_time, last_execution_delay,
                                   max_execution_delay, budget, unanswered_count,
                                   reused_order_id_count, send_call_count, disconnect_counts)

void write_load_result(std::ostream& output, const LoadResult& result) {
  output << nlohmann::json{{"statistics", result.statistics},
                           {"check", history::encode_result(result.check)},
                           {"unrecovered_account_count", result.unrecovered_account_count}};
}

Result<LoadResult> read_load_result(std::istream& input) {
  const auto document = nlohmann::json::parse(input, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) {
    return make_error("a load process exited without a result");
  }
  return LoadResult{document.at("statistics").get<LoadStatistics>(),
                    history::decode_result(document.at("check")),
                    document.at("unrecovered_account_count")};
}

}  // namespace kestrel::bench
