#include "stream/server/subscriber_table.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(SubscriberTableTest, IgnoresAServiceThatStaysDownWhileTwoOthersRun) {
  ClusterConfig config;
  config.account_service_count = 3;
  SubscriberTable table{config};
  table.add_request(make_account_service_node(2), {.released_sequence = Sequence{10}});
  for (Duration time{}; time <= SubscriberTable::kReleaseTimeout; time += 1s) {
    table.on_poll(MonotonicTime{time});
    table.add_request(make_account_service_node(0), {.released_sequence = Sequence{30}});
    table.add_request(make_account_service_node(1), {.released_sequence = Sequence{20}});
    ASSERT_EQ(table.get_released_sequence(),
              time < SubscriberTable::kReleaseTimeout ? Sequence{10} : Sequence{20});
  }
}

}  // namespace
}  // namespace kestrel
