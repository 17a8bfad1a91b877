#pragma once

#include <algorithm>
#include <array>

#include "core/ids.h"
#include "core/time.h"

namespace kestrel::bench {

inline constexpr Duration kLatencyGoal = 20us;

/// The consecutive parts of a round trip. They end at the client's send, the leader's receive, the
/// responder's accept and the client's receive.
inline constexpr std::array kPhaseNames{"schedule_to_send", "send_to_leader", "leader_to_accept",
                                        "accept_to_ack"};

/// The times of one accepted order.
struct OrderSample {
  using PhaseDuration = std::chrono::duration<std::int32_t, std::nano>;

  WallTime send_time;
  GatewayId gateway_id{};
  EngineId engine_id{};
  std::array<PhaseDuration, kPhaseNames.size()> phases{};

  [[nodiscard]] static PhaseDuration to_phase(Duration duration) {
    return std::clamp<Duration>(duration, 0s, 1s);
  }
  [[nodiscard]] WallTime get_scheduled_time() const { return send_time - phases[0]; }
  [[nodiscard]] Duration get_accept_latency() const { return Duration{phases[1]} + phases[2]; }
};

}  // namespace kestrel::bench
