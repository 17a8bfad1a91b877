#include <sys/wait.h>

#include <csignal>
#include <deque>

#include "test_network.h"

namespace kestrel {
namespace {

using std::filesystem::perms;

/// Calls `step` in a loop in a child process, until the destructor sends SIGKILL.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<void()>& step) : pid_{::fork()} {
    KESTREL_ASSERT(pid_ >= 0, "fork failed with errno {}", errno);
    if (pid_ == 0) {
      ::alarm(2 * kTestTimeout / 1s);
      while (true) {
        step();
      }
    }
  }
  ~ChildProcess() {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

  void pause() const {
    ::kill(pid_, SIGSTOP);
    ::waitpid(pid_, nullptr, WUNTRACED);
  }
  void resume() const { ::kill(pid_, SIGCONT); }

 private:
  pid_t pid_;
};

/// The first byte determines the whole text, so a torn packet is detectable.
std::string make_text(std::uint8_t number) {
  return std::string(1 + number * 97, static_cast<char>(number));
}

/// 1,000 packets fill the ring many times.
void expect_intact_packets(NetworkTransport& transport, std::size_t min_count = 1000) {
  for (const std::string& text : receive_texts(transport, min_count)) {
    ASSERT_TRUE(text == make_text(text.at(0)));
  }
}

TEST(PacketRingTest, MatchesQueueAcrossWrapsAndInterruptedOperations) {
  constexpr std::size_t kCapacity = 2048;
  alignas(128) std::array<std::byte, PacketRing::kHeaderSize + kCapacity> memory{};
  PacketRing producer{memory};
  PacketRing consumer{memory};
  std::deque<std::string> expected;
  std::mt19937 random{1};
  for (int step = 0; step < 100'000; ++step) {
    ASSERT_EQ(consumer.is_empty(), expected.empty());
    const bool is_interrupted = random() % 10 == 0;
    if (random() % 2 == 0 && !expected.empty()) {
      ASSERT_EQ(to_text(consumer.peek()), expected.front());
      if (is_interrupted) {
        consumer = PacketRing{memory};
      } else {
        consumer.pop();
        expected.pop_front();
      }
      continue;
    }
    const MutableBytes packet = producer.reserve(1 + random() % 900);
    std::ranges::fill(packet, static_cast<std::byte>(step));
    if (packet.empty()) {
      ASSERT_FALSE(expected.empty());
    } else if (is_interrupted) {
      producer = PacketRing{memory};
    } else {
      producer.publish();
      expected.push_back(to_text(packet));
    }
  }
}

TEST(SharedMemoryTest, SurvivesPausedAndKilledProducers) {
  TestNetwork network{TransportKind::kSharedMemory};
  const auto engine = network.open_node(kEngine);
  for (int restart = 0; restart < 10; ++restart) {
    std::uint8_t number = 0;
    const auto gateway = network.open_node(kGateway);
    const ChildProcess producer{[&] { send_text(*gateway, kEngine, make_text(++number)); }};
    expect_intact_packets(*engine);
    producer.pause();
    expect_intact_packets(*engine, 0);
    producer.resume();
    expect_intact_packets(*engine);
  }
}

TEST(SharedMemoryTest, SurvivesConsumerKilledDuringDelivery) {
  TestNetwork network{TransportKind::kSharedMemory};
  const auto gateway = network.open_node(kGateway);
  auto engine = network.open_node(kEngine);
  send_text(*gateway, kEngine, "before");
  EXPECT_EXIT(engine->receive_from_rings([](const Datagram&) { ::raise(SIGKILL); }),
              testing::KilledBySignal(SIGKILL), "");
  engine.reset();
  engine = network.open_node(kEngine);
  send_text(*gateway, kEngine, "after");
  EXPECT_THAT(receive_texts(*engine, 1), testing::ElementsAre("after"));
}

TEST(SharedMemoryTest, CreatesPrivateFilesAndRefusesOthers) {
  TestNetwork network{TransportKind::kSharedMemory};
  network.open_node(kGateway);
  ASSERT_EQ(network.list_shared_files().size(), 2);
  for (const auto& path : network.list_shared_files()) {
    EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
    std::filesystem::permissions(path, perms::all);
  }
  EXPECT_THAT(network.try_open_node(kGateway).error().message, testing::HasSubstr("mode 0777"));
}

}  // namespace
}  // namespace kestrel
