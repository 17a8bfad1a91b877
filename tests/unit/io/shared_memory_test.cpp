#include <sys/mman.h>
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

constexpr std::size_t kRingCapacity = 2048;

/// Every cache line of the payload starts with what will be its header on the ring's next lap.
ByteBuffer make_deceptive_payload(std::size_t size, std::uint64_t position) {
  ByteBuffer payload(size, static_cast<std::byte>(position));
  for (std::size_t offset = SharedRing::kLineSize - 8; offset + 4 <= size;
       offset += SharedRing::kLineSize) {
    const std::uint32_t sequence = 2 * (++position + kRingCapacity / SharedRing::kLineSize) + 1;
    std::memcpy(&payload[offset], &sequence, sizeof(sequence));
  }
  return payload;
}

struct ObservedProducer : RingProducer {
  using RingProducer::position_;
  using RingProducer::RingProducer;
};

TEST(SharedRingTest, MatchesQueueAcrossWrapsRestartsAndPayloadsThatLookLikeHeaders) {
  RingMemory<kRingCapacity> memory;
  ObservedProducer producer{memory.bytes};
  RingConsumer consumer{memory.bytes, false};
  std::deque<std::string> expected;
  std::mt19937 random{1};
  for (int step = 0; step < 100'000; ++step) {
    ASSERT_EQ(consumer.has_record(), !expected.empty());
    const bool is_restarted = random() % 10 == 0;
    if (random() % 2 == 0 && !expected.empty()) {
      ASSERT_EQ(to_text(consumer.peek().value().payload), expected.front());
      if (is_restarted) {
        consumer = RingConsumer{memory.bytes, false};
      } else {
        consumer.pop();
        expected.pop_front();
      }
      continue;
    }
    const ByteBuffer payload = make_deceptive_payload(random() % 900, producer.position_);
    if (producer.push(0, {}, payload)) {
      expected.push_back(to_text(payload));
    } else {
      ASSERT_FALSE(expected.empty());
    }
    if (is_restarted) {
      producer = ObservedProducer{memory.bytes};
    }
  }
}

TEST(SharedRingTest, ShowsStagedRecordsOnlyOncePublishedAndLosesThemInARestart) {
  RingMemory<kRingCapacity> memory;
  ObservedProducer producer{memory.bytes};
  RingConsumer consumer{memory.bytes, false};
  std::vector<std::string> staged_payloads;
  std::mt19937 random{1};
  for (int step = 0; step < 100'000; ++step) {
    const ByteBuffer payload = make_deceptive_payload(random() % 900, producer.position_);
    const std::size_t header_size = std::min<std::size_t>(random() % 80, payload.size());
    if (producer.stage(0, Bytes{payload}.first(header_size), Bytes{payload}.subspan(header_size))) {
      staged_payloads.push_back(to_text(payload));
    }
    ASSERT_FALSE(consumer.has_record());
    if (random() % 10 == 0) {
      producer = ObservedProducer{memory.bytes};
      staged_payloads.clear();
    } else if (random() % 3 == 0) {
      producer.publish();
      for (const std::string& expected : std::exchange(staged_payloads, {})) {
        ASSERT_TRUE(consumer.has_record());
        ASSERT_EQ(to_text(consumer.peek().value().payload), expected);
        consumer.pop();
      }
    }
  }
}

/// Ends a child process within `push`: it copies `payload`, and then faults on `unreadable_bytes`.
void interrupt_push(RingProducer& producer, Bytes payload, Bytes unreadable_bytes) {
  const pid_t pid = ::fork();
  if (pid == 0) {
    std::signal(SIGSEGV, [](int /*signal_number*/) { ::_exit(EXIT_SUCCESS); });
    std::ignore = producer.push(0, payload, unreadable_bytes);
    ::_exit(EXIT_FAILURE);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(pid, &status, 0), pid);
  ASSERT_EQ(status, 0);
}

TEST(SharedRingTest, ProducerThatDiesWithinAWriteQueuesNothing) {
  constexpr std::size_t kSize = SharedRing::kControlSize + kRingCapacity;
  const auto map_bytes = [](int protection) {
    void* address = ::mmap(nullptr, kSize, protection, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    KESTREL_ASSERT(address != MAP_FAILED, "mmap failed with errno {}", errno);
    return MutableBytes{static_cast<std::byte*>(address), kSize};
  };
  const MutableBytes memory = map_bytes(PROT_READ | PROT_WRITE);
  const MutableBytes unreadable_bytes = map_bytes(PROT_NONE);
  ObservedProducer producer{memory};
  RingConsumer consumer{memory, false};
  std::mt19937 random{1};
  for (int step = 0; step < 200; ++step) {
    interrupt_push(producer, make_deceptive_payload(random() % 900, producer.position_),
                   unreadable_bytes.first(1));
    ASSERT_FALSE(consumer.has_record());
    producer = ObservedProducer{memory};
    const ByteBuffer payload = make_deceptive_payload(random() % 900, producer.position_);
    ASSERT_TRUE(producer.push(0, {}, payload));
    ASSERT_TRUE(consumer.has_record());
    ASSERT_EQ(to_text(consumer.peek().value().payload), to_text(payload));
    consumer.pop();
  }
  ::munmap(memory.data(), kSize);
  ::munmap(unreadable_bytes.data(), kSize);
}

TEST(SharedRingTest, StaysWithinItsMemoryWhateverThePeerWrites) {
  std::mt19937_64 random{1};
  for (int round = 0; round < 2000; ++round) {
    RingMemory<kRingCapacity> memory;
    RingConsumer consumer{memory.bytes, false};
    for (std::uint64_t position = 0; position < kRingCapacity / SharedRing::kLineSize; ++position) {
      const std::uint64_t header = (random() & 0x0100'0fff) << 32 | (2 * position + 1);
      std::memcpy(&memory.bytes[SharedRing::kControlSize + position * SharedRing::kLineSize],
                  &header, sizeof(header));
    }
    for (std::optional<RingConsumer::Record> record;
         consumer.has_record() && (record = consumer.peek()); consumer.pop()) {
      ASSERT_LE(std::to_address(record->payload.end()), memory.bytes.data() + memory.bytes.size());
    }
  }
}

TEST(SharedMemoryTest, RefusesAPeerWithAnotherMtu) {
  TestNetwork network{TransportKind::kSharedMemory};
  const auto engine = network.open_node(kEngine);
  network.deployment.cluster.mtu = 60'000;
  send_text(*network.open_node(kGateway), kEngine, "small");
  EXPECT_THAT(receive_texts(*engine, 0), testing::IsEmpty());
  EXPECT_EQ(network.metrics[kEngine].get_value("ring_packets_incompatible_total"), 1);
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
