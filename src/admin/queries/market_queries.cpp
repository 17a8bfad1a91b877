#include <future>
#include <mutex>
#include <thread>

#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "admin/queries/auction_breaks.h"
#include "io/http_client.h"
#include "wire/feed_packets.h"
#include "wire/feed_routes.h"

namespace kestrel::admin {
namespace {

constexpr Duration kStatusTimeout = 500ms;
constexpr Duration kQueryTimeout = 2s;
constexpr Duration kProgressTimeout = 1s;
constexpr Duration kRetryInterval = 2ms;
constexpr std::uint32_t kDefaultLevelCount = 10;
constexpr std::uint32_t kMaxLevelCount = 1000;

struct FeedReplica {
  const NodeConfig* node = nullptr;
  Json status;  // Discarded unless the replica serves.
};

Json fetch_json(const Deployment& deployment, const NodeConfig& node, const std::string& target,
                Duration timeout) {
  return Json::parse(send_node_request(deployment, node, {"GET", target}, timeout).value_or(""),
                     nullptr, false);
}

/// Returns the engine's replicas. Those that serve come first: the responder, which is the first to
/// apply an order, and then by how much they have applied.
std::vector<FeedReplica> fetch_replicas(const Deployment& deployment, EngineId engine_id) {
  std::vector<FeedReplica> replicas;
  std::vector<std::future<Json>> statuses;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    const NodeConfig* node = deployment.find_node(get_replica(make_engine_node(engine_id), index));
    if (node != nullptr) {
      replicas.push_back({node});
      statuses.push_back(std::async(std::launch::async, [&deployment, node] {
        return fetch_json(deployment, *node, kFeedStatusPath, kStatusTimeout);
      }));
    }
  }
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    replicas[index].status = statuses[index].get();
  }
  std::ranges::sort(replicas, std::greater{}, [](const FeedReplica& replica) {
    const Json status = replica.status.is_object() ? replica.status : Json::object();
    return std::tuple{status.value("session", ""), status.value("is_responder", false),
                      status.value("next_message_number", std::uint64_t{0})};
  });
  return replicas;
}

/// A feed's session and the number of its next message. They rise in this order.
using FeedEnd = std::pair<std::string, std::uint64_t>;

/// Queries a feed that has everything that its engine had committed before the query. Thread-safe.
class FeedQuery {
 public:
  FeedQuery(ClusterAccess& cluster, std::string target)
      : cluster_{cluster}, target_{std::move(target)} {}

  /// Returns a discarded value if no such replica answers.
  Json query_engine(const Deployment& deployment, EngineId engine_id) {
    std::vector<FeedReplica> replicas = fetch_replicas(deployment, engine_id);
    const bool is_serving = !replicas.empty() && replicas[0].status.is_object();
    const std::optional<FeedEnd> end = is_serving ? fetch_end(engine_id) : std::nullopt;
    const MonotonicTime deadline = read_clocks().monotonic + kProgressTimeout;
    while (end && read_clocks().monotonic < deadline) {
      // A replica lacks the trades before its restart until it has replayed the session.
      const bool accepts_replay = read_clocks().monotonic >= deadline - kProgressTimeout / 2;
      for (const auto& [node, status] : replicas) {
        if (status.is_object() && (accepts_replay || !status.value("is_replaying", false)) &&
            FeedEnd{status.at("session"), status.at("next_message_number")} >= *end) {
          return fetch_json(deployment, *node, target_, kQueryTimeout);
        }
      }
      std::this_thread::sleep_for(kRetryInterval);
      replicas = fetch_replicas(deployment, engine_id);
    }
    return Json::value_t::discarded;
  }

