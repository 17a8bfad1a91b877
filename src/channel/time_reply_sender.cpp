#include "channel/time_reply_sender.h"

#include <algorithm>
#include <utility>

#include "wire/message_type.h"

namespace kestrel {

void TimeReplySender::flush_channel(const Channel& channel, bool is_serving) {
  const MessageQueue& queue = channel.state.outbound;
  const Progress previous =
      std::exchange(peers_.get_value(channel.peer), {channel.state.session, queue.get_end_count()});
  if (!is_serving) {
    return;
  }
  const std::uint64_t scanned_count =
      previous.session == channel.state.session ? previous.scanned_count : 0;
  const ByteBuffer buffer = queue.copy_messages(
      std::clamp(scanned_count, queue.get_begin_count(), queue.get_end_count()));
  for (Bytes messages = buffer; !messages.empty();) {
    const Bytes message = consume_message(messages);
    if (get_message_type(message) == MessageType::kActionTimeReply) {
      transport_.send(channel.peer, kActionTimeReplyKind, message, {});
    }
  }
}

}  // namespace kestrel
