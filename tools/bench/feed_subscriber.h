#pragma once

#include <deque>
#include <thread>

#include "bench/feed_check.h"
#include "bench/latency_histogram.h"
#include "bench/report_times.h"
#include "client/market_data_client.h"

namespace kestrel::bench {

struct FeedResult {
  std::uint64_t message_count = 0;           // In live packets.
  std::uint64_t lost_count = 0;              // Between those.
  std::uint64_t dropped_packet_count = 0;    // By the subscriber's own sockets.
  std::uint64_t compared_message_count = 0;  // Those that a replay of the logs produced too.
  std::uint64_t compared_order_count = 0;    // Of the final books.
  LatencyHistogram delay;  // From the client's receipt of an Accepted to the arrival of its `A`.
  LatencyHistogram age;    // From an order's log entry to that arrival.
  std::vector<std::string> violations;
};

/// Measures the delay of a new cluster's live packets, on a thread of its own. It keeps no book and
/// requests nothing meanwhile: on a host without a spare CPU, it would measure its own backlog.
class FeedSubscriber {
 public:
  /// The references must outlive the subscriber. It measures from `start_time` on.
  [[nodiscard]] static Result<std::unique_ptr<FeedSubscriber>> start(
      const Deployment& deployment, const Genesis& genesis, const ReportTimes& report_times,
      WallTime start_time);

  /// Compares each feed's messages and snapshot with its engine's log. The cluster is still up, and
  /// nobody trades.
  [[nodiscard]] FeedResult finish_check();

 private:
  struct Feed {
    FeedAddresses addresses;
    FileDescriptor socket;
    std::uint64_t next_number = 0;  // 0 until the first packet.
    FeedDigest digest;
  };

  struct Sample {
    std::uint64_t order_reference = 0;
    WallTime arrival_time;
  };

  FeedSubscriber(const Deployment& deployment, const Genesis& genesis,
                 const ReportTimes& report_times, WallTime start_time)
      : deployment_{deployment},
        genesis_{genesis},
        report_times_{report_times},
        start_time_{start_time} {}

  void run_thread(const std::stop_token& stop_token);
  void on_packet(Feed& feed, Bytes packet, WallTime arrival_time);
  /// Measures the samples that arrived before `time`.
  void resolve_samples(WallTime time);
  /// Returns the replay that ends where a snapshot and the feed do, after comparing their books.
  [[nodiscard]] Result<ReplayedFeed> check_book(std::size_t engine_index) const;

  const Deployment& deployment_;
  const Genesis& genesis_;
  const ReportTimes& report_times_;
  WallTime start_time_;
  std::vector<Feed> feeds_;  // By engine.
  std::deque<Sample> samples_;
  FeedResult result_;
  std::jthread thread_;
};

}  // namespace kestrel::bench