 private:
  /// Returns std::nullopt without a confirmed leader. Before rule version 4, any end suffices.
  std::optional<FeedEnd> fetch_end(EngineId engine_id) {
    if (cluster_.get_rule_version() < RuleVersion::kRelease041) {
      return FeedEnd{};
    }
    const std::lock_guard lock{reader_mutex_};
    const auto reader = cluster_.acquire_reader();
    if (!reader) {
      return std::nullopt;
    }
    const auto progress =
        (*reader)->fetch_engine_progress(make_engine_mask(engine_id), {}, kProgressTimeout);
    if (progress.empty()) {
      return std::nullopt;
    }
    const auto [day_number, message_number] = progress.at(engine_id).feed_position;
    const FeedSession session =
        make_feed_session(cluster_.get_genesis().generation, day_number, engine_id);
    return day_number == 0 ? FeedEnd{} : FeedEnd{trim_text(session), message_number};
  }

  ClusterAccess& cluster_;
  std::string target_;
  std::mutex reader_mutex_;  // Keeps a query to one reader's socket.
};

/// Returns `query(deployment, engine_id)` of each engine. They run in parallel.
std::vector<Json> query_engines(Call& call, auto query) {
  const auto deployment = call.get_cluster().load_current_deployment();
  std::vector<std::future<Json>> futures(deployment->count_nodes(Role::kEngine) / kReplicaCount);
  for (std::size_t index = 0; index < futures.size(); ++index) {
    futures[index] =
        std::async(std::launch::async, query, std::cref(*deployment), static_cast<EngineId>(index));
  }
  std::vector<Json> results(futures.size());
  std::ranges::transform(futures, results.begin(), [](auto& future) { return future.get(); });
  return results;
}

ApiResult<> check_feed_enabled(const Call& call) {
  if (!call.get_cluster().get_initial_deployment().feed.is_enabled) {
    return make_api_error(kInvalidArgument, "cluster.toml has feed.enabled = false");
  }
  return {};
}

auto make_unavailable_error(std::size_t engine_index) {
  return make_api_error(kUnavailable, "no replica of engine {} serves its feed", engine_index);
}

ApiResult<bool> has_symbol(Call& call, EngineId engine_id, const std::string& symbol) {
  bool is_owner = false;
  const auto find_owner = [&](const ReferenceData& data) {
    const Instrument* const instrument = data.find_instrument(pad_text<Symbol>(symbol).value());
    is_owner = instrument != nullptr && instrument->engine_id == engine_id;
  };
  return call.visit_reference_data(find_owner).map([&](Sequence) { return is_owner; });
}

Json describe_feed(const Deployment& deployment, EngineId engine_id) {
  std::vector<FeedReplica> replicas = fetch_replicas(deployment, engine_id);
  if (replicas.empty() || !replicas[0].status.is_object()) {
    return Json::value_t::discarded;
  }
  // A replica that is still copying the session's start from its peers comes later.
  const Json newest = replicas[0].status;
  const auto get_first_number = [&](const FeedReplica& replica) {
    return replica.status.is_object() && replica.status["session"] == newest["session"]
               ? replica.status["first_message_number"].get<std::uint64_t>()
               : UINT64_MAX;
  };
  const auto most_complete = std::ranges::min_element(replicas, {}, get_first_number);
  std::rotate(replicas.begin(), most_complete, most_complete + 1);
  Json feed{{"engine", to_underlying(engine_id)}};
  feed.update(replicas[0].status);
  feed.erase("is_responder");
  feed.erase("is_replaying");
  for (const char* key : {"next_message_number", "destinations", "interface_address"}) {
    feed[key] = newest[key];
  }
  for (const auto& [node, status] : replicas) {
    const FeedPorts ports = get_feed_ports(deployment, *node);
    for (const auto& [key, port] : {std::pair{"request_address", ports.request_port},
                                    std::pair{"snapshot_address", ports.snapshot_port}}) {
      Json& addresses = feed[fmt::format("{}es", key)];
      if (status.is_object()) {
        addresses.push_back(status[key]);
      } else if (port != 0) {
        addresses.push_back(fmt::format("{}:{}", deployment.get_address(*node), port));
      }
    }
  }
  return feed;
}

}  // namespace

