#include "fix/session_store.h"

#include <gmock/gmock.h>

#include "support/scratch_files.h"

namespace kestrel::fix {
namespace {

using SessionStoreTest = ScratchFilesTest;

void append_message(SessionStore& store, const std::string& type, const std::string& text) {
  store.append_message(encode_message({{Tag::kMsgType, type}, {Tag::kText, text}}), type == "8");
}

TEST_F(SessionStoreTest, ResetPutsUnacknowledgedReportsBeforeTheQueuedOnes) {
  const auto database = Database::open(directory_, Database::Durability::kWrite).value();
  SessionStore other_store{*database, "U2"};
  for (int count = 0; count < 4; ++count) {
    append_message(other_store, "8", "other_login");
  }
  SessionStore store{*database, "U1"};
  append_message(store, "8", "acknowledged");
  append_message(store, "8", "first");
  append_message(store, "0", "heartbeat");
  append_message(store, "8", "missing");
  store.append_message("corrupt", /*is_report=*/true);
  append_message(store, "8", "last");
  store.push_report({{Tag::kText, "queued"}});
  database->execute_statement("DELETE FROM messages WHERE text LIKE '%missing%'");
  store.acknowledge_messages(1);

  store.reset_session();

  std::vector<std::string> texts;
  while (store.has_queued_reports()) {
    if (const Message report = store.pop_report(); !report.empty()) {
      texts.push_back(get_field(report, Tag::kPossResend, "N") + " " + report.at(Tag::kText));
    }
  }
  const auto is_lost = testing::HasSubstr("corrupt;");
  EXPECT_THAT(texts, testing::ElementsAre("Y first", is_lost, is_lost, "Y last", "N queued"));
}

}  // namespace
}  // namespace kestrel::fix
