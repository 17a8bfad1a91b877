#include "admin/queries/order_queries.h"

#include <xxhash.h>

#include "admin/queries/archive_description.h"
#include "admin/queries/engine_record.h"
#include "admin/queries/firm_filter.h"
#include "admin/queries/firm_members.h"
#include "admin/queries/order_formatter.h"
#include "io/http_client.h"

namespace kestrel::admin {
namespace {

constexpr Duration kGatewayTimeout = 1s;
constexpr Duration kReplayTimeout = 20s;
constexpr std::uint32_t kDefaultRejectCount = 100;
/// So many rows take the admin node over half a minute and 1.6 GB.
constexpr std::size_t kMaxOpenOrderCount = 1'000'000;

struct OpenOrders {
  std::vector<OrderEvent> rows;  // At least the last ones that were asked for, by account and id.
  std::uint64_t count = 0;       // Of all.
};

ApiResult<MarketState> fetch_market_state(Call& call) {
  MarketState market;
  return call
      .visit_reference_data([&](const ReferenceData& data) { market = data.get_market_state(); })
      .map([&](Sequence) { return market; });
}

// The first query loads a checkpoint, which takes seconds for a large book.
ApiResult<EngineRecord::EventPage> fetch_open_order_page(const Call& call, EngineRecord record,
                                                         const std::vector<AccountId>& account_ids,
                                                         std::size_t limit) {
  const auto index = record.fetch_current_index();
  KESTREL_RETURN_IF_ERROR(index);
  const std::string target = fmt::format("{}?limit={}", kRecordOpenOrdersPath, limit);
  while (call.get_age() < kReplayTimeout) {
    auto page = record.fetch_page(target, {.last_index = *index}, account_ids, kReplayTimeout);
    if (!page || page->header.status == PageStatus::kComplete) {
      return page;
    }
  }
  return make_api_error(kUnavailable, "{} is still replaying its log",
                        format_node_name(record.get_node_id(record.get_replica_index())));
}

ApiResult<OpenOrders> fetch_open_orders(const Call& call, std::size_t engine_count,
                                        const std::vector<AccountId>& account_ids,
                                        std::size_t limit) {
  const auto deployment = call.get_cluster().load_current_deployment();
  OpenOrders orders;
  for (const auto& page : map_in_parallel(engine_count, [&](std::size_t index) {
         return fetch_open_order_page(call, {*deployment, static_cast<EngineId>(index)},
                                      account_ids, limit);
       })) {
    KESTREL_RETURN_IF_ERROR(page);
    orders.rows.insert(orders.rows.end(), page->rows.begin(), page->rows.end());
    orders.count += page->rows.size() + page->header.next_position.ordinal;
  }
  std::ranges::sort(orders.rows, {}, [](const OrderEvent& order) {
    return std::pair{order.account_id, order.order_id};
  });
  return orders;
}

/// Appends the gaps that no range of `ranges` covers.
void append_gaps(std::size_t engine_index, std::vector<RecordRange> ranges, Json& gaps) {
  std::ranges::sort(ranges, {}, [](const RecordRange& range) { return range.first.index; });
  RecordCheckpoint last_checkpoint = ranges.front().first;
  std::uint64_t last_index = 0;
  for (const RecordRange& range : ranges) {
    if (range.first.index > last_index) {
      const bool has_start_time = last_checkpoint.index > 0;
      gaps.push_back({{"engine", engine_index},
                      {"first_day", last_checkpoint.day_number},
                      {"last_day", range.first.day_number},
                      {"after", has_start_time ? Json(format_time(last_checkpoint.time)) : Json()},
                      {"through", format_time(range.first.time)},
                      {"entry_count", range.first.index - last_index}});
    }
    last_index = std::max(last_index, range.last_index);
    last_checkpoint = range.last.index > last_checkpoint.index ? range.last : last_checkpoint;
  }
}

/// The replicas of an engine take turns, so that a shared archive gets one copy.
ApiResult<bool> advance_archiving(const ByteBuffer& manifest, Call& call, Json& result) {
  const auto deployment = call.get_cluster().load_current_deployment();
  bool is_complete = true;
  for (Json& engine : result["engines"]) {
    const auto replica_index = engine["replica_count"].get<std::uint8_t>();
    if (replica_index == kReplicaCount) {
      continue;
    }
    is_complete = false;
    const ArchiveRequest request{std::hash<std::string>{}(result["request_id"]),
                                 engine["log_index"], result["day_number"]};
    const auto page =
        EngineRecord{*deployment, engine["engine"]}.call_replica<RecordPage, AccountId>(
            replica_index, kRecordArchivePath, encode_record_body(request, manifest));
    if (!page) {
      return make_api_error(kArchiveFailed, "{}; repeat the command once that is resolved",
                            page.error().message);
    }
    engine["replica_count"] =
        replica_index + (page->header.status == PageStatus::kComplete ? 1 : 0);
  }
  return is_complete;
}

}  // namespace

ApiResult<std::optional<std::vector<AccountId>>> select_accounts(Call& call, Membership membership,
                                                                 Sequence min_sequence) {
  KESTREL_RETURN_IF_ERROR(check_firm_argument(call));
  if (call.find_value<AccountId>("account_id")) {
    return call.fetch_ledger().map([&](const auto&) { return std::vector{call.get_account_id()}; });
  }
  const auto firm_id = call.resolve_firm();
  KESTREL_RETURN_IF_ERROR(firm_id);
  if (*firm_id == kAllFirms) {
    return std::nullopt;
  }
  if (membership == Membership::kCurrent) {
    return call.get_cluster().get_firm_directory().list_accounts(call, *firm_id, min_sequence);
  }
  // A drop copy follows all day, so it must not have this node read a busy stream.
  constexpr std::uint64_t kMaxFollowedEventCount = 8192;
  return list_event_accounts(call, *firm_id, min_sequence,
                             call.find_value<bool>("follow").value_or(false)
                                 ? kMaxFollowedEventCount
                                 : FirmDirectory::kMaxEventCount);
}

ApiResult<OrderPage> export_orders_with_account_hash(Call& call) {
  auto page = export_orders(call);
  const Caller& caller = call.get_caller();
  if (!page || !caller.has_firm() || call.find_value<AccountId>("account_id") ||
      !call.find_value<bool>("follow").value_or(false)) {
    return page;
  }
  if (call.get_cluster().get_rule_version() >= RuleVersion::kRelease041) {
    page->account_hash = "final";
    return page;
  }
  // The directory is at least as new as the accounts that the page has selected.
  const auto ids =
      call.get_cluster().get_firm_directory().list_accounts(call, caller.firm_id, Sequence{});
  KESTREL_RETURN_IF_ERROR(ids);
  page->account_hash =
      fmt::format("{:016x}", XXH3_64bits(ids->data(), std::span{*ids}.size_bytes()));
  return page;
}

ApiResult<Json> list_open_orders(Call& call) {
  const auto select_current_accounts = [&] {
    return call.begin_read().and_then(
        std::bind_front(select_accounts, std::ref(call), Membership::kCurrent));
  };
  const auto account_ids = select_current_accounts();
  KESTREL_RETURN_IF_ERROR(account_ids);
  if (!*account_ids) {
    return make_api_error(kInvalidArgument, "account_id or firm is required");
  }
  const auto market = fetch_market_state(call);
  KESTREL_RETURN_IF_ERROR(market);
  // One query serves a usual list, and tells the size of a large one.
  constexpr std::size_t kFirstLimit = 50'000;
  const std::size_t limit = call.find_value<std::uint32_t>("limit").value_or(UINT32_MAX);
  auto orders =
      fetch_open_orders(call, market->engine_count, **account_ids, std::min(limit, kFirstLimit));
  KESTREL_RETURN_IF_ERROR(orders);
  if (std::min<std::uint64_t>(limit, orders->count) > kMaxOpenOrderCount) {
    return make_api_error(kInvalidArgument,
                          "{} orders are open, and a list has at most {}; pass a limit, or list "
                          "each account",
                          orders->count, kMaxOpenOrderCount);
  }
  if (limit > kFirstLimit && orders->count > orders->rows.size()) {
    orders = fetch_open_orders(call, market->engine_count, **account_ids, limit);
    KESTREL_RETURN_IF_ERROR(orders);
  }
  if (call.get_caller().has_firm() && orders->count > 0) {  // An account can have left since.
    const auto remaining_ids = select_current_accounts();
    KESTREL_RETURN_IF_ERROR(remaining_ids);
    if (!std::ranges::includes(**remaining_ids, **account_ids)) {
      return Call::retry_later();
    }
  }
  std::vector<Instrument> instruments;
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    instruments.assign(data.get_instruments().begin(), data.get_instruments().end());
  }));
  Json result{{"open_order_count", orders->count}, {"orders", Json::array()}};
  const std::span<const OrderEvent> rows = orders->rows;
  for (const OrderEvent& order : rows.last(std::min(limit, rows.size()))) {
    result["orders"].push_back(
        describe_open_order(order, instruments.at(to_underlying(order.instrument_id))));
  }
  if (orders->count > limit) {
    result["truncated"] = true;
  }
  return result;
}

