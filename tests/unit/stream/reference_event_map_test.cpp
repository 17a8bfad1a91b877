#include "stream/server/reference_event_map.h"

#include <gtest/gtest.h>

#include <random>

#include "core/serialization.h"

namespace kestrel {
namespace {

TEST(ReferenceEventMapTest, CheckpointIsCopiedInPartsAndOmitsLaterChanges) {
  constexpr std::size_t kPartEventCount = 7;
  std::mt19937_64 random{1};
  ReferenceEventMap events;
  std::uint64_t last_sequence = 0;
  const auto change_events = [&] {
    events.add_event({.sequence = Sequence{++last_sequence}});
    events.remove_event(Sequence{last_sequence - random() % std::min(last_sequence, 1'500UL)});
  };
  for (int round = 0; round < 20; ++round) {
    const std::vector<StreamEvent> expected_events = events.read_events(Sequence{}, SIZE_MAX);
    CheckpointWriter expected_checkpoint;
    save_field(expected_checkpoint, expected_events);

    CheckpointWriter checkpoint;
    events.save_state(checkpoint);
    std::size_t part_count = 0;
    for (; !checkpoint.is_complete(); ++part_count) {
      for (int count = 0; count < 10; ++count) {
        change_events();
      }
      checkpoint.copy_next_part((kPartEventCount - 1) * sizeof(StreamEvent));
    }
    EXPECT_GE(part_count * kPartEventCount, expected_events.size());
    ASSERT_EQ(checkpoint.take_bytes(), expected_checkpoint.take_bytes()) << "in round " << round;
  }
}

}  // namespace
}  // namespace kestrel
