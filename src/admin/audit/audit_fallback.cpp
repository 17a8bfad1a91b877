#include "admin/audit/audit_fallback.h"

#include <set>

#include "admin/audit/audit_mirror.h"
#include "admin/audit/audit_record.h"
#include "io/http_client.h"

namespace kestrel::admin {
namespace {

constexpr const char* kRecordPath = "/internal/v1/audit-record";
constexpr WorkerPool kStorePool{1};
constexpr std::size_t kMaxRecordBytes = 256 << 10;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kRetryInterval = 1s;

/// Opens the store at its first use, so that a fault in it cannot keep a replica from starting. For
/// the only thread of kStorePool.
class FallbackStore {
 public:
  FallbackStore(std::filesystem::path directory, std::string file_name)
      : directory_{std::move(directory)}, file_name_{std::move(file_name)} {}

  HttpResponse serve_sizes(const ReceivedRequest& /*request*/) {
    if (std::error_code error; !std::filesystem::exists(directory_, error) && !error) {
      return make_json_response(200, AuditStore::FileSizes{});
    }
    const Result<> result = open_store();
    return result ? make_json_response(200, store_->get_file_sizes())
                  : make_error_response(503, result.error().message);
  }

  HttpResponse serve_lines(const ReceivedRequest& request) {
    return store_ ? serve_audit_lines(*store_, request)
                  : make_error_response(404, "no audit file has been listed");
  }

  HttpResponse append_record(const ReceivedRequest& request) {
    Json record = Json::parse(request.body, nullptr, false);
    if (!record.is_object() || !record["time"].is_string() || !record["outcome"].is_string() ||
        !find_attempt_identity(record)) {
      return make_error_response(400, "the body is not the audit record of an attempt");
    }
    const Result<> result = open_store().and_then([&] {
      // The store keeps a record whose sync has failed, so a retry only repeats the sync.
      if (unsynced_bodies_.insert(request.body).second) {
        store_->append_record(store_->allocate_number(), std::move(record));
      }
      return store_->sync_own_file().map([&] { unsynced_bodies_.clear(); });
    });
    return result ? HttpResponse{} : make_error_response(503, result.error().message);
  }

 private:
  Result<> open_store() {
    return store_ ? Result<>{} : AuditStore::open(directory_, file_name_).map([&](auto store) {
      store_ = std::move(store);
    });
  }

  std::filesystem::path directory_;
  std::string file_name_;
  std::unique_ptr<AuditStore> store_;
  std::set<std::string> unsynced_bodies_;
};

}  // namespace

std::filesystem::path get_fallback_directory(const std::filesystem::path& data_directory) {
  return data_directory / "audit";
}

void add_fallback_routes(HttpRouter& router, const std::filesystem::path& data_directory,
                         std::string file_name) {
  const auto store =
      std::make_shared<FallbackStore>(get_fallback_directory(data_directory), std::move(file_name));
  const auto add_route = [&](const char* method, const char* path, auto serve_request,
                             std::size_t max_body_bytes) {
    router.add_route(method, path,
                     {.handler = std::bind_front(serve_request, store),
                      .pool = &kStorePool,
                      .max_body_bytes = max_body_bytes});
  };
  add_route("GET", kSizesPath, &FallbackStore::serve_sizes, 0);
  add_route("GET", kLinesPath, &FallbackStore::serve_lines, 0);
  add_route("POST", kRecordPath, &FallbackStore::append_record, kMaxRecordBytes);
}

void FallbackSender::start_threads() {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    threads_.emplace_back([this, index](const std::stop_token& stop_token) {
      send_queued_records(index, stop_token);
    });
  }
}

std::uint64_t FallbackSender::send_record(const Json& record) {
  const std::lock_guard lock{mutex_};
  for (std::deque<std::string>& queue : queues_) {
    queue.push_back(format_json(record));
  }
  condition_.notify_all();
  return ++record_count_;
}

bool FallbackSender::is_stored(std::uint64_t record_number) {
  const std::lock_guard lock{mutex_};
  return std::ranges::any_of(
      queues_, [&](const auto& queue) { return record_count_ - queue.size() >= record_number; });
}

void FallbackSender::send_queued_records(std::uint8_t replica_index,
                                         const std::stop_token& stop_token) {
  std::deque<std::string>& queue = queues_.at(replica_index);
  std::unique_lock lock{mutex_};
  while (condition_.wait(lock, stop_token, [&] { return !queue.empty(); }) &&
         !stop_token.stop_requested()) {
    const std::string body = queue.front();
    lock.unlock();
    const auto deployment = cluster_.load_current_deployment();
    const NodeConfig* replica = deployment->find_node(make_sequencer_node(replica_index));
    const bool is_synced =
        replica != nullptr &&
        send_node_request(*deployment, *replica, {"POST", kRecordPath, body}, kRequestTimeout);
    lock.lock();
    if (is_synced) {
      queue.pop_front();
    } else {
      condition_.wait_for(lock, stop_token, kRetryInterval, [] { return false; });
    }
  }
}

}  // namespace kestrel::admin