ApiResult<Json> list_feeds(Call& call) {
  KESTREL_RETURN_IF_ERROR(check_feed_enabled(call));
  const std::vector<Json> feeds = query_engines(call, describe_feed);
  if (const auto feed = std::ranges::find_if(feeds, &Json::is_discarded); feed != feeds.end()) {
    return make_unavailable_error(feed - feeds.begin());
  }
  return Json{{"feeds", feeds}};
}

ApiResult<Json> list_prices(Call& call) {
  KESTREL_RETURN_IF_ERROR(check_feed_enabled(call));
  std::multimap<std::string, std::pair<EngineId, Json>> rows_by_symbol;
  std::vector<std::size_t> unavailable_engines;
  FeedQuery query{call.get_cluster(), kFeedPricesPath};
  const auto query_prices = std::bind_front(&FeedQuery::query_engine, &query);
  for (std::size_t index = 0; const Json& rows : query_engines(call, query_prices)) {
    if (rows.is_array()) {
      for (const Json& row : rows) {
        rows_by_symbol.emplace(row.at("symbol"), std::pair{static_cast<EngineId>(index), row});
      }
    } else if (call.find_value<bool>("partial").value_or(false)) {
      unavailable_engines.push_back(index);
    } else {
      return make_unavailable_error(index);
    }
    ++index;
  }
  Json result{{"prices", Json::array()}};
  for (const auto& [symbol, entry] : rows_by_symbol) {
    // An engine that has lost a symbol lists it until its next session.
    const auto is_owner =
        rows_by_symbol.count(symbol) == 1 ? true : has_symbol(call, entry.first, symbol);
    KESTREL_RETURN_IF_ERROR(is_owner);
    Json& prices = result["prices"];
    if (*is_owner && !prices.empty() && prices.back().at("symbol") == symbol) {
      prices.back() = entry.second;  // A relisted symbol's row follows the delisted instrument's.
    } else if (*is_owner) {
      prices.push_back(entry.second);
    }
  }
  AuctionBreaks breaks{call};
  for (Json& row : result["prices"]) {
    if (row.contains("trades")) {
      Json trades = std::move(row["trades"]);
      row.erase("trades");
      breaks.correct_trades(trades, /*max_count=*/1);
      row["last_quantity"] = trades.empty() ? Json() : trades[0]["quantity"];
      // An auction of unknown quantity may be wholly broken.
      row["last"] = row["last_quantity"].is_null() ? Json() : trades[0]["price"];
    }
  }
  if (!unavailable_engines.empty()) {
    result["unavailable_engines"] = unavailable_engines;
  }
  return result;
}

ApiResult<Json> show_depth(Call& call) {
  KESTREL_RETURN_IF_ERROR(check_feed_enabled(call));
  const auto symbol = call.get_value<Symbol>("symbol");
  const auto level_count = call.find_value<std::uint32_t>("levels").value_or(kDefaultLevelCount);
  if (level_count > kMaxLevelCount) {
    return make_api_error(kInvalidArgument, "levels: {} is above {}", level_count, kMaxLevelCount);
  }
  std::optional<EngineId> engine_id;
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    if (const Instrument* const instrument = data.find_instrument(symbol)) {
      engine_id = instrument->engine_id;
    }
  }));
  if (!engine_id) {
    return make_api_error(kUnknownInstrument, "{}: unknown instrument", trim_text(symbol));
  }
  FeedQuery query{call.get_cluster(),
                  format_target(kFeedDepthPath, {{"symbol", std::string{trim_text(symbol)}},
                                                 {"levels", std::to_string(level_count)}})};
  Json depth = query.query_engine(*call.get_cluster().load_current_deployment(), *engine_id);
  if (!depth.is_object()) {
    return make_unavailable_error(to_underlying(*engine_id));
  }
  AuctionBreaks{call}.correct_trades(depth["trades"]);
  return depth;
}

}  // namespace kestrel::admin
