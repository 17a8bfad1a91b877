#include "cluster/link_faults.h"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

TEST(LinkFaultsTest, NamesTheSmallestCauseThatExplainsTheLinks) {
  struct TestCase {
    std::vector<std::pair<int, int>> links;  // Gateway N is on host "abc"[N % 3]; 6 is stopped.
    std::vector<std::string> expected_descriptions;
  };
  const TestCase test_cases[] = {
      {{{1, 6}}, {}},
      {{{0, 1}, {1, 0}},
       {"the link between gateway-0 on host a and gateway-1 on host b is broken"}},
      {{{0, 1}, {4, 3}}, {"hosts a and b have 2 broken links between them"}},
      {{{0, 1}, {2, 0}}, {"node gateway-0 has broken links with gateway-1, gateway-2"}},
      {{{0, 1}, {5, 3}}, {"host a has broken links with b, c"}},
  };
  Deployment deployment;
  for (std::uint16_t index = 0; index <= 6; ++index) {
    deployment.nodes.push_back({{Role::kGateway, 0, index}, std::string(1, "abc"[index % 3])});
  }
  for (const auto& [links, expected_descriptions] : test_cases) {
    std::vector<NodeStatus> statuses;
    for (const NodeConfig& node : deployment.nodes) {
      statuses.push_back({.node_id = node.id, .state = node.id.index == 6 ? "stopped" : "ready"});
      statuses.back().metrics[R"(channel_link_down{peer="gateway-4"})"] = 0;
    }
    for (const auto& [node_index, peer_index] : links) {
      statuses[node_index]
          .metrics[fmt::format(R"(channel_link_down{{peer="gateway-{}"}})", peer_index)] = 1;
    }
    EXPECT_EQ(diagnose_links(deployment, statuses).descriptions, expected_descriptions);
  }
}

}  // namespace
}  // namespace kestrel
