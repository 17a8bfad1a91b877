#pragma once

#include <deque>
#include <thread>

#include "bench/feed_check.h"
#include "bench/latency_histogram.h"
#include "bench/report_times.h"
#include "client/market_data_client.h"

namespace kestrel::bench {

struct FeedResult {
  std::uint64_t message_count = 0;
  std::uint64_t compared_message_count = 0;  // Those that a replay of the logs produced too.
  std::uint64_t compared_order_count = 0;    // Of the final books.
  LatencyHistogram delay;  // From the client's receipt of an Accepted to the arrival of its `A`.
  LatencyHistogram age;    // From an order's log entry to that arrival.
  std::vector<std::string> violations;
};

/// Receives every message of a new cluster's feeds on a thread of its own, and measures their
/// delay.
class FeedSubscriber final : private FeedListener {
 public:
  /// The references must outlive the subscriber. It measures from `start_time` on.
  [[nodiscard]] static Result<std::unique_ptr<FeedSubscriber>> start(
      const Deployment& deployment, const Genesis& genesis, const ReportTimes& report_times,
      WallTime start_time);

  /// Compares each feed with its engine's log. The cluster is still up, and nobody trades.
  [[nodiscard]] FeedResult finish_check();

 private:
  struct Sample {
    std::uint64_t order_reference = 0;
    WallTime arrival_time;
  };

  FeedSubscriber(const Deployment& deployment, const Genesis& genesis,
                 const ReportTimes& report_times, WallTime start_time)
      : deployment_{deployment},
        genesis_{genesis},
        report_times_{report_times},
        start_time_{start_time},
        digests_(deployment.cluster.engine_count) {}

  void on_message(const MarketBook& book, std::uint64_t message_number, Bytes message) override;
  void run_thread(const std::stop_token& stop_token);
  /// Measures the samples that arrived before `time`.
  void resolve_samples(WallTime time);
  [[nodiscard]] Result<ReplayedFeed> replay_replica(std::size_t engine_index, int attempt) const;
  void check_engine(std::size_t engine_index, Result<ReplayedFeed> replayed);
  /// Returns false if the feed stops short of `message_number`.
  bool receive_until(const FeedReceiver& receiver, std::uint64_t message_number);

  const Deployment& deployment_;
  const Genesis& genesis_;
  const ReportTimes& report_times_;
  WallTime start_time_;
  std::optional<MarketDataClient> client_;
  std::vector<FeedDigest> digests_;  // By engine.
  std::size_t engine_index_ = 0;     // Of the last message.
  std::deque<Sample> samples_;
  FeedResult result_;
  std::jthread thread_;
};

}  // namespace kestrel::bench
