#include "channel/pending_clock_readings.h"

#include <gtest/gtest.h>

#include "wire/admin_messages.h"

namespace kestrel {
namespace {

TEST(PendingClockReadingsTest, ReturnsEachCommittedAndUnappliedReadingOnce) {
  PendingClockReadings readings;
  LogCursor cursor;
  for (cursor.index = 1; cursor.index <= 3; ++cursor.index) {
    readings.add_requests({}, to_bytes(OrderedAdminRequest{}), cursor);
    readings.add_requests({}, to_bytes(ActionTimeRequest{.tag = 10 * cursor.index}), cursor);
  }
  EXPECT_FALSE(readings.take_unapplied_reading(0, 0));
  EXPECT_EQ(readings.take_unapplied_reading(1, 2).value().tag, 20U);
  EXPECT_FALSE(readings.take_unapplied_reading(1, 2));
  EXPECT_EQ(readings.take_unapplied_reading(1, 3).value().tag, 30U);
  EXPECT_FALSE(readings.take_unapplied_reading(1, 3));
}

}  // namespace
}  // namespace kestrel
