#include "legacy/v1_command_reader.h"

#include <gtest/gtest.h>

#include "legacy/v1/sequencer_messages.h"

namespace kestrel {
namespace {

constexpr std::size_t kMessageSize = sizeof(v1::EngineCommand);

/// Reads a command with one message at `offset`, and returns the size of the delivery.
std::size_t read_segment(V1CommandReader& reader, std::uint64_t offset) {
  ByteBuffer command;
  append_value(command, v1::CommandHeader{{.offset = offset}, make_sequencer_node()});
  append_value(command, v1::EngineCommand{});
  return reader.read_command(command).messages.size();
}

TEST(V1CommandReaderTest, WaitsForALostFirstSegment) {
  V1CommandReader reader{1};
  EXPECT_EQ(read_segment(reader, kMessageSize), 0);
  EXPECT_EQ(read_segment(reader, 0), kMessageSize);
  EXPECT_EQ(read_segment(reader, kMessageSize), kMessageSize);
}

TEST(V1CommandReaderTest, AdoptsTheFirstOffsetAfterSkippedEntries) {
  V1CommandReader reader{50};
  EXPECT_EQ(read_segment(reader, kMessageSize), kMessageSize);
  EXPECT_EQ(read_segment(reader, kMessageSize), 0);
}

}  // namespace
}  // namespace kestrel
