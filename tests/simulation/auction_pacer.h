#pragma once

#include <set>
#include <vector>

#include "channel/service_machine.h"
#include "engine/engine.h"
#include "simulation/scenario.h"
#include "support/recording_transport.h"

namespace kestrel::simulation {

/// What an engine's auctions have done within one message or command.
struct AuctionProgress {
  std::vector<InstrumentStatus> statuses;  // As reported to the sequencer.
  std::set<InstrumentId> priced_ids;       // Of the unfinished auctions.
  /// The executions and cancels of auctions. The sell of a match precedes its buy.
  std::vector<OrderEvent> events;
  std::set<ClientOrderId> displayed_ids;  // Of all orders, unless `priced_ids` is empty.
  bool has_due_work = false;
};

/// Gives `engine` the sizes that decide replicated output.
void set_step_sizes(Engine& engine, const Scenario& scenario);

/// A production engine that gets one group's committed commands, and shows in which entries the
/// auctions' steps happen. The rules leave that open, so a model checks each step instead.
class AuctionPacer {
 public:
  AuctionPacer(const Scenario& scenario, EngineId engine_id);

  /// Returns one element for each call of the Service: for each message, timer or lost peer.
  [[nodiscard]] std::vector<AuctionProgress> apply_command(Command command, EntryTime time);

 private:
  class ObservedEngine final : public Engine {
   public:
    ObservedEngine(const NodeContext& context, ChannelTable& channels, AuctionPacer& pacer)
        : Engine{context, channels}, pacer_{pacer} {}

    void on_messages(NodeId peer, Bytes messages, EntryTime time) override;
    void on_timer(EntryTime time) override;
    void on_peer_silent(NodeId peer) override;

   private:
    AuctionPacer& pacer_;
  };

  void on_order_event(const OrderEvent& event);
  /// Finishes the engine's call, and ends its element of `progresses_`.
  void record_progress();

  RecordingTransport transport_;
  Metrics metrics_;
  NodeContext context_;
  ChannelTable channels_;
  ObservedEngine engine_{context_, channels_, *this};
  ServiceMachine machine_{context_, channels_, engine_};
  OrderEventSink sink_ = [this](const OrderEvent& event) { on_order_event(event); };
  WallTime time_;
  std::uint64_t read_count_ = 0;  // Of the messages for the sequencer.
  std::set<InstrumentId> crossing_ids_;
  AuctionProgress progress_;
  std::vector<AuctionProgress> progresses_;
};

}  // namespace kestrel::simulation
