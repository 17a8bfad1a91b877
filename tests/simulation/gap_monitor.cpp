#include "simulation/gap_monitor.h"

#include <algorithm>

#include "wire/mold.h"

namespace kestrel::simulation {

bool GapMonitor::on_datagram(const Datagram& datagram, MonotonicTime now) {
  using enum MessageKind;
  const MessageKind kind = datagram.kind;
  const bool has_range = kind == kStream || kind == kRetransmitReply || kind == kReferenceReply;
  const auto range = has_range ? decode_range(datagram.payload) : std::nullopt;
  if (!range) {
    return false;
  }
  if (kind == kStream) {
    silence_deadline_ = now + silence_timeout_;
    live_sequence_ = std::max(live_sequence_, range->last);
  }
  if (kind == kRetransmitReply) {
    // The probe after silence is answered by an empty reply, or by a repair that announces events
    // beyond every live packet.
    const Sequence last_sequence = load_value<RangeHeader>(datagram.payload).last_sequence;
    if (last_sequence > contiguous_sequence_ &&
        (range->is_empty() || last_sequence > live_sequence_)) {
      incomplete_sequences_.insert(last_sequence);
    }
  }
  // A gateway that joins the stream replaces everything before that point with snapshots.
  add_range({kind == kReferenceReply ? Sequence{} : range->after, range->last});
  const auto end = incomplete_sequences_.upper_bound(contiguous_sequence_);
  const bool has_completed_prefix = end != incomplete_sequences_.begin();
  incomplete_sequences_.erase(incomplete_sequences_.begin(), end);
  if (live_sequence_ > contiguous_sequence_) {
    incomplete_sequences_.insert(live_sequence_);
  }
  return has_completed_prefix && now < silence_deadline_;
}

std::optional<SequenceRange> GapMonitor::decode_range(Bytes payload) {
  if (is_mold_packet(payload)) {
    return decode_mold_packet(payload, events_);
  }
  const auto header = decode_range_packet(payload, events_);
  return header && header->status == RangeStatus::kOk ? std::optional{header->range} : std::nullopt;
}

void GapMonitor::add_range(SequenceRange range) {
  later_ranges_.emplace(range.after, range.last);
  while (!later_ranges_.empty() && later_ranges_.begin()->first <= contiguous_sequence_) {
    contiguous_sequence_ = std::max(contiguous_sequence_, later_ranges_.begin()->second);
    later_ranges_.erase(later_ranges_.begin());
  }
}

}  // namespace kestrel::simulation