ApiResult<Json> list_rejects(Call& call) {
  if (!call.find_value<AccountId>("account_id")) {
    return make_api_error(kInvalidArgument, "account_id is required");
  }
  KESTREL_RETURN_IF_ERROR(call.fetch_ledger());
  const auto deployment = call.get_cluster().load_current_deployment();
  std::vector<NodeConfig> gateways;
  std::ranges::copy_if(deployment->nodes, std::back_inserter(gateways),
                       [](const NodeConfig& node) { return node.id.role == Role::kGateway; });
  const HttpRequest request{"GET",
                            fmt::format("{}?account_id={}", kRejectsPath, call.get_account_id())};
  const auto listings = map_in_parallel(gateways.size(), [&](std::size_t index) {
    return decode_record_body<RejectHistory, RejectRecord>(
        send_node_request(*deployment, gateways[index], request, kGatewayTimeout).value_or(""));
  });
  const auto order_id = call.find_value<std::uint32_t>("order_id");
  const auto client_order_id = call.find_value<std::string>("client_order_id");
  std::vector<std::pair<RejectRecord, NodeId>> rejects;
  std::vector<std::string> unavailable_gateways;
  WallTime complete_time;
  for (std::size_t index = 0; index < gateways.size(); ++index) {
    if (!listings[index]) {
      unavailable_gateways.push_back(format_node_name(gateways[index].id));
      continue;
    }
    complete_time = std::max(complete_time, listings[index]->header.complete_time);
    for (const RejectRecord& reject : listings[index]->rows) {
      if ((!order_id || reject.order_id == OrderId{*order_id}) &&
          (!client_order_id || trim_text(reject.client_order_id) == *client_order_id)) {
        rejects.emplace_back(reject, gateways[index].id);
      }
    }
  }
  if (unavailable_gateways.size() == gateways.size()) {
    return make_api_error(kUnavailable, "no gateway answers");
  }
  if (const Caller& caller = call.get_caller(); caller.has_firm()) {
    KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
      std::erase_if(rejects, [&](const auto& entry) {
        return data.get_firm_history()
                   .find_firm(call.get_account_id(), entry.first.move_count)
                   .value_or(caller.firm_id) != caller.firm_id;
      });
    }));
  }
  std::ranges::sort(rejects, {}, [](const auto& entry) {
    return std::pair{entry.first.time, entry.first.order_id};
  });
  Json result{
      {"complete_after", unavailable_gateways.empty() ? Json(format_time(complete_time)) : Json()},
      {"unavailable_gateways", unavailable_gateways},
      {"rejects", Json::array()}};
  const std::size_t limit = call.find_value<std::uint32_t>("limit").value_or(kDefaultRejectCount);
  std::map<Username, AccountId> account_ids;
  for (const auto& [reject, gateway] : rejects) {
    account_ids.emplace(reject.username, call.get_account_id());
  }
  const auto foreign_usernames = list_foreign_logins(call, account_ids);
  KESTREL_RETURN_IF_ERROR(foreign_usernames);
  for (const auto& [reject, gateway] : std::span{rejects}.last(std::min(limit, rejects.size()))) {
    Json& row = result["rejects"].emplace_back(describe_reject(reject, gateway));
    if (foreign_usernames->contains(reject.username)) {
      row["username"] = nullptr;
    }
  }
  if (rejects.size() > limit) {
    result["truncated"] = true;
  }
  return result;
}

