#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <random>

#include "channel/channel_client.h"
#include "channel/service_host.h"
#include "core/serialization.h"
#include "support/memory_disk.h"
#include "support/service_harness.h"
#include "wire/sequencer_messages.h"

namespace kestrel {
namespace {

constexpr Duration kStep = 200us;

/// Answers each AcquireRequest with its tag and the number of requests that it has seen.
class CountingService final : public Service {
 public:
  explicit CountingService(ChannelTable& channels) : channels_{channels} {}

  void on_messages(NodeId peer, Bytes messages, EntryTime /*time*/) override {
    while (const auto request = consume_value<AcquireRequest>(messages)) {
      channels_.send_message(peer, AcquireReply{.epoch = Epoch{++count_}, .tag = request->tag});
    }
  }
  void on_channel_closed(NodeId /*peer*/) override {}
  void save_state(CheckpointWriter& checkpoint) const override { save_field(checkpoint, count_); }
  void load_state(Bytes& checkpoint) override { load_field(checkpoint, count_); }

 private:
  ChannelTable& channels_;
  std::uint64_t count_ = 0;
};

struct Member {
  ServiceHarness harness;
  MemoryDisk disk{1};
  CountingService service{harness.channels};
  ServiceHost host{harness.context, disk, harness.channels, service};
};

class ChannelTest : public testing::TestWithParam<unsigned> {
 protected:
  ChannelTest() {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      members_[index].reset(new Member{ServiceHarness{make_sequencer_node(index), {}}});
    }
  }

  /// Advances the time by kStep, and adds every node's output to `network_`.
  void poll_nodes(bool is_client_running) {
    now_.monotonic += kStep;
    if (is_client_running) {
      client_.on_poll(now_);
    }
    collect_datagrams(client_harness_);
    for (const auto& member : members_) {
      if (member) {
        member->host.on_poll(now_);
        member->host.on_flush(now_);
        collect_datagrams(member->harness);
      }
    }
  }

  /// The network drops a tenth of the datagrams, duplicates a tenth and reorders.
  void run_step(bool is_client_running = true) {
    poll_nodes(is_client_running);
    std::erase_if(network_, [&](const auto& packet) {
      const auto draw = random_() % 20;
      if (draw < 9) {
        deliver_datagram(packet.first, packet.second, is_client_running);
      }
      return draw >= 1 && draw < 10;
    });
  }

  void run_for(Duration duration, bool is_client_running = true) {
    for (const auto deadline = now_.monotonic + duration; now_.monotonic < deadline;) {
      run_step(is_client_running);
    }
  }

  void collect_datagrams(ServiceHarness& harness) {
    for (RecordedDatagram& datagram : harness.transport.take_datagrams()) {
      network_.emplace_back(harness.context.node_id, std::move(datagram));
    }
  }

  void deliver_datagram(NodeId source, const RecordedDatagram& recorded, bool is_client_running) {
    const Datagram datagram{source, recorded.kind, recorded.payload};
    if (recorded.destination.role == Role::kSequencer) {
      if (const auto& member = members_[recorded.destination.replica_index]) {
        member->host.on_datagram(datagram, now_);
      }
    } else if (is_client_running) {
      auto delivery = client_.on_datagram(datagram, now_.monotonic);
      reset_count_ += delivery.is_reset ? 1 : 0;
      while (const auto reply = consume_value<AcquireReply>(delivery.messages)) {
        replies_.push_back(*reply);
      }
    }
  }

  void kill_leader() {
    for (auto& member : members_) {
      if (member->host.get_replica().is_leader()) {
        return member.reset();
      }
    }
    FAIL() << "the group has no leader";
  }

