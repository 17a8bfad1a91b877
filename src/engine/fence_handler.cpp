#include "engine/fence_handler.h"

#include "wire/engine_set_messages.h"

namespace kestrel {

FenceHandler::Terms FenceHandler::get_terms(const BookJobs::Fence& fence) {
  const FenceRequest& request = fence.request;
  return request.is_kill ? Terms{request.epoch}
                         : Terms{request.epoch, fence.gateway_id, request.cancel_on_disconnect};
}

FenceHandler::Terms FenceHandler::get_newest_terms(AccountIndex account_index) const {
  if (const BookJobs::Fence* const fence = jobs_.find_fence(account_index)) {
    return get_terms(*fence);
  }
  const AccountControl& control = accounts_.read_control(account_index);
  return {control.epoch, accounts_.read_account(account_index).owner, control.cancel_on_disconnect};
}

// Cancels come first, so that the previous owner can report them to its client.
void FenceHandler::apply_fence(GatewayId gateway_id, AccountIndex account_index,
                               const FenceRequest& request) {
  if (request.is_kill) {
    canceler_.cancel_orders(account_index, {}, CancelReason::kSupervisory);
  } else if (request.is_sessionless && get_newest_terms(account_index).cancel_on_disconnect) {
    // No session inherits the orders, and the previous owner's channel can no longer cancel them.
    canceler_.cancel_orders(account_index, {}, CancelReason::kSystem);
  }
  complete_or_queue_fence(account_index, {request, gateway_id});
}

void FenceHandler::kill_account(AccountIndex account_index, Epoch epoch) {
  canceler_.cancel_orders(account_index, {}, CancelReason::kSupervisory);
  if (epoch > get_newest_terms(account_index).epoch) {
    complete_or_queue_fence(account_index,
                            {.request = {.is_kill = true, .epoch = epoch}, .expects_reply = false});
  }
}

// A later epoch has an owner here only if the engine has returned to the set.
void FenceHandler::remove_account(EngineId engine_id, AccountIndex account_index,
                                  Epoch void_epoch) {
  if (void_epoch >= accounts_.read_control(account_index).epoch) {
    accounts_.set_fence(account_index, void_epoch, kNoGateway, /*cancel_on_disconnect=*/false);
  }
  accounts_.get_control(account_index).is_outside_set =
      accounts_.read_account(account_index).owner == kNoGateway;
  const FenceReply reply = make_reply(account_index);
  channels_.send_message(make_sequencer_node(),
                         FinalCounters{.engine_id = engine_id,
                                       .break_count = reply.break_count,
                                       .account_id = reply.account_id,
                                       .net_reserved = reply.net_reserved,
                                       .execution_count = reply.execution_count,
                                       .last_match_number = reply.last_match_number,
                                       .buy_counter = reply.buy_counter,
                                       .sell_counter = reply.sell_counter});
}

void FenceHandler::complete_or_queue_fence(AccountIndex account_index,
                                           const BookJobs::Fence& fence) {
  if (jobs_.has_instrument_jobs()) {
    steps_.add_action([=, this] { jobs_.settle_account(account_index); });
  }
  steps_.add_action([=, this] {
    if (jobs_.has_jobs(account_index)) {
      jobs_.add_fence(account_index, fence);
    } else {
      complete_fence(account_index, fence);
    }
  });
}

void FenceHandler::complete_fence(AccountIndex account_index, const BookJobs::Fence& fence) {
  const Terms terms = get_terms(fence);
  const EpochTag owner_tag = accounts_.read_account(account_index).epoch_tag;
  accounts_.set_fence(account_index, terms.epoch, terms.owner, terms.cancel_on_disconnect);
  if (fence.request.is_kill && rule_version_ >= RuleVersion::kRelease041) {
    accounts_[account_index].epoch_tag = owner_tag;  // For BrokenExecution::ownerless_epoch_count.
  }
  if (!fence.expects_reply) {
    return;
  }
  const NodeId gateway = make_gateway_node(fence.gateway_id);
  if (!fence.request.is_kill && !fence.request.is_sessionless) {
    if (jobs_.has_large_book(account_index)) {
      channels_.send_message(gateway, PagedFenceReply{make_reply(account_index)});
      return jobs_.start_restatement(account_index);
    }
    restate_orders(account_index);
  }
  steps_.add_action([=, this] { channels_.send_message(gateway, make_reply(account_index)); });
}

void FenceHandler::cancel_on_disconnect(GatewayId gateway_id) {
  canceler_.cancel_accounts(
      [this, gateway_id](AccountIndex index) {
        const Terms terms = get_newest_terms(index);
        return terms.cancel_on_disconnect && terms.owner == gateway_id;
      },
      CancelReason::kSystem);
}

void FenceHandler::restate_orders(AccountIndex account_index) {
  steps_.add_step(
      [this, index = orders_.get_account_orders(account_index).list.get_first()]() mutable {
        if (index == kNoOrder) {
          return true;
        }
        jobs_.restate_order(std::exchange(index, orders_.get_node(index).account_links.next));
        return false;
      });
}

FenceReply FenceHandler::make_reply(AccountIndex account_index) const {
  const EngineAccount& account = accounts_.read_account(account_index);
  const AccountControl& control = accounts_.read_control(account_index);
  return {.is_kill = account.owner == kNoGateway,
          .refill_rate = control.refill_rate,
          .account_id = account.account_id,
          .epoch = control.epoch,
          .net_reserved = account.net_reserved,
          .execution_count = account.execution_count,
          .last_match_number = account.last_match_number,
          .highest_order_id = account.highest_order_id,
          .day_number = market_.get_day_number(),
          .day_execution_count = account.execution_count - control.earlier_execution_count,
          .expiry_checksum = rule_version_ >= RuleVersion::kRelease041
                                 ? account.get_expiry_checksum()
                                 : account.superseded_requests.estimate_recent_count(time_.log),
          .refill_milliseconds = control.get_refill_milliseconds(time_.log),
          .break_count = breaker_.get_break_count(account_index),
          .buy_counter = account.side_counters[1],
          .sell_counter = account.side_counters[0],
          .carried_counter = control.carried_counter};
}

}  // namespace kestrel
