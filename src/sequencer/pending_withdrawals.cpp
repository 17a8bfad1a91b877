#include "sequencer/pending_withdrawals.h"

#include <algorithm>
#include <array>

namespace kestrel {
namespace {

using enum RequestStatus;

constexpr std::size_t kMaxWithdrawalCount = 4096;

// A decision that outlived a channel reset may have the id of a later attempt or request.
bool is_decision_of(const PendingWithdrawal& withdrawal, NodeId gateway,
                    const WithdrawalDecision& decision) {
  return withdrawal.request.request_id == decision.request_id && withdrawal.gateway == gateway &&
         withdrawal.event.account_id == decision.account_id &&
         withdrawal.event.get_body<Transfer>().amount == decision.amount &&
         withdrawal.request_sequence <= decision.sequence;
}

}  // namespace

void send_refusal(ChannelTable& channels, NodeId peer, RequestId request_id, RequestStatus status) {
  channels.send_message(peer, AdminReply{.status = status, .request_id = request_id});
}

void PendingWithdrawals::begin_withdrawal(PendingWithdrawal withdrawal, GatewayId owner) {
  const RequestId request_id = withdrawal.request.request_id;
  const std::optional<NodeId> gateway = select_gateway(owner);
  if (!gateway || withdrawals_.size() >= kMaxWithdrawalCount) {
    return send_refusal(channels_, withdrawal.peer, request_id, kUnavailable);
  }
  send_request(withdrawal, *gateway, /*is_forwarded=*/false);
}

bool PendingWithdrawals::try_forward(const PendingWithdrawal& withdrawal,
                                     const WithdrawalDecision& decision) {
  const AccountLedger ledger = *state_.find_ledger(decision.account_id);
  if (ledger.is_killed ||
      (ledger.epoch != decision.epoch && ledger.last_sequence != withdrawal.request_sequence)) {
    return false;
  }
  // A forward renews `request_sequence`, but does not authorize the requester again.
  if (state_.get_rule_version() >= RuleVersion::kRelease041 &&
      withdrawal.control_sequence > withdrawal.request_sequence) {
    return false;
  }
  const auto get_rank = [&](NodeId gateway) {
    return std::pair{gateway <= withdrawal.gateway, gateway};
  };
  NodeId next_gateway = withdrawal.gateway;
  for (const auto& [peer, channel] : channels_.get_channels()) {
    if (peer.role == Role::kGateway && channel.state.is_open()) {
      next_gateway = std::ranges::min(next_gateway, peer, {}, get_rank);
    }
  }
  send_request(withdrawal, next_gateway, /*is_forwarded=*/true);
  return true;
}

void PendingWithdrawals::send_request(PendingWithdrawal withdrawal, NodeId gateway,
                                      bool is_forwarded) {
  const AccountLedger ledger = *state_.find_ledger(withdrawal.event.account_id);
  withdrawal.gateway = gateway;
  withdrawal.request_sequence = ledger.last_sequence;
  withdrawals_.push_back(withdrawal);
  channels_.send_message(gateway,
                         WithdrawalRequest{.is_forwarded = is_forwarded,
                                           .account_id = ledger.account_id,
                                           .epoch = ledger.epoch,
                                           .request_id = withdrawal.request.request_id,
                                           .amount = withdrawal.event.get_body<Transfer>().amount,
                                           .sequence = ledger.last_sequence});
}

std::optional<PendingWithdrawal> PendingWithdrawals::on_decision(
    NodeId gateway, const WithdrawalDecision& decision) {
  const auto entry = std::ranges::find_if(withdrawals_, [&](const PendingWithdrawal& withdrawal) {
    return is_decision_of(withdrawal, gateway, decision);
  });
  const bool is_awaited = entry != withdrawals_.end();
  if (is_awaited) {
    const PendingWithdrawal withdrawal = *entry;
    withdrawals_.erase(entry);
    if (decision.status != kUnavailable && is_current(withdrawal, decision)) {
      return withdrawal;
    }
    if (decision.status == kUnavailable && decision.should_forward &&
        try_forward(withdrawal, decision)) {
      return std::nullopt;
    }
    send_refusal(channels_, withdrawal.peer, decision.request_id, kUnavailable);
  }
  if (decision.status == kOk) {
    send_refusal(channels_, gateway, decision.request_id, is_awaited ? kStaleEpoch : kUnavailable);
  }
  return std::nullopt;
}

void PendingWithdrawals::on_control(const StreamEvent& control) {
  for (PendingWithdrawal& withdrawal : withdrawals_) {
    if (control.account_id == kNoAccount || control.account_id == withdrawal.event.account_id) {
      withdrawal.control_sequence = control.sequence;
    }
  }
}

void PendingWithdrawals::on_event_published(const StreamEvent& event) {
  if ((event.type == EventType::kFirmAssigned || event.type == EventType::kOperatorChanged) &&
      state_.get_rule_version() >= RuleVersion::kRelease041) {
    on_control(event);
  }
}

void PendingWithdrawals::on_channel_closed(NodeId peer) {
  std::erase_if(withdrawals_, [&](const PendingWithdrawal& withdrawal) {
    if (withdrawal.gateway == peer) {
      send_refusal(channels_, withdrawal.peer, withdrawal.request.request_id, kUnavailable);
    }
    return withdrawal.gateway == peer;
  });
}

const PendingWithdrawal* PendingWithdrawals::find_withdrawal(RequestId request_id) const {
  const auto entry = std::ranges::find_if(withdrawals_, [&](const PendingWithdrawal& withdrawal) {
    return withdrawal.request.request_id == request_id;
  });
  return entry == withdrawals_.end() ? nullptr : &*entry;
}

std::optional<NodeId> PendingWithdrawals::select_gateway(GatewayId owner) {
  std::optional<NodeId> gateway;
  for (const auto& [peer, channel] : channels_.get_channels()) {
    if (peer.role == Role::kGateway && channel.state.is_open() &&
        (!gateway || peer == make_gateway_node(owner))) {
      gateway = peer;
    }
  }
  return gateway;
}

// P1: a later owner knows nothing of a reservation made under an earlier epoch, and a decision that
// predates a control used limits that no longer hold.
bool PendingWithdrawals::is_current(const PendingWithdrawal& withdrawal,
                                    const WithdrawalDecision& decision) const {
  return decision.epoch == state_.find_ledger(decision.account_id)->epoch &&
         decision.sequence >= withdrawal.control_sequence;
}

}  // namespace kestrel
