#include "checker/log_feeder.h"

#include <pthread.h>

#include <algorithm>

#include "checker/log_reader.h"
#include "cluster/host_addresses.h"

namespace kestrel::history {
namespace {

constexpr Duration kIdleInterval = 4ms;  // Each poll rereads the journal's incomplete block.
constexpr Duration kMinFinishTime = 100ms;
constexpr Duration kMaxNormalLag = 1s;  // Other clients keep each log's end ahead of its files.
constexpr Duration kRetentionInterval = 50ms;  // An engine keeps a log segment for seconds.
constexpr std::size_t kMaxQueuedBatchCount = 16'384;
constexpr std::size_t kMaxQueuedSampleCount = 32;

/// A used cluster's stream is replayed from genesis up to this length, which takes about a second.
constexpr std::uint64_t kMaxReplayedEventCount = 4'000'000;

/// A copy of the cluster directory has no data directories, even on the same host.
bool is_role_local(const Deployment& deployment, Role role) {
  return std::ranges::all_of(deployment.nodes,
                             [&](const NodeConfig& node) {
                               return node.id.role != role ||
                                      is_local_address(deployment.get_address(node));
                             }) &&
         std::ranges::any_of(deployment.nodes, [&](const NodeConfig& node) {
           return node.id.role == role && std::filesystem::exists(node.data_directory);
         });
}

bool can_replay_events(std::uint64_t event_count, const StreamConfig& config) {
  const bool is_retained = config.journal_retention_bytes == 0 ||
                           2 * event_count * sizeof(StreamEvent) <= config.journal_retention_bytes;
  return is_retained && event_count <= kMaxReplayedEventCount;
}

}  // namespace

bool are_logs_local(const Deployment& deployment) {
  return is_role_local(deployment, Role::kEngine) && is_role_local(deployment, Role::kSequencer);
}

struct LogFeeder::Feed {
  std::unique_ptr<LogReader> reader;
  NodeId group;
  MonotonicTime healthy_time = read_clocks().monotonic;
  // For read_through_log_ends.
  std::optional<std::uint64_t> end_position;  // Set until it is reached.
  std::uint64_t read_position = 0;
  MonotonicTime progress_time;
};

LogFeeder::LogFeeder() = default;
LogFeeder::LogFeeder(std::unique_ptr<LogReader> reader, LogEndFetcher fetch_end)
    : fetch_end_{std::move(fetch_end)} {
  feeds_.push_back({std::move(reader), make_sequencer_node()});
}
LogFeeder::~LogFeeder() = default;

Result<std::unique_ptr<LogFeeder>> LogFeeder::open(const Deployment& deployment,
                                                   const Genesis& genesis, CheckerConfig& config) {
  std::unique_ptr<LogFeeder> feeder{new LogFeeder};
  feeder->deployment_ = &deployment;
  feeder->fetch_end_ = std::bind_front(fetch_log_end, std::cref(deployment));
  if (config.has_stream) {
    KESTREL_RETURN_IF_ERROR(feeder->open_stream(deployment, genesis, config));
  }
  const bool are_engines_local = is_role_local(deployment, Role::kEngine);
  for (std::size_t index = 0; config.has_engine_logs && index < deployment.cluster.engine_count;
       ++index) {
    const auto engine_id = static_cast<EngineId>(index);
    auto reader = are_engines_local ? open_engine_log_reader(deployment, engine_id)
                                    : open_network_engine_log_reader(deployment, engine_id,
                                                                     config.fetched_accounts);
    KESTREL_RETURN_IF_ERROR(reader);
    feeder->feeds_.push_back({std::move(*reader), make_engine_node(engine_id)});
  }
  return feeder;
}

Result<> LogFeeder::open_stream(const Deployment& deployment, const Genesis& genesis,
                                CheckerConfig& config) {
  auto reader = is_role_local(deployment, Role::kSequencer)
                    ? make_journal_stream_reader(deployment, genesis.generation)
                    : open_network_stream_reader(deployment, genesis, config.fetched_accounts);
  KESTREL_RETURN_IF_ERROR(reader);
  const Result<Sequence> last_sequence = (*reader)->find_last_sequence();
  KESTREL_RETURN_IF_ERROR(last_sequence);
  const Sequence base_sequence{get_generation_base(genesis.generation)};
  initial_sequence_ = std::max(*last_sequence, base_sequence);
  config.starts_at_genesis =
      can_replay_events(initial_sequence_ - base_sequence, deployment.cluster.stream);
  config.start_sequence = config.starts_at_genesis ? base_sequence : initial_sequence_;
  (*reader)->start_after(config.start_sequence);
  feeds_.push_back({std::move(*reader), make_sequencer_node()});
  return {};
}

void LogFeeder::start_feeding(Checker& checker) {
  checker_ = &checker;
  const LogRouter& router = checker.get_router();
  while (router.get_stream_sequence() < initial_sequence_ &&
         router.get_result().source_errors.empty()) {
    feed_or_sleep();
    checker.drain_logs();
  }
  if (checker.is_deferring()) {
    sampler_ = std::make_unique<CommitSampler>(*deployment_, checker.get_router());
  }
  thread_ = std::jthread{std::bind_front(&LogFeeder::run_thread, this)};
}

bool LogFeeder::poll_catch_up() {
  checker_->end_deferral();
  should_catch_up_ = true;
  return has_caught_up_;
}

void LogFeeder::run_thread(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "log-feeder");
  if (sampler_) {
    feed_samples(stop_token);
  }
  while (!stop_token.stop_requested()) {
    const bool may_catch_up = should_catch_up_ && !is_backlogged();
    if (!feed_or_sleep() && may_catch_up) {
      has_caught_up_ = true;
    }
  }
}

