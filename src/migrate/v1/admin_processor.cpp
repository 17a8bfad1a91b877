#include "migrate/v1/admin_processor.h"

#include <xxhash.h>

#include <algorithm>

#include "migrate/v1/admin_validation.h"
#include "migrate/v1/stream_event.h"

namespace kestrel::v1 {
namespace {

// Of replies that wait for engines, and of withdrawals that wait for gateways.
constexpr std::size_t kMaxPendingCount = 4096;

bool is_reinstatement(const AdminRequest& request) {
  return request.event.type == EventType::kAccountReinstated;
}

}  // namespace

std::uint64_t compute_request_hash(std::span<const AdminRequest> batch) {
  return XXH3_64bits(batch.data(), batch.size_bytes());
}

AdminProcessor::AdminProcessor(const Context& context, ExchangeState& state,
                               SuspendedOwners& suspended_owners, ChannelTable& channels)
    : state_{state},
      suspended_owners_{suspended_owners},
      channels_{channels},
      request_log_{context.genesis},
      applied_sequences_(context.engine_count),
      sent_sequences_(context.engine_count) {}

void AdminProcessor::on_request(NodeId peer, const AdminRequest& request) {
  std::vector<AdminRequest>& batch = partial_batches_[peer];
  if (batch.size() <= kMaxAdminBatchSize) {  // One excess request suffices for the refusal.
    batch.push_back(request);
  }
  if (!request.is_continued) {
    on_batch(peer, batch);
    partial_batches_.erase(peer);
  }
}

void AdminProcessor::on_withdrawal_decision(NodeId gateway, const WithdrawalDecision& decision) {
  const auto entry =
      std::ranges::find(pending_withdrawals_, decision.request_id, &PendingWithdrawal::request_id);
  const bool is_reserved = decision.status == RequestStatus::kOk;
  // A decision that outlived a channel reset may match the id of a different, later request.
  if (entry == pending_withdrawals_.end() || entry->gateway != gateway ||
      entry->event != make_event(EventType::kWithdrawal, decision.account_id,
                                 Transfer{decision.request_id, decision.amount})) {
    if (is_reserved) {
      send_refusal(gateway, decision.request_id, RequestStatus::kUnavailable);
    }
    return;
  }
  const PendingWithdrawal withdrawal = *entry;
  pending_withdrawals_.erase(entry);
  // P1: a later owner knows nothing of a reservation made under an earlier epoch.
  const bool is_current = decision.epoch == state_.find_ledger(decision.account_id)->epoch;
  if (!is_current || decision.status == RequestStatus::kUnavailable) {
    send_refusal(withdrawal.peer, decision.request_id, RequestStatus::kUnavailable);
    if (is_reserved) {
      send_refusal(gateway, decision.request_id, RequestStatus::kStaleEpoch);
    }
    return;
  }
  CompletedRequest request{.request_id = withdrawal.request_id,
                           .request_hash = withdrawal.request_hash,
                           .status = decision.status,
                           .is_transfer = true};
  if (is_reserved) {
    commit_event(request, withdrawal.event);
    reply_when_applied(gateway, request, false);
  }
  complete_request(withdrawal.peer, request);
}

void AdminProcessor::on_command_applied(NodeId engine, Sequence sequence) {
  applied_sequences_.at(engine.index) = sequence;
  const MarketState market = state_.get_market();
  if (market.phase == MarketPhase::kClosing && is_applied(market_sequence_, UINT64_MAX)) {
    state_.publish_event(make_event(EventType::kMarketChanged, kNoAccount,
                                    MarketState{market.day_number, MarketPhase::kClosed}));
  }
  std::erase_if(pending_replies_, [&](const PendingReply& pending) {
    const bool is_complete = is_applied(pending.reply.sequence, pending.engine_mask);
    if (is_complete) {
      channels_.send_message(pending.peer, pending.reply);
    }
    return is_complete;
  });
}

void AdminProcessor::on_channel_closed(NodeId peer) {
  partial_batches_.erase(peer);
  std::erase_if(pending_withdrawals_, [&](const PendingWithdrawal& withdrawal) {
    if (withdrawal.gateway == peer) {
      send_refusal(withdrawal.peer, withdrawal.request_id, RequestStatus::kUnavailable);
    }
    return withdrawal.gateway == peer;
  });
}

void AdminProcessor::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, applied_sequences_, sent_sequences_, pending_replies_,
              pending_withdrawals_, market_sequence_, kill_sequence_,
              std::uint64_t{partial_batches_.size()});
  for (const auto& [peer, batch] : partial_batches_) {
    save_fields(checkpoint, peer, batch);
  }
  request_log_.save_state(checkpoint);
}

