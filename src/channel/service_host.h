#pragma once

#include <functional>
#include <optional>

#include "channel/group_input.h"
#include "channel/group_output.h"
#include "channel/service_machine.h"
#include "channel/time_reply_sender.h"
#include "channel/verified_position.h"
#include "core/node.h"

namespace kestrel {

/// Runs one replica of a Service. While the replica leads, a GroupInput logs what the peers send.
/// While it responds, a GroupOutput transmits what the service queues. It always relays.
class ServiceHost final : public Node, private ServiceMachine {
 public:
  ServiceHost(const NodeContext& context, Disk& disk, ChannelTable& channels, Service& service);

  void on_datagram(const Datagram& datagram, ClockReading now) override;
  void on_poll(ClockReading now) override { replica_.on_poll(now); }
  void on_flush(ClockReading now) override;
  bool has_deferred_work() const override {
    return replica_.has_deferred_work() || host_.channels.has_dirty_channels();
  }
  MonotonicTime get_next_deadline(MonotonicTime now) const override;
  void on_stop() override { replica_.on_stop(); }

  /// The responder then reads `read_clock` after each command for its commit time.
  /// Otherwise the commands of one poll all get the time of the flush.
  void set_clock(std::function<ClockReading()> read_clock) { read_clock_ = std::move(read_clock); }

  [[nodiscard]] const Replica& get_replica() const { return replica_; }
  [[nodiscard]] Replica& get_replica() { return replica_; }
  /// Returns null unless this replica leads.
  [[nodiscard]] PendingClockReadings* find_clock_readings() {
    GroupInput* const input = find_input();
    return input != nullptr ? &input->get_clock_readings() : nullptr;
  }

 private:
  Result<> apply_command(const Command& command, EntryTime time) override;
  void on_history_started(HistoryId id) override;
  void on_divergence(const std::string& reason) override { replica_.stop_on_divergence(reason); }
  bool has_history_position(HistoryPosition position) const override;

  void on_channel_datagram(const Datagram& datagram, ClockReading now);
  void on_verified_position(const Datagram& datagram);
  void update_verification(MonotonicTime now);
  void update_roles();
  /// Returns null unless this replica leads.
  [[nodiscard]] GroupInput* find_input();
  void update_commit_time(ClockReading now);

  Replica replica_;
  HostContext host_;
  std::optional<GroupInput> input_;  // Lasts for its view, because it knows what is proposed.
  std::optional<GroupOutput> output_;
  TimeReplySender time_replies_{host_.node.transport};
  VerifiedPositionSender verified_position_;
  EntryTime entry_time_;  // Of the newest applied command.
  WallTime commit_time_;
  std::function<ClockReading()> read_clock_;
  StageTimer commit_timer_;
};

}  // namespace kestrel