void LogFeeder::feed_samples(const std::stop_token& stop_token) {
  LogRouter& router = checker_->get_router();
  for (bool is_complete = false; !is_complete;) {
    retain_records(read_clocks().monotonic);
    const bool is_stopping = stop_token.stop_requested();  // Then no shard's thread takes batches.
    const bool is_ending = is_stopping || should_catch_up_;
    if (is_ending) {
      sampler_->stop_sampling();
    }
    const bool can_feed = is_stopping || (!checker_->is_deferring() &&
                                          router.count_queued_batches() < kMaxQueuedSampleCount);
    const auto sample = can_feed ? sampler_->take_sample() : std::nullopt;
    if (!sample) {
      is_complete = can_feed && is_ending;
      std::this_thread::sleep_for(kIdleInterval);
      continue;
    }
    router.publish_announced_batch([&] {
      for (const Feed& feed : feeds_) {
        feed.reader->set_end_position(sample->at(feed.group));
        while (feed.reader->poll_log(router, read_clocks().monotonic)) {
        }
        feed.reader->set_end_position(UINT64_MAX);
      }
    });
  }
}

void LogFeeder::retain_records(MonotonicTime now) {
  if (now >= retention_deadline_) {
    retention_deadline_ = now + kRetentionInterval;
    for (const Feed& feed : feeds_) {
      feed.reader->retain_records();
    }
  }
}

bool LogFeeder::is_backlogged() const {
  return checker_->get_router().count_queued_batches() > kMaxQueuedBatchCount;
}

void LogFeeder::finish_feeding(Duration idle_timeout, Duration lag_timeout) {
  thread_ = {};
  read_through_log_ends(lag_timeout);
  // A sequencer whose disk lags takes the engines' trades late, which moves the stream's end.
  while (!read_awaited_records(idle_timeout)) {
    if (!read_through_log_ends(lag_timeout)) {
      // The files may have caught up just now.
      if (!read_awaited_records(std::min(idle_timeout, kMaxNormalLag))) {
        remove_failed_feeds(read_clocks().monotonic, Duration{});
      }
      return;
    }
  }
}

bool LogFeeder::read_through_log_ends(Duration lag_timeout) {
  LogRouter& router = checker_->get_router();
  for (Feed& feed : feeds_) {
    const std::optional<LogEnd> end = fetch_end_(feed.group);
    feed.end_position = end && !end->is_stored ? std::optional{end->position} : std::nullopt;
    feed.progress_time = read_clocks().monotonic;
  }
  const MonotonicTime start_time = read_clocks().monotonic;
  const auto is_lagging = [](const Feed& feed) { return feed.end_position.has_value(); };
  while (std::ranges::any_of(feeds_, is_lagging)) {
    feed_until_idle();
    for (auto feed = feeds_.begin(); feed != feeds_.end();) {
      const MonotonicTime now = read_clocks().monotonic;
      const std::uint64_t position = feed->reader->get_position(router);
      if (std::exchange(feed->read_position, position) != position) {
        feed->progress_time = now;
      }
      // An engine's last entries are readable only once a later one shows their commit.
      if (feed->end_position && (position >= *feed->end_position ||
                                 fetch_end_(feed->group).value_or(LogEnd{}).is_stored)) {
        feed->end_position.reset();
      }
      if (feed->end_position && now - feed->progress_time >= lag_timeout) {
        router.on_source_error(
            feed->reader->get_source(),
            fmt::format("the group of {} has committed position {}, but its files stay at {}",
                        format_node_name(feed->group), *feed->end_position, position));
        feed = feeds_.erase(feed);
      } else {
        ++feed;
      }
    }
  }
  return read_clocks().monotonic - start_time > kMaxNormalLag;
}

// Only idle time counts, so a backlog does not use up the timeout. A fetch that makes no progress
// ends as a failed feed.
bool LogFeeder::read_awaited_records(Duration idle_timeout) {
  const auto is_fetching = [](const Feed& feed) { return feed.reader->is_fetching(); };
  for (Duration idle_time{}; idle_time < idle_timeout;) {
    feed_until_idle();
    if (!checker_->is_awaiting_logs()) {
      return true;
    }
    idle_time += std::ranges::any_of(feeds_, is_fetching) ? Duration{} : kMinFinishTime;
  }
  return false;
}

void LogFeeder::feed_until_idle() {
  for (auto idle_count = kMinFinishTime / kIdleInterval; idle_count > 0;) {
    idle_count -= feed_or_sleep() ? 0 : 1;
    checker_->drain_logs();
  }
}

bool LogFeeder::feed_or_sleep() {
  LogRouter& router = checker_->get_router();
  bool has_backlog = false;
  const MonotonicTime now = read_clocks().monotonic;
  retain_records(now);
  if (!is_backlogged()) {
    for (const Feed& feed : feeds_) {
      has_backlog |= feed.reader->poll_log(router, now);
    }
    remove_failed_feeds(now, kFailureTimeout);
  }
  if (!has_backlog) {
    router.publish_batch();
    std::this_thread::sleep_for(kIdleInterval);
  }
  return has_backlog;
}

void LogFeeder::remove_failed_feeds(MonotonicTime now, Duration timeout) {
  for (auto feed = feeds_.begin(); feed != feeds_.end();) {
    const Result<> health = feed->reader->check_health(now);
    if (health) {
      feed->healthy_time = now;
    } else if (now - feed->healthy_time >= timeout) {
      checker_->get_router().on_source_error(feed->reader->get_source(), health.error().message);
      feed = feeds_.erase(feed);
      continue;
    }
    ++feed;
  }
}

}  // namespace kestrel::history
