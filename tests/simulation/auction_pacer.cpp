#include "simulation/auction_pacer.h"

namespace kestrel::simulation {

void set_step_sizes(Engine& engine, const Scenario& scenario) {
  engine.set_page_size(scenario.page_size);
  engine.set_auction_units_per_entry(scenario.auction_unit_count);
}

AuctionPacer::AuctionPacer(const Scenario& scenario, EngineId engine_id)
    : context_{
          make_engine_node(engine_id), 1, scenario.config, scenario.genesis, transport_, metrics_} {
  set_step_sizes(engine_, scenario);
  engine_.set_event_sink(&sink_);
}

std::vector<AuctionProgress> AuctionPacer::apply_command(Command command, EntryTime time) {
  time_ = time.wall;
  engine_.set_rule_version(command.rule_version);
  const Result<> result = machine_.apply_command(command, time);
  KESTREL_ASSERT(result, "a committed command is refused: {}", result.error().message);
  return std::exchange(progresses_, {});
}

void AuctionPacer::ObservedEngine::on_messages(NodeId peer, Bytes messages, EntryTime time) {
  while (!messages.empty()) {
    Engine::on_messages(peer, consume_message(messages), time);
    pacer_.record_progress();
  }
}

void AuctionPacer::ObservedEngine::on_timer(EntryTime time) {
  Engine::on_timer(time);
  pacer_.record_progress();
}

void AuctionPacer::ObservedEngine::on_peer_silent(NodeId peer) {
  Engine::on_peer_silent(peer);
  pacer_.record_progress();
}

void AuctionPacer::on_order_event(const OrderEvent& event) {
  if (event.type == OrderEventType::kExecuted
          ? is_auction_report(static_cast<Liquidity>(event.code))
          : event.type == OrderEventType::kCanceled &&
                (event.code == to_underlying(CancelReason::kReservePrice) ||
                 event.code == to_underlying(CancelReason::kImmediateOrCancel)) &&
                engine_.has_cross(event.instrument_id)) {
    progress_.events.push_back(event);
  }
}

void AuctionPacer::record_progress() {
  while (engine_.has_unfinished_command()) {
    engine_.resume_command();
  }
  const MessageQueue& queue = channels_.get_channel(make_sequencer_node()).state.outbound;
  const ByteBuffer bytes = queue.copy_messages(std::exchange(read_count_, queue.get_end_count()));
  for (Bytes messages = bytes; !messages.empty();) {
    if (const Bytes message = consume_message(messages);
        get_message_type(message) == MessageType::kStatusReport) {
      const auto& status =
          progress_.statuses.emplace_back(load_value<StatusReport>(message).status);
      if (status.phase == TradingPhase::kCrossing) {
        crossing_ids_.insert(status.instrument_id);
      } else {
        crossing_ids_.erase(status.instrument_id);
      }
    }
  }
  for (const InstrumentId instrument_id : crossing_ids_) {
    if (engine_.has_cross(instrument_id)) {
      progress_.priced_ids.insert(instrument_id);
    }
  }
  if (!progress_.priced_ids.empty()) {
    for (const Order* const order : engine_.list_displayed_orders()) {
      progress_.displayed_ids.insert(order->attributes.client_order_id);
    }
  }
  progress_.has_due_work = channels_.get_timer_time() <= time_;
  progresses_.push_back(std::exchange(progress_, {}));
}

}  // namespace kestrel::simulation
