#include "stream/event_ring.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace kestrel {
namespace {

TEST(EventRingTest, FindsExactlyTheNewestEventsOfDenseAndSparseStreams) {
  constexpr std::size_t kCapacity = 7;
  for (const std::uint64_t stride : {1, 3}) {
    EventRing ring{kCapacity};
    std::uint64_t last = 0;
    for (std::size_t batch_size = 0; batch_size < 3 * kCapacity; ++batch_size) {
      std::vector<StreamEvent> batch(batch_size + 1);
      std::ranges::generate(batch, [&] { return StreamEvent{Sequence{last += stride}}; });
      ring.append_events(batch);
      for (std::uint64_t number = 1; number <= last + stride; ++number) {
        const EventSpan events = ring.find_events(Sequence{number});
        const bool is_retained =
            number % stride == 0 && number <= last && number + kCapacity * stride > last;
        ASSERT_EQ(!events.empty(), is_retained) << number << " of " << last;
        for (std::size_t index = 0; index < events.size(); ++index) {
          ASSERT_EQ(events[index].sequence, Sequence{number + index * stride});
        }
      }
    }
  }
}

TEST(EventRingTest, FindsEventsWhoseSequencesAreSpreadUnevenly) {
  std::vector<StreamEvent> events;
  for (std::uint64_t number = 1; number <= 5'000; ++number) {
    events.push_back({Sequence{2 * number * number * number * number}});
  }
  events.push_back({Sequence{UINT64_MAX - 1}});
  EventRing ring{events.size()};
  ring.append_events(events);
  for (std::size_t index = 0; index < events.size(); ++index) {
    ASSERT_EQ(ring.find_events(events[index].sequence).size(), events.size() - index);
    ASSERT_TRUE(ring.find_events(events[index].sequence - 1).empty()) << index;
  }
}

}  // namespace
}  // namespace kestrel