ApiResult<Json> show_record_coverage(Call& call) {
  const auto deployment = call.get_cluster().load_current_deployment();
  const std::size_t engine_count = deployment->count_nodes(Role::kEngine) / kReplicaCount;
  const auto get_record = [&](std::size_t node_index) {
    return EngineRecord{*deployment, static_cast<EngineId>(node_index / kReplicaCount)};
  };
  const auto replies = map_in_parallel(engine_count * kReplicaCount, [&](std::size_t index) {
    return get_record(index).call_replica<RecordUsage, RecordRange>(index % kReplicaCount,
                                                                    kRecordRangesPath);
  });
  const Genesis& genesis = call.get_cluster().get_genesis();
  Json replicas = Json::array();
  Json gaps = Json::array();
  std::vector<RecordRange> ranges;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const auto& reply = replies[index];
    const auto describe_number = [&](std::uint64_t RecordUsage::* field) {
      return reply ? Json(reply->header.*field) : Json();
    };
    const char* const state = !reply                          ? "unavailable"
                              : reply->header.size_limit == 0 ? "off"
                              : reply->header.retained_size >= reply->header.size_limit ? "full"
                                                                                        : "on";
    replicas.push_back(
        {{"node", format_node_name(get_record(index).get_node_id(index % kReplicaCount))},
         {"state", state},
         {"gap_count", reply ? Json(reply->rows.size() - 1) : Json()},
         {"bytes", describe_number(&RecordUsage::retained_size)},
         {"limit_bytes", describe_number(&RecordUsage::size_limit)},
         {"archived_bytes", describe_number(&RecordUsage::archived_size)}});
    if (reply) {
      ranges.insert(ranges.end(), reply->rows.begin(), reply->rows.end());
    }
    if (index % kReplicaCount == kReplicaCount - 1) {
      if (ranges.empty()) {
        return make_api_error(kUnavailable, "no replica of engine {} answers: {}",
                              index / kReplicaCount, reply.error().message);
      }
      append_gaps(index / kReplicaCount, std::exchange(ranges, {}), gaps);
    }
  }
  return Json{{"generation", genesis.generation},
              {"first_day", genesis.market.day_number},
              {"replicas", replicas},
              {"gaps", gaps}};
}

