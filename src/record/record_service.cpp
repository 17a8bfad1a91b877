#include "record/record_service.h"

#include <charconv>

#include <fcntl.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "io/http_client.h"
#include "record/record_repair.h"
#include "storage/posix_open_file.h"

namespace kestrel::record {
namespace {

constexpr const char* kFileListPath = "/internal/v1/record/files";
constexpr const char* kFilePartPath = "/internal/v1/record/file";
constexpr const char* kCandidatesPath = "/internal/v1/record/candidates";

constexpr WorkerPool kStatusPool{1};
constexpr WorkerPool kReplayPool{1};  // So queries take at most one CPU of a replica.
constexpr WorkerPool kCopyPool{1};
constexpr std::size_t kMaxQuerySize = 1 << 30;  // A manifest grows with the accounts' moves.
constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kRepairInterval = 3s;
constexpr Duration kSyncPollInterval = 5ms;
constexpr int kMaxAttemptCount = 4;
constexpr Duration kPeerTimeout = 2s;
constexpr std::size_t kFilePartSize = 1 << 20;
constexpr Duration kFilePartInterval = 10ms;  // At most 100 MB/s.

struct FilePartRequest {
  FileExtent extent;
  std::uint64_t offset = 0;
};

/// Not the idle class: the thread can hold locks of the process, for which the event loop waits.
void lower_thread_priority() {
  constexpr int kNiceIncrement = 10;
  ::setpriority(PRIO_PROCESS, ::gettid(), ::getpriority(PRIO_PROCESS, ::getpid()) + kNiceIncrement);
}

/// A failure that a corrupt or moved file has caused does not recur.
auto call_with_retries(auto function) {
  auto result = function();
  for (int count = 1; !result && count < kMaxAttemptCount; ++count) {
    result = function();
  }
  return result;
}

template <WireValue Header, WireValue Row = AccountId>
Result<RecordBody<Header, Row>> decode_body(std::string_view body) {
  auto decoded = decode_record_body<Header, Row>(body);
  if (!decoded) {
    return make_error("a body of {} bytes is malformed", body.size());
  }
  return std::move(*decoded);
}

std::string encode_value(const WireValue auto& value) {
  return encode_record_body(value, std::vector<AccountId>{});
}

template <std::integral Number>
Number get_query_number(const ReceivedRequest& request, const char* name, Number default_value) {
  const std::string text = request.get_query_value(name);
  std::from_chars(text.data(), text.data() + text.size(), default_value);
  return default_value;
}

/// A replica of 0.4.0 sends no `generation`, and means the current one.
std::uint8_t get_requested_generation(const ReceivedRequest& request, const Genesis& genesis) {
  return get_query_number(request, "generation", genesis.generation);
}

/// Only an earlier generation can have several directories.
std::uint64_t get_requested_genesis_id(const ReceivedRequest& request, const Genesis& genesis) {
  return get_requested_generation(request, genesis) == genesis.generation
             ? genesis.id
             : get_query_number(request, "genesis_id", std::uint64_t{0});
}

class HttpPeer final : public RecordPeer {
 public:
  HttpPeer(const Deployment& deployment, const NodeConfig& node, std::function<bool()> should_stop)
      : deployment_{deployment}, node_{node}, should_stop_{std::move(should_stop)} {}

  Result<std::vector<FileExtent>> list_files(std::uint8_t generation,
                                             std::uint64_t genesis_id) override {
    auto body = send_request({"GET", kFileListPath}, generation, genesis_id)
                    .and_then(decode_body<std::uint64_t, FileExtent>);
    KESTREL_RETURN_IF_ERROR(body);
    if (body->header != genesis_id) {
      return make_error("{} has another genesis", format_node_name(node_.id));
    }
    return std::move(body->rows);
  }

