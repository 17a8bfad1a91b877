#include "io/fault_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace kestrel {
namespace {

using nlohmann::json;

constexpr auto kKindNames = std::to_array<std::string_view>(
    {"replication",        "channel",           "stream",
     "retransmit_request", "retransmit_reply",  "history_request",
     "history_reply",      "reference_request", "reference_reply",
     "snapshot_request",   "snapshot_reply",    "ledger_transfer",
     "journal_status",     "crash_hint",        "status_request",
     "status_reply",       "account_request",   "account_reply",
     "exposure_request",   "exposure_reply",    "barrier_request",
     "barrier_reply",      "outcome_request",   "outcome_reply",
     "position_request",   "position_reply",    "position_subscription"});
static_assert(kKindNames.size() == to_underlying(MessageKind::kPositionSubscription) + 1U);

struct NumericField {
  const char* name;
  double FaultRule::* member;
  double maximum;
};

constexpr auto kNumericFields = std::to_array<NumericField>({
    {"drop", &FaultRule::drop, 1},
    {"duplicate", &FaultRule::duplicate, 1},
    {"reorder", &FaultRule::reorder, 1},
    {"corrupt", &FaultRule::corrupt, 1},
    {"delay_ms", &FaultRule::delay_ms, 60'000},
});

Result<> parse_kinds(const json& value, FaultRule& rule) {
  for (const auto& name : value.get<std::vector<std::string>>()) {
    const auto* position = std::ranges::find(kKindNames, name);
    if (position == kKindNames.end()) {
      return make_error("kind \"{}\" is not one of {}", name, fmt::join(kKindNames, ", "));
    }
    rule.kinds.push_back(static_cast<MessageKind>(position - kKindNames.begin()));
  }
  return {};
}

Result<> parse_field(const std::string& key, const json& value, FaultRule& rule) {
  if (key == "kinds") {
    return parse_kinds(value, rule);
  }
  if (key == "sources") {
    value.get_to(rule.sources);
    return {};
  }
  const auto* field = std::ranges::find(kNumericFields, key, &NumericField::name);
  if (field == kNumericFields.end()) {
    return make_error("a rule has the unknown key \"{}\"", key);
  }
  if (!value.is_number() || value < 0 || value > field->maximum) {
    return make_error("{} is {}; expected a number from 0 to {}", key, value.dump(),
                      field->maximum);
  }
  value.get_to(rule.*field->member);
  return {};
}

Result<FaultRules> parse_document(const json& document) {
  for (const auto& [key, value] : document.get_ref<const json::object_t&>()) {
    if (key != "seed" && key != "rules") {
      return make_error("unknown key \"{}\"; expected seed or rules", key);
    }
  }
  const json seed = document.value("seed", json(0U));
  if (!seed.is_number_unsigned()) {
    return make_error("seed is {}; expected an unsigned integer", seed.dump());
  }
  FaultRules result{.seed = seed};
  for (const json& rule_json : document.at("rules").get_ref<const json::array_t&>()) {
    FaultRule& rule = result.rules.emplace_back();
    for (const auto& [key, value] : rule_json.get_ref<const json::object_t&>()) {
      KESTREL_RETURN_IF_ERROR(parse_field(key, value, rule));
    }
  }
  return result;
}

}  // namespace

bool matches_source(std::string_view name, NodeId node_id) {
  return name == get_role_name(node_id.role) || name == format_node_name(node_id);
}

std::string format_fault_rules(const FaultRules& rules) {
  json rules_json = json::array();
  for (const FaultRule& rule : rules.rules) {
    json rule_json{{"sources", rule.sources}};
    for (const MessageKind kind : rule.kinds) {
      rule_json["kinds"].push_back(kKindNames.at(to_underlying(kind)));
    }
    for (const NumericField& field : kNumericFields) {
      rule_json[field.name] = rule.*field.member;
    }
    rules_json.push_back(std::move(rule_json));
  }
  return json{{"seed", rules.seed}, {"rules", rules_json}}.dump();
}

Result<FaultRules> parse_fault_rules(std::string_view json_text) {
  try {
    return parse_document(json::parse(json_text));
  } catch (const json::exception& error) {
    return make_error("invalid fault rules: {}", error.what());
  }
}

}  // namespace kestrel