ApiResult<Json> archive_record(Call& call) {
  auto day_number = call.find_value<std::uint32_t>("day_number");
  if (!day_number) {
    return make_api_error(kInvalidArgument, "day_number is required");
  }
  const auto market = fetch_market_state(call);
  KESTREL_RETURN_IF_ERROR(market);
  const std::uint32_t first_day = call.get_cluster().get_genesis().market.day_number;
  const std::uint32_t last_day = market->day_number - (market->phase != MarketPhase::kClosed);
  if (*day_number < first_day || *day_number > last_day) {
    return make_api_error(kInvalidArgument, "day_number: day {} {}", *day_number,
                          *day_number > last_day ? "has not ended" : "precedes this generation");
  }
  // A manifest denies every day after its own.
  if (*day_number < last_day && has_undescribed_days(call, market->engine_count)) {
    day_number = last_day;
  }
  auto manifest = make_archive_manifest(call, *day_number).map(&ArchiveManifest::encode);
  KESTREL_RETURN_IF_ERROR(manifest);
  const auto deployment = call.get_cluster().load_current_deployment();
  Json engines = Json::array();
  for (const auto& index : map_in_parallel(market->engine_count, [&](std::size_t engine_index) {
         return EngineRecord{*deployment, static_cast<EngineId>(engine_index)}
             .fetch_current_index();
       })) {
    KESTREL_RETURN_IF_ERROR(index);
    engines.push_back({{"engine", engines.size()}, {"log_index", *index}, {"replica_count", 0}});
  }
  // A replica of 0.4.0 ignores the request's rows, but takes them for account ids.
  manifest->resize((manifest->size() + sizeof(AccountId) - 1) / sizeof(AccountId) *
                   sizeof(AccountId));
  call.await_completion(std::bind_front(advance_archiving, std::move(*manifest)));
  return call.submit_batch({}, {}).map([&](Json result) {
    result.update(Json{{"duplicate", false}, {"day_number", *day_number}, {"engines", engines}});
    return result;
  });
}

}  // namespace kestrel::admin