  Result<std::optional<ArchiveManifest>> fetch_manifest(std::uint8_t generation) override {
    const auto body = send_request({"GET", kRecordManifestPath}, generation)
                          .and_then(decode_body<ManifestReply, std::byte>);
    KESTREL_RETURN_IF_ERROR(body);
    return body->header.has_manifest ? std::optional{ArchiveManifest::decode(body->rows)}
                                     : std::nullopt;
  }

  Result<std::vector<std::uint64_t>> list_candidate_ids(std::uint8_t generation) override {
    return send_request({"GET", kCandidatesPath}, generation)
        .and_then(decode_body<std::uint8_t, std::uint64_t>)
        .map([](const auto& body) { return body.rows; });
  }

  Result<std::uint64_t> fetch_archived_size() override {
    return send_node_request(deployment_, node_, {"GET", kRecordRangesPath}, kPeerTimeout)
        .and_then(decode_body<RecordUsage, RecordRange>)
        .map([](const auto& body) { return body.header.archived_size; });
  }

  Result<> copy_file(std::uint8_t generation, std::uint64_t genesis_id, const FileExtent& extent,
                     File& destination) override {
    for (FilePartRequest request{extent}; !should_stop_(); request.offset += kFilePartSize) {
      const auto part =
          send_request({"POST", kFilePartPath, encode_value(request)}, generation, genesis_id);
      KESTREL_RETURN_IF_ERROR(part);
      KESTREL_RETURN_IF_ERROR(destination.write(request.offset, std::as_bytes(std::span{*part})));
      if (part->size() < kFilePartSize) {
        return {};
      }
      std::this_thread::sleep_for(kFilePartInterval);
    }
    return make_error("the copy was interrupted");
  }

 private:
  [[nodiscard]] Result<std::string> send_request(HttpRequest request, std::uint8_t generation,
                                                 std::uint64_t genesis_id = 0) const {
    request.target += fmt::format("?generation={}&genesis_id={}", generation, genesis_id);
    return send_node_request(deployment_, node_, request, kPeerTimeout);
  }

