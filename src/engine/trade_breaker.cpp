#include "engine/trade_breaker.h"

#include "wire/break_context.h"

namespace kestrel {

void TradeBreaker::break_trade(const BreakOrder& order, WallTime time) {
  const BreakReport report{
      .break_number = matcher_.allocate_match_number(), .time = time, .order = order};
  channels_.send_message(make_sequencer_node(), report);
  for (const StreamEvent& event : report.make_events()) {
    break_execution(event.account_id, event.get_body<TradeBreak>());
  }
  feed_.break_trade(order.instrument_id, order.match_number);
  PositionChanges& changes = matcher_.get_position_changes();
  changes.add_match(order.instrument_id, order.buyer.account_id, order.seller.account_id,
                    -std::int64_t{order.quantity});
  for (const BreakOrder::Party party : {order.buyer, order.seller}) {
    // The sequencer counts through `report`.
    if (const auto key = make_position_key(order, party.account_id); changes.has_count(key)) {
      changes.start_count(key);
    }
  }
}

void TradeBreaker::break_execution(AccountId account_id, const TradeBreak& execution) {
  const AccountIndex index = accounts_.find_index(account_id);
  EngineAccount& account = accounts_[index];
  account.record_break(is_buy(execution.side), execution.get_value(), execution.break_number);
  ++break_counts_[index];
  responses_.report_event({.match_number = execution.get_match_number(),
                           .account_id = account_id,
                           .order_id = execution.order_id,
                           .price = execution.price,
                           .quantity = execution.quantity,
                           .instrument_id = execution.instrument_id,
                           .code = static_cast<std::uint16_t>(execution.liquidity),
                           .type = OrderEventType::kBroken,
                           .side = execution.side});
  const AccountControl& control = accounts_.read_control(index);
  BrokenExecution message{.side = execution.side,
                          .liquidity = execution.liquidity,
                          .account_id = account_id,
                          .epoch = control.epoch,
                          .match_number = execution.get_match_number(),
                          .order_id = execution.order_id,
                          .quantity = execution.quantity,
                          .price = execution.price,
                          .instrument_id = execution.instrument_id};
  if (account.owner != kNoGateway) {
    channels_.send_message(make_gateway_node(account.owner), message);
  } else if (rule_version_ >= RuleVersion::kRelease041 && control.epoch != Epoch{} &&
             !control.is_outside_set) {
    // A killed account's session can be at any gateway.
    message.ownerless_epoch_count =
        EpochTag{control.epoch}.get_bits() - account.epoch_tag.get_bits();
    for (const auto& [peer, channel] : channels_.get_channels()) {
      if (peer.role == Role::kGateway) {
        channels_.send_message(peer, message);
      }
    }
  }
}

}  // namespace kestrel
