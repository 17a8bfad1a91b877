#pragma once

#include <gmock/gmock.h>

#include "simulated_group.h"

namespace kestrel {

/// A group under load, led by replica 0, that has already trimmed its log.
class RunningGroupTest : public testing::Test, public SimulatedGroup {
 protected:
  void SetUp() override {
    start_missing_replicas();
    run_for(1s);
    ASSERT_THAT(get_states(), testing::ElementsAre("leader", "backup", "backup"));
  }

  [[nodiscard]] std::vector<std::string> get_states() const {
    return {get_state(0), get_state(1), get_state(2)};
  }
};

}  // namespace kestrel
