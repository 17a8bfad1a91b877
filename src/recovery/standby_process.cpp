#include "recovery/standby_process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <csignal>
#include <future>
#include <map>
#include <ranges>
#include <thread>

#include "admin/audit/audit_mirror.h"
#include "config/deployment_file.h"
#include "config/genesis_file.h"
#include "config/password_key_record.h"
#include "config/secrets.h"
#include "config/whole_file.h"
#include "core/sleep.h"
#include "io/node_health.h"
#include "io/node_routes.h"
#include "recovery/backup_manifest.h"
#include "recovery/generation_record.h"
#include "recovery/new_generation.h"
#include "recovery/promotion_record.h"
#include "recovery/restore.h"
#include "recovery/standby_scrub.h"
#include "recovery/synced_position.h"
#include "standby/copy_source.h"
#include "standby/follower.h"
#include "standby/source_tracker.h"
#include "storage/posix_disk.h"
#include "storage/posix_open_file.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;
using namespace standby;

constexpr const char* kCopyPath = "/internal/v1/standby-copy";
constexpr WorkerPool kCopyPool{1};  // CopySource is for one thread.
constexpr std::uint64_t kMaxReplySize = 8 << 20;
constexpr std::size_t kMinPrefetchSize = 64 << 10;  // A smaller reply is applied within 2 ms.
constexpr Duration kRequestTimeout = 1s;
/// A replica reads a whole checkpoint before it answers, so the timeout grows after each failure.
constexpr int kMaxTimeoutFactor = 16;
constexpr Duration kMinRequestInterval = 10ms;  // A replica writes its log this often.
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kReopenInterval = 1s;
constexpr Duration kAuditInterval = 250ms;

std::uint64_t count_entries(Bytes entries) {
  std::uint64_t count = 0;
  while (consume_entry(entries)) {
    ++count;
  }
  return count;
}

Result<std::unique_ptr<Disk>> open_copy_disk(const Deployment& deployment) {
  const fs::path directory = deployment.get_directory() / kBackupSequencerName;
  return open_posix_disk(directory, directory / "marker");
}

/// Connects a Follower to the network, the clock and the operator.
class StandbyProcess {
 public:
  StandbyProcess(const Deployment& deployment, const Genesis& genesis, std::unique_ptr<Disk> disk,
                 std::optional<SyncedPosition> recorded_position, admin::AuditStore& audit_store,
                 AuditSizes recorded_audit_sizes, std::string config_fingerprint)
      : deployment_{deployment},
        genesis_{genesis},
        audit_store_{audit_store},
        disk_{std::move(disk)},
        recorded_position_{recorded_position},
        recorded_audit_sizes_{std::move(recorded_audit_sizes)} {
    progress_.config_fingerprint = std::move(config_fingerprint);
  }

  void add_routes(HttpRouter& router) {
    add_status_routes(router, {"standby", "standby"}, metrics_, deployment_.get_directory());
    const auto serve_progress = [this](const ReceivedRequest& request) {
      if (!request.get_query_value(kAwaitedParameter).empty()) {
        const std::scoped_lock lock{mutex_};
        ++audit_request_count_;
        audit_condition_.notify_all();
      }
      return HttpResponse{.body = format_standby_progress(get_progress())};
    };
    router.add_route("GET", kStandbyProgressPath,
                     {.handler = serve_progress, .is_persistent = true});
    router.tokens = list_node_tokens(deployment_);
  }

  void follow_log(const std::stop_token& stop_token) {
    for (Duration delay{}; sleep_unless_stopped(stop_token, delay);) {
      // A promotion writes its record before it releases the lock.
      const bool is_promoting = !lock_path(deployment_.get_directory(), O_RDONLY | O_DIRECTORY);
      const auto promotion = read_promotion(deployment_.get_directory() / kPromotionName);
      const MonotonicTime start_time = read_clocks().monotonic;
      Result<> result = promotion.map([](const auto&) {});
      if (is_promoting || (promotion && *promotion)) {
        close_follower();
        disk_.reset();
        result = is_promoting ? make_error("a promotion has locked the directory") : result;
      } else if (promotion) {
        result = copy_next_part();
        if (auto disk_result = record_synced_position().and_then([&] { return update_scrub(); });
            !disk_result) {
          close_follower();  // Its sequence must not be reported.
          result = std::move(disk_result);
        }
      }
      delay = result ? start_time + kMinRequestInterval - read_clocks().monotonic : kRetryInterval;
      delay = follower_ ? delay : kReopenInterval;
      publish_progress(result, promotion.value_or(std::nullopt));
    }
  }

