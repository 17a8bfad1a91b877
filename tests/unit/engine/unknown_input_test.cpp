#include "channel/service_machine.h"
#include "core/checkpoint_section.h"
#include "engine_fixture.h"
#include "replication/checkpoint_image.h"

// Input that a later release, or another role, would log.

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class UnknownInputTest : public EngineTest {
 protected:
  Result<> apply_command(CommandType type, NodeId peer, Bytes body) {
    Result<> result = machine_.apply_command({make_command_tag(type, peer), body}, {});
    finish_command(*engine_);
    return result;
  }

  /// Returns the error for `tail`, which follows a valid order in one command.
  std::string apply_after_order(Bytes tail) {
    ByteBuffer messages;
    append_value(messages, make_order(0, 1, Side::kBuy, 1, 100));
    append_bytes(messages, tail);
    return get_message(apply_command(CommandType::kMessages, kGatewayA, messages));
  }

  static std::string get_message(const Result<>& result) {
    return result ? "no error" : result.error().message;
  }

  ServiceMachine machine_{harness_.context, harness_.channels, *engine_};
};

TEST_F(UnknownInputTest, NoPartOfACommandWithAnUnknownMessageApplies) {
  const ByteBuffer state = serialize_state(machine_);
  EXPECT_THAT(apply_after_order(to_bytes(std::uint64_t{200})),
              HasSubstr("a message of type 200 from gateway 0"));
  EXPECT_THAT(apply_after_order(to_bytes(Trade{})),
              HasSubstr("a message of type 9 from gateway 0"));
  EXPECT_THAT(apply_after_order(to_bytes(CancelRequest{}).first(15)),
              HasSubstr("type 3 with only 15 bytes"));
  EXPECT_TRUE(serialize_state(machine_) == state);
  EXPECT_THAT(take_responses(), IsEmpty());
  EXPECT_EQ(apply_after_order({}), "no error");
  EXPECT_THAT(take_responses(), ElementsAre("accepted 0/1 1 released 0"));
}

TEST_F(UnknownInputTest, UnknownCommandIsAnError) {
  EXPECT_THAT(get_message(apply_command(CommandType{20}, kGatewayA, {})),
              HasSubstr("no known command"));
  EXPECT_FALSE(apply_command(CommandType::kOpen, kGatewayA, to_bytes(std::uint32_t{1})));
  EXPECT_FALSE(apply_command(CommandType::kClose, NodeId{Role::kTool}, {}));
}

TEST_F(UnknownInputTest, EngineAppliesExactlyTheEventsThatHaveARouting) {
  for (int value = 0; value <= UINT8_MAX; ++value) {
    const auto type = static_cast<EventType>(value);
    const EngineCommand command{
        .event = {.sequence = Sequence{1}, .account_id = AccountId{1}, .type = type}};
    const bool is_routed = get_event_traits(type).routing != EngineRouting::kNone;
    EXPECT_EQ(
        apply_command(CommandType::kMessages, make_sequencer_node(), to_bytes(command)).has_value(),
        is_routed)
        << value;
    EXPECT_EQ(harness_.take_messages<CommandApplied>(make_sequencer_node()).size(),
              is_routed ? 1 : 0)
        << value;
  }
}

TEST_F(UnknownInputTest, LaterRuleVersionIsAnErrorInAnEntryAndInACheckpoint) {
  const LogCursor cursor{.index = 7,
                         .context = {.history_id = HistoryId{1}, .rule_version = RuleVersion{99}}};
  EXPECT_THAT(get_message(apply_control_entry(machine_, {}, cursor)),
              HasSubstr("rule version is 99"));
  CheckpointWriter writer;
  replication::CheckpointImage::write_header(writer, cursor, {});
  machine_.save_state(writer);
  EXPECT_THAT(
      get_message(replication::CheckpointImage{writer.take_bytes()}.check_support(machine_)),
      HasSubstr("checkpoint 7 cannot be loaded"));
}

TEST_F(UnknownInputTest, CheckpointWithAnUnknownSectionIsRefused) {
  ByteBuffer state = serialize_state(machine_);
  EXPECT_TRUE(machine_.check_state(state));
  append_value(state, SectionHeader{{SectionTag{9999}, 1}});
  EXPECT_THAT(get_message(machine_.check_state(state)), HasSubstr("section 9999"));
}

}  // namespace
}  // namespace kestrel
