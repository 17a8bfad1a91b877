#include <pthread.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <random>
#include <thread>

#include "checker/engine_log_route.h"
#include "checker/log_reader.h"

namespace kestrel::history {
namespace {

constexpr Duration kOpenTimeout = 10s;
constexpr Duration kFetchTimeout = 2s;
constexpr Duration kFetchInterval = 20ms;
constexpr Duration kIdleTimeout = 500ms;  // A replica that is cut off looks like an idle engine.
constexpr Duration kReturnInterval = 5s;  // Between attempts to return to kPreferredReplicaIndex.
/// Normally it neither leads nor responds, so it has the most bandwidth to spare.
constexpr std::uint8_t kPreferredReplicaIndex = kReplicaCount - 1;
constexpr std::size_t kMaxBufferedBytes = 1 << 30;

std::uint64_t draw_client_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>{}(device);
}

/// Fetches on a thread of its own, also while the checker lags, because the other replicas
/// trim their logs within seconds.
class NetworkEngineLogReader final : public LogReader {
 public:
  NetworkEngineLogReader(Deployment deployment, EngineId engine_id, AccountFilter accounts)
      : deployment_{std::move(deployment)},
        engine_id_{engine_id},
        query_{.accounts = accounts, .client_id = draw_client_id()} {}

  Result<> start_at_end() {
    std::uint64_t end_index = 0;
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      statuses_[index] = fetch_page(index, kOpenTimeout).map([&](const EngineLogPage& page) {
        end_index = std::max(end_index, page.next_index);
      });
    }
    KESTREL_RETURN_IF_ERROR(check_replicas(statuses_));
    query_.first_index = end_index;
    fed_index_ = end_index - 1;
    thread_ = std::jthread{std::bind_front(&NetworkEngineLogReader::run_thread, this)};
    return {};
  }

  LogSource get_source() const override { return LogSource::kEngineLogs; }
  std::uint64_t get_position(const LogRouter& /*router*/) const override { return fed_index_; }

  bool poll_log(LogRouter& router, MonotonicTime /*now*/) override {
    std::unique_lock lock{mutex_};
    if (pages_.empty()) {
      return false;
    }
    const EngineLogPage page = std::move(pages_.front());
    pages_.pop_front();
    buffered_size_ -= page.body.size();
    lock.unlock();
    page.feed_messages(engine_id_, router);
    fed_index_ = page.next_index - 1;
    return true;
  }

  bool is_fetching() const override { return has_backlog_; }

  Result<> check_health(MonotonicTime /*now*/) const override {
    const std::scoped_lock lock{mutex_};
    return check_replicas(statuses_);
  }

 private:
  Result<EngineLogPage> fetch_page(std::uint8_t replica_index, Duration timeout) const {
    const NodeId node_id = get_replica(make_engine_node(engine_id_), replica_index);
    return fetch_engine_log_page(deployment_, *deployment_.find_node(node_id), query_, timeout);
  }

  /// Returns false if the replica has failed or has no new entry.
  bool buffer_next_page(std::uint8_t replica_index) {
    auto page = fetch_page(replica_index, kFetchTimeout);
    const std::scoped_lock lock{mutex_};
    statuses_[replica_index] = page ? Result<>{} : tl::unexpected{page.error()};
    has_backlog_ = page && page->is_full;
    if (!page || page->next_index == query_.first_index) {
      return false;
    }
    statuses_ = {};
    query_.first_index = page->next_index;
    buffered_size_ += page->body.size();
    pages_.push_back(std::move(*page));
    return true;
  }

  void run_thread(const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "log-fetch");
    std::uint8_t replica_index = kPreferredReplicaIndex;
    MonotonicTime change_time = read_clocks().monotonic;
    MonotonicTime progress_time = change_time;
    while (!stop_token.stop_requested()) {
      const bool is_paused = buffered_size_ > kMaxBufferedBytes;
      const bool has_progress = is_paused || buffer_next_page(replica_index);
      const MonotonicTime now = read_clocks().monotonic;
      progress_time = has_progress ? now : progress_time;
      if (!statuses_[replica_index] || now - progress_time > kIdleTimeout) {
        replica_index = (replica_index + kReplicaCount - 1) % kReplicaCount;
        change_time = progress_time = now;
      } else if (replica_index != kPreferredReplicaIndex && !has_backlog_ &&
                 now - change_time > kReturnInterval) {
        replica_index = kPreferredReplicaIndex;
      }
      if (is_paused || !has_backlog_) {
        std::this_thread::sleep_for(kFetchInterval);
      }
    }
  }

  Deployment deployment_;
  EngineId engine_id_;
  EngineLogQuery query_;
  std::uint64_t fed_index_ = 0;
  std::atomic<bool> has_backlog_ = false;
  std::atomic<std::size_t> buffered_size_ = 0;
  mutable std::mutex mutex_;  // Guards `pages_`, and `statuses_`, which only `thread_` writes.
  std::deque<EngineLogPage> pages_;
  ReplicaStatuses statuses_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<LogReader>> open_network_engine_log_reader(const Deployment& deployment,
                                                                  EngineId engine_id,
                                                                  AccountFilter accounts) {
  auto reader = std::make_unique<NetworkEngineLogReader>(deployment, engine_id, accounts);
  KESTREL_RETURN_IF_ERROR(reader->start_at_end());
  return reader;
}

}  // namespace kestrel::history
