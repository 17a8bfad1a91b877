#include "io/fault_injector.h"

#include "test_network.h"

namespace kestrel {
namespace {

class FaultInjectorTest : public testing::Test {
 protected:
  /// Passes each character as one packet at `time`, and returns the characters delivered by then.
  std::string inject_packets(std::string_view input, Duration time = {}) {
    std::string output;
    for (const char character : input) {
      const Datagram datagram{kEngine, MessageKind::kChannel, to_bytes(character)};
      if (injector_.admit_datagram(datagram, MonotonicTime{time})) {
        output += character;
      }
      output += take_due_packets(time);
    }
    return output;
  }

  std::string take_due_packets(Duration time) {
    std::string output;
    while (const auto datagram = injector_.take_due_datagram(MonotonicTime{time})) {
      output += to_text(datagram->payload);
    }
    return output;
  }

  Metrics metrics_;
  FaultInjector injector_{{.node_id = kEngine}, metrics_};
};

TEST_F(FaultInjectorTest, AppliesAndCountsMatchingRules) {
  struct TestCase {
    FaultRule rule;
    const char* expected_output;
    const char* counter_name;
    std::uint64_t expected_count;
  };
  const TestCase test_cases[] = {
      {{.kinds = {MessageKind::kStream}, .drop = 1}, "abcd", "fault_dropped_total", 0},
      {{.sources = {"gateway", "engine-0-1"}, .drop = 1}, "abcd", "fault_dropped_total", 0},
      {{.sources = {"engine"}, .drop = 1}, "", "fault_dropped_total", 4},
      {{.sources = {"engine-0-0"}, .duplicate = 1}, "aabbccdd", "fault_duplicated_total", 4},
      {{.reorder = 1}, "badc", "fault_reordered_total", 2},
  };
  for (const auto& [rule, expected_output, counter_name, expected_count] : test_cases) {
    SCOPED_TRACE(format_fault_rules({.rules = {rule}}));
    injector_.set_rules({.rules = {rule}});
    EXPECT_EQ(inject_packets("abcd"), expected_output);
    EXPECT_EQ(metrics_.get_value(counter_name), expected_count);
  }
}

TEST_F(FaultInjectorTest, DelaysInOrderEvenAfterRulesAreCleared) {
  injector_.set_rules({.rules = {{.delay_ms = 400}}});
  EXPECT_EQ(inject_packets("abc"), "");
  injector_.set_rules({});
  EXPECT_EQ(take_due_packets(400ms - 1ns), "");
  EXPECT_EQ(take_due_packets(400ms), "abc");
  EXPECT_EQ(metrics_.get_value("fault_delayed_total"), 3);
}

TEST_F(FaultInjectorTest, ReleasesHeldPacketWithoutSuccessorAndDoesNotCountIt) {
  injector_.set_rules({.rules = {{.reorder = 1}}});
  EXPECT_EQ(inject_packets("a"), "");
  EXPECT_EQ(take_due_packets(FaultInjector::kReorderTimeout), "a");
  EXPECT_EQ(metrics_.get_value("fault_reordered_total"), 0);
}

TEST_F(FaultInjectorTest, DropsFractionDeterminedBySeed) {
  std::string input(4000, 0);
  std::iota(input.begin(), input.end(), 0);
  const auto run_seed = [&](std::uint64_t seed) {
    injector_.set_rules({seed, {{.drop = 0.25}}});
    return inject_packets(input);
  };
  EXPECT_NEAR(run_seed(1).size(), 3000, 100);
  EXPECT_EQ(run_seed(1), run_seed(1));
  EXPECT_NE(run_seed(1), run_seed(2));
}

TEST(FaultRulesTest, ParsesWhatItFormats) {
  const FaultRules rules{UINT64_MAX,
                         {{{MessageKind::kLedgerTransfer}, {"engine"}, 0.1, 0.2, 0.3, 1, 400}, {}}};
  EXPECT_EQ(take_value(parse_fault_rules(format_fault_rules(rules))), rules);
}

TEST(FaultRulesTest, NamesTheInvalidPart) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"{", "parse error"},
      {"{}", "'rules' not found"},
      {R"({"rule": []})", "unknown key \"rule\""},
      {R"({"seed": -1, "rules": []})", "seed is -1"},
      {R"({"rules": [{"loss": 1}]})", "unknown key \"loss\""},
      {R"({"rules": [{"drop": 1.5}]})", "drop is 1.5"},
      {R"({"rules": [{"delay_ms": -1}]})", "delay_ms is -1"},
      {R"({"rules": [{"kinds": ["order"]}]})", "kind \"order\""},
  };
  for (const auto& [text, expected_message] : test_cases) {
    const auto rules = parse_fault_rules(text);
    ASSERT_FALSE(rules) << text;
    EXPECT_THAT(rules.error().message, testing::HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace kestrel