  std::mt19937 random_{GetParam()};
  ClockReading now_;
  std::array<std::unique_ptr<Member>, kReplicaCount> members_;
  ServiceHarness client_harness_{make_gateway_node(GatewayId{3}), {}};
  ChannelClient client_{client_harness_.context, make_sequencer_node()};
  std::vector<std::pair<NodeId, RecordedDatagram>> network_;
  std::vector<AcquireReply> replies_;
  int reset_count_ = 0;
};

TEST_P(ChannelTest, DeliversOnceAndInOrderAcrossLossAndALeaderCrash) {
  constexpr std::uint64_t kRequestCount = 20'000;
  for (std::uint64_t tag = 1; tag <= kRequestCount; ++tag) {
    client_.send_message(AcquireRequest{.tag = tag});
    if (tag <= 3'000) {
      run_step();
    }
    if (tag == 2'000) {
      kill_leader();
    }
  }
  run_for(2s);
  ASSERT_EQ(replies_.size(), kRequestCount);
  for (std::uint64_t index = 0; index < kRequestCount; ++index) {
    ASSERT_EQ(replies_[index].tag, index + 1);
    ASSERT_EQ(replies_[index].epoch, Epoch{index + 1});
  }
  EXPECT_EQ(client_.get_unconfirmed_bytes(), 0U);
  EXPECT_EQ(reset_count_, 0);
}

TEST_P(ChannelTest, ResetsOnceAfterTheTimeoutButNotWhileIdle) {
  const Duration timeout = client_harness_.config.channel.timeout;
  run_for(timeout + 1s);
  EXPECT_EQ(reset_count_, 0);
  run_for(timeout + 1s, false);
  run_for(1s);
  EXPECT_EQ(reset_count_, 1);
  client_.send_message(AcquireRequest{.tag = 9});
  run_for(1s);
  ASSERT_EQ(replies_.size(), 1U);
  EXPECT_EQ(replies_[0].tag, 9U);
}

TEST_P(ChannelTest, SendsAndReplicatesFewUselessBytesOverAFullLink) {
  constexpr std::size_t kMessageBytes = 8 << 20;
  constexpr std::size_t kQueueBytes = 128 << 10;
  constexpr std::size_t kBytesPerStep = 4 << 10;
  run_for(200ms);
  while (client_.get_unconfirmed_bytes() < kMessageBytes) {
    client_.send_message(AcquireRequest{});
  }
  std::size_t queued_bytes = 0;
  std::size_t sent_bytes = 0;
  std::size_t replicated_bytes = 0;
  std::multimap<MonotonicTime, std::pair<NodeId, RecordedDatagram>> arrivals;
  const MonotonicTime deadline = now_.monotonic + 5s;
  while (client_.get_unconfirmed_bytes() > 0 && now_.monotonic < deadline) {
    poll_nodes(true);
    queued_bytes -= std::min(queued_bytes, kBytesPerStep);
    for (auto& [source, datagram] : std::exchange(network_, {})) {
      const std::size_t size = datagram.payload.size();
      Duration delay = 1ms;
      if (source.role == Role::kGateway) {
        sent_bytes += size;
        if (queued_bytes + size > kQueueBytes) {
          continue;
        }
        queued_bytes += size;
        delay += kStep * (queued_bytes / kBytesPerStep);
      }
      replicated_bytes += datagram.kind == MessageKind::kReplication ? size : 0;
      arrivals.emplace(now_.monotonic + delay, std::pair{source, std::move(datagram)});
    }
    while (!arrivals.empty() && arrivals.begin()->first <= now_.monotonic) {
      const auto arrival = arrivals.extract(arrivals.begin());
      deliver_datagram(arrival.mapped().first, arrival.mapped().second, true);
    }
  }
  EXPECT_EQ(client_.get_unconfirmed_bytes(), 0U);
  EXPECT_LT(sent_bytes, kMessageBytes * 3 / 2);
  EXPECT_LT(replicated_bytes, 2 * kMessageBytes * 21 / 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChannelTest, testing::Range(1U, 11U));

TEST(ChannelStateTest, DelayedOpenCannotEndALaterSession) {
  ChannelState state;
  const SegmentHeader first_open{.type = SegmentType::kOpen, .session = 0, .offset = 11};
  std::ignore = state.apply_segment(first_open, {});
  std::ignore = state.apply_segment({.type = SegmentType::kOpen, .session = 1, .offset = 22}, {});
  std::ignore = state.apply_segment(first_open, {});
  EXPECT_EQ(state.session, 2U);
  EXPECT_EQ(state.nonce, 22U);
}

}  // namespace
}  // namespace kestrel