  const Deployment& deployment_;
  const NodeConfig& node_;
  std::function<bool()> should_stop_;
};

}  // namespace

RecordService::RecordService(NodeRuntime& runtime, Disk& disk, EngineNode& node)
    : runtime_{runtime},
      disk_{disk},
      node_{node},
      store_{std::make_shared<RecordStore>(runtime.get_deployment(), runtime.get_node_config(),
                                           runtime.get_context().genesis,
                                           runtime.get_context().metrics)} {}

Result<std::unique_ptr<RecordService>> RecordService::start(NodeRuntime& runtime, Disk& disk,
                                                            EngineNode& node) {
  std::unique_ptr<RecordService> service{new RecordService{runtime, disk, node}};
  // The flag matters only for earlier generations' archives beside a peer of 0.4.0.
  if (const Genesis& genesis = runtime.get_context().genesis;
      genesis.generation > 0 && genesis.rule_version < RuleVersion::kRelease041) {
    KESTREL_RETURN_IF_ERROR(NodeRuntime::wait_at_start("the data directory is writable", [&] {
      return initialize_filling_flag(disk).map(
          [&](bool is_set) { service->has_filling_flag_ = is_set; });
    }));
  }
  service->filling_gauge_.set(1);
  service->store_->enforce_limit();
  disk.set_retire_handler(std::bind_front(&RecordStore::retain_file, service->store_));
  service->add_routes(runtime.get_http_router());
  KESTREL_RETURN_IF_ERROR(runtime.call_on_background_cpus([&] {
    service->maintenance_thread_ =
        std::jthread{std::bind_front(&RecordService::run_maintenance, service.get())};
    ::pthread_setname_np(service->maintenance_thread_.native_handle(), "record");
    return Result<>{};
  }));
  return service;
}

void RecordService::add_routes(HttpRouter& router) {
  const auto add_route =
      [&](const char* method, const char* path, const WorkerPool& pool,
          const std::function<Result<std::string>(const ReceivedRequest&)>& serve) {
        const auto handler = [serve, &pool](const ReceivedRequest& request) {
          if (&pool != &kStatusPool) {
            lower_thread_priority();
          }
          auto body = serve(request);
          return body ? HttpResponse{.body = std::move(*body),
                                     .headers = {{"Content-Type", "application/octet-stream"}}}
                      : make_error_response(409, body.error().message);
        };
        router.add_route(method, path,
                         {.handler = handler, .pool = &pool, .max_body_bytes = kMaxQuerySize});
      };
  add_route("GET", kRecordStatusPath, kStatusPool, [this](const ReceivedRequest& request) {
    return fetch_status(!request.get_query_value("confirm").empty()).map([](const auto& status) {
      return encode_value(status);
    });
  });
  add_route("POST", kRecordEventsPath, kReplayPool,
            [this](const auto& request) { return serve_page(request, /*is_open_orders=*/false); });
  add_route("POST", kRecordOpenOrdersPath, kReplayPool,
            [this](const auto& request) { return serve_page(request, /*is_open_orders=*/true); });
  add_route("GET", kRecordRangesPath, kReplayPool, [this](const auto&) { return serve_ranges(); });
  add_route("POST", kRecordArchivePath, kStatusPool,
            std::bind_front(&RecordService::serve_archive, this));
  add_route("GET", kRecordManifestPath, kReplayPool,
            std::bind_front(&RecordService::serve_manifest, this));
  add_route("GET", kCandidatesPath, kCopyPool, [this](const ReceivedRequest& request) {
    const std::uint8_t generation =
        get_requested_generation(request, runtime_.get_context().genesis);
    return store_->get_catalog().list_candidate_ids(generation).map([&](const auto& genesis_ids) {
      return encode_record_body(generation, genesis_ids);
    });
  });
  add_route("GET", kFileListPath, kCopyPool,
            std::bind_front(&RecordService::serve_file_list, this));
  add_route("POST", kFilePartPath, kCopyPool,
            std::bind_front(&RecordService::serve_file_part, this));
}

Result<RecordStatus> RecordService::fetch_status(bool should_confirm_leader) {
  std::optional<RecordStatus> status;
  runtime_.get_event_loop().execute_task([&] {
    if (!replica_.is_open() || replica_.has_failed()) {
      return;
    }
    const MessageQueue& reports = node_.get_sequencer_queue();
    const std::uint64_t synced_index = replica_.get_log().get_store().get_synced_cursor().index;
    // Until a truncation is synced, the files may have entries that were never committed.
    status = {.readable_index = std::min(replica_.get_applied_index(), synced_index),
              .reports = {reports.get_end_count(), reports.get_begin_count()},
              .is_serving = replica_.is_serving(),
              .is_leader = replica_.is_leader(),
              .is_responder = replica_.is_responder(),
              .has_unfinished_command = node_.get_engine().has_unfinished_command(),
              .is_sync_stalled = detect_sync_stall(synced_index)};
    if (replica_.is_serving() && should_confirm_leader) {
      const ClockReading now = read_clocks();
      replica_.request_heartbeat(now);
      status->leader = replica_.get_leader_progress(now);
    }
  });
  return status ? Result<RecordStatus>{*status} : make_error("the replica's log is not open");
}

bool RecordService::detect_sync_stall(std::uint64_t synced_index) {
  constexpr Duration kSyncStallTimeout = 500ms;
  const MonotonicTime now = read_clocks().monotonic;
  if (synced_index >= unsynced_index_) {
    unsynced_index_ = replica_.get_applied_index();
    unsynced_time_ = now;
  }
  return now - unsynced_time_ >= kSyncStallTimeout;
}

Result<std::uint64_t> RecordService::wait_for_readable_index(const RecordQuery& query) {
  const std::uint64_t min_index = query.last_index == kNoLastIndex ? 0 : query.last_index;
  for (Duration wait_time{};; wait_time += kSyncPollInterval) {
    const auto status = fetch_status();
    KESTREL_RETURN_IF_ERROR(status);
    if (status->readable_index >= min_index) {
      return status->readable_index;
    }
    if (!status->is_serving || wait_time >= RecordReader::kTimeSlice) {
      return make_error("its log is synced through index {}, not yet {}", status->readable_index,
                        min_index);
    }
    std::this_thread::sleep_for(kSyncPollInterval);
  }
}

Result<std::string> RecordService::serve_page(const ReceivedRequest& request, bool is_open_orders) {
  const auto body = decode_body<RecordQuery>(request.body);
  KESTREL_RETURN_IF_ERROR(body);
  if (request.is_abandoned()) {
    return make_error("the client has left");
  }
  const auto index = wait_for_readable_index(body->header);
  KESTREL_RETURN_IF_ERROR(index);
  const std::size_t limit = get_query_number(request, "limit", SIZE_MAX);  // 0.4.0 sends none.
  const std::scoped_lock lock{reader_mutex_};
  return call_with_retries([&] {
           return is_open_orders ? reader_.list_open_orders(body->header, body->rows, *index, limit)
                                 : reader_.read_events(body->header, body->rows, *index);
         })
      .map([&](EventPage page) { return encode_event_page(std::move(page), body->header); });
}

Result<std::string> RecordService::serve_ranges() {
  const auto status = fetch_status();
  KESTREL_RETURN_IF_ERROR(status);
  const auto archived_files =
      store_->list_archived_files(runtime_.get_context().genesis.generation);
  KESTREL_RETURN_IF_ERROR(archived_files);
  RecordUsage usage{store_->get_retained_size(), store_->get_size_limit()};
  for (const RecordFile& file : *archived_files) {
    usage.archived_size += get_file_size(file.path);
  }
  const std::scoped_lock lock{reader_mutex_};
  return call_with_retries([&] { return reader_.list_ranges(status->readable_index); })
      .map([&](const auto& ranges) { return encode_record_body(usage, ranges); });
}

Result<std::string> RecordService::serve_archive(const ReceivedRequest& request) {
  const auto body = decode_body<ArchiveRequest>(request.body);
  KESTREL_RETURN_IF_ERROR(body);
  const ArchiveRequest& job = body->header;
  const std::scoped_lock lock{job_mutex_};
  const auto entry = job_results_.find(job);
  if (entry == job_results_.end()) {
    if (!pending_job_) {
      pending_job_ = job;
      const Bytes manifest = std::as_bytes(std::span{body->rows});
      pending_manifest_.assign(manifest.begin(), manifest.end());
    }
    job_condition_.notify_one();
    return encode_value(RecordPage{.status = PageStatus::kPartial});
  }
  return job_results_.extract(entry).mapped().map(
      [] { return encode_value(RecordPage{.status = PageStatus::kComplete}); });
}

Result<std::string> RecordService::serve_manifest(const ReceivedRequest& request) {
  const std::uint8_t generation = get_requested_generation(request, runtime_.get_context().genesis);
  return store_->get_catalog()
      .find_archive(generation)
      .map([](const ArchiveCatalog::Lookup& lookup) {
        return lookup.archive
                   ? encode_record_body(ManifestReply{true}, lookup.archive->manifest.encode())
                   : encode_value(ManifestReply{}) + lookup.absence_cause;
      });
}

Result<RecordFiles> RecordService::list_requested_archive(const ReceivedRequest& request) {
  const Genesis& genesis = runtime_.get_context().genesis;
  return store_->list_archived_files(store_->get_catalog().get_directory(
      get_requested_generation(request, genesis), get_requested_genesis_id(request, genesis)));
}

Result<std::string> RecordService::serve_file_list(const ReceivedRequest& request) {
  const Genesis& genesis = runtime_.get_context().genesis;
  const std::uint8_t generation = get_requested_generation(request, genesis);
  const std::uint64_t genesis_id = get_requested_genesis_id(request, genesis);
  const auto files = fetch_status().and_then([&](const RecordStatus& status) {
    return generation == genesis.generation ? store_->list_files(status.readable_index)
                                            : list_requested_archive(request);
  });
  KESTREL_RETURN_IF_ERROR(files);
  std::vector<FileExtent> extents;
  std::ranges::copy_if(*files, std::back_inserter(extents),
                       [](const RecordFile& file) { return !file.path.empty(); });
  return encode_record_body(genesis_id, extents);
}

Result<std::string> RecordService::serve_file_part(const ReceivedRequest& request) {
  const auto body = decode_body<FilePartRequest>(request.body);
  KESTREL_RETURN_IF_ERROR(body);
  const FileExtent& extent = body->header.extent;
  // The requester has the extent from serve_file_list, so its entries are committed.
  const auto has_extent = [&](const RecordFile& candidate) {
    return candidate.kind == extent.kind && candidate.start_index == extent.start_index &&
           candidate.last_index >= extent.last_index;
  };
  const bool is_archived = extent.location == FileLocation::kArchived;
  auto files =
      is_archived ? list_requested_archive(request) : store_->list_local_files(extent.last_index);
  if (!is_archived && files && std::ranges::none_of(*files, has_extent)) {
    files = store_->list_files(extent.last_index);  // It includes the overflow directory.
  }
  KESTREL_RETURN_IF_ERROR(files);
  const auto file = std::ranges::find_if(*files, has_extent);
  if (file == files->end()) {
    return make_error("it has no file {}", extent.format_name());
  }
  std::string part(kFilePartSize, '\0');
  return open_posix_file(file->path, O_RDONLY)
      .and_then([&](const FilePointer& source) {
        return source->read(body->header.offset, std::as_writable_bytes(std::span{part}));
      })
      .map([&](std::size_t size) { return part.substr(0, size); });
}

void RecordService::run_maintenance(const std::stop_token& stop_token) {
  constexpr std::size_t kMaxJobResultCount = 64;
  lower_thread_priority();
  for (MonotonicTime repair_time; !stop_token.stop_requested();) {
    std::unique_lock lock{job_mutex_};
    job_condition_.wait_for(lock, stop_token, kMaintenanceInterval,
                            [this] { return pending_job_.has_value(); });
    if (const std::optional<ArchiveRequest> job = pending_job_) {
      lock.unlock();
      Result<> result = call_with_retries([&] { return run_archive_job(*job, stop_token); });
      lock.lock();
      if (job_results_.size() == kMaxJobResultCount) {
        job_results_.erase(job_results_.begin());
      }
      job_results_.insert_or_assign(*job, std::move(result));
      pending_job_.reset();
    }
    lock.unlock();
    store_->enforce_limit();
    // Release 0.4.0 does not read those files, and can return until the activation.
    if (runtime_.get_context().versions->get_active_version() >= RuleVersion::kRelease041) {
      store_->spill_files(std::bind_front(&RecordService::poll_long_task, this, stop_token));
    }
    if (read_clocks().monotonic >= repair_time) {
      store_->retry_unreadable_files();
      repair_from_peers(stop_token);
      repair_time = read_clocks().monotonic + kRepairInterval;
    }
    if (const std::unique_lock reader_lock{reader_mutex_, std::try_to_lock}) {
      reader_.expire_replays();
    }
  }
}

Result<> RecordService::run_archive_job(ArchiveRequest job, const std::stop_token& stop_token) {
  std::uint32_t current_day = 0;
  std::uint64_t min_index = job.min_index;
  runtime_.get_event_loop().execute_task([&] {
    current_day = node_.get_engine().get_market().get_day_number();
    min_index = std::max(min_index, replica_.get_applied_index());
  });
  const auto readable_index = wait_for_readable_index({.last_index = min_index});
  KESTREL_RETURN_IF_ERROR(readable_index);
  std::unique_lock lock{reader_mutex_};
  const auto end_index = reader_.find_day_end(job.day_number, *readable_index);
  KESTREL_RETURN_IF_ERROR(end_index);
  // The files can have later days too, such as all those before the engine was added.
  ArchiveCoverage file_coverage{job.day_number};
  while (file_coverage.day_number < current_day &&
         reader_.find_day_end(file_coverage.day_number, *readable_index) == *end_index) {
    ++file_coverage.day_number;
  }
  lock.unlock();
  KESTREL_RETURN_IF_ERROR(store_pending_manifest(std::nullopt, 0));
  const ByteBuffer genesis_image =
      std::make_unique<EngineReplay>(runtime_.get_context(), runtime_.get_context().genesis)
          ->save_checkpoint();
  KESTREL_RETURN_IF_ERROR(
      store_->archive_files(*end_index, *readable_index, genesis_image,
                            std::bind_front(&RecordService::poll_long_task, this, stop_token)));
  return store_pending_manifest(file_coverage, *end_index);
}

Result<> RecordService::store_pending_manifest(std::optional<ArchiveCoverage> file_coverage,
                                               std::uint64_t last_index) {
  if (pending_manifest_.empty()) {
    return {};  // An admin node of 0.4.0 sends none.
  }
  ArchiveCatalog& catalog = store_->get_catalog();
  ArchiveManifest manifest = ArchiveManifest::decode(pending_manifest_);
  // An unreadable manifest is replaced, and proves no coverage.
  const auto stored = catalog.find_archive(runtime_.get_context().genesis.generation);
  manifest.coverage =
      std::max(file_coverage ? std::max(manifest.coverage, *file_coverage) : ArchiveCoverage{},
               stored && stored->archive ? stored->archive->manifest.coverage : ArchiveCoverage{});
  manifest.last_index =
      std::max(last_index, stored && stored->archive ? stored->archive->manifest.last_index : 0);
  return catalog.store_manifest(catalog.get_directory(), manifest.encode());
}

bool RecordService::poll_long_task(const std::stop_token& stop_token) {
  store_->enforce_limit();
  return stop_token.stop_requested();
}

void RecordService::repair_from_peers(const std::stop_token& stop_token) {
  const NodeContext& context = runtime_.get_context();
  const auto files = store_->list_files(kNoLastIndex);
  if (!files || !context.metrics.is_healthy()) {
    return;
  }
  const bool has_gap = store_->has_capacity() && find_replayable_ranges(*files).size() > 1;
  // A complete record costs the event loop no task.
  if (!has_gap && copied_peers_.count() == kReplicaCount - 1) {
    return;
  }
  const Deployment& initial = runtime_.get_deployment();
  const Deployment deployment = load_deployment(initial.config_path).value_or(initial);
  const NodeId own_id = context.node_id;
  bool has_copied = false;
  for (std::uint8_t offset = 1; offset < kReplicaCount; ++offset) {
    const std::uint8_t replica_index = (own_id.replica_index + offset) % kReplicaCount;
    const NodeConfig* const node = deployment.find_node(get_replica(own_id, replica_index));
    const auto status = fetch_status();
    if (node == nullptr || !status) {
      continue;
    }
    HttpPeer peer{deployment, *node,
                  std::bind_front(&RecordService::poll_long_task, this, stop_token)};
    const Result<> archive_result = has_gap || !copied_peers_[replica_index]
                                        ? copy_archives(*store_, context.genesis, peer)
                                        : Result<>{};
    const Result<> record_result =
        repair_record(*store_, context.genesis, status->readable_index, peer);
    if (const Result<>& result = archive_result ? record_result : archive_result; !result) {
      spdlog::debug("the order record is not repaired yet: {}", result.error().message);
    }
    const bool is_filling = filling_gauge_.get_value() != 0;
    copied_peers_[replica_index] = archive_result && record_result;
    has_copied = has_copied || copied_peers_[replica_index] ||
                 (is_filling && record_result &&
                  has_archives_of_old_peer(*store_, context.genesis, peer, has_filling_flag_));
  }
  if (has_copied) {
    has_filling_flag_ = has_filling_flag_ && !clear_filling_flag(disk_);
    filling_gauge_.set(0);
  }
}

}  // namespace kestrel::record
