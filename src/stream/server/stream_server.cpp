#include "stream/server/stream_server.h"

#include "core/serialization.h"

namespace kestrel {

StreamServer::StreamServer(const NodeContext& context, Disk& disk)
    : store_{context, disk},
      quorum_{context, store_},
      reads_{context.metrics, disk, store_},
      repairer_{context, disk, store_, reads_},
      publisher_{context, store_},
      replay_server_{context, store_, reads_, repairer_, reference_log_} {}

void StreamServer::on_datagram(const Datagram& datagram, MonotonicTime now) {
  if (datagram.kind == MessageKind::kRetransmitReply) {
    if (!repairer_.on_reply(datagram, now)) {
      store_.on_backfill_reply(datagram, now);
    }
    return;
  }
  if (datagram.kind == MessageKind::kJournalStatus) {
    quorum_.on_status(datagram);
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
  quorum_.on_poll(now);
  repairer_.on_poll(now);
  reads_.on_poll(now);
}

void StreamServer::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, reference_log_.read_events(Sequence{}, SIZE_MAX),
              store_.get_last_sequence());
}

void StreamServer::load_state(Bytes& checkpoint) {
  std::vector<StreamEvent> events;
  Sequence last_sequence{};
  load_fields(checkpoint, events, last_sequence);
  reference_log_ = {};
  for (const StreamEvent& event : events) {
    reference_log_.append_event(event);
  }
  store_.set_last_sequence(last_sequence);
  publisher_.restart_stream();
}

bool StreamServer::is_checkpoint_installable(Bytes checkpoint) {
  return quorum_.is_durable_through(load_value<Sequence>(checkpoint.last(sizeof(Sequence))));
}

}  // namespace kestrel