  /// Each admin node has a thread, so that an unreachable one delays no other's actions.
  void follow_audit_record(const NodeConfig& node, const std::stop_token& stop_token) {
    std::unique_lock lock{mutex_};
    while (!stop_token.stop_requested() && !progress_.promotion) {
      const std::uint64_t request_count = audit_request_count_;
      lock.unlock();
      const MonotonicTime start_time = read_clocks().monotonic;
      Result<> copy_result = admin::copy_audit_files(deployment_, node, audit_store_);
      const Result<> result = record_audit_sizes().and_then([&] { return copy_result; });
      sleep_unless_stopped(stop_token, result ? kMinRequestInterval : kRetryInterval);
      lock.lock();
      is_audit_copied_[node.id] = result.has_value();
      if (result) {
        audit_time_ = std::max(audit_time_, start_time);
        audit_error_.reset();
      } else if (std::ranges::none_of(is_audit_copied_ | std::views::values, std::identity{})) {
        audit_error_ = result.error();
      }
      audit_failure_gauge_.set(audit_error_ ? 1 : 0);
      audit_condition_.wait_for(lock, stop_token, kAuditInterval,
                                [&] { return audit_request_count_ != request_count; });
    }
  }

  [[nodiscard]] StandbyProgress get_progress() {
    const std::scoped_lock lock{mutex_};
    StandbyProgress progress = progress_;
    progress.state = metrics_.get_state();
    if (current_time_) {
      // No action is confirmed without its audit record.
      progress.lag = read_clocks().monotonic -
                     (audit_error_ ? std::min(*current_time_, audit_time_) : *current_time_);
    }
    if (audit_error_ && progress.error_message.empty()) {
      progress.error_message = "cannot copy the audit record: " + audit_error_->message;
    }
    return progress;
  }

  /// Another thread than the follower's calls it, so that a stalled disk or link shows.
  void update_health() {
    const StandbyProgress progress = get_progress();
    lag_gauge_.set(progress.lag.value_or(read_clocks().monotonic - start_time_) / 1us);
    if (progress.promotion) {
      metrics_.set_state("promoted", false);
    } else if (progress.check_lag(deployment_.standby.timeout)) {
      metrics_.set_state("following", true);
    } else {
      metrics_.set_state(progress.error_message.empty() ? "behind" : "failing", false);
    }
  }

 private:
  /// One request to a replica.
  struct Transfer {
    NodeId node_id;
    CopyRequest request;
    MonotonicTime send_time;
    std::future<Result<std::string>> body;  // Its destructor waits for a request that has started.
  };

  Result<> copy_next_part() {
    if (!disk_) {
      auto disk = open_copy_disk(deployment_);
      KESTREL_RETURN_IF_ERROR(disk);
      disk_ = std::move(*disk);
    }
    if (!follower_) {
      // An error that repeats may be a bad sector, whose data the cluster can replace.
      constexpr int kMaxStrictOpenCount = 2;
      const bool skips_bad_sectors =
          failed_open_count_ >= kMaxStrictOpenCount && has_healthy_replica();
      auto follower = Follower::open(*disk_, deployment_.cluster, genesis_, skips_bad_sectors);
      failed_open_count_ = follower ? 0 : std::min(failed_open_count_ + 1, kMaxStrictOpenCount);
      KESTREL_RETURN_IF_ERROR(follower);
      follower_ = std::move(*follower);
    }
    const NodeConfig& node =
        *deployment_.find_node(make_sequencer_node(tracker_.get_replica_index()));
    const auto result = copy_from_replica(node);
    if (!result) {
      tracker_.on_failure();
      return make_error("{}: {}", format_node_name(node.id), result.error().message);
    }
    return {};
  }

  /// A request without a genesis id gets only a header.
  bool has_healthy_replica() {
    prefetch_.reset();
    return std::ranges::any_of(std::views::iota(0, int{kReplicaCount}), [this](int index) {
      const std::string body =
          send_copy_request(*deployment_.find_node(make_sequencer_node(index)), {}).value_or("");
      Bytes bytes = std::as_bytes(std::span{body});
      const auto header = consume_value<ReplyHeader>(bytes);
      return header && header->status.is_healthy && header->generation == genesis_.generation;
    });
  }

