#include <gtest/gtest.h>

#include "fix/login_store.h"
#include "replay/allocation_counter.h"
#include "support/scratch_files.h"

namespace kestrel::fix {
namespace {

using FixAllocationTest = ScratchFilesTest;

// Parsing a report allocates, and the adapter serves no other login during this call.
TEST_F(FixAllocationTest, QueuingUndeliveredReportsParsesNone) {
  constexpr int kReportCount = 1000;
  const auto database = Database::open(directory_, Database::Durability::kWrite).value();
  LoginStore store{*database, "U1", WallTime{}};
  for (int number = 1; number <= kReportCount; ++number) {
    store.save_message(number, "8=FIX.4.4\0019=5\00135=8\00110=171\001");
  }
  store.get_sequence_numbers().next_outbound = kReportCount + 1;
  store.get_delivery_tracker().add_reports(1, kReportCount);

  const std::size_t allocation_count = get_allocation_count();
  store.queue_undelivered_reports();
  EXPECT_LT(get_allocation_count() - allocation_count, kReportCount);

  for (int count = 0; count < kReportCount; ++count) {
    ASSERT_EQ(store.pop_message(MessageQueue::kRefusedReports).value().fields,
              (Message{{Tag::kMsgType, "8"}}));
  }
  EXPECT_FALSE(store.pop_message(MessageQueue::kRefusedReports));
}

}  // namespace
}  // namespace kestrel::fix
