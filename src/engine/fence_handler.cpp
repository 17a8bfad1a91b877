#include "engine/fence_handler.h"

namespace kestrel {

void FenceHandler::apply_fence(GatewayId gateway_id, AccountIndex account_index,
                               const FenceRequest& request, LogTime time) {
  if (request.is_kill) {
    kill_account(account_index, request.epoch);
  } else {
    change_owner(gateway_id, account_index, request);
  }
  steps_.add_action([=, this] { send_fence_reply(gateway_id, account_index, time); });
}

void FenceHandler::change_owner(GatewayId gateway_id, AccountIndex account_index,
                                const FenceRequest& request) {
  // No session inherits the orders, and the previous owner's channel can no longer cancel them.
  if (request.is_sessionless && accounts_.read_control(account_index).cancel_on_disconnect) {
    canceler_.cancel_orders(account_index, {}, CancelReason::kSystem);
  }
  steps_.add_action([=, this] {
    accounts_.set_fence(account_index, request.epoch, gateway_id, request.cancel_on_disconnect);
    if (!request.is_sessionless) {
      restate_orders(account_index);
    }
  });
}

// Cancels first, so that the previous owner can report the cancels to its client.
void FenceHandler::kill_account(AccountIndex account_index, Epoch epoch) {
  canceler_.cancel_orders(account_index, {}, CancelReason::kSupervisory);
  if (epoch > accounts_.read_control(account_index).epoch) {
    steps_.add_action([=, this] { accounts_.set_fence(account_index, epoch, kNoGateway, false); });
  }
}

void FenceHandler::cancel_on_disconnect(GatewayId gateway_id) {
  canceler_.cancel_accounts(
      [this, gateway_id](AccountIndex index) {
        return accounts_.read_control(index).cancel_on_disconnect &&
               accounts_.read_account(index).owner == gateway_id;
      },
      CancelReason::kSystem);
}

void FenceHandler::restate_orders(AccountIndex account_index) {
  const EngineAccount& account = accounts_.read_account(account_index);
  steps_.add_step([this, &account, epoch = accounts_.read_control(account_index).epoch,
                   index = orders_.get_account_orders(account_index).list.get_first()]() mutable {
    if (index == kNoOrder) {
      return true;
    }
    const Order& order = orders_.read_order(index);
    channels_.send_message(make_gateway_node(account.owner),
                           OpenOrder{.side = order.side,
                                     .instrument_id = order.instrument_id,
                                     .account_id = account.account_id,
                                     .epoch = epoch,
                                     .order_id = order.order_id,
                                     .open_quantity = order.open_quantity,
                                     .policy_bits = order.flags.get_policy().get_bits(),
                                     .executed_quantity = order.executed_quantity,
                                     .price = order.price,
                                     .order_reference = order.order_reference,
                                     .attributes = order.attributes});
    matcher_.report_reservation(index);
    index = orders_.get_node(index).account_links.next;
    return false;
  });
}

void FenceHandler::send_fence_reply(GatewayId gateway_id, AccountIndex account_index,
                                    LogTime time) {
  const EngineAccount& account = accounts_.read_account(account_index);
  const AccountControl& control = accounts_.read_control(account_index);
  channels_.send_message(
      make_gateway_node(gateway_id),
      FenceReply{
          .is_kill = account.owner == kNoGateway,
          .refill_rate = control.refill_rate,
          .account_id = account.account_id,
          .epoch = control.epoch,
          .net_reserved = account.net_reserved,
          .execution_count = account.execution_count,
          .last_match_number = account.last_match_number,
          .highest_order_id = account.highest_order_id,
          .day_number = market_.get_day_number(),
          .day_execution_count = account.execution_count - control.earlier_execution_count,
          .superseded_request_count = account.superseded_requests.estimate_recent_count(time),
          .refill_milliseconds = control.get_refill_milliseconds(time),
          .buy_counter = account.side_counters[1],
          .sell_counter = account.side_counters[0],
          .carried_counter = control.carried_counter});
}

}  // namespace kestrel
