#include "feed/request_server.h"

namespace kestrel::feed {
namespace {

constexpr int kWindowsPerSecond = 10;
constexpr std::uint32_t kSourceLimitsInTotal = 2;
constexpr std::uint32_t kChunkReadCost = 100;  // About its CPU time, in replies.

}  // namespace

RequestServer::RequestServer(FeedStore& store, std::uint32_t requests_per_second, Metrics& metrics)
    : store_{store},
      source_limit_{std::max(1U, requests_per_second / kWindowsPerSecond)},
      request_count_{metrics.add_counter("feed_requests_total", "Retransmission requests")},
      limited_count_{metrics.add_counter("feed_limited_requests_total",
                                         "Retransmission requests dropped by the rate limit")} {}

Bytes RequestServer::answer_request(Bytes request, std::uint32_t source_address, bool is_current,
                                    MonotonicTime now) {
  // A heartbeat has a request's size. Answering it would let two servers answer each other forever.
  if (request.size() != sizeof(MoldHeader) || load_value<MoldHeader>(request).count == 0) {
    return {};
  }
  request_count_.add();
  if (now >= window_end_) {
    window_end_ = now + Duration{1s} / kWindowsPerSecond;
    source_costs_.clear();
    total_cost_ = 0;
  }
  const FeedPosition next = store_.get_next_position();
  if (next.day_number == 0 || !try_charge(source_address, 1)) {
    return {};
  }
  const auto header = load_value<MoldHeader>(request);
  const FeedSession session = store_.get_session(next.day_number);
  if (header.session == session && header.message_number < next.message_number) {
    return read_messages(header, next.day_number, source_address);
  }
  if (header.session == store_.get_session(next.day_number - 1) &&
      !read_messages(header, next.day_number - 1, source_address).empty()) {
    return reply_;
  }
  reply_.clear();
  if (is_current) {
    append_value(reply_, MoldHeader{session, next.message_number});
  }
  return reply_;
}

bool RequestServer::try_charge(std::uint32_t source_address, std::uint32_t cost) {
  if (total_cost_ >= kSourceLimitsInTotal * source_limit_ ||
      source_costs_[source_address] >= source_limit_) {
    limited_count_.add();
    return false;
  }
  source_costs_[source_address] += cost;
  total_cost_ += cost;
  return true;
}

Bytes RequestServer::read_messages(const MoldHeader& request, std::uint64_t day_number,
                                   std::uint32_t source_address) {
  reply_.resize(sizeof(MoldHeader));
  std::size_t count = 0;
  while (count < request.count) {
    const FeedPosition position{day_number, request.message_number + count};
    const Chunk* chunk = store_.find_cached_chunk(position);
    if (chunk == nullptr && store_.get_archive().find_first(position) == position) {
      // The request itself was within the limit, so its first chunk is never refused.
      if (count == 0) {
        source_costs_[source_address] += kChunkReadCost;
        total_cost_ += kChunkReadCost;
      } else if (!try_charge(source_address, kChunkReadCost)) {
        break;
      }
      chunk = store_.load_chunk(position);
    }
    const Bytes blocks = chunk == nullptr
                             ? Bytes{}
                             : chunk->select_blocks(position.message_number, request.count - count,
                                                    kMaxFeedPacketSize - reply_.size(), count);
    if (blocks.empty()) {
      break;
    }
    append_bytes(reply_, blocks);
  }
  new (reply_.data())
      MoldHeader{request.session, request.message_number, static_cast<std::uint16_t>(count)};
  return count == 0 ? Bytes{} : reply_;
}

}  // namespace kestrel::feed
