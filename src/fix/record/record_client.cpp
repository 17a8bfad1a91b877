#include "fix/record/record_client.h"

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>
#include <sstream>

#include "client/execution_attribution.h"
#include "core/decimal.h"
#include "io/http_client.h"

namespace kestrel::fix {
namespace {

using nlohmann::json;

template <typename Value>
Value find_value(std::initializer_list<std::pair<std::string_view, Value>> values,
                 std::string_view name, Value default_value) {
  const auto entry = std::ranges::find(values, name, [](const auto& pair) { return pair.first; });
  return entry == values.end() ? default_value : entry->second;
}

/// Returns the original bytes, which a JSON string has only if they are UTF-8.
std::string get_bytes(const json& row, const std::string& key) {
  const auto hex = row.find(key + "_hex");
  return hex == row.end() ? row.value(key, "") : boost::algorithm::unhex(hex->get<std::string>());
}

/// OUCH's ClOrdID is no FIX value, so each control character becomes "?".
std::string get_ouch_client_order_id(const json& row) {
  std::string text = get_bytes(row, "client_order_id");
  std::ranges::replace_if(text, [](unsigned char value) { return value < ' '; }, '?');
  return text;
}

/// An OUCH client's label can have the delimiter of FIX fields.
std::string get_label(const json& row) {
  std::string text = get_bytes(row, "label");
  std::ranges::replace(text, '\x01', '?');
  return text;
}

/// Takes RFC 3339 in UTC, with nanoseconds.
WallTime parse_time(const std::string& text) {
  using namespace std::chrono;
  const auto get_number = [&](std::size_t offset, std::size_t size) {
    return std::stoi(text.substr(offset, size));
  };
  return sys_days{year{get_number(0, 4)} / get_number(5, 2) / get_number(8, 2)} +
         hours{get_number(11, 2)} + minutes{get_number(14, 2)} + seconds{get_number(17, 2)} +
         nanoseconds{get_number(20, 9)};
}

Liquidity parse_liquidity(const std::string& name, Side side) {
  using enum CrossType;
  const CrossType cross = find_value(
      {{"opening", kOpening}, {"closing", kClosing}, {"reopening", kReopening}}, name, kNone);
  return select_liquidity(cross, cross == kNone ? name == "maker" : !is_buy(side));
}

OrderTerms parse_terms(const json& row, Price price) {
  using enum OrderDuration;
  const std::string order_type = row.value("order_type", "");
  OrderTerms terms{.order_id = row.value("order_id", OrderId{}),
                   .client_order_id = get_ouch_client_order_id(row),
                   .quantity = row.value("quantity", Quantity{}),
                   .price = order_type == "market" ? static_cast<Price>(ouch::kMarketPrice) : price,
                   .time_in_force = find_value({{"ioc", kImmediateOrCancel},
                                                {"fok", kFillOrKill},
                                                {"open", kAtTheOpening},
                                                {"reopen", kAtTheOpening},
                                                {"close", kAtTheClose}},
                                               row.value("time_in_force", ""), kDay)};
  if (order_type == "post_only") {
    terms.echoed_fields.emplace(Tag::kExecInst, kParticipateDoNotInitiate);
  }
  return terms;
}

RecordedEvent parse_event(const json& row) {
  using enum RecordedEvent::Type;
  const Price price = parse_price(row.value("price", "0")).value();
  const Side side = find_value({{"sell", Side::kSell},
                                {"sell_short", Side::kSellShort},
                                {"sell_short_exempt", Side::kSellShortExempt}},
                               row.value("side", ""), Side::kBuy);
  RecordedEvent event{.type = find_value({{"accepted", kAccepted},
                                          {"replaced", kReplaced},
                                          {"executed", kExecuted},
                                          {"canceled", kCanceled},
                                          {"modified", kModified},
                                          {"rejected", kRejected},
                                          {"cancel_rejected", kCancelRejected},
                                          {"broken", kBroken},
                                          {"order_label", kOrderLabel},
                                          {"cancel_label", kCancelLabel},
                                          {"gap", kGap}},
                                         row.value("event", ""), kOther),
                      .id = row.value("event_id", ""),
                      .time = parse_time(row.at("time")),
                      .account_id = row.value("account_id", AccountId{}),
                      .original_order_id = row.value("original_order_id", OrderId{}),
                      .terms = parse_terms(row, price),
                      .symbol = row.value("symbol", ""),
                      .side = side,
                      .open_quantity = row.value("open_quantity", Quantity{}),
                      .executed_quantity = row.value("executed_quantity", Quantity{}),
                      .order_reference = row.value("order_reference", "NONE"),
                      .match_number = MatchNumber{std::stoull(row.value("match_number", "0"))},
                      .execution_price = price,
                      .sided_liquidity = parse_liquidity(row.value("liquidity", ""), side),
                      .reason = row.value("reason", ""),
                      .username = row.value("username", ""),
                      .label = get_label(row)};
  char separator = 0;
  std::istringstream{event.id} >> event.generation >> separator >> event.engine_index >>
      separator >> event.position.first >> separator >> event.position.second;
  return event;
}

RecordedPage parse_page(const HttpResponse& response) {
  RecordedPage page{.cursor = response.get_header_value("Kestrel-Cursor"),
                    .is_at_end = response.get_header_value("Kestrel-At-End") == "true",
                    .warning = response.get_header_value("Kestrel-Warning"),
                    .next_day_cursor = response.get_header_value("Kestrel-Next-Day-Cursor"),
                    .previous_day_engines = std::stoull(
                        "0" + response.get_header_value("Kestrel-Previous-Day-Engines")),
                    .account_hash = response.get_header_value("Kestrel-Account-Hash")};
  std::istringstream lines{response.body};
  for (std::string line; std::getline(lines, line);) {
    page.events.push_back(parse_event(json::parse(line)));
  }
  return page;
}

}  // namespace

Result<FailoverResult> RecordClient::send_query(const std::string& target) {
  constexpr const char* kNodeHeader = "Kestrel-Admin-Node";
  if (poll_client_) {
    if (auto response = poll_client_->fetch_response({"GET", target});
        response && response->status == 200 && !response->get_header_value(kNodeHeader).empty()) {
      return FailoverResult{std::move(*response), url_index_};
    }
    poll_client_.reset();
  }
  return send_with_failover(urls_, url_index_, {"GET", target}, token_,
                            {.timeout = timeout_, .required_header = kNodeHeader});
}

template <typename Value>
RecordResult<Value> RecordClient::fetch_value(const std::string& target,
                                              const auto& parse_response) {
  const auto result = send_query(target);
  if (!result) {
    return tl::unexpected{RecordError{0, result.error().message}};
  }
  url_index_ = result->url_index;
  if (result->response.status != 200) {
    return tl::unexpected{
        RecordError{result->response.status, get_error_message(result->response)}};
  }
  try {
    return parse_response(result->response);
  } catch (const std::exception& error) {
    return tl::unexpected{RecordError{0, fmt::format("{} is malformed: {}", target, error.what())}};
  }
}

RecordResult<RecordDay> RecordClient::fetch_day() {
  return fetch_value<RecordDay>("/api/v1/day/show", [](const HttpResponse& response) {
    const json body = json::parse(response.body);
    const std::uint32_t number = body.at("day_number");
    return RecordDay{number, get_counter_generation(body.at("sequence")),
                     body.value("generation_day_number", number)};
  });
}

RecordResult<RecordAccess> RecordClient::fetch_access() {
  const auto day = fetch_day();
  KESTREL_RETURN_IF_ERROR(day);
  return fetch_value<RecordAccess>("/api/v1/operator/show", [&](const HttpResponse& response) {
    const json body = json::parse(response.body);
    const auto get_text = [&](const char* key) {
      return body.at(key).is_string() ? body.at(key).get<std::string>() : "";
    };
    return RecordAccess{get_text("name"), get_text("firm"), *day};
  });
}

RecordResult<RecordedPage> RecordClient::fetch_page(std::uint32_t day_number,
                                                    const std::string& cursor, bool should_follow) {
  QueryParameters parameters{{"day_number", std::to_string(day_number)},
                             {"format", "jsonl"},
                             {"allow_gaps", "true"},
                             {"follow", should_follow ? "true" : "false"}};
  if (!cursor.empty()) {
    parameters.emplace("cursor", cursor);
  }
  return fetch_value<RecordedPage>(format_target("/api/v1/orders/export", parameters), parse_page);
}

RecordResult<RecordedPage> RecordClient::fetch_followed_page(int generation,
                                                             std::uint32_t day_number,
                                                             const std::string& cursor) {
  constexpr Duration kMinSwitchInterval = 2s;  // The next node may be down, which takes time.
  auto page = fetch_page(day_number, cursor, /*should_follow=*/true);
  // A first page has no cursor that the node could compare with its generation.
  if (page ? cursor.empty() : page.error().http_status != 0) {
    const auto day = fetch_day();
    KESTREL_RETURN_IF_ERROR(day);
    if (day->generation != generation) {
      return RecordedPage{.restored_day = *day};
    }
  }
  constexpr Duration kPollTimeout = 1s;
  if (!page || !page->is_at_end || !page->warning.empty()) {
    poll_client_.reset();
  } else if (!poll_client_) {
    poll_client_ = std::make_unique<PersistentClient>(urls_[url_index_], token_, kPollTimeout);
  }
  // The fault may be in this node's link to the engine.
  if (const MonotonicTime now = read_clocks().monotonic;
      page && !page->warning.empty() && now >= switch_time_) {
    url_index_ = (url_index_ + 1) % urls_.size();
    switch_time_ = now + kMinSwitchInterval;
  }
  return page;
}

RecordResult<RecordedPage> RecordClient::add_changed_accounts(const FirmAccounts& previous,
                                                              RecordedPage page) {
  const bool is_final = page.account_hash == "final";  // No later move takes events along.
  if (page.account_hash.empty() || page.account_hash == previous.hash ||
      (is_final && previous.ids.empty())) {
    return page;
  }
  auto accounts =
      fetch_value<FirmAccounts>("/api/v1/account/list", [&](const HttpResponse& response) {
        FirmAccounts result{page.account_hash};
        for (const json body = json::parse(response.body); const json& row : body.at("accounts")) {
          result.ids.push_back(row.at("account_id"));
        }
        return result;
      });
  KESTREL_RETURN_IF_ERROR(accounts);
  constexpr int kNotFoundStatus = 404;
  for (const AccountId id : previous.ids) {
    if (std::ranges::binary_search(accounts->ids, id)) {
      continue;
    }
    // The list also omits a closed account, which the firm still has.
    const auto status = fetch_value<bool>(fmt::format("/api/v1/account/balance?account_id={}", id),
                                          [](const HttpResponse&) { return true; });
    if (!status && status.error().http_status != kNotFoundStatus) {
      return tl::unexpected{status.error()};
    }
    if (!status) {
      accounts->removed_ids.push_back(id);
    }
  }
  if (is_final) {
    accounts->ids.clear();
  }
  page.changed_accounts = std::move(*accounts);
  return page;
}

}  // namespace kestrel::fix
