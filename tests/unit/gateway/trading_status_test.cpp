#include <deque>

#include "gateway/session/status_publisher.h"
#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

constexpr std::uint16_t kInstrumentCount = 1000;
constexpr std::uint32_t kSubscriberCount = 100;

class TradingStatusTest : public GatewayTest {
 protected:
  TradingStatusTest() {
    for (std::uint16_t index = 2; index < kInstrumentCount; ++index) {
      Instrument instrument = genesis.instruments[0];
      instrument.symbol = *pad_text<Symbol>(fmt::format("S{}", index));
      instrument.id = InstrumentId{index};
      genesis.instruments.push_back(instrument);
    }
    for (std::uint32_t number = 0; number < kSubscriberCount; ++number) {
      const AccountId account_id{100 + number};
      genesis.accounts.push_back({account_id, Money{1000}});
      genesis.logins.push_back({make_credential(fmt::format("U{}", number)), {account_id}});
    }
  }

  void subscribe_sessions() {
    ByteBuffer request;
    soup::append_debug(request, "report_status");
    for (std::uint32_t number = 0; number < kSubscriberCount; ++number) {
      subscribers.push_back(connect_client(make_login(fmt::format("U{}", number))));
      subscribers.back().send_bytes(request);
    }
    get_cluster().run_for(100ms);
    for (TestClient& subscriber : subscribers) {
      ASSERT_THAT(subscriber.receive_packets(0ms), testing::Contains(StartsWith("status")));
    }
  }

  /// The gateway gets all of the events at once. Returns the expected reports.
  Packets halt_every_instrument() {
    Packets expected_packets;
    get_cluster().set_delay_filter(select_stream(kGateway0));
    for (Instrument instrument : genesis.instruments) {
      instrument.is_halted = true;
      get_cluster().send_admin_request(
          make_event(EventType::kInstrumentChanged, kNoAccount, instrument),
          InstrumentChange::kSetHalted);
      expected_packets.push_back(fmt::format("status {} H", trim_text(instrument.symbol)));
    }
    get_cluster().run_for(10ms);
    get_cluster().set_delay_filter({});
    return expected_packets;
  }

  std::deque<TestClient> subscribers;
};

TEST_F(TradingStatusTest, StepIsBoundedAndEverySubscriberGetsEachChangeInOrder) {
  subscribe_sessions();
  const Packets expected_packets = halt_every_instrument();
  // The events of one step can use up the budgets before and after its timers.
  constexpr std::uint64_t kMaxStepCount =
      2 * (StatusPublisher::kStepBudget + StatusPublisher::kMaxSliceSize);
  std::uint64_t report_count = 0;
  for (int step = 0; step < 1000 && report_count < kInstrumentCount * kSubscriberCount; ++step) {
    get_cluster().run_for(1ns);
    const std::uint64_t previous_count =
        std::exchange(report_count, get_metric("gateway_session_notifications_total"));
    ASSERT_LE(report_count - previous_count, kMaxStepCount);
  }
  for (TestClient& subscriber : subscribers) {
    ASSERT_EQ(subscriber.receive_packets(0ms), expected_packets);
  }
}

TEST_F(TradingStatusTest, BlockedSubscriberDelaysNoOtherAndLosesNothing) {
  subscribe_sessions();
  subscribers.front().get_socket().capacity = 0;
  const Packets expected_packets = halt_every_instrument();
  EXPECT_EQ(subscribers.back().receive_packets(200ms), expected_packets);
  subscribers.front().get_socket().capacity = SIZE_MAX;
  ASSERT_THAT(subscribers.front().receive_packets(0ms), IsEmpty());
  EXPECT_EQ(subscribers.front().receive_packets(200ms), expected_packets);
}

}  // namespace
}  // namespace kestrel::gateway
