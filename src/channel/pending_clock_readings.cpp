#include "channel/pending_clock_readings.h"

#include "wire/admin_messages.h"

namespace kestrel {

void PendingClockReadings::add_requests(NodeId peer, Bytes messages, const LogCursor& cursor) {
  while (!messages.empty()) {
    const Bytes message = consume_message(messages);
    if (get_message_type(message) == MessageType::kActionTimeRequest) {
      readings_.push_back(
          {peer, load_value<ActionTimeRequest>(message).tag, cursor.index, cursor.get_time().log});
    }
  }
}

std::optional<PendingClockReadings::Reading> PendingClockReadings::take_unapplied_reading(
    std::uint64_t finished_index, std::uint64_t commit_index) {
  while (!readings_.empty() && readings_.front().entry_index <= commit_index) {
    const Reading reading = readings_.front();
    readings_.pop_front();
    if (reading.entry_index > finished_index) {
      return reading;
    }
  }
  return std::nullopt;
}

}  // namespace kestrel
