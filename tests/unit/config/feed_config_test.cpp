#include "config/feed_config.h"

#include <gmock/gmock.h>

#include "config/deployment.h"

namespace kestrel {
namespace {

class FeedConfigTest : public testing::Test {
 protected:
  std::string format_destinations(const std::string& setting) {
    deployment_.feed.destinations = setting;
    const auto destinations = list_feed_destinations(deployment_, EngineId{2});
    std::string text = get_feed_interface(deployment_, deployment_.nodes[0]) + " to";
    for (const auto& [address, port] : destinations.value_or(std::vector<FeedDestination>{})) {
      text += fmt::format(" {}:{}", address, port);
    }
    return destinations ? text : "refused";
  }

  bool is_allowed(std::uint32_t address) const {
    return std::ranges::any_of(list_subscriber_networks(deployment_).value(),
                               [&](const auto& network) { return network.has_address(address); });
  }

  Deployment deployment_{.hosts = {{"a", "192.0.2.10"}},
                         .nodes = {{make_engine_node(EngineId{0}), "a", 1000, 0, 1001}},
                         .multicast_group = "239.192.0.7",
                         .multicast_port = 3000};
};

TEST_F(FeedConfigTest, DestinationsStayOnLoopbackUnlessTheyAreSet) {
  EXPECT_EQ(format_destinations(""), "127.0.0.1 to 239.192.0.7:3003");
  EXPECT_EQ(format_destinations("239.1.1.1:500, 192.0.2.20:65533"),
            "192.0.2.10 to 239.1.1.1:502 192.0.2.20:65535");
  for (const char* setting : {"192.0.2.20:65534", "192.0.2.20", "192.0.2.20:0", "host:500",
                              "0.0.0.0:500", "192.0.2.20:500x"}) {
    EXPECT_EQ(format_destinations(setting), "refused") << setting;
  }
  deployment_.multicast_group = "192.0.2.20";  // Valid with a unicast stream.
  deployment_.multicast_port = 0;
  EXPECT_EQ(format_destinations(""), "127.0.0.1 to 239.192.0.1:16002");
}

TEST_F(FeedConfigTest, OnlyLoopbackHostsAndListedNetworksMayUseThePorts) {
  EXPECT_TRUE(is_allowed(0x7F01'0203) && is_allowed(0xC000'020A));
  EXPECT_FALSE(is_allowed(0xC000'020B) || is_allowed(0xC633'6401) || is_allowed(0));
  deployment_.feed.subscriber_networks = "198.51.100.0/25";
  EXPECT_TRUE(is_allowed(0xC633'647F));
  EXPECT_FALSE(is_allowed(0xC633'6480));
  deployment_.feed.subscriber_networks = "0.0.0.0/0";
  EXPECT_TRUE(is_allowed(0xC633'6480));
  for (const char* setting : {"198.51.100.0", "198.51.100.0/33", "198.51.100/24"}) {
    deployment_.feed.subscriber_networks = setting;
    EXPECT_FALSE(validate_feed(deployment_)) << setting;
  }
}

TEST_F(FeedConfigTest, DefaultPortsNeverTakeThoseOfAnotherNode) {
  const auto get_ports = [&] {
    const FeedPorts ports = get_feed_ports(deployment_, deployment_.nodes[0]);
    return std::pair{ports.request_port, ports.snapshot_port};
  };
  EXPECT_THAT(get_ports(), testing::Pair(1001, 1000));
  deployment_.nodes.push_back({make_gateway_node(GatewayId{0}), "a", 1001, 1000, 1002});
  EXPECT_THAT(get_ports(), testing::Pair(0, 0));
  deployment_.nodes[0].feed_port = 1500;
  EXPECT_THAT(get_ports(), testing::Pair(1500, 1500));
}

}  // namespace
}  // namespace kestrel
