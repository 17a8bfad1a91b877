#include "checker/check_result.h"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

namespace kestrel::history {
namespace {

constexpr auto kCountFields = std::to_array<std::pair<const char*, std::uint64_t CheckCounts::*>>({
    {"request_count", &CheckCounts::request_count},
    {"report_count", &CheckCounts::report_count},
    {"stream_event_count", &CheckCounts::stream_event_count},
    {"engine_record_count", &CheckCounts::engine_record_count},
    {"logged_ack_count", &CheckCounts::logged_ack_count},
    {"matched_execution_count", &CheckCounts::matched_execution_count},
    {"paired_match_count", &CheckCounts::paired_match_count},
    {"balance_answer_count", &CheckCounts::balance_answer_count},
    {"restatement_count", &CheckCounts::restatement_count},
    {"balance_reject_count", &CheckCounts::balance_reject_count},
    {"limited_order_count", &CheckCounts::limited_order_count},
    {"final_reserved_count", &CheckCounts::final_reserved_count},
    {"skipped_check_count", &CheckCounts::skipped_check_count},
});

void list_violation(std::vector<Violation>& list, Violation violation) {
  if (list.size() < CheckResult::kMaxListedCount) {
    list.push_back(std::move(violation));
  }
}

nlohmann::json convert_violations(const std::vector<Violation>& violations) {
  auto output = nlohmann::json::array();
  for (const Violation& violation : violations) {
    nlohmann::json& entry = output.emplace_back();
    entry["promise"] = get_promise_name(violation.promise);
    entry["message"] = violation.message;
    if (violation.account_id != kNoAccount) {
      entry["account_id"] = violation.account_id;
    }
    if (violation.order_id != OrderId{}) {
      entry["order_id"] = violation.order_id;
    }
  }
  return output;
}

std::vector<std::string> list_checked_sources(const CheckResult& result) {
  std::vector<std::string> sources{"clients"};
  if (result.is_stream_checked) {
    sources.emplace_back("stream");
  }
  if (result.are_engine_logs_checked) {
    sources.emplace_back("engine_logs");
  }
  return sources;
}

const char* get_baseline_name(const CheckResult& result) {
  return result.starts_at_genesis ? "genesis" : "first_balance_answer";
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violation, promise, account_id, order_id, message)

void CheckResult::add_violation(Violation violation) {
  const bool is_refusal = violation.promise == Promise::kNoWrongRefusal;
  ++(is_refusal ? wrong_refusal_count : violation_count);
  list_violation(is_refusal ? wrong_refusals : violations, std::move(violation));
}

void CheckResult::merge_result(const CheckResult& other) {
  violation_count += other.violation_count;
  wrong_refusal_count += other.wrong_refusal_count;
  for (const Violation& violation : other.violations) {
    list_violation(violations, violation);
  }
  for (const Violation& violation : other.wrong_refusals) {
    list_violation(wrong_refusals, violation);
  }
  for (const auto& [name, field] : kCountFields) {
    counts.*field += other.counts.*field;
  }
  is_stream_checked &= other.is_stream_checked;
  are_engine_logs_checked &= other.are_engine_logs_checked;
  starts_at_genesis &= other.starts_at_genesis;
  source_errors.insert(source_errors.end(), other.source_errors.begin(), other.source_errors.end());
}

const char* get_promise_name(Promise promise) {
  constexpr std::array kNames{"P1", "P2", "P3", "P4", "P5", "protocol", "limit", "wrong_refusal"};
  return kNames.at(to_underlying(promise));
}

std::string format_violation(const Violation& violation) {
  std::string text = get_promise_name(violation.promise);
  if (violation.account_id != kNoAccount) {
    text += fmt::format(" account {}", violation.account_id);
  }
  if (violation.order_id != OrderId{}) {
    text += fmt::format(" order {}", violation.order_id);
  }
  return text + ": " + violation.message;
}

std::string format_result(const CheckResult& result) {
  std::string text;
  const auto append_row = [&](const char* name, const auto& value) {
    text += fmt::format("{:<25}{}\n", name, value);
  };
  append_row("checked_sources", fmt::format("{}", fmt::join(list_checked_sources(result), ", ")));
  append_row("baseline", get_baseline_name(result));
  for (const auto& [name, field] : kCountFields) {
    append_row(name, result.counts.*field);
  }
  append_row("violation_count", result.violation_count);
  append_row("wrong_refusal_count", result.wrong_refusal_count);
  for (const std::string& message : result.source_errors) {
    append_row("source_error", message);
  }
  for (const auto* list : {&result.violations, &result.wrong_refusals}) {
    for (const Violation& violation : *list) {
      text += format_violation(violation) + '\n';
    }
  }
  return text;
}

void to_json(nlohmann::json& output, const CheckResult& result) {
  output = {{"violation_count", result.violation_count},
            {"wrong_refusal_count", result.wrong_refusal_count},
            {"violations", convert_violations(result.violations)},
            {"wrong_refusals", convert_violations(result.wrong_refusals)},
            {"checked_sources", list_checked_sources(result)},
            {"baseline", get_baseline_name(result)},
            {"source_errors", result.source_errors}};
  for (const auto& [name, field] : kCountFields) {
    output[name] = result.counts.*field;
  }
}

nlohmann::json encode_result(const CheckResult& result) {
  nlohmann::json document = result;
  document["members"] = std::tie(result.violations, result.wrong_refusals, result.is_stream_checked,
                                 result.are_engine_logs_checked, result.starts_at_genesis);
  return document;
}

CheckResult decode_result(const nlohmann::json& document) {
  CheckResult result{.violation_count = document.at("violation_count"),
                     .wrong_refusal_count = document.at("wrong_refusal_count")};
  document.at("source_errors").get_to(result.source_errors);
  std::tie(result.violations, result.wrong_refusals, result.is_stream_checked,
           result.are_engine_logs_checked, result.starts_at_genesis) =
      document.at("members")
          .get<std::tuple<std::vector<Violation>, std::vector<Violation>, bool, bool, bool>>();
  for (const auto& [name, field] : kCountFields) {
    result.counts.*field = document.at(name);
  }
  return result;
}

}  // namespace kestrel::history