void AdminProcessor::load_state(Bytes& checkpoint) {
  std::uint64_t batch_count = 0;
  load_fields(checkpoint, applied_sequences_, sent_sequences_, pending_replies_,
              pending_withdrawals_, market_sequence_, kill_sequence_, batch_count);
  partial_batches_.clear();
  while (partial_batches_.size() < batch_count) {
    NodeId peer;
    load_field(checkpoint, peer);
    load_field(checkpoint, partial_batches_[peer]);
  }
  request_log_.load_state(checkpoint);
}

void AdminProcessor::on_batch(NodeId peer, Batch batch) {
  CompletedRequest request{.request_id = batch.back().request_id,
                           .request_hash = compute_request_hash(batch),
                           .is_transfer = is_transfer(batch.back().event)};
  if (answer_duplicate(peer, request)) {
    return;
  }
  // Only transfers: a false positive must never refuse a kill switch.
  if (request.is_transfer && request_log_.may_be_expired_transfer(request.request_id)) {
    return send_refusal(peer, request.request_id, RequestStatus::kRequestIdExpired);
  }
  // A kill that reached an engine after the next login would cancel that login's orders.
  if (std::ranges::any_of(batch, is_reinstatement) && !is_applied(kill_sequence_, UINT64_MAX)) {
    return send_refusal(peer, request.request_id, RequestStatus::kUnavailable);
  }
  const auto refusal = batch.size() > 1
                           ? validate_admin_batch(batch, state_, applied_sequences_.size())
                           : std::nullopt;
  if (refusal) {
    request.status = refusal->status;
    request.refused_index = refusal->index;
    complete_request(peer, request);
  } else {
    apply_batch(peer, request, batch);
  }
}

// Returns false if the id of `request` is new.
bool AdminProcessor::answer_duplicate(NodeId peer, const CompletedRequest& request) {
  if (const CompletedRequest* completed = request_log_.find_request(request.request_id)) {
    if (completed->request_hash == request.request_hash) {
      reply_when_applied(peer, *completed, true);
    } else {
      send_refusal(peer, request.request_id, RequestStatus::kRequestIdConflict);
    }
    return true;
  }
  const auto pending =
      std::ranges::find(pending_withdrawals_, request.request_id, &PendingWithdrawal::request_id);
  if (pending == pending_withdrawals_.end()) {
    return false;
  }
  if (pending->request_hash != request.request_hash) {
    send_refusal(peer, request.request_id, RequestStatus::kRequestIdConflict);
  } else if (pending->peer != peer) {  // The outcome goes to the first peer only.
    send_refusal(peer, request.request_id, RequestStatus::kUnavailable);
  }
  return true;
}

// Only a batch of one request can be refused here, or be a withdrawal.
void AdminProcessor::apply_batch(NodeId peer, CompletedRequest request, Batch batch) {
  for (const AdminRequest& part : batch) {
    const auto event = validate_admin_request(part, state_, applied_sequences_.size());
    if (!event) {
      KESTREL_ASSERT(batch.size() == 1, "the dry run missed status {}", event.error());
      request.status = event.error();
    } else if (event->type == EventType::kWithdrawal) {
      return begin_withdrawal({*event, request.request_id, request.request_hash, peer});
    } else {
      commit_event(request, *event);
    }
  }
  complete_request(peer, request);
}

void AdminProcessor::begin_withdrawal(PendingWithdrawal withdrawal) {
  const AccountLedger ledger = *state_.find_ledger(withdrawal.event.account_id);
  const std::optional<NodeId> gateway =
      select_gateway(suspended_owners_.get_owner(ledger).gateway_id);
  if (!gateway || pending_withdrawals_.size() >= kMaxPendingCount) {
    return send_refusal(withdrawal.peer, withdrawal.request_id, RequestStatus::kUnavailable);
  }
  withdrawal.gateway = *gateway;
  pending_withdrawals_.push_back(withdrawal);
  channels_.send_message(*gateway,
                         WithdrawalRequest{.account_id = ledger.account_id,
                                           .epoch = ledger.epoch,
                                           .request_id = withdrawal.request_id,
                                           .amount = withdrawal.event.get_body<Transfer>().amount,
                                           .sequence = ledger.last_sequence});
}