  void close_follower() {
    scrub_.stop_thread();
    follower_.reset();
  }

  Result<> update_scrub() {
    if (!follower_ || !follower_->is_following_log()) {
      scrub_.stop_thread();
      return {};
    }
    const StandbyScrub::Damage damage = scrub_.take_damage();
    if (damage != StandbyScrub::Damage::kNone) {
      scrub_.stop_thread();
      KESTREL_RETURN_IF_ERROR(follower_->replace_log());
    }
    if (damage == StandbyScrub::Damage::kOpenJournalFile) {
      close_follower();
    } else {
      scrub_.follow_progress(*disk_, *follower_);
    }
    return {};
  }

  /// Reports the audit files' sizes once they are recorded.
  Result<> record_audit_sizes() {
    const std::scoped_lock record_lock{audit_record_mutex_};
    const AuditSizes sizes = audit_store_.get_file_sizes();
    AuditSizes highest_sizes = recorded_audit_sizes_;
    for (const auto& [name, size] : sizes) {
      highest_sizes[name] = std::max(highest_sizes[name], size);
    }
    if (highest_sizes != recorded_audit_sizes_) {
      KESTREL_RETURN_IF_ERROR(write_synced_audit_sizes(deployment_.get_directory(), highest_sizes));
      recorded_audit_sizes_ = std::move(highest_sizes);
    }
    const std::scoped_lock lock{mutex_};
    progress_.audit_file_sizes = sizes;
    return {};
  }

  Result<> record_synced_position() {
    if (!follower_) {
      return {};
    }
    const SyncedPosition position{follower_->get_synced_index(), follower_->get_synced_sequence()};
    if (recorded_position_ ? position.sequence <= recorded_position_->sequence
                           : !tracker_.get_current_time()) {
      return {};
    }
    return write_synced_position(deployment_.get_directory(), position).map([&] {
      recorded_position_ = position;
    });
  }

  Result<> copy_from_replica(const NodeConfig& node) {
    const CopyRequest request = follower_->make_request(kMaxReplySize);
    if (!prefetch_ || prefetch_->node_id != node.id || prefetch_->request != request) {
      prefetch_.reset();
      prefetch_ = start_transfer(node, request, std::launch::deferred);
    }
    const MonotonicTime send_time = prefetch_->send_time;
    const auto body = std::exchange(prefetch_, std::nullopt)->body.get();
    KESTREL_RETURN_IF_ERROR(body);
    Bytes payload = std::as_bytes(std::span{*body});
    const auto header = consume_value<ReplyHeader>(payload);
    if (!header) {
      return make_error("the reply has only {} bytes", body->size());
    }
    // A promotion must start a generation above every one that the cluster has run.
    if (header->generation >= next_recorded_generation_) {
      KESTREL_RETURN_IF_ERROR(record_generation(deployment_, header->generation));
      KESTREL_RETURN_IF_ERROR(record_password_key(deployment_));  // A replica accepts the secrets.
      next_recorded_generation_ = header->generation + 1;
    }
    if (header->kind == ReplyKind::kOtherGenesis) {
      return make_error(
          "it runs generation {} with another genesis; start a standby in a new directory, with "
          "the cluster's current files",
          header->generation);
    }
    // At 3M orders/s, a transfer and its application each take half of the time.
    if (header->kind == ReplyKind::kEntries && payload.size() >= kMinPrefetchSize) {
      CopyRequest next_request = request;
      next_request.next_index += count_entries(payload);
      prefetch_ = start_transfer(node, next_request, std::launch::async);
    }
    const MonotonicTime apply_time = read_clocks().monotonic;
    if (auto result = follower_->apply_reply(*header, payload); !result) {
      close_follower();
      return result;
    }
    apply_microseconds_.add((read_clocks().monotonic - apply_time) / 1us);
    received_bytes_.add(payload.size());
    checkpoint_count_.add(header->kind == ReplyKind::kCheckpoint ? 1 : 0);
    tracker_.on_reply(send_time, *header, payload.size(), follower_->get_synced_sequence());
    return {};
  }

