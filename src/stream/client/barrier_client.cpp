#include "stream/client/barrier_client.h"

namespace kestrel {
namespace {

/// Events in transit get this long before they count as a gap.
constexpr Duration kTransitTimeout = 1ms;

}  // namespace

BarrierClient::BarrierClient(const NodeContext& context, StreamReceiver& receiver)
    : transport_{context.transport},
      node_id_{context.node_id},
      receiver_{receiver},
      malformed_count_{add_malformed_counter(context.metrics)} {}

void BarrierClient::on_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes payload = datagram.payload;
  const auto reply = consume_value<BarrierReply>(payload);
  if (!reply || !payload.empty() || datagram.source.role != Role::kSequencer ||
      !receiver_.is_in_generation(reply->last_sequence)) {
    malformed_count_.add();
    return;
  }
  if (reply->request_time <= answered_time_ || reply->request_time > request_time_) {
    return;
  }
  answered_time_ = reply->request_time;
  credentials_ = reply->credentials;
  timer_.on_reply(reply->request_time, now);
  if (!pending_end_) {
    pending_end_ = {reply->request_time, reply->last_reference_sequence, now + kTransitTimeout};
  }
  attempt_count_ = 0;
  retry_time_ = {};
}

void BarrierClient::on_poll(MonotonicTime now) {
  if (pending_end_ && receiver_.expect_end(*pending_end_, now) &&
      receiver_.get_fetcher().get_delivered_sequence() >= pending_end_->last_sequence) {
    passed_time_ = pending_end_->request_time;
    pending_end_.reset();
  }
  const bool needs_reply =
      pending_end_ ? answered_time_ < newest_barrier_.min_request_time : !is_idle();
  if (!needs_reply || now < retry_time_ || now <= request_time_) {
    return;
  }
  // The selector lists the leader last.
  const NodeId replica =
      receiver_.get_fetcher().get_selector().select_replica(attempt_count_ + kReplicaCount - 1);
  transport_.send(replica, MessageKind::kBarrierRequest, to_bytes(BarrierRequest{now, node_id_}),
                  {});
  request_time_ = now;
  retry_time_ = now + timer_.get_timeout(attempt_count_++);
}

}  // namespace kestrel
