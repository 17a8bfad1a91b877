#include "channel/command_reader.h"

#include <gtest/gtest.h>

#include "wire/sequencer_messages.h"

namespace kestrel {
namespace {

constexpr std::size_t kMessageSize = sizeof(EngineCommand);

/// Reads a command with one message at `offset`, and returns the size of the delivery.
std::size_t read_segment(CommandReader& reader, std::uint64_t offset) {
  ByteBuffer command;
  append_value(command, CommandHeader{{.offset = offset}, make_sequencer_node()});
  append_value(command, EngineCommand{});
  return reader.read_command(command).messages.size();
}

TEST(CommandReaderTest, WaitsForALostFirstSegment) {
  CommandReader reader{1};
  EXPECT_EQ(read_segment(reader, kMessageSize), 0);
  EXPECT_EQ(read_segment(reader, 0), kMessageSize);
  EXPECT_EQ(read_segment(reader, kMessageSize), kMessageSize);
}

TEST(CommandReaderTest, AdoptsTheFirstOffsetAfterSkippedEntries) {
  CommandReader reader{50};
  EXPECT_EQ(read_segment(reader, kMessageSize), kMessageSize);
  EXPECT_EQ(read_segment(reader, kMessageSize), 0);
}

}  // namespace
}  // namespace kestrel
