// A released log must replay to the state and output that the release computed from it. A changed
// rule therefore starts at a log entry. The expected digests are those of the release's own code.

#include <gtest/gtest.h>
#include <xxhash.h>

#include <filesystem>
#include <map>

#include "channel/service_machine.h"
#include "config/genesis_file.h"
#include "core/checkpoint_section.h"
#include "engine/engine.h"
#include "legacy/flat_checkpoint.h"
#include "replication/log_replay.h"
#include "sequencer/sequencer.h"
#include "storage/posix_disk.h"
#include "support/recording_transport.h"

namespace kestrel {
namespace {

std::uint64_t extend_digest(std::uint64_t digest, Bytes bytes) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest);
}

/// Returns `state` in the layout of the releases: the payloads alone, three of them after a marker.
/// Any other section, or another version of one, changes the result.
ByteBuffer flatten_state(Bytes state) {
  const std::map<SectionTag, std::uint64_t> markers{
      {SectionTag::kLastLogins, UINT64_MAX},
      {SectionTag::kClientTokens, UINT64_MAX - 0x100},
      {SectionTag::kSessionEpochs, UINT64_MAX - 0x800}};
  ByteBuffer flat_state;
  state = state.subspan(sizeof(kSectionsMagic));
  while (const auto section = consume_section(state)) {
    if (const auto marker = markers.find(section->format.tag); marker != markers.end()) {
      append_value(flat_state, marker->second);
    }
    append_bytes(flat_state, section->payload);
  }
  EXPECT_TRUE(state.empty());
  return flat_state;
}

/// Hashes every message that the service queues for a peer. With `has_flat_checkpoints`, also
/// checks at regular intervals that the release's checkpoint converts to the current state.
class OutputHasher final : public ServiceMachine {
 public:
  OutputHasher(const NodeContext& context, ChannelTable& channels, Service& service,
               bool has_flat_checkpoints)
      : ServiceMachine{context, channels, service},
        context_{context},
        channels_{channels},
        has_flat_checkpoints_{has_flat_checkpoints} {}

  /// A command can discard messages, so those of the previous one are hashed first.
  Result<> apply_command(const Command& command, EntryTime time) override {
    hash_new_messages();
    if (command_count_++ % kConversionInterval == 0 && has_flat_checkpoints_) {
      expect_exact_conversion();
    }
    return ServiceMachine::apply_command(command, time);
  }

  std::uint64_t hash_new_messages() {
    for (const auto& [peer, channel] : channels_.get_channels()) {
      const MessageQueue& queue = channel.state.outbound;
      std::uint64_t& hashed_count = hashed_counts_[{peer, channel.state.session}];
      const ByteBuffer messages = queue.copy_messages(hashed_count);
      hashed_count = queue.get_end_count();
      if (!messages.empty()) {
        digest_ = extend_digest(extend_digest(digest_, to_bytes(peer)), messages);
      }
    }
    return digest_;
  }

  void expect_exact_conversion() const {
    const ByteBuffer state = serialize_state(*this);
    const ByteBuffer flat_state = flatten_state(state);
    ASSERT_TRUE(is_flat_checkpoint(flat_state) && !is_flat_checkpoint(state));
    ASSERT_TRUE(convert_flat_checkpoint(flat_state, context_.node_id.role, context_.genesis) ==
                state)
        << "after " << command_count_ << " commands";
  }

 private:
  static constexpr std::uint64_t kConversionInterval = 7;

  NodeContext context_;
  ChannelTable& channels_;
  bool has_flat_checkpoints_;
  std::uint64_t command_count_ = 0;
  std::map<std::pair<NodeId, std::uint64_t>, std::uint64_t> hashed_counts_;  // By peer and session.
  std::uint64_t digest_ = 0;
};

struct Digests {
  std::uint64_t output;
  std::uint64_t state;
};

struct Release {
  const char* commit;
  bool has_flat_checkpoints = true;
  Digests first_engine;
  Digests second_engine;
  Digests sequencer;
  std::uint64_t event_digest;
};

