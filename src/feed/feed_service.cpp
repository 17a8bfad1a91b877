#include "feed/feed_service.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "feed/archive_repair.h"
#include "feed/book_json.h"
#include "feed/book_replay.h"
#include "io/http_client.h"
#include "wire/feed_routes.h"

namespace kestrel::feed {
namespace {

/// Trading needs no feed, so a lasting error, such as a missing interface, must not prevent it.
constexpr Duration kStartTimeout = 10s;

constexpr WorkerPool kQueryPool{1};
constexpr WorkerPool kChunkPool{1};
constexpr Duration kMaintenanceInterval = 250ms;
constexpr Duration kFailedRepairInterval = 2s;
constexpr Duration kChunkInterval = 2ms;  // Leaves the store to the other threads half of the time.
constexpr Duration kPeerTimeout = 1s;
/// The archive takes at most this part of the space that would be free without it.
constexpr std::uint64_t kFreeSpaceDivisor = 4;
constexpr std::uint64_t kMinArchiveLimit = 16 << 20;

std::uint64_t get_number(const ReceivedRequest& request, const char* name) {
  return std::strtoull(request.get_query_value(name).c_str(), nullptr, 10);
}

HttpResponse make_response(const nlohmann::ordered_json& body) {
  return {.body = body.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace),
          .headers = {{"Content-Type", "application/json"}}};
}

void wait_for_stop(const std::stop_token& stop_token, Duration timeout) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  std::condition_variable_any{}.wait_for(lock, stop_token, timeout, [] { return false; });
}

}  // namespace

Result<std::unique_ptr<FeedService>> FeedService::start(NodeRuntime& runtime) {
  std::unique_ptr<FeedService> service;
  const auto start_server = [&]() -> Result<> {
    service.reset(new FeedService{runtime});
    KESTREL_RETURN_IF_ERROR(
        service->sender_.open_send_socket(runtime.get_deployment(), runtime.get_node_config()));
    return ServingThread::start(runtime.get_context(), runtime.get_deployment())
        .map([&](auto server) { service->server_ = std::move(server); });
  };
  KESTREL_RETURN_IF_ERROR(runtime.call_on_background_cpus([&]() -> Result<> {
    // The replica needs that disk too, so this wait has no timeout.
    KESTREL_RETURN_IF_ERROR(NodeRuntime::wait_at_start("the feed's directory is writable", [&] {
      return ServingThread::open_disk(runtime.get_node_config()).map([](const auto& /*disk*/) {});
    }));
    const MonotonicTime deadline = read_clocks().monotonic + kStartTimeout;
    KESTREL_RETURN_IF_ERROR(NodeRuntime::wait_at_start("the feed can start", [&]() -> Result<> {
      Result<> result = start_server();
      if (result || read_clocks().monotonic < deadline) {
        return result;
      }
      spdlog::error("this replica runs without a feed: {}", result.error().message);
      service.reset();
      return {};
    }));
    if (!service) {
      return {};
    }
    service->maintenance_thread_ =
        std::jthread{std::bind_front(&FeedService::run_maintenance, service.get())};
    ::pthread_setname_np(service->maintenance_thread_.native_handle(), "feed-repair");
    return {};
  }));
  if (service) {
    service->add_routes(runtime.get_http_router());
  }
  return service;
}

void FeedService::add_routes(HttpRouter& router) {
  const auto add_query = [&](const char* path, auto answer) {
    const auto handler = [this, answer](const ReceivedRequest& request) {
      return server_->access_store([&](FeedStore& store, FeedRole role) {
        return role.is_serving && store.has_book()
                   ? answer(request, store, role)
                   : make_error_response(409, "the replica's feed is not current");
      });
    };
    router.add_route("GET", path, {.handler = handler, .pool = &kQueryPool});
  };
  add_query(kFeedStatusPath, [this](const ReceivedRequest&, FeedStore& store, FeedRole role) {
    return describe_status(store, role);
  });
  add_query(kFeedPricesPath, [](const ReceivedRequest&, FeedStore& store, FeedRole) {
    return make_response(describe_prices(store.get_book()));
  });
  add_query(kFeedDepthPath, [](const ReceivedRequest& request, FeedStore& store, FeedRole) {
    const MarketBook& book = store.get_book();
    const BookInstrument* const instrument =
        book.find_instrument(request.get_query_value("symbol"));
    return instrument == nullptr
               ? make_error_response(404, "the feed has not listed the symbol")
               : make_response(describe_depth(book, *instrument, get_number(request, "levels")));
  });
  const auto export_chunk = [this](const ReceivedRequest& request) {
    const ByteBuffer bytes = server_->access_store([&](FeedStore& store, FeedRole) {
      return store.export_chunk({get_number(request, "day"), get_number(request, "message")});
    });
    return HttpResponse{.body = {reinterpret_cast<const char*>(bytes.data()), bytes.size()},
                        .headers = {{"Content-Type", "application/octet-stream"}}};
  };
  router.add_route("GET", kFeedChunkPath, {.handler = export_chunk, .pool = &kChunkPool});
}

