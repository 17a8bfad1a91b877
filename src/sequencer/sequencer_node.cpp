#include "sequencer/sequencer_node.h"

namespace kestrel {

SequencerNode::SequencerNode(const NodeContext& context, Disk& disk)
    : stream_server_{context, disk},
      sequencer_{context, channels_,
                 [this](EventSpan events) {
                   for (const StreamEvent& event : events) {
                     stream_server_.append_event(event);
                   }
                 }},
      host_{context, disk, channels_, *this} {}

void SequencerNode::on_datagram(const Datagram& datagram, ClockReading now) {
  if (datagram.kind == MessageKind::kReplication || datagram.kind == MessageKind::kChannel) {
    host_.on_datagram(datagram, now);
  } else {
    stream_server_.on_datagram(datagram, now.monotonic);
  }
}

void SequencerNode::on_poll(ClockReading now) {
  host_.on_poll(now);
  stream_server_.on_poll(now.monotonic, get_replica().is_leader());
}

void SequencerNode::on_stop() {
  stream_server_.on_stop();
  host_.on_stop();
}

void SequencerNode::on_messages(NodeId peer, Bytes messages, EntryTime time) {
  sequencer_.on_messages(peer, messages, time);
  while (sequencer_.has_unfinished_command()) {  // Until the replica resumes commands.
    sequencer_.resume_command();
  }
}

void SequencerNode::save_state(CheckpointWriter& checkpoint) const {
  sequencer_.save_state(checkpoint);
  stream_server_.save_state(checkpoint);
  checkpoint_sequence_ = stream_server_.get_last_sequence();
}

void SequencerNode::load_state(Bytes& checkpoint) {
  sequencer_.load_state(checkpoint);
  stream_server_.load_state(checkpoint);
}

// A checkpoint lets the log be trimmed, after which no replay can rebuild the events before it.
bool SequencerNode::is_checkpoint_releasable() {
  return stream_server_.sync_through(checkpoint_sequence_);
}

}  // namespace kestrel
