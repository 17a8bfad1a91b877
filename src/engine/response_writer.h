#pragma once

#include <bit>
#include <optional>

#include "channel/channel_table.h"
#include "core/rule_version.h"
#include "engine/account_table.h"
#include "engine/order_events.h"
#include "wire/expiry_checksum.h"
#include "wire/order_messages.h"
#include "wire/superseded_messages.h"

namespace kestrel {

/// Tags each response with the account's current fence, routes it to that fence's gateway, and
/// applies its release. Engine and gateway therefore subtract the same amounts from net_reserved.
///
/// A request has at least one response, and its last one is for the requesting account.
class ResponseWriter {
 public:
  explicit ResponseWriter(ChannelTable& channels) : channels_{channels} {}

  void set_rule_version(RuleVersion version) {
    has_superseded_layout_ = version < RuleVersion::kRelease040;
    has_expiry_checksums_ = version >= RuleVersion::kRelease041;
  }

  /// Lets the account's later owners verify the response that they have missed.
  void record_expiry(EngineAccount& account, std::uint32_t day_number, OrderId order_id) const {
    if (has_expiry_checksums_) {
      account.add_expiry_term(compute_expiry_term(day_number, order_id));
    }
  }

  /// `sink` gets every change and rejection, also one that no gateway gets. Null ends that.
  void set_event_sink(const OrderEventSink* sink) { event_sink_ = sink; }

  /// For a change that has no OrderResponse.
  void report_event(const OrderEvent& event) const {
    if (event_sink_ != nullptr) {
      (*event_sink_)(event);
    }
  }

  /// Most responses go to the gateway that sent the command, so its queue is looked up only once.
  /// The lookup also schedules the queue's transmission, so it lasts for one slice at most.
  void select_gateway(GatewayId gateway_id) {
    source_gateway_ = gateway_id;
    source_queue_ = find_queue(gateway_id);
  }

  /// Inlined and copied by field, so that `change` never exists in memory: a block copy of a struct
  /// that was just written cannot use store forwarding, and waits for every earlier store.
  [[gnu::always_inline]] void write_change(EngineAccount& account, const Order& order,
                                           const OrderChange& change) {
    account.release_amount(is_buy(order.side), change.released);
    if (event_sink_ != nullptr) [[unlikely]] {
      report_change(*event_sink_, account.account_id, order,
                    {change.outcome, change.code, change.quantity, change.operand, Money{},
                     change.reference});
    }
    MessageQueue* const queue =
        account.owner == source_gateway_ ? source_queue_ : find_queue(account.owner);
    if (queue == nullptr) [[unlikely]] {
      return;
    }
    last_response_ = new (queue->allocate_message<OrderResponse>())
        OrderResponse{.is_buy = is_buy(order.side),
                      .epoch = account.epoch_tag,
                      .account_id = account.account_id,
                      .order_id = order.order_id,
                      .instrument_id = order.instrument_id,
                      .code = change.code,
                      .quantity = change.quantity,
                      .outcome = change.outcome,
                      .operand = change.operand,
                      .released = change.released,
                      .reference = change.reference};
    convert_if_superseded(*last_response_);
  }

  // These two change the newest response, so no slice may end after it is written.

  /// Adds a sell's surplus to the release of the newest response, which is for `account`.
  void release_surplus(EngineAccount& account, Money amount) {
    account.release_amount(false, amount);
    last_response_->released += amount;
  }

  /// Marks the request's last response.
  void complete_request(MessageType request_type) {
    last_response_->completed_request = request_type;
  }

  /// Gives `request` its last response: kRejected with a `reason`, else kIgnored. It releases what
  /// the gateway has reserved, which the engine has not counted. Taking a copy lets the caller
  /// keep `request` in registers.
  [[gnu::noinline]] void write_refusal(GatewayId gateway_id, auto request,
                                       std::optional<RejectReason> reason = {}) {
    if (event_sink_ != nullptr && reason) [[unlikely]] {
      report_rejection(*event_sink_, request, *reason);
    }
    OrderResponse response{.completed_request = request.type,
                           .epoch = request.epoch,
                           .account_id = request.account_id,
                           .code = to_underlying(reason.value_or(RejectReason{})),
                           .outcome = reason ? Outcome::kRejected : Outcome::kIgnored};
    if constexpr (requires { request.order_id; }) {
      response.order_id = request.order_id;
    }
    if constexpr (requires { request.additional_reserved; }) {
      response.operand = to_underlying(request.original_order_id);
      response.released = request.additional_reserved;
    } else if constexpr (requires { request.reserve_price; }) {
      response.instrument_id = request.instrument_id;
      response.released = compute_notional(request.reserve_price, request.quantity);
    }
    convert_if_superseded(response);
    channels_.send_message(make_gateway_node(gateway_id), response);
  }

  void write_mass_cancel_progress(const EngineAccount& account, OrderId order_id,
                                  MassCancelProgress progress) {
    channels_.send_message(make_gateway_node(account.owner),
                           OrderResponse{.completed_request = MessageType::kMassCancelRequest,
                                         .epoch = account.epoch_tag,
                                         .account_id = account.account_id,
                                         .order_id = order_id,
                                         .code = to_underlying(progress),
                                         .outcome = Outcome::kIgnored});
  }

 private:
  void convert_if_superseded(OrderResponse& response) const {
    if (has_superseded_layout_) [[unlikely]] {
      convert_to_superseded(response);
    }
  }
  [[gnu::cold, gnu::noinline]] static void convert_to_superseded(OrderResponse& response) {
    response = std::bit_cast<OrderResponse>(SupersededOrderResponse::from_response(response));
  }

  MessageQueue* find_queue(GatewayId gateway_id) {
    return gateway_id == kNoGateway ? nullptr
                                    : channels_.prepare_queue(make_gateway_node(gateway_id));
  }

  ChannelTable& channels_;
  GatewayId source_gateway_ = kNoGateway;
  bool has_superseded_layout_ = false;
  bool has_expiry_checksums_ = true;
  const OrderEventSink* event_sink_ = nullptr;
  MessageQueue* source_queue_ = nullptr;
  OrderResponse* last_response_ = nullptr;  // Valid until its queue gets another message.
};

}  // namespace kestrel
