#pragma once

#include <cstdint>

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
  struct Peer {
    Peer(HostContext& host, const Channel& channel)
        : sender{host.node, host.router, channel.peer, channel.state} {}

    ChannelSender sender;
    MonotonicTime deadline = MonotonicTime::max();
    // For an admin node. The first `syncing_count` messages need the log synced to `sync_index`.
    std::uint32_t session = 0;
    std::uint64_t synced_count = 0;
    std::uint64_t syncing_count = 0;
    std::uint64_t sync_index = 0;
  };

  void mark_due_channels(MonotonicTime now);
  std::uint64_t update_synced_count(Peer& peer, const ChannelState& state);

  HostContext& host_;
  MonotonicTime deadline_ = MonotonicTime::max();
  PeerMap<Peer> peers_;
};

}  // namespace kestrel
