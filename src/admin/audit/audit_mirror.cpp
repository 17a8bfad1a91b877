#include "admin/audit/audit_mirror.h"

#include <spdlog/spdlog.h>

#include <future>
#include <nlohmann/json.hpp>

#include "admin/api/arguments.h"
#include "admin/audit/kill_row_export.h"
#include "admin/audit/old_kill_records.h"
#include "io/http_client.h"

namespace kestrel::admin {
namespace {

constexpr WorkerPool kPeerPool{4};
constexpr std::size_t kMaxLinesBytes = 2 * AuditStore::kChunkSize;
constexpr Duration kPollInterval = 2s;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kRepairInterval = 10s;
constexpr Duration kStallTimeout = 2s;
constexpr Duration kPeerTimeout = 1s;

std::string format_lines_target(const std::string& file_name, std::uint64_t offset) {
  return fmt::format("{}?file={}&offset={}", kLinesPath, file_name, offset);
}

std::uint64_t parse_offset(const HttpRequest& request) {
  return parse_unsigned(request.get_query_value("offset")).value_or(0);
}

Result<AuditStore::FileSizes> fetch_file_sizes(const Deployment& deployment,
                                               const NodeConfig& peer) {
  const auto body = send_node_request(deployment, peer, {"GET", kSizesPath}, kPeerTimeout);
  KESTREL_RETURN_IF_ERROR(body);
  const Json sizes = Json::parse(*body, nullptr, false);
  if (!sizes.is_object() || !std::ranges::all_of(sizes, &Json::is_number_unsigned)) {
    return make_error("{} sent invalid audit file sizes", format_node_name(peer.id));
  }
  return sizes.get<AuditStore::FileSizes>();
}

/// Calls `visit_lines` with the lines of `peer` that follow the result of `get_sizes`. It continues
/// after a file that fails, and returns the first failure.
Result<> fetch_lines(const Deployment& deployment, const NodeConfig& peer, const auto& get_sizes,
                     const auto& visit_lines) {
  const auto peer_sizes = fetch_file_sizes(deployment, peer);
  KESTREL_RETURN_IF_ERROR(peer_sizes);
  AuditStore::FileSizes sizes = get_sizes();  // Read last: the own file is never behind its copy.
  const auto fetch_file = [&](const std::string& file_name, std::uint64_t peer_size) -> Result<> {
    for (std::uint64_t offset = sizes[file_name]; offset < peer_size;) {
      const auto lines = send_node_request(
          deployment, peer, {"GET", format_lines_target(file_name, offset)}, kPeerTimeout);
      KESTREL_RETURN_IF_ERROR(lines);
      KESTREL_RETURN_IF_ERROR(visit_lines(file_name, offset, *lines));
      offset += lines->size();
    }
    return {};
  };
  Result<> result;
  for (const auto& [file_name, peer_size] : *peer_sizes) {
    if (auto file_result = fetch_file(file_name, peer_size); result) {
      result = std::move(file_result);
    }
  }
  return result;
}

Result<> repair_lines(const Deployment& deployment, std::span<const NodeConfig* const> peers,
                      AuditStore& store, const std::string& file_name, std::uint64_t offset) {
  for (const NodeConfig* peer : peers) {
    if (const auto lines = send_node_request(
            deployment, *peer, {"GET", format_lines_target(file_name, offset)}, kPeerTimeout)) {
      return store.repair_lines(file_name, offset, *lines);
    }
  }
  return make_error("no other admin node supplies the line at offset {}", offset);
}

}  // namespace

HttpResponse serve_audit_lines(const AuditStore& store, const HttpRequest& request) {
  auto lines = store.read_lines(request.get_query_value("file"), parse_offset(request));
  return lines ? HttpResponse{200, std::move(*lines), {{"Content-Type", "application/jsonl"}}}
               : make_error_response(404, lines.error().message);
}

Result<> copy_audit_files(const Deployment& deployment, const NodeConfig& peer, AuditStore& store) {
  return fetch_lines(
      deployment, peer, [&] { return store.get_file_sizes(); },
      std::bind_front(&AuditStore::copy_lines, &store));
}

Result<> verify_audit_files(const Deployment& deployment, const NodeConfig& peer) {
  return fetch_lines(
      deployment, peer, [] { return AuditStore::FileSizes{}; },
      [](const auto&...) { return Result<>{}; });
}

AuditRepairCounts repair_audit_files(const Deployment& deployment,
                                     std::span<const NodeConfig* const> peers, AuditStore& store,
                                     const std::stop_token& stop_token) {
  AuditRepairCounts counts;
  for (const auto& [file_name, size] : store.get_file_sizes()) {
    for (std::uint64_t offset = 0; offset < size && !stop_token.stop_requested();) {
      auto lines = store.read_lines(file_name, offset);
      if (!lines) {
        spdlog::warn("repairing the audit record: {}", lines.error().message);
        lines = repair_lines(deployment, peers, store, file_name, offset)
                    .and_then([&, name = file_name] { return store.read_lines(name, offset); });
        ++(lines ? counts.repaired_count : counts.failed_count);
      }
      if (!lines) {
        spdlog::error("cannot repair {}: {}", file_name, lines.error().message);
        break;
      }
      offset += lines->size();
    }
  }
  return counts;
}

AuditMirror::~AuditMirror() {
  threads_.clear();
  if (const auto result = store_.sync_before_exit(); !result) {
    spdlog::error("cannot write the last audit records: {}", result.error().message);
  } else if (spooled_size_) {
    remove_spool(cluster_.get_initial_deployment(), node_id_);
  }
}

void AuditMirror::add_routes(HttpRouter& router) {
  const auto get_sizes = [this](const ReceivedRequest&) {
    return make_json_response(200, store_.get_file_sizes());
  };
  const auto read_lines = [this](const ReceivedRequest& request) {
    HttpResponse response = serve_audit_lines(store_, request);
    needs_repair_ = needs_repair_ || response.status != 200;
    return response;
  };
  const auto copy_lines = [this](const ReceivedRequest& request) {
    const auto result =
        store_.copy_lines(request.get_query_value("file"), parse_offset(request), request.body);
    return result ? HttpResponse{} : make_error_response(503, result.error().message);
  };
  router.add_route("GET", kSizesPath, {.handler = get_sizes});
  router.add_route("GET", kLinesPath, {.handler = read_lines, .pool = &kPeerPool});
  router.add_route("POST", kLinesPath,
                   {.handler = copy_lines, .pool = &kPeerPool, .max_body_bytes = kMaxLinesBytes});
}

void AuditMirror::start_threads() {
  recover_spooled_records();
  threads_.emplace_back([this](const std::stop_token& stop_token) {
    keep_copy_current(local_, [this] { return store_.sync_own_file(); }, stop_token);
  });
  threads_.emplace_back([this](const std::stop_token& stop_token) {
    keep_copy_current(peer_, [this] { return copy_to_peers(); }, stop_token);
  });
  threads_.emplace_back([this](const std::stop_token& stop_token) { poll_peers(stop_token); });
}

std::uint64_t AuditMirror::append_record(std::uint64_t number, Json record) {
  const std::lock_guard lock{mutex_};
  appended_size_ = store_.append_record(number, std::move(record), has_line_offsets());
  condition_.notify_all();
  return appended_size_;
}

void AuditMirror::release_row_when_synced(AuditRowKey key, std::uint64_t size) {
  {
    const std::lock_guard lock{mutex_};
    unreleased_sizes_.emplace(key, size);
    if (size > std::max(local_.synced_size, peer_.synced_size)) {
      return;
    }
  }
  release_synced_rows();
}

std::optional<Result<>> AuditMirror::check_local_copy(std::uint64_t size, bool has_timed_out) {
  const std::lock_guard lock{mutex_};
  if (local_.attempted_size < size && !has_timed_out) {
    return std::nullopt;
  }
  return local_.check_has_synced(size, "this node's disk");
}

std::optional<AuditMirror::Copies> AuditMirror::check_copies(std::uint64_t size,
                                                             bool has_timed_out) {
  const std::lock_guard lock{mutex_};
  if (std::min(local_.attempted_size, peer_.attempted_size) < size && !has_timed_out) {
    return std::nullopt;
  }
  Copies copies;
  for (const Result<>& result : {local_.check_has_synced(size, "this node's disk"),
                                 peer_.check_has_synced(size, "the peer")}) {
    if (result) {
      ++copies.count;
    } else {
      copies.error_message += (copies.error_message.empty() ? "" : "; ") + result.error().message;
    }
  }
  return copies;
}

Result<> AuditMirror::check_local_disk() {
  const std::lock_guard lock{mutex_};
  return assess_local_disk();
}

std::vector<std::string> AuditMirror::copy_from_peers() {
  const auto deployment = cluster_.load_current_deployment();
  std::vector<std::string> failed_names;
  for (const NodeConfig* peer : list_peers(*deployment)) {
    if (!copy_audit_files(*deployment, *peer, store_)) {
      failed_names.push_back(format_node_name(peer->id));
    }
  }
  return failed_names;
}

void AuditMirror::copy_from_sequencers() {
  const auto deployment = cluster_.load_current_deployment();
  std::vector<std::jthread> threads;
  for (const NodeConfig& node : deployment->nodes) {
    if (node.id.role == Role::kSequencer) {
      threads.emplace_back([&] { import_kill_records(fetch_kill_records(*deployment, node)); });
      threads.emplace_back([&] { std::ignore = copy_audit_files(*deployment, node, store_); });
    }
  }
}

void AuditMirror::repair_files(const std::stop_token& stop_token) {
  needs_repair_ = false;
  const auto deployment = cluster_.load_current_deployment();
  if (repair_audit_files(*deployment, list_peers(*deployment), store_, stop_token).failed_count >
      0) {
    needs_repair_ = true;
  }
}

Result<> AuditMirror::Destination::check_has_synced(std::uint64_t size, const char* name) const {
  if (synced_size >= size) {
    return {};
  }
  return error ? tl::unexpected{*error} : make_error("{} has not synced the record in time", name);
}

void AuditMirror::keep_copy_current(Destination& destination,
                                    const std::function<Result<>()>& write_copy,
                                    const std::stop_token& stop_token) {
  const auto has_new_records = [&] { return appended_size_ > destination.attempted_size; };
  std::unique_lock lock{mutex_};
  while (!stop_token.stop_requested()) {
    if (destination.error) {
      condition_.wait_for(lock, stop_token, kRetryInterval, has_new_records);
    } else if (!condition_.wait(lock, stop_token, has_new_records)) {
      return;
    }
    const std::uint64_t size = appended_size_;
    destination.start_time = read_clocks().monotonic;
    lock.unlock();
    const Result<> result = write_copy();
    lock.lock();
    destination = {.synced_size = result ? size : destination.synced_size,
                   .attempted_size = size,
                   .error = result ? std::nullopt : std::optional{result.error()}};
    if (spooled_size_ && local_.synced_size >= *spooled_size_) {
      remove_spool(cluster_.get_initial_deployment(), node_id_);
      spooled_size_.reset();
    }
    std::ignore = assess_local_disk();
    condition_.notify_all();
    if (result) {
      lock.unlock();
      release_synced_rows();
      lock.lock();
    }
  }
}

// If a disk has such a record after all, the two are listed once, as one attempt.
void AuditMirror::recover_spooled_records() {
  const auto records = read_spool(cluster_.get_initial_deployment(), node_id_);
  if (!records) {
    return spdlog::error("cannot recover audit records: {}", records.error().message);
  }
  for (const Json& record : *records) {
    spooled_size_ = append_record(store_.allocate_number(), record);
  }
}

void AuditMirror::import_kill_records(std::vector<Json> records) {
  for (Json& record : records) {
    const AuditRowKey key = get_row_key(record);
    const std::lock_guard lock{mutex_};
    // A row that awaits its release already has a record in this process's file.
    if (!unreleased_sizes_.contains(key)) {
      const auto [entry, is_new] = imported_sizes_.try_emplace(key);
      if (is_new) {
        appended_size_ =
            store_.append_record(store_.allocate_number(), std::move(record), has_line_offsets());
        entry->second = appended_size_;
        condition_.notify_all();
      }
      unreleased_sizes_.insert(*entry);
    }
  }
  release_synced_rows();
}

void AuditMirror::release_synced_rows() {
  std::vector<AuditRowKey> keys;
  {
    const std::lock_guard lock{mutex_};
    std::erase_if(unreleased_sizes_, [&](const auto& entry) {
      const bool is_synced = entry.second <= std::max(local_.synced_size, peer_.synced_size);
      if (is_synced) {
        keys.push_back(entry.first);
      }
      return is_synced;
    });
  }
  if (!keys.empty()) {
    cluster_.release_audit_rows(keys);
  }
}

void AuditMirror::poll_peers(const std::stop_token& stop_token) {
  std::ignore = store_.reserve_space();  // A failing disk shows at the first record.
  MonotonicTime repair_time;
  while (!stop_token.stop_requested()) {
    copy_from_peers();
    copy_from_sequencers();
    if (needs_repair_ && read_clocks().monotonic >= repair_time) {
      repair_files(stop_token);
      repair_time = read_clocks().monotonic + kRepairInterval;
    }
    std::unique_lock lock{mutex_};
    condition_.wait_for(lock, stop_token, kPollInterval, [] { return false; });
    std::ignore = assess_local_disk();
  }
}

Result<> AuditMirror::assess_local_disk() {
  Result<> result;
  if (local_.error) {
    result = tl::unexpected{*local_.error};
  } else if (local_.start_time && read_clocks().monotonic - *local_.start_time > kStallTimeout) {
    result = make_error("this node's disk has stalled for over {} s", kStallTimeout / 1s);
  }
  if (!result && failure_gauge_.get_value() == 0) {
    spdlog::error("refusing all actions but kills and controls: {}", result.error().message);
  }
  failure_gauge_.set(result ? 0 : 1);
  return result;
}

// Every peer gets each record before the caller's answer, so that it orders its next one after it.
Result<> AuditMirror::copy_to_peers() {
  const auto deployment = cluster_.load_current_deployment();
  std::vector<std::future<Result<>>> copies;
  for (const NodeConfig* peer : list_peers(*deployment)) {
    copies.push_back(
        std::async(std::launch::async, [&, peer] { return copy_to_peer(*deployment, *peer); }));
  }
  Result<> result = make_error("the cluster has no other admin node");
  for (std::future<Result<>>& copy : copies) {
    const Result<> peer_result = copy.get();
    result = result ? result : peer_result;
  }
  return result;
}

// The peer ignores lines whose offset a concurrent copy has passed, so only its size confirms them.
Result<> AuditMirror::copy_to_peer(const Deployment& deployment, const NodeConfig& peer) {
  const std::string& file_name = store_.get_own_file_name();
  const std::uint64_t size = store_.get_file_sizes()[file_name];
  while (true) {
    auto peer_sizes = fetch_file_sizes(deployment, peer);
    KESTREL_RETURN_IF_ERROR(peer_sizes);
    const std::uint64_t offset = (*peer_sizes)[file_name];
    if (offset >= size) {
      return {};
    }
    const auto lines = store_.read_lines(file_name, offset);
    KESTREL_RETURN_IF_ERROR(lines);
    const std::string target = format_lines_target(file_name, offset);
    KESTREL_RETURN_IF_ERROR(send_node_request(
        deployment, peer, {"POST", target, *lines, "application/jsonl"}, kPeerTimeout));
  }
}

std::vector<const NodeConfig*> AuditMirror::list_peers(const Deployment& deployment) const {
  std::vector<const NodeConfig*> peers;
  for (const NodeConfig& node : deployment.nodes) {
    if (node.id.role == Role::kAdmin && node.id != node_id_) {
      peers.push_back(&node);
    }
  }
  return peers;
}

}  // namespace kestrel::admin