  Transfer start_transfer(const NodeConfig& node, const CopyRequest& request, std::launch policy) {
    return {node.id, request, read_clocks().monotonic,
            std::async(policy, &StandbyProcess::send_copy_request, this, std::cref(node), request)};
  }

  Result<std::string> send_copy_request(const NodeConfig& node, const CopyRequest& request) {
    Link& link = links_.at(node.id.replica_index);
    if (!link.client) {
      link.client.emplace(format_node_url(deployment_, node), list_node_tokens(deployment_).front(),
                          link.timeout_factor * kRequestTimeout);
    }
    auto body = link.client->send_request(make_http_request(request));
    if (const int factor = body ? 1 : std::min(2 * link.timeout_factor, kMaxTimeoutFactor);
        std::exchange(link.timeout_factor, factor) != factor) {
      link.client.reset();
    }
    return body;
  }

  void publish_progress(const Result<>& result, std::optional<Promotion> promotion) {
    const std::scoped_lock lock{mutex_};
    if (!result && progress_.error_message.empty()) {
      spdlog::warn("cannot follow: {}", result.error().message);
    }
    failure_count_.add(result ? 0 : 1);
    progress_.error_message = result ? "" : result.error().message;
    progress_.promotion = promotion;
    if (follower_) {
      progress_.synced_sequence = follower_->get_synced_sequence();
      sequence_gauge_.set(to_underlying(progress_.synced_sequence));
      current_time_ = tracker_.get_current_time();
    }
  }

  struct Link {
    std::optional<PersistentClient> client;
    int timeout_factor = 1;
  };

  const Deployment& deployment_;
  const Genesis& genesis_;
  admin::AuditStore& audit_store_;
  const MonotonicTime start_time_ = read_clocks().monotonic;
  // Of the thread in follow_log.
  std::unique_ptr<Disk> disk_;
  std::optional<SyncedPosition> recorded_position_;
  std::unique_ptr<Follower> follower_;
  SourceTracker tracker_;
  std::array<Link, kReplicaCount> links_;  // Of the only Transfer in progress.
  std::optional<Transfer> prefetch_;       // The expected next request.
  unsigned next_recorded_generation_ = 0;
  int failed_open_count_ = 0;  // Consecutive ones.

  std::mutex audit_record_mutex_;  // Guards the next member and its file.
  AuditSizes recorded_audit_sizes_;

  std::mutex mutex_;  // Guards the next seven members.
  StandbyProgress progress_{.genesis_id = genesis_.id, .files = summarize_files(deployment_)};
  std::optional<MonotonicTime> current_time_;
  std::condition_variable_any audit_condition_;
  std::uint64_t audit_request_count_ = 0;
  std::map<NodeId, bool> is_audit_copied_;  // By the newest attempt at each admin node.
  MonotonicTime audit_time_ = start_time_;  // At which the newest successful one began.
  std::optional<Error> audit_error_;        // While all of them have failed.

  Metrics metrics_;
  Metric& sequence_gauge_ =
      metrics_.add_gauge("standby_synced_sequence", "A promotion would keep the stream through it");
  Metric& lag_gauge_ = metrics_.add_gauge(
      "standby_lag_microseconds", "Age of the newest state of the cluster that the standby has");
  Metric& audit_failure_gauge_ =
      metrics_.add_gauge("standby_audit_failing", "1 while no admin node's record can be copied");
  Metric& received_bytes_ =
      metrics_.add_counter("standby_received_bytes_total", "Entries, events and checkpoints");
  Metric& apply_microseconds_ = metrics_.add_counter(
      "standby_apply_microseconds_total", "Time spent in applying and syncing what was received");
  Metric& checkpoint_count_ = metrics_.add_counter(
      "standby_received_checkpoints_total", "Times the source had trimmed the next log entry");
  Metric& failure_count_ =
      metrics_.add_counter("standby_failures_total", "Failed requests and disk operations");
  StandbyScrub scrub_{deployment_, genesis_, audit_store_,
                      metrics_};  // Of the thread in follow_log.
};

}  // namespace

