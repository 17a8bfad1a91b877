#include "simulation/gap_monitor.h"

#include <algorithm>

#include "wire/mold.h"

namespace kestrel::simulation {

void GapMonitor::on_datagram(const Datagram& datagram, MonotonicTime now) {
  using enum MessageKind;
  const MessageKind kind = datagram.kind;
  Bytes payload = datagram.payload;
  const auto status = kind == kStatusReply ? consume_value<StatusReply>(payload) : std::nullopt;
  if (status) {
    on_status_reply(*status, now);
  }
  const bool has_range = kind == kStream || kind == kRetransmitReply || kind == kReferenceReply;
  const auto range = has_range ? decode_range(datagram.payload) : std::nullopt;
  if (!range) {
    return;
  }
  if (kind == kStream && range->last >= known_sequence_) {  // A delayed packet ends no silence.
    if (is_silent(now)) {
      resume_sequences_.push_back(range->last);
    }
    silence_deadline_ = now + silence_timeout_;
    known_sequence_ = range->last;
    lower_resume_sequence(range->last);
  }
  // A gateway that joins the stream replaces everything before that point with snapshots.
  add_range({kind == kReferenceReply ? Sequence{} : range->after, range->last});
}

/// A current backup stands in for a leader that no longer answers in time.
void GapMonitor::on_status_reply(const StatusReply& reply, MonotonicTime now) {
  const MonotonicTime deadline = reply.request_time + silence_timeout_;
  if (reply.is_leader && deadline >= now) {
    leader_reply_time_ = now;
  }
  if (reply.is_current_backup && now - leader_reply_time_ >= silence_timeout_ / 2 &&
      deadline > std::max(now, silence_deadline_)) {
    if (is_silent(now)) {
      resume_sequences_.push_back(kMaxSequence);
    }
    silence_deadline_ = deadline;
  }
  if (reply.is_current_backup || reply.is_leader) {
    confirmation_deadline_ = std::max(confirmation_deadline_, deadline);
    lower_resume_sequence(std::max(known_sequence_, reply.last_sequence));
  }
}

/// A gateway ignores a reply that it cannot confirm, so a later source may have ended its silence.
void GapMonitor::lower_resume_sequence(Sequence sequence) {
  if (!resume_sequences_.empty()) {
    resume_sequences_.back() = std::min(resume_sequences_.back(), sequence);
  }
}

GapMonitor::Arrival GapMonitor::make_arrival(MonotonicTime now) const {
  return {now, known_sequence_,
          is_silent(now) ? std::optional{resume_sequences_.size()} : std::nullopt};
}

Sequence GapMonitor::get_required_sequence(const Arrival& arrival) const {
  const bool has_resumed =
      arrival.silence_index && *arrival.silence_index < resume_sequences_.size();
  return has_resumed ? resume_sequences_[*arrival.silence_index] : arrival.known_sequence;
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
  while (!later_ranges_.empty() && later_ranges_.begin()->first <= complete_sequence_) {
    complete_sequence_ = std::max(complete_sequence_, later_ranges_.begin()->second);
    later_ranges_.erase(later_ranges_.begin());
  }
}

}  // namespace kestrel::simulation
