#include "simulation/observed_gateway.h"

#include <utility>

namespace kestrel::simulation {

ObservedGateway::ObservedGateway(const NodeContext& context, GroundTruth& truth,
                                 TcpListener& listener, Poller& poller)
    : truth_{truth},
      listener_{listener},
      node_id_{context.node_id},
      monitor_{context.config.stream.silence_timeout},
      gateway_{context, listener},
      approved_order_count_{context.metrics.get_metric("gateway_orders_approved_total")},
      approved_withdrawal_count_{context.metrics.get_metric("gateway_withdrawals_reserved_total")} {
  listener.start_listening(poller);
}

void ObservedGateway::on_datagram(const Datagram& datagram, ClockReading now) {
  if (datagram.kind == MessageKind::kSnapshotReply) {
    check_snapshots(datagram.payload);
  }
  const bool had_gap = monitor_.has_gap(now.monotonic);
  has_repaired_gap_ |= monitor_.on_datagram(datagram, now.monotonic);
  gateway_.on_datagram(datagram, now);
  check_approvals(had_gap && monitor_.has_gap(now.monotonic));
  has_datagram_batch_ = true;
}

void ObservedGateway::on_poll(ClockReading now) {
  if (std::exchange(has_datagram_batch_, false)) {
    gateway_.on_poll(now);
    gateway_.on_flush(now);
  }
  check_approvals(monitor_.has_gap(now.monotonic));
  has_repaired_gap_ = false;
  listener_.deliver_events(gateway_, now);
  gateway_.on_poll(now);
}

void ObservedGateway::on_flush(ClockReading now) {
  gateway_.on_flush(now);
  check_approvals(monitor_.has_gap(now.monotonic));
}

void ObservedGateway::check_approvals(bool has_gap) {
  const std::uint64_t count =
      approved_order_count_.get_value() + approved_withdrawal_count_.get_value();
  truth_.environment.checks.require(
      !has_gap || has_repaired_gap_ || count == checked_approval_count_, Check::kGapRefusal,
      "gateway {} approved a spend during a gap or silence: it has the stream through {} of {}",
      node_id_.index, monitor_.get_gap().after, monitor_.get_gap().last);
  checked_approval_count_ = count;
}

void ObservedGateway::check_snapshots(Bytes payload) {
  const Sequence sequence = consume_value<SnapshotReply>(payload).value().sequence;
  while (const auto ledger = consume_value<AccountLedger>(payload)) {
    truth_.check_amounts("a snapshot", ledger->account_id, sequence, ledger->balance,
                         ledger->filled);
  }
}

}  // namespace kestrel::simulation