Result<> add_standby_route(NodeRuntime& runtime) {
  auto disk = open_posix_disk_reader(runtime.get_node_config().data_directory);
  KESTREL_RETURN_IF_ERROR(disk);
  const NodeContext& context = runtime.get_context();
  const auto source = std::make_shared<CopySource>(**disk, context.genesis);
  const auto serve_request = [&context, source, disk = std::shared_ptr{std::move(*disk)}](
                                 const ReceivedRequest& request) {
    if (request.body.size() != sizeof(CopyRequest)) {
      return make_error_response(400, fmt::format("expected {} bytes", sizeof(CopyRequest)));
    }
    const auto reply =
        source->serve_request(load_value<CopyRequest>(std::as_bytes(std::span{request.body})),
                              {Sequence{context.metrics.get_value("stream_last_sequence")},
                               assess_health(context.metrics, read_clocks().monotonic).is_healthy});
    return reply
               ? HttpResponse{.body = {reinterpret_cast<const char*>(reply->data()), reply->size()}}
               : make_error_response(503, reply.error().message);
  };
  runtime.get_http_router().add_route("POST", kCopyPath,
                                      {.handler = serve_request,
                                       .pool = &kCopyPool,
                                       .max_body_bytes = sizeof(CopyRequest),
                                       .is_persistent = true});
  return {};
}

HttpRequest make_http_request(const CopyRequest& request) {
  return {"POST", kCopyPath, std::string{reinterpret_cast<const char*>(&request), sizeof(request)},
          "application/octet-stream"};
}

Result<Deployment> load_standby_deployment(const fs::path& directory) {
  auto deployment = load_layout(directory);
  KESTREL_RETURN_IF_ERROR(deployment);
  if (!deployment->standby.is_configured()) {
    return make_error("{} has no standby.address", deployment->config_path.string());
  }
  deployment->genesis_path = deployment->get_directory() / kGenesisName;
  deployment->secrets_path = deployment->get_directory() / kSecretsName;
  KESTREL_RETURN_IF_ERROR(read_secrets(*deployment));
  return deployment;
}

Result<> run_standby(const fs::path& directory) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::sigaddset(&signals, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const auto deployment = load_standby_deployment(directory);
  KESTREL_RETURN_IF_ERROR(deployment);
  const auto genesis = load_genesis(*deployment);
  KESTREL_RETURN_IF_ERROR(genesis);
  if (fs::exists(deployment->get_directory() / kManifestName)) {
    return make_error("{} is a backup; give the standby a directory of its own",
                      directory.string());
  }
  const JsonLogging logging{"standby"};
  auto disk = open_copy_disk(*deployment);
  KESTREL_RETURN_IF_ERROR(disk);
  KESTREL_RETURN_IF_ERROR(
      replace_whole_file(deployment->get_directory() / kStandbyMarkName, "", kPublicFileMode));
  const auto audit = admin::AuditStore::open(deployment->get_directory() / kBackupAuditName, "");
  KESTREL_RETURN_IF_ERROR(audit);
  const auto recorded_position = read_synced_position(deployment->get_directory());
  KESTREL_RETURN_IF_ERROR(recorded_position);
  const auto audit_sizes = read_synced_audit_sizes(deployment->get_directory());
  KESTREL_RETURN_IF_ERROR(audit_sizes);
  const auto config_fingerprint = compute_config_fingerprint(*deployment);
  KESTREL_RETURN_IF_ERROR(config_fingerprint);

  StandbyProcess process{*deployment, *genesis,     std::move(*disk),   *recorded_position,
                         **audit,     *audit_sizes, *config_fingerprint};
  HttpServer server;
  process.add_routes(server.get_router());
  KESTREL_RETURN_IF_ERROR(server.start(deployment->standby.address, deployment->standby.port));
  spdlog::info("started on {}:{}", deployment->standby.address, deployment->standby.port);
  const std::jthread log_thread{std::bind_front(&StandbyProcess::follow_log, &process)};
  std::vector<std::jthread> audit_threads;
  for (const NodeConfig& node : deployment->nodes) {
    if (node.id.role == Role::kAdmin) {
      audit_threads.emplace_back(
          std::bind_front(&StandbyProcess::follow_audit_record, &process, std::cref(node)));
    }
  }
  constexpr timespec kHealthInterval{.tv_nsec = Duration{20ms} / 1ns};
  while (::sigtimedwait(&signals, nullptr, &kHealthInterval) < 0) {
    process.update_health();
  }
  spdlog::info("stopping");
  return {};
}

}  // namespace kestrel