class ReleasedLogTest : public testing::TestWithParam<Release> {
 protected:
  NodeContext make_context(const char* node_name) {
    return {deployment_.find_node(node_name)->id,
            1,
            deployment_.cluster,
            genesis_,
            transport_,
            metrics_};
  }

  void expect_digests(const NodeContext& context, Service& service, Digests expected) {
    OutputHasher machine{context, channels_, service, GetParam().has_flat_checkpoints};
    const auto disk = open_posix_disk_reader(deployment_.get_directory() / "data" /
                                             format_node_name(context.node_id));
    ASSERT_TRUE(replay_stored_log(*disk.value(), machine));
    EXPECT_EQ(machine.hash_new_messages(), expected.output);
    const ByteBuffer state = serialize_state(machine);
    if (GetParam().has_flat_checkpoints) {
      EXPECT_EQ(extend_digest(0, flatten_state(state)), expected.state);
      machine.expect_exact_conversion();
    } else {
      EXPECT_EQ(extend_digest(0, state), expected.state);
    }
  }

  void expect_engine_digests(const char* node_name, Digests expected) {
    const NodeContext context = make_context(node_name);
    expect_digests(context, *std::make_unique<Engine>(context, channels_), expected);
  }

  Deployment deployment_ =
      load_layout(std::filesystem::path{KESTREL_RELEASED_LOG_DIRECTORY} / GetParam().commit)
          .value();
  Genesis genesis_ = load_genesis(deployment_).value();
  RecordingTransport transport_;
  Metrics metrics_;
  ChannelTable channels_;
};

TEST_P(ReleasedLogTest, FirstEngineReplaysToTheSameStateAndOutput) {
  expect_engine_digests("engine-0-0", GetParam().first_engine);
}

TEST_P(ReleasedLogTest, SecondEngineReplaysToTheSameStateAndOutput) {
  expect_engine_digests("engine-1-0", GetParam().second_engine);
}

TEST_P(ReleasedLogTest, SequencerReplaysToTheSameStateAndOutput) {
  const NodeContext context = make_context("sequencer-0");
  std::uint64_t event_digest = 0;
  Sequencer sequencer{context, channels_, [&](EventSpan events) {
                        for (const StreamEvent& event : events) {
                          event_digest = extend_digest(event_digest, to_bytes(event));
                        }
                      }};
  expect_digests(context, sequencer, GetParam().sequencer);
  EXPECT_EQ(event_digest, GetParam().event_digest);
}

INSTANTIATE_TEST_SUITE_P(
    Releases, ReleasedLogTest,
    testing::Values(Release{.commit = "22a83c2",
                            .first_engine = {14538374534507633099U, 9530718948279945409U},
                            .second_engine = {2813856354522560898U, 2545927919884692489U},
                            .sequencer = {2937332652067411546U, 11261834285493665615U},
                            .event_digest = 1679864263155890030U},
                    Release{.commit = "452669b",
                            .first_engine = {5608747475558955492U, 12507621595349615404U},
                            .second_engine = {11694380444187177358U, 17461468669190800662U},
                            .sequencer = {9050046364249504586U, 13732672613724444144U},
                            .event_digest = 7122693108020171427U},
                    Release{.commit = "03d0eda",
                            .first_engine = {9507479632069345800U, 8041382342546563766U},
                            .second_engine = {17403042938472033641U, 18044055988250827668U},
                            .sequencer = {1412103735322213426U, 17945614936437898661U},
                            .event_digest = 13099650510689500283U},
                    Release{.commit = "1d88627",
                            .first_engine = {4170034034079240350U, 10637038072455446982U},
                            .second_engine = {13547491014647816912U, 417493225993330983U},
                            .sequencer = {11549638129672264333U, 16561713509276430202U},
                            .event_digest = 2677482764385879181U},
                    Release{.commit = "4b5ebc73",
                            .has_flat_checkpoints = false,
                            .first_engine = {12908550062391060753U, 15256999450926720662U},
                            .second_engine = {4086039269830945874U, 2334489517882338076U},
                            .sequencer = {4182093823246471848U, 8918688220220765405U},
                            .event_digest = 13976861724052202087U}),
    [](const auto& test) { return test.param.commit; });

}  // namespace
}  // namespace kestrel
