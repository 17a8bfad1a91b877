#include "stream/event_ring.h"

#include <emmintrin.h>

#include <algorithm>
#include <cmath>

#include "core/heap.h"
#include "stream/send_array.h"

namespace kestrel {
namespace {

/// Retained events are rarely read, so they should not evict the order path's data from the cache.
void copy_without_caching(EventSpan events, StreamEvent* destination) {
  const auto* input = reinterpret_cast<const __m128i*>(events.data());
  auto* output = reinterpret_cast<__m128i*>(destination);
  for (std::size_t index = 0; index < events.size_bytes() / sizeof(__m128i); ++index) {
    _mm_stream_si128(output + index, _mm_loadu_si128(input + index));
  }
}

/// Each probe is a cache miss, and a partition's sequences are spread almost evenly. So the search
/// interpolates first, and bisects only if that does not converge.
EventSpan find_suffix(EventSpan events, Sequence sequence) {
  constexpr int kMaxInterpolationCount = 8;
  if (events.empty() || sequence < events.front().sequence || sequence > events.back().sequence) {
    return {};
  }
  std::size_t low = 0;
  std::size_t high = events.size() - 1;
  for (int count = 0;
       high - low > 1 && events[low].sequence != sequence && events[high].sequence != sequence;
       ++count) {
    const double fraction =
        count < kMaxInterpolationCount
            ? static_cast<double>(sequence - events[low].sequence) /
                  static_cast<double>(events[high].sequence - events[low].sequence)
            : 0.5;
    const std::size_t index = std::clamp<std::size_t>(
        low + std::llround(fraction * static_cast<double>(high - low)), low + 1, high - 1);
    (events[index].sequence <= sequence ? low : high) = index;
  }
  const std::size_t index = events[low].sequence == sequence ? low : high;
  return events[index].sequence == sequence ? events.subspan(index) : EventSpan{};
}

}  // namespace

EventSpan get_events_after(EventSpan events, Sequence after) {
  return {std::ranges::upper_bound(events, after, {}, &StreamEvent::sequence), events.end()};
}

EventRing::EventRing(std::size_t capacity) : capacity_{std::max<std::size_t>(capacity, 1)} {
  events_.reserve(capacity_);
  advise_huge_pages(events_.data(), capacity_ * sizeof(StreamEvent));
}

void EventRing::append_events(EventSpan events) {
  const EventSpan added = consume_prefix(events, capacity_ - events_.size());
  events_.insert(events_.end(), added.begin(), added.end());
  while (!events.empty()) {
    const EventSpan part = consume_prefix(events, capacity_ - oldest_index_);
    copy_without_caching(part, &events_[oldest_index_]);
    advance_oldest_index(part.size());
  }
}

void EventRing::clear() {
  events_.clear();
  oldest_index_ = 0;
}

void EventRing::prefault_memory() {
  events_.resize(capacity_);
  clear();
}

EventSpan EventRing::find_events(Sequence sequence) const {
  const EventSpan events{events_};
  const bool has_wrapped = oldest_index_ > 0 && sequence >= events.front().sequence;
  return find_suffix(has_wrapped ? events.first(oldest_index_) : events.subspan(oldest_index_),
                     sequence);
}

}  // namespace kestrel
