#pragma once

#include <map>

#include "feed/feed_store.h"

namespace kestrel::feed {

/// Answers MoldUDP64 requests, each with at most one packet. One source can cause
/// `requests_per_second`, and all together twice as many. Reading an old chunk counts as many.
class RequestServer {
 public:
  RequestServer(FeedStore& store, std::uint32_t requests_per_second, Metrics& metrics);

  /// Returns the reply, which is valid until the next call, or no bytes. Only a replica that
  /// `is_current` tells where the feed ends.
  [[nodiscard]] Bytes answer_request(Bytes request, std::uint32_t source_address, bool is_current,
                                     MonotonicTime now);

 private:
  /// Returns false if the source or all sources have used up this window.
  [[nodiscard]] bool try_charge(std::uint32_t source_address, std::uint32_t cost);
  [[nodiscard]] Bytes read_messages(const MoldHeader& request, std::uint64_t day_number,
                                    std::uint32_t source_address);

  FeedStore& store_;
  std::uint32_t source_limit_;  // In each window.
  MonotonicTime window_end_;
  std::map<std::uint32_t, std::uint32_t> source_costs_;
  std::uint32_t total_cost_ = 0;
  ByteBuffer reply_;
  Metric& request_count_;
  Metric& limited_count_;
};

}  // namespace kestrel::feed
