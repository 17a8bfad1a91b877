#include "sequencer/stream_server.h"

#include "core/serialization.h"

namespace kestrel {
namespace {

/// Followed by the reference events.
struct SavedState {
  Sequence last_sequence{};
  std::uint64_t event_count = 0;
};

}  // namespace

StreamServer::StreamServer(const NodeContext& context, Disk& disk)
    : store_{context, disk},
      publisher_{context, store_},
      replay_server_{context, store_, reference_log_} {}

void StreamServer::on_datagram(const Datagram& datagram, MonotonicTime now) {
  if (datagram.kind == MessageKind::kRetransmitReply) {
    store_.on_backfill_reply(datagram, now);
    return;
  }
  if (datagram.source.role == Role::kGateway) {
    publisher_.add_gateway(GatewayId{datagram.source.index});
  }
  replay_server_.on_request(datagram, now);
}

void StreamServer::on_poll(MonotonicTime now, bool is_leader) {
  publisher_.on_poll(now, is_leader);
  replay_server_.on_poll(now);
  store_.on_poll(now);
}

void StreamServer::save_state(CheckpointWriter& checkpoint) const {
  const std::vector<StreamEvent> events = reference_log_.read_events(Sequence{}, SIZE_MAX);
  save_field(checkpoint, SavedState{store_.get_last_sequence(), events.size()});
  checkpoint.write_bytes(std::as_bytes(EventSpan{events}));
}

void StreamServer::load_state(Bytes& checkpoint) {
  const auto state = consume_value<SavedState>(checkpoint).value();
  reference_log_ = {};
  for (std::uint64_t index = 0; index < state.event_count; ++index) {
    reference_log_.append_event(consume_value<StreamEvent>(checkpoint).value());
  }
  store_.set_last_sequence(state.last_sequence);
  publisher_.restart_stream();
}

}  // namespace kestrel