HttpResponse FeedService::describe_status(FeedStore& store, FeedRole role) const {
  const FeedPosition next = store.get_next_position();
  std::vector<std::string> destinations;
  std::ranges::transform(sender_.get_destinations(), std::back_inserter(destinations),
                         format_socket_address);
  return make_response(
      {{"session", trim_text(store.get_session(next.day_number))},
       {"first_message_number", store.find_first_complete_number()},
       {"next_message_number", next.message_number},
       {"destinations", destinations},
       {"interface_address", sender_.get_interface_address()},
       {"request_address", format_socket_address(server_->get_request_address())},
       {"snapshot_address", format_socket_address(server_->get_snapshot_address())},
       {"is_responder", role.is_responder},
       {"is_replaying", store.lacks_trades() && store.find_first_complete_number() == 1}});
}

void FeedService::run_maintenance(const std::stop_token& stop_token) {
  BookReplay replay{runtime_.get_context().genesis.id};
  MonotonicTime repair_time;
  while (!stop_token.stop_requested()) {
    if (read_clocks().monotonic >= repair_time) {
      limit_archive_size();
      const bool is_complete = repair_archive(stop_token);
      repair_time =
          read_clocks().monotonic + (is_complete ? kMaintenanceInterval : kFailedRepairInterval);
    }
    const ByteBuffer chunk =
        server_->access_store([&](FeedStore& store, FeedRole) { return replay.read_chunk(store); });
    wait_for_stop(stop_token, replay.apply_chunk(chunk) ? kChunkInterval : kMaintenanceInterval);
  }
}

void FeedService::limit_archive_size() {
  std::error_code error;
  const std::uint64_t free_size =
      std::filesystem::space(runtime_.get_node_config().data_directory, error).available;
  server_->access_store([&](FeedStore& store, FeedRole) {
    Archive& archive = store.get_archive();
    if (!error) {
      archive.set_max_size(std::min(
          runtime_.get_deployment().feed.retention_bytes,
          std::max(kMinArchiveLimit, (free_size + archive.get_size()) / kFreeSpaceDivisor)));
    }
    return store.find_first_complete_number();  // It updates a gauge.
  });
}

bool FeedService::repair_archive(const std::stop_token& stop_token) {
  ArchiveRepair repair;
  std::optional<Deployment> deployment;
  while (const auto request = server_->access_store(
             [&](FeedStore& store, FeedRole) { return repair.find_request(store); })) {
    if (stop_token.stop_requested()) {
      return false;
    }
    if (!deployment) {  // The file has the addresses of peers that have moved.
      const Deployment& initial = runtime_.get_deployment();
      deployment = load_deployment(initial.config_path).value_or(initial);
    }
    const NodeId own_id = runtime_.get_context().node_id;
    const NodeConfig* const peer = deployment->find_node(
        get_replica(own_id, (own_id.replica_index + request->peer_offset) % kReplicaCount));
    const std::string target =
        fmt::format("{}?day={}&message={}", kFeedChunkPath, request->position.day_number,
                    request->position.message_number);
    const std::string reply =
        peer == nullptr
            ? ""
            : send_node_request(*deployment, *peer, {"GET", target}, kPeerTimeout).value_or("");
    server_->access_store([&](FeedStore& store, FeedRole) {
      repair.on_reply(store, *request, std::as_bytes(std::span{reply}));
      return true;
    });
    wait_for_stop(stop_token, kChunkInterval);
  }
  return !deployment || server_->access_store([](FeedStore& store, FeedRole) {
    std::ignore = store.get_archive().request_sync();
    return !ArchiveRepair{}.find_request(store);
  });
}

}  // namespace kestrel::feed
