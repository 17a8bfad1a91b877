#pragma once

#include <algorithm>

#include "replication/group_context.h"
#include "replication/messages.h"

namespace kestrel::replication {

/// Measures a backup's link to the other backup, which otherwise carries nothing.
class LinkProbe {
 public:
  LinkProbe(const GroupContext& group, std::uint64_t view)
      : group_{group},
        peer_index_{group.peer_indexes[group.peer_indexes[0] == get_view_owner(view) ? 1 : 0]} {}

  void send_train_if_due() {
    const MonotonicTime now = group_.now.monotonic;
    if (now < send_time_ + kTrainInterval) {
      return;
    }
    if (!is_answered_) {
      sample_ = {};
    }
    is_answered_ = false;
    send_time_ = now;
    group_.send_message(peer_index_, Ping{.part = Ping::Part::kFirst, .send_time = now});
    const ByteBuffer padding(
        std::min(group_.node.config.get_max_payload_size() - sizeof(Ping), kPingTrainBytes / 4));
    for (std::size_t size = 0; size < kPingTrainBytes; size += padding.size()) {
      group_.send_message(peer_index_, Ping{.part = Ping::Part::kPadding}, padding);
    }
    group_.send_message(peer_index_, Ping{.part = Ping::Part::kLast, .send_time = now});
  }

  void on_ping(Ping ping) {
    const Duration age = group_.now.monotonic - send_time_;
    if (!ping.is_reply && ping.part != Ping::Part::kPadding) {
      ping.is_reply = true;
      group_.send_message(peer_index_, ping);
    } else if (ping.send_time == send_time_ && ping.part == Ping::Part::kFirst) {
      first_round_trip_ = age;
    } else if (ping.send_time == send_time_ && ping.part == Ping::Part::kLast) {
      const Duration round_trip = std::min(first_round_trip_, age);
      sample_ = {std::max(round_trip, 1ns), age - round_trip};
      is_answered_ = true;
    }
  }

  [[nodiscard]] LinkSample get_sample() const { return sample_; }

 private:
  static constexpr Duration kTrainInterval = 200ms;

  const GroupContext& group_;
  std::uint8_t peer_index_;
  MonotonicTime send_time_;
  Duration first_round_trip_{};
  bool is_answered_ = true;
  LinkSample sample_;
};

}  // namespace kestrel::replication
