#include "cluster/storage_routes.h"

#include <bit>
#include <nlohmann/json.hpp>

#include "admin/api/arguments.h"
#include "engine/engine_node.h"
#include "io/http_client.h"
#include "sequencer/sequencer_node.h"
#include "storage/disk_stall.h"

namespace kestrel {
namespace {

constexpr std::size_t kDeliveryNumberCount = sizeof(DeliveryProgress) / sizeof(std::uint64_t);
using DeliveryNumbers = std::array<std::uint64_t, kDeliveryNumberCount>;

constexpr const char* kDirectoryPath = "/internal/v1/data-directory";
constexpr const char* kPositionPath = "/internal/v1/log-position";
constexpr const char* kJournalRepairPath = "/internal/v1/journal-repair";
constexpr const char* kLogRepairPath = "/internal/v1/log-repair";
constexpr const char* kDeliveryPath = "/internal/v1/trade-delivery";
constexpr const char* kDiskStallPath = "/internal/v1/disk-stall";
constexpr const char* kSyncDelayPath = "/internal/v1/sync-delay";
constexpr std::uint64_t kMaxDiskStallMilliseconds = 600'000;
constexpr Duration kRequestTimeout = 10s;
constexpr WorkerPool kPositionPool{1};

std::string get_directory_name(const NodeConfig& node) {
  return (node.data_directory / "").lexically_normal().parent_path().filename();
}

/// The body is a positive number, which `on_number` gets on the event loop.
void add_number_route(NodeRuntime& runtime, const char* path,
                      const std::function<void(std::uint64_t)>& on_number) {
  constexpr std::size_t kMaxDigitCount = 20;
  const auto serve_request = [&runtime, on_number](const ReceivedRequest& request) {
    const auto number = admin::parse_unsigned(request.body);
    if (!number || *number == 0) {
      return make_error_response(400, "the body is not a positive number");
    }
    runtime.get_event_loop().execute_task([&] { on_number(*number); });
    return HttpResponse{};
  };
  runtime.get_http_router().add_route(
      "POST", path,
      {.handler = serve_request, .pool = &kPositionPool, .max_body_bytes = kMaxDigitCount});
}

Result<> send_number_request(const Deployment& deployment, const NodeConfig& node, const char* path,
                             std::uint64_t number) {
  return send_node_request(deployment, node, {"POST", path, std::to_string(number)},
                           kRequestTimeout)
      .map([](const auto&) {});
}

template <std::size_t kCount>
Result<std::array<std::uint64_t, kCount>> fetch_numbers(const Deployment& deployment,
                                                        const NodeConfig& node, const char* path,
                                                        Duration timeout) {
  const auto body = send_node_request(deployment, node, {"GET", path}, timeout);
  KESTREL_RETURN_IF_ERROR(body);
  try {
    return nlohmann::json::parse(*body).get<std::array<std::uint64_t, kCount>>();
  } catch (const nlohmann::json::exception& error) {
    return make_error("GET {} returned an invalid body: {}", path, error.what());
  }
}

}  // namespace

void add_data_directory_route(NodeRuntime& runtime) {
  const auto get_name = [name = get_directory_name(runtime.get_node_config())](const auto&) {
    return HttpResponse{.body = name, .headers = {{"Content-Type", "text/plain"}}};
  };
  runtime.get_http_router().add_route("GET", kDirectoryPath, {.handler = get_name});
}

Result<bool> fetch_has_configured_directory(const Deployment& deployment, const NodeConfig& node) {
  return send_node_request(deployment, node, {"GET", kDirectoryPath}, kRequestTimeout)
      .map([&](const std::string& name) { return name == get_directory_name(node); });
}

void add_disk_stall_route(NodeRuntime& runtime) {
  if (runtime.get_deployment().fault_injection) {
    add_number_route(runtime, kDiskStallPath, [](std::uint64_t milliseconds) {
      inject_disk_stall(std::min(milliseconds, kMaxDiskStallMilliseconds) * 1ms);
    });
    add_number_route(runtime, kSyncDelayPath, [](std::uint64_t nanoseconds) {
      inject_sync_delay(std::min(nanoseconds, kMaxDiskStallMilliseconds * 1'000'000) * 1ns);
    });
  }
}

Result<> request_disk_stall(const Deployment& deployment, const NodeConfig& node,
                            Duration duration) {
  return send_number_request(deployment, node, kDiskStallPath, duration / 1ms);
}

Result<> request_sync_delay(const Deployment& deployment, const NodeConfig& node, Duration delay) {
  return send_number_request(deployment, node, kSyncDelayPath, std::max(delay, 1ns) / 1ns);
}

void add_log_position_route(NodeRuntime& runtime, const Replica& replica) {
  const auto get_position = [&runtime, &replica](const ReceivedRequest&) {
    std::optional<LogPosition> position;
    runtime.get_event_loop().execute_task([&] { position = replica.get_intact_position(); });
    return position ? make_json_response(
                          200, nlohmann::json::array({position->view, position->index,
                                                      to_underlying(position->history_id)}))
                    : make_error_response(409, "the replica's log is not intact");
  };
  runtime.get_http_router().add_route("GET", kPositionPath,
                                      {.handler = get_position, .pool = &kPositionPool});
}

Result<LogPosition> fetch_intact_position(const Deployment& deployment, const NodeConfig& node,
                                          Duration timeout) {
  return fetch_numbers<3>(deployment, node, kPositionPath, timeout).map([](const auto& numbers) {
    return LogPosition{numbers[0], numbers[1], static_cast<HistoryId>(numbers[2])};
  });
}

void add_repair_routes(NodeRuntime& runtime, SequencerNode& node) {
  add_number_route(runtime, kJournalRepairPath,
                   [&node](std::uint64_t number) { node.on_journal_read_error(Sequence{number}); });
  add_number_route(runtime, kLogRepairPath,
                   [&node](std::uint64_t index) { node.on_log_read_error(index); });
}

Result<> request_journal_repair(const Deployment& deployment, const NodeConfig& node,
                                Sequence sequence) {
  return send_number_request(deployment, node, kJournalRepairPath, to_underlying(sequence));
}

Result<> request_log_repair(const Deployment& deployment, const NodeConfig& node,
                            std::uint64_t index) {
  return send_number_request(deployment, node, kLogRepairPath, index);
}

void add_delivery_route(NodeRuntime& runtime, EngineNode& node) {
  const auto get_progress = [&runtime, &node](const ReceivedRequest&) {
    std::optional<DeliveryNumbers> numbers;
    runtime.get_event_loop().execute_task([&] {
      const ClockReading now = read_clocks();
      if (const Replica& replica = node.get_replica(); replica.is_leadership_confirmed(now)) {
        const MessageQueue& queue = node.get_sequencer_queue();
        numbers = std::bit_cast<DeliveryNumbers>(
            DeliveryProgress{replica.get_applied_index(), replica.get_leader_progress(now),
                             queue.get_begin_count(), queue.get_end_count()});
      }
    });
    return numbers ? make_json_response(200, nlohmann::json(*numbers))
                   : make_error_response(409, "the replica is not the leader");
  };
  runtime.get_http_router().add_route("GET", kDeliveryPath,
                                      {.handler = get_progress, .pool = &kPositionPool});
}

Result<DeliveryProgress> fetch_delivery_progress(const Deployment& deployment,
                                                 const NodeConfig& node) {
  return fetch_numbers<kDeliveryNumberCount>(deployment, node, kDeliveryPath, 2s)
      .map([](const auto& numbers) { return std::bit_cast<DeliveryProgress>(numbers); });
}

}  // namespace kestrel
