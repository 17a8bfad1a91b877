#include <gtest/gtest.h>

#include "fix/session_store.h"
#include "replay/allocation_counter.h"
#include "support/scratch_files.h"

namespace kestrel::fix {
namespace {

using FixAllocationTest = ScratchFilesTest;

// Parsing a report allocates, and the adapter serves no other login during this call.
TEST_F(FixAllocationTest, ResetParsesNoUnacknowledgedReport) {
  constexpr int kReportCount = 1000;
  const auto database = Database::open(directory_, Database::Durability::kWrite).value();
  SessionStore store{*database, "U1"};
  for (int count = 0; count < kReportCount; ++count) {
    store.append_message("8=FIX.4.4\0019=5\00135=8\00110=171\001", /*is_report=*/true);
  }

  const std::size_t allocation_count = get_allocation_count();
  store.reset_session();
  EXPECT_LT(get_allocation_count() - allocation_count, kReportCount);

  for (int count = 0; count < kReportCount; ++count) {
    ASSERT_EQ(store.pop_report(), (Message{{Tag::kMsgType, "8"}, {Tag::kPossResend, "Y"}}));
  }
  EXPECT_FALSE(store.has_queued_reports());
}

}  // namespace
}  // namespace kestrel::fix
