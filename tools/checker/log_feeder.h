#pragma once

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "checker/checker.h"
#include "checker/commit_sampler.h"
#include "config/deployment.h"

namespace kestrel::history {

class LogReader;

/// Returns whether a LogFeeder reads the files of all logs, and fetches none over the network.
[[nodiscard]] bool are_logs_local(const Deployment& deployment);

/// Feeds a checker from a running cluster, on a thread of its own.
///
///   auto config = make_checker_config(genesis, engine_count);  // Then assign the shards.
///   auto feeder = LogFeeder::open(deployment, genesis, config);
///   Checker checker{config};
///   (*feeder)->start_feeding(checker);
///   ...  // Log in and trade; each load thread calls note_log_batches. Join the load threads.
///   (*feeder)->finish_feeding();
///   auto result = checker.finish_checks();
class LogFeeder {
 public:
  /// Call while the cluster is up, before any client logs in. Tails the logs that are on
  /// this host, and fetches the others over the network. Sets `start_sequence` and
  /// `starts_at_genesis` in `config` to what it can supply.
  [[nodiscard]] static Result<std::unique_ptr<LogFeeder>> open(const Deployment& deployment,
                                                               const Genesis& genesis,
                                                               CheckerConfig& config);
  using LogEndFetcher = std::function<std::optional<LogEnd>(NodeId group)>;
  LogFeeder(std::unique_ptr<LogReader> reader, LogEndFetcher fetch_end);
  ~LogFeeder();

  /// First replays the stream of a used cluster, so no other thread may use `checker` yet.
  /// `checker` must live until finish_feeding returns or the feeder is destroyed.
  /// While `checker` defers, which needs all logs on this host, their ends are only sampled.
  void start_feeding(Checker& checker);

  /// Ends the checker's deferral. Returns true once the logs have been read to an end that they had
  /// after the first call. Any thread may call it.
  [[nodiscard]] bool poll_catch_up();

  /// Reads the logs to their committed end. Call while the cluster is still up, after all other
  /// threads have stopped using the checker. Failures go to CheckResult::source_errors.
  /// `idle_timeout` bounds the wait for records that no replica has committed. A log whose
  /// committed records do not arrive for `lag_timeout` is a failure, and no evidence of a loss.
  void finish_feeding(Duration idle_timeout = 5s, Duration lag_timeout = kFailureTimeout);

 private:
  struct Feed;

  static constexpr Duration kFailureTimeout = 30s;  // Longer than any outage of a fault test.

  LogFeeder();

  [[nodiscard]] Result<> open_stream(const Deployment& deployment, const Genesis& genesis,
                                     CheckerConfig& config);
  void run_thread(const std::stop_token& stop_token);
  /// Publishes a batch for each sample, until poll_catch_up or `stop_token` has ended the sampling.
  void feed_samples(const std::stop_token& stop_token);
  /// Reads each log through its current commit position, or as far as its files will ever reach.
  /// Returns whether one lagged.
  bool read_through_log_ends(Duration lag_timeout);
  /// Returns false if the checker still awaits records after `idle_timeout`.
  [[nodiscard]] bool read_awaited_records(Duration idle_timeout);
  void feed_until_idle();
  void retain_records(MonotonicTime now);
  [[nodiscard]] bool is_backlogged() const;
  /// Polls each log once. Sleeps briefly and returns false unless more records are ready.
  bool feed_or_sleep();
  /// Reports and removes each feed that has been unhealthy for `timeout`.
  void remove_failed_feeds(MonotonicTime now, Duration timeout);

  std::vector<Feed> feeds_;
  Sequence initial_sequence_{};  // The end of the stream when the feeder was opened.
  MonotonicTime retention_deadline_;
  const Deployment* deployment_ = nullptr;
  LogEndFetcher fetch_end_;
  Checker* checker_ = nullptr;
  std::unique_ptr<CommitSampler> sampler_;
  std::atomic<bool> should_catch_up_ = false;
  std::atomic<bool> has_caught_up_ = false;
  std::jthread thread_;
};

}  // namespace kestrel::history
