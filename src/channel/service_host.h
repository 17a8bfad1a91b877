#pragma once

#include "channel/channel_table.h"
#include "channel/service.h"
#include "core/node.h"
#include "core/order_stages.h"
#include "replication/replica.h"

namespace kestrel {

/// Runs one replica of a Service: commits each channel datagram as a command, delivers its new
/// messages, and transmits what the service queues.
class ServiceHost final : public Node, private StateMachine {
 public:
  ServiceHost(const NodeContext& context, Disk& disk, ChannelTable& channels, Service& service);

  void on_datagram(const Datagram& datagram, ClockReading now) override;
  void on_poll(ClockReading now) override;
  void on_flush(ClockReading now) override;
  bool has_deferred_work() const override { return replica_.has_unapplied_entries(); }
  void on_stop() override { replica_.on_stop(); }

  [[nodiscard]] const Replica& get_replica() const { return replica_; }

 private:
  void apply_command(Bytes command, EntryTime time) override;
  void save_state(CheckpointWriter& checkpoint) const override;
  void load_state(Bytes checkpoint) override;
  std::size_t estimate_state_size() const override { return service_.estimate_state_size(); }
  bool is_checkpoint_releasable() override { return service_.is_checkpoint_releasable(); }
  bool is_checkpoint_installable(Bytes checkpoint) override {
    return service_.is_checkpoint_installable(checkpoint);
  }
  bool is_backfilling() const override { return service_.is_backfilling(); }

  void on_channel_datagram(const Datagram& datagram, ClockReading now);
  void on_session_changed(Channel& channel, bool was_open);
  void run_timers(ClockReading now);
  void close_if_unresponsive(Channel& channel, Duration elapsed, ClockReading now);
  void set_responder(std::uint8_t replica_index);
  bool propose_command(CommandHeader header, Bytes messages, ClockReading now);
  [[nodiscard]] bool flush_channel(Channel& channel, ClockReading now);
  [[nodiscard]] Leadership get_leadership() const;

  const ChannelConfig& config_;
  bool should_backup_respond_;
  std::uint8_t replica_index_;
  ChannelTable& channels_;
  Service& service_;
  Metric& closed_count_;
  StageTimer transit_timer_;
  StageTimer commit_timer_;
  Replica replica_;
  std::uint32_t announced_view_ = 0;
  bool is_responder_ = false;  // Any replica may be: what it has applied is committed.
  MonotonicTime timer_time_;
};

}  // namespace kestrel
