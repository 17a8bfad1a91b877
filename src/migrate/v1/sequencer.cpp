#include "migrate/v1/sequencer.h"

namespace kestrel::v1 {

Sequencer::Sequencer(const Context& context, ChannelTable& channels, EventSink sink)
    : channels_{channels},
      state_{context.genesis, std::move(sink)},
      admin_{context, state_, suspended_owners_, channels} {}

void Sequencer::on_messages(NodeId peer, Bytes messages, WallTime /*time*/) {
  for (Bytes message = consume_message(messages); !message.empty();
       message = consume_message(messages)) {
    if (get_message_type(message) == MessageType::kTrade) [[likely]] {
      on_trade(load_value<Trade>(message));
    } else {
      publish_reports();
      on_message(peer, message);
    }
  }
  publish_reports();
}

void Sequencer::save_state(CheckpointWriter& checkpoint) const {
  state_.save_state(checkpoint);
  suspended_owners_.save_state(checkpoint);
  admin_.save_state(checkpoint);
}

void Sequencer::load_state(Bytes& checkpoint) {
  state_.load_state(checkpoint);
  suspended_owners_.load_state(checkpoint);
  admin_.load_state(checkpoint);
}

void Sequencer::on_message(NodeId peer, Bytes message) {
  switch (get_message_type(message)) {
    case MessageType::kAcquireRequest:
      return channels_.send_message(
          peer, acquire_account(GatewayId{peer.index}, load_value<AcquireRequest>(message)));
    case MessageType::kCommandApplied:
      return admin_.on_command_applied(peer, load_value<CommandApplied>(message).sequence);
    case MessageType::kWithdrawalDecision:
      return admin_.on_withdrawal_decision(peer, load_value<WithdrawalDecision>(message));
    case MessageType::kAdminRequest:
      return admin_.on_request(peer, load_value<AdminRequest>(message));
    default:
      return;
  }
}

void Sequencer::on_trade(const Trade& trade) {
  add_report(trade, trade.maker, trade.maker_side, Liquidity::kAdded);
  add_report(trade, trade.taker, trade.taker_side, Liquidity::kRemoved);
  if (reports_.size() == reports_.capacity()) {
    publish_reports();
  }
}

[[gnu::always_inline]] inline void Sequencer::add_report(const Trade& trade,
                                                         const TradeParty& party, Side side,
                                                         Liquidity liquidity) {
  state_.get_ledgers().prefetch_account(party.account_id);
  // Constructed in place: each copy of a struct that was just written stalls on store forwarding.
  StreamEvent& event = reports_.emplace_back();
  event.account_id = party.account_id;
  event.type = EventType::kTradeReport;
  new (event.body.data()) TradeReport{.match_number = trade.match_number,
                                      .time = trade.time,
                                      .order_id = party.order_id,
                                      .quantity = trade.quantity,
                                      .price = trade.price,
                                      .reserve_price = party.reserve_price,
                                      .instrument_id = trade.instrument_id,
                                      .side = side,
                                      .liquidity = liquidity};
}

void Sequencer::publish_reports() {
  state_.publish_events({reports_.data(), reports_.size()});
  reports_.clear();
}

bool Sequencer::has_later_owner(const AccountLedger& ledger, GatewayId gateway_id,
                                Epoch expected_epoch) {
  const SuspendedOwner owner = suspended_owners_.get_owner(ledger);
  if (expected_epoch < owner.granted_epoch || expected_epoch > ledger.epoch) {
    return true;
  }
  if (ledger.owner != kNoGateway || owner.gateway_id == kNoGateway ||
      owner.gateway_id == gateway_id) {
    return false;
  }
  // A withdrawal must be able to acquire the account of a gateway that is gone.
  return channels_.get_channel(make_gateway_node(owner.gateway_id)).state.is_open();
}

// P2: each epoch goes out in exactly one reply, on the session of one gateway process.
AcquireReply Sequencer::acquire_account(GatewayId gateway_id, const AcquireRequest& request) {
  AcquireReply reply{.status = RequestStatus::kUnknownAccount,
                     .account_id = request.account_id,
                     .tag = request.tag};
  const auto ledger = state_.find_ledger(request.account_id);
  if (!ledger) {
    return reply;
  }
  reply.epoch = ledger->epoch;
  const bool is_login = request.expected_epoch == Epoch{};
  if (!is_login && has_later_owner(*ledger, gateway_id, request.expected_epoch)) {
    reply.status = RequestStatus::kStaleEpoch;
  } else if (ledger->is_killed) {
    reply.status = RequestStatus::kAccountKilled;
    if (is_login) {
      suspended_owners_.on_login(*ledger, gateway_id);
    }
  } else {
    suspended_owners_.on_grant(request.account_id);
    const EpochChange change{Epoch{to_underlying(ledger->epoch) + 1}, ledger->owner};
    StreamEvent event = make_event(EventType::kEpochGranted, request.account_id, change);
    event.owner = gateway_id;
    reply.status = RequestStatus::kOk;
    reply.epoch = change.epoch;
    reply.grant_sequence = state_.publish_event(event);
  }
  return reply;
}

}  // namespace kestrel::v1
