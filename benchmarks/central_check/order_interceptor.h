#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <set>

#include "central_check/check_client.h"
#include "channel/channel_format.h"
#include "core/node_context.h"
#include "wire/order_messages.h"

namespace kestrel::central_check {

/// Decorates a gateway's Transport so that no order reaches an engine before its central verdict.
///
/// A reservation can precede a release that the gateway has seen in the trade stream and whose
/// response is in transit. A refused one is therefore repeated once, after the engines have
/// answered every forwarded order or after `gateway.hold_timeout`. No order is forwarded meanwhile.
///
/// Only direct paths carry messages, and responses are taken in order: the channel repairs what is
/// dropped for these two reasons.
///
/// A channel addresses messages by number, so a refused order cannot be removed. It is made
/// ineffective instead, and the engine's answer is relabeled as a kInsufficientBalance reject.
class OrderInterceptor final : public Transport {
 public:
  OrderInterceptor(const NodeContext& context, CheckClient& client);

  void send(NodeId destination, MessageKind kind, Bytes header, Bytes body) override;

  /// Queues the releases in `datagram`. Returns the datagram for the gateway, which is
  /// valid until the next call.
  [[nodiscard]] Datagram on_datagram(const Datagram& datagram);

  /// Receives verdicts, and forwards the datagrams that waited for them.
  void forward_checked_orders();
  void flush_operations(MonotonicTime now);

 private:
  using OrderKey = std::pair<AccountId, OrderId>;

  struct HeldDatagram {
    NodeId destination;
    std::uint64_t required_verdict_count = 0;
    std::size_t order_count = 0;  // Enters and replaces, without retransmitted ones.
    DataHeader header;
    std::uint32_t last_count = 0;
    ByteBuffer messages;
  };

  struct EngineLink {
    std::uint16_t session = 0;
    std::uint32_t request_count = 0;  // These two only filter out retransmitted messages.
    std::uint32_t response_count = 0;
    boost::circular_buffer<HeldDatagram> held_datagrams;
  };

  void send_probe(const EngineLink& link, NodeId destination, Probe probe);
  std::size_t queue_reservations(Bytes messages);
  void queue_operation(OrderKey order, Money increment);
  void hold_datagram(HeldDatagram datagram, Bytes messages);
  void forward_next_datagrams(EngineLink& link);
  [[nodiscard]] bool has_checked_datagram(const EngineLink& link) const;
  HeldDatagram take_datagram(EngineLink& link);
  void record_verdicts();
  void repeat_refused_reservations(MonotonicTime now);
  template <typename Request>
  void invalidate_if_refused(ByteBuffer& messages, Bytes message) const;

  Transport& transport_;
  CheckClient& client_;
  AccountIndexMap account_indexes_;
  AccountIndex unknown_account_index_;
  std::size_t max_merged_size_;
  Duration hold_timeout_;
  std::vector<EngineLink> links_;  // Indexed by EngineId.
  std::vector<ByteBuffer> free_buffers_;

  // Bounded by the channel windows and the open orders: without verdicts no new order is entered.
  std::vector<Operation> operations_;
  std::vector<OrderKey> operation_orders_;  // Parallel to operations_.
  std::size_t first_pending_index_ = 0;     // Earlier operations have their verdicts.
  std::uint64_t operation_count_ = 0;
  std::uint64_t sent_count_ = 0;
  std::uint64_t required_verdict_count_ = 0;  // Covers the newest reservation.
  MonotonicTime release_deadline_;
  MonotonicTime repeat_deadline_;

  std::vector<Verdict> verdicts_;
  std::size_t unanswered_order_count_ = 0;          // Of the forwarded datagrams.
  std::map<OrderKey, Money> increments_to_repeat_;  // Refused once.
  std::set<OrderKey> repeated_orders_;              // Until the second verdict.
  std::set<OrderKey> refused_orders_;               // Refused twice; until the engine's response.
  ByteBuffer relabeled_payload_;
  Metric& verdict_count_;
  Metric& repeat_count_;
  Metric& refusal_count_;
};

}  // namespace kestrel::central_check
