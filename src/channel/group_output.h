#pragma once

#include <cstdint>
#include <deque>

#include "channel/channel_sender.h"
#include "channel/host_context.h"

namespace kestrel {

/// The responder's side of a group's channels. Any replica can respond, because what it has applied
/// is committed; a new one resends what the log does not record as confirmed.
class GroupOutput {
 public:
  explicit GroupOutput(HostContext& host);

  void on_ack(const Segment& segment, MonotonicTime now);

  /// Call for each channel whose state has changed. Returns false if output remains to be sent.
  [[nodiscard]] bool flush_channel(const Channel& channel, MonotonicTime now);

  /// Marks the channels whose timers are due, so that they are flushed.
  void run_timers(MonotonicTime now) {
    if (now >= deadline_) {
      mark_due_channels(now);
    }
  }
  [[nodiscard]] MonotonicTime get_deadline() const { return deadline_; }

 private:
  /// The first `count` messages need the log synced through `index`.
  struct AwaitedSync {
    std::uint64_t count = 0;
    std::uint64_t index = 0;
  };

  struct Peer {
    Peer(HostContext& host, const Channel& channel)
        : sender{host.node, host.router, channel.peer, channel.state} {}

    ChannelSender sender;
    MonotonicTime deadline = MonotonicTime::max();
    // For an admin node.
    std::uint32_t session = 0;
    std::uint64_t synced_count = 0;
    std::deque<AwaitedSync> awaited_syncs;  // At most one for each queued message.
  };

  void mark_due_channels(MonotonicTime now);
  std::uint64_t update_synced_count(Peer& peer, const ChannelState& state);

  HostContext& host_;
  MonotonicTime deadline_ = MonotonicTime::max();
  PeerMap<Peer> peers_;
};

}  // namespace kestrel