// Returns the owner if its channel is open, else any gateway whose channel is.
std::optional<NodeId> AdminProcessor::select_gateway(GatewayId owner) {
  std::optional<NodeId> gateway;
  for (const auto& [peer, channel] : channels_.get_channels()) {
    if (peer.role == Role::kGateway && channel.state.is_open() &&
        (!gateway || peer == make_gateway_node(owner))) {
      gateway = peer;
    }
  }
  return gateway;
}

void AdminProcessor::commit_event(CompletedRequest& request, const StreamEvent& event) {
  const bool is_market_change = event.type == EventType::kMarketChanged;
  if (is_market_change && event.get_body<MarketState>().phase == MarketPhase::kOpen) {
    reset_day();
  } else if (event.type == EventType::kAccountKilled) {
    suspended_owners_.on_kill(*state_.find_ledger(event.account_id));
  }
  request.sequence = state_.publish_event(event);
  const std::uint64_t engine_mask = get_engine_mask(event);
  request.engine_mask |= engine_mask;
  if (is_market_change) {
    market_sequence_ = request.sequence;
  } else if (event.type == EventType::kAccountKilled) {
    kill_sequence_ = request.sequence;
  }
  EngineCommand command{.event = event};
  command.event.sequence = request.sequence;
  for (std::size_t index = 0; index < applied_sequences_.size(); ++index) {
    if (((engine_mask >> index) & 1) != 0) {
      sent_sequences_[index] = request.sequence;
      channels_.send_message(make_engine_node(static_cast<EngineId>(index)), command);
    }
  }
}

void AdminProcessor::complete_request(NodeId peer, const CompletedRequest& request) {
  request_log_.add_request(request);
  reply_when_applied(peer, request, false);
}

// The market is closed: no order rests, and every trade of the previous day is in the stream.
void AdminProcessor::reset_day() {
  for (AccountIndex index = 0; index < state_.get_ledgers().get_count(); ++index) {
    const AccountLedger ledger = state_.get_ledgers().get_ledger(index);
    if (ledger.filled != Money{}) {
      state_.publish_event({.account_id = ledger.account_id, .type = EventType::kFilledReset});
    }
  }
  for (Instrument instrument : state_.get_instruments()) {
    if (instrument.highest_upper_band != instrument.upper_band) {
      instrument.highest_upper_band = instrument.upper_band;
      state_.publish_event(make_event(EventType::kInstrumentChanged, kNoAccount, instrument));
    }
  }
}

std::uint64_t AdminProcessor::get_engine_mask(const StreamEvent& event) const {
  switch (event.type) {
    case EventType::kInstrumentChanged:
      return std::uint64_t{1} << to_underlying(event.get_body<Instrument>().engine_id);
    case EventType::kMarketChanged:
    case EventType::kAccountKilled:
    case EventType::kMassCancelOrdered:
      return UINT64_MAX >> (kMaxEngineCount - applied_sequences_.size());
    default:
      return 0;
  }
}

bool AdminProcessor::is_applied(Sequence sequence, std::uint64_t engine_mask) const {
  for (std::size_t index = 0; index < applied_sequences_.size(); ++index) {
    if (((engine_mask >> index) & 1) != 0 &&
        applied_sequences_[index] < std::min(sequence, sent_sequences_[index])) {
      return false;
    }
  }
  return true;
}

// Past kMaxPendingCount the reply is left to a retry: a kill switch is never refused for capacity.
void AdminProcessor::reply_when_applied(NodeId peer, const CompletedRequest& request,
                                        bool is_duplicate) {
  const AdminReply reply{.status = request.status,
                         .is_duplicate = is_duplicate,
                         .refused_index = request.refused_index,
                         .request_id = request.request_id,
                         .sequence = request.sequence};
  if (is_applied(request.sequence, request.engine_mask)) {
    channels_.send_message(peer, reply);
    return;
  }
  const bool is_pending = std::ranges::any_of(pending_replies_, [&](const PendingReply& pending) {
    return pending.peer == peer && pending.reply.request_id == request.request_id;
  });
  if (!is_pending && pending_replies_.size() < kMaxPendingCount) {
    pending_replies_.push_back({reply, request.engine_mask, peer});
  }
}

void AdminProcessor::send_refusal(NodeId peer, RequestId request_id, RequestStatus status) {
  channels_.send_message(peer, AdminReply{.status = status, .request_id = request_id});
}

}  // namespace kestrel::v1
