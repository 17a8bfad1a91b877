#include "sequencer/kill_audit_rows.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

constexpr NodeId kAdmin{Role::kAdmin};

AuditRowKey make_key(std::uint64_t number) { return {RequestId{number}}; }

/// Returns whether the row is stored.
bool add_row(KillAuditRows& rows, std::uint64_t number, std::string_view text) {
  bool is_stored = true;
  for (const AuditRowPart& part : split_audit_row(make_key(number), text)) {
    is_stored = rows.add_part(kAdmin, part);
    EXPECT_TRUE(is_stored || part.is_last);
  }
  return is_stored;
}

TEST(KillAuditRowsTest, KeepsWholeRowsOnceUntilTheirRelease) {
  KillAuditRows rows;
  const std::string text(2 * sizeof(AuditRowPart::text), 'x');
  rows.add_part(kAdmin, split_audit_row(make_key(1), text).front());
  rows.on_channel_closed(kAdmin);
  add_row(rows, 2, text);
  add_row(rows, 2, text);
  const auto listed_rows = rows.list_rows({}, SIZE_MAX);
  ASSERT_EQ(listed_rows.size(), 1U);
  EXPECT_EQ(listed_rows[0].text, text);
  rows.release_row(make_key(2));
  EXPECT_TRUE(rows.is_empty());
  EXPECT_EQ(rows.get_state_size(), 0U);
}

TEST(KillAuditRowsTest, DropsAndReportsRowsBeyondEitherLimit) {
  for (const std::size_t size : {std::size_t{1}, KillAuditRows::kMaxTextBytes / 4}) {
    const std::size_t capacity =
        std::min(KillAuditRows::kMaxRowCount, KillAuditRows::kMaxTextBytes / size);
    KillAuditRows rows;
    for (std::size_t number = 0; number <= capacity; ++number) {
      ASSERT_EQ(add_row(rows, number, std::string(size, 'x')), number < capacity);
    }
    EXPECT_TRUE(add_row(rows, 0, std::string(size, 'x')));
    EXPECT_EQ(rows.get_state_size(), capacity * size);
    rows.release_row(make_key(0));
    add_row(rows, capacity, "y");
    EXPECT_EQ(rows.list_rows(make_key(capacity), 1).at(0).text, "y");
  }
}

}  // namespace
}  // namespace kestrel
