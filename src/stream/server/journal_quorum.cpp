#include "stream/server/journal_quorum.h"

#include <algorithm>
#include <tuple>

namespace kestrel {
namespace {

constexpr Duration kRequestInterval = 2ms;
constexpr int kRequiredCopyCount = 2;

}  // namespace

JournalQuorum::JournalQuorum(const NodeContext& context, TradeStore& store)
    : node_id_{context.node_id},
      transport_{context.transport},
      store_{store},
      malformed_count_{add_malformed_counter(context.metrics)} {}

bool JournalQuorum::is_durable_through(Sequence sequence) {
  if (std::exchange(required_sequence_, sequence) != sequence) {
    synced_ranges_ = {};  // A peer may have lost its disk since it reported.
    store_.backfill_through(sequence);
  }
  const auto has_copy = [&](SequenceRange range) {
    return range.after <= store_.get_checkpoint_sequence() && range.last >= sequence;
  };
  const int own_count = store_.sync_through(sequence) ? 1 : 0;
  is_waiting_ = own_count + std::ranges::count_if(synced_ranges_, has_copy) < kRequiredCopyCount;
  return !is_waiting_;
}

void JournalQuorum::on_status(const Datagram& datagram) {
  Bytes payload = datagram.payload;
  const auto status = consume_value<JournalStatus>(payload);
  const NodeId peer = datagram.source;
  if (!status || !payload.empty() || peer.role != Role::kSequencer ||
      peer.replica_index >= kReplicaCount) {
    malformed_count_.add();
    return;
  }
  synced_ranges_[peer.replica_index] = status->synced_range;
  if (status->required_sequence != Sequence{}) {
    std::ignore = store_.sync_through(status->required_sequence);
    send_status(peer, {});
  }
}

void JournalQuorum::on_poll(MonotonicTime now) {
  if (now < request_time_ || !std::exchange(is_waiting_, false)) {
    return;
  }
  request_time_ = now + kRequestInterval;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    if (index != node_id_.replica_index) {
      send_status(make_sequencer_node(index), required_sequence_);
    }
  }
}

void JournalQuorum::send_status(NodeId peer, Sequence required_sequence) {
  const JournalStatus status{store_.get_synced_range(), required_sequence};
  transport_.send(peer, MessageKind::kJournalStatus, to_bytes(status), {});
}

}  // namespace kestrel
