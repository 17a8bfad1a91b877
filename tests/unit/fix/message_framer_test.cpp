#include "fix/message_framer.h"

#include <gtest/gtest.h>

namespace kestrel::fix {
namespace {

/// Returns a message of `size` bytes, whose body starts with `fields`.
std::string make_text(std::size_t size, const std::string& fields = "") {
  constexpr std::size_t kFramingSize = 26;
  std::string body = "35=D\001" + fields + "58=";
  body.resize(size - kFramingSize - 1, 'x');
  return fmt::format("8=FIX.4.4\0019={:06}\001{}\00110=000\001", body.size() + 1, body);
}

TEST(MessageFramerTest, TruncatesOnlyOversizedMessagesWhereverReadsEnd) {
  const std::pair<std::string, bool> test_cases[] = {
      {make_text(50), false},
      {make_text(kMaxMessageSize), false},
      {make_text(kMaxMessageSize + 1), true},
      {make_text(kMaxMessageSize + 31, "43=Y\001"), false},
      {make_text(100'000, "\00110=000\0018=FIX.4.4\001"), true},
      {make_text(60), false}};
  std::string input;
  for (const auto& test_case : test_cases) {
    input += test_case.first;
  }
  for (const std::size_t read_size : {1, 7, 4096, 16'384, 1'000'000}) {
    MessageFramer framer;
    std::vector<InboundMessage> messages;
    for (std::size_t offset = 0; offset < input.size(); offset += read_size) {
      ASSERT_TRUE(framer.split_messages(input.substr(offset, read_size), messages));
    }
    ASSERT_EQ(messages.size(), std::size(test_cases)) << "read_size " << read_size;
    for (std::size_t index = 0; index < messages.size(); ++index) {
      const auto& [text, is_truncated] = test_cases[index];
      EXPECT_EQ(messages[index].is_truncated, is_truncated);
      EXPECT_EQ(messages[index].text, is_truncated ? text.substr(0, kMaxMessageSize) : text);
    }
  }
}

TEST(MessageFramerTest, FailsForInputThatCannotBeFramed) {
  for (const std::string& input :
       {std::string{"8=FIX.4.4\0019=\001"}, std::string{"8=FIX.4.4\0019=-1\001"},
        std::string{"8=FIX.4.4\0019=4294967301\00135=0\00110=000\001"}, std::string(10'000, 'x')}) {
    std::vector<InboundMessage> messages;
    EXPECT_FALSE(MessageFramer{}.split_messages(input, messages)) << input.substr(0, 30);
    EXPECT_TRUE(messages.empty());
  }
}

}  // namespace
}  // namespace kestrel::fix
