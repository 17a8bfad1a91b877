#include "fix/login_store.h"

#include <gmock/gmock.h>

#include <numeric>

#include "support/scratch_files.h"

namespace kestrel::fix {
namespace {

using LoginStoreTest = ScratchFilesTest;

std::string format_message(char type, const std::string& text) {
  const std::string body = fmt::format("35={}\00158={}\001", type, text);
  const std::string message = fmt::format("8=FIX.4.4\0019={}\001{}", body.size(), body);
  return fmt::format("{}10={:03}\001", message,
                     std::accumulate(message.begin(), message.end(), 0) % 256);
}

TEST_F(LoginStoreTest, UndeliveredReportsPrecedeTheUnconfirmedOnes) {
  const auto database = Database::open(directory_, Database::Durability::kWrite).value();
  LoginStore store{*database, "U1", WallTime{}};
  LoginStore{*database, "U2", WallTime{}}.save_message(4, format_message('8', "other_login"));
  store.save_message(1, format_message('8', "delivered"));
  store.save_message(2, format_message('8', "first"));
  store.save_message(3, format_message('0', "heartbeat"));
  store.save_message(5, "corrupt");  // Number 4 is missing.
  store.save_message(6, format_message('8', "last"));
  store.save_message(7, format_message('8', "unconfirmed"));
  store.save_message(8, format_message('0', "heartbeat"));
  store.push_message(MessageQueue::kUnconfirmedReports, {.fields = {{Tag::kText, "unconfirmed"}}});
  store.get_sequence_numbers().next_outbound = 9;
  store.get_delivery_tracker().add_reports(2, 7);

  store.queue_undelivered_reports();
  store.move_messages(MessageQueue::kUnconfirmedReports, MessageQueue::kRefusedReports);

  std::vector<std::string> texts;
  while (const auto message = store.pop_message(MessageQueue::kRefusedReports)) {
    if (!message->fields.empty()) {
      texts.push_back(get_field(message->fields, Tag::kText));
    }
  }
  const auto is_lost = testing::HasSubstr("corrupt;");
  EXPECT_THAT(texts, testing::ElementsAre("first", is_lost, is_lost, "last", "unconfirmed"));
}

}  // namespace
}  // namespace kestrel::fix
