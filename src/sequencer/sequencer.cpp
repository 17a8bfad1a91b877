#include "sequencer/sequencer.h"

#include "core/checkpoint_section.h"

namespace kestrel {
namespace {

AcquireRequest make_acquire_request(const auto& request) {
  return {.uses_v3_rules = true,
          .account_id = request.account_id,
          .expected_epoch = request.expected_epoch,
          .tag = request.tag};
}

}  // namespace

Sequencer::Sequencer(const NodeContext& context, ChannelTable& channels, EventSink sink)
    : channels_{channels},
      state_{context.genesis, std::move(sink)},
      admin_{context.genesis, state_, suspended_owners_, channels},
      report_count_{
          context.metrics.add_counter("sequencer_trade_reports_total", "Trade reports sequenced")},
      grant_count_{context.metrics.add_counter("sequencer_epoch_grants_total", "Epochs granted")} {}

void Sequencer::on_messages(NodeId peer, Bytes messages, EntryTime time) {
  command_peer_ = peer;
  command_time_ = time;
  apply_messages(messages);
  deferred_buffer_.assign(messages.begin(), messages.end());
  deferred_messages_ = deferred_buffer_;
}

void Sequencer::resume_command() {
  admin_.resume_request();
  apply_messages(deferred_messages_);
}

void Sequencer::save_state(CheckpointWriter& checkpoint) const {
  save_section(checkpoint, SectionTag::kExchangeState, state_);
  save_optional_section(checkpoint, SectionTag::kLastLogins, last_logins_);
  save_optional_section(checkpoint, SectionTag::kClientTokens, client_tokens_);
  save_optional_section(checkpoint, SectionTag::kSessionEpochs, session_epochs_);
  save_optional_section(checkpoint, SectionTag::kLoginRecords, login_records_);
  save_section(checkpoint, SectionTag::kSuspendedOwners, suspended_owners_);
  admin_.save_state(checkpoint);
}

void Sequencer::load_state(Bytes& checkpoint) {
  load_section(checkpoint, SectionTag::kExchangeState, state_);
  load_optional_section(checkpoint, SectionTag::kLastLogins, last_logins_);
  load_optional_section(checkpoint, SectionTag::kClientTokens, client_tokens_);
  load_optional_section(checkpoint, SectionTag::kSessionEpochs, session_epochs_);
  load_optional_section(checkpoint, SectionTag::kLoginRecords, login_records_);
  load_section(checkpoint, SectionTag::kSuspendedOwners, suspended_owners_);
  admin_.load_state(checkpoint);
}

void Sequencer::load_v1_state(Bytes& checkpoint) {
  state_.load_v1_state(checkpoint);
  last_logins_ = {};
  client_tokens_ = {};
  session_epochs_ = {};
  login_records_ = {};
  suspended_owners_.load_state(checkpoint);
  admin_.load_v1_state(checkpoint);
  send_market_data_to_engines();
}

void Sequencer::answer_outcome_request(const Datagram& datagram, Transport& transport) const {
  Bytes payload = datagram.payload;
  const auto request = consume_value<OutcomeRequest>(payload);
  if (const CompletedRequest* outcome =
          request ? admin_.find_confirmed_outcome(*request) : nullptr) {
    transport.send(datagram.source, MessageKind::kOutcomeReply, to_bytes(*outcome), {});
  }
}

// Leaves in `messages` those that follow an unfinished request.
void Sequencer::apply_messages(Bytes& messages) {
  const bool is_from_engine = command_peer_.role == Role::kEngine;
  while (!messages.empty() && !admin_.has_unfinished_request()) {
    const Bytes message = consume_message(messages);
    if (message.empty()) [[unlikely]] {
      messages = {};
    } else if (is_from_engine && get_message_type(message) == MessageType::kTrade) [[likely]] {
      on_trade(load_value<Trade>(message));
    } else {
      publish_reports();
      on_message(command_peer_, message);
    }
  }
  publish_reports();
  if (state_.are_sequences_exhausted() && !admin_.has_unfinished_request()) [[unlikely]] {
    admin_.close_market();
  }
}

// Ignores a message that the peer's role never sends.
void Sequencer::on_message(NodeId peer, Bytes message) {
  const MessageType type = get_message_type(message);
  if (type == MessageType::kAcquireRequest && peer.role == Role::kGateway) {
    const auto request = load_value<AcquireRequest>(message);
    const AcquireReply reply = acquire_account(GatewayId{peer.index}, request);
    if (reply.status == RequestStatus::kOk) {
      client_tokens_.on_grant(GatewayId{peer.index}, request);
    }
    channels_.send_message(peer, reply);
  } else if (type == MessageType::kConditionalLoginRequest && peer.role == Role::kGateway) {
    channels_.send_message(
        peer, decide_login(GatewayId{peer.index}, load_value<ConditionalLoginRequest>(message)));
  } else if (type == MessageType::kRenewalRequest && peer.role == Role::kGateway) {
    channels_.send_message(
        peer, decide_renewal(GatewayId{peer.index}, load_value<RenewalRequest>(message)));
  } else if (type == MessageType::kLoginAcquireRequest && peer.role == Role::kGateway) {
    const auto request = load_value<LoginAcquireRequest>(message);
    channels_.send_message(peer, acquire_for_login(GatewayId{peer.index}, request).acquire);
  } else if (type == MessageType::kTokenAcquireRequest && peer.role == Role::kGateway) {
    const auto request = load_value<TokenAcquireRequest>(message);
    channels_.send_message(
        peer, acquire_for_login(GatewayId{peer.index}, request.login, request.client_token));
  } else if (type == MessageType::kWithdrawalDecision && peer.role == Role::kGateway) {
    admin_.on_withdrawal_decision(peer, load_value<WithdrawalDecision>(message));
  } else if (type == MessageType::kCommandApplied && peer.role == Role::kEngine &&
             peer.index < state_.get_market().engine_count) {
    admin_.on_command_applied(peer, load_value<CommandApplied>(message).sequence);
  } else if (peer.role == Role::kAdmin) {
    admin_.on_message(peer, message, command_time_.wall);
  }
}

// An engine's state of version 1 has no bands and no day number. Sequence 0 needs no confirmation.
void Sequencer::send_market_data_to_engines() {
  const auto send_event = [&](EngineId engine_id, EventType type, const auto& body) {
    channels_.send_message(make_engine_node(engine_id),
                           EngineCommand{.event = make_event(type, kNoAccount, body)});
  };
  for (const Instrument& instrument : state_.get_reference_data().get_instruments()) {
    send_event(instrument.engine_id, EventType::kInstrumentChanged, instrument);
  }
  const MarketState market = state_.get_market();
  for (std::uint8_t index = 0; index < market.engine_count; ++index) {
    send_event(EngineId{index}, EventType::kMarketChanged, market);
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
  const bool has_chain =
      liquidity == Liquidity::kAdded ? trade.has_maker_chain : trade.has_taker_chain;
  // Constructed in place: each copy of a struct that was just written stalls on store forwarding.
  StreamEvent& event = reports_.emplace_back();
  event.account_id = party.account_id;
  event.type = EventType::kTradeReport;
  new (event.body.data())
      TradeReport{.match_number = trade.match_number,
                  .time = trade.time,
                  .order_id = party.order_id,
                  .quantity = trade.quantity,
                  .price = trade.price,
                  .reserve_price = has_chain ? trade.price : party.reserve_price,
                  .instrument_id = trade.instrument_id,
                  .side = side,
                  .liquidity = liquidity,
                  .chain_quantity = has_chain ? to_underlying(party.reserve_price) : 0};
}

void Sequencer::publish_reports() {
  state_.publish_events({reports_.data(), reports_.size()});
  report_count_.add(reports_.size());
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

TokenAcquireReply Sequencer::acquire_for_login(GatewayId gateway_id,
                                               const LoginAcquireRequest& request,
                                               std::uint64_t client_token) {
  if (last_logins_.is_superseded(gateway_id, request, command_time_)) {
    return {.acquire = {.status = RequestStatus::kStaleEpoch,
                        .account_id = request.acquire.account_id,
                        .tag = request.acquire.tag}};
  }
  const Sequence sequence = state_.get_last_sequence() + 1;
  ConditionalLoginReply reply = take_account(gateway_id, request.acquire, client_token);
  if (has_taken_account(reply.acquire)) {
    last_logins_.add_login(gateway_id, request, command_time_, sequence, reply.acquire);
  }
  return {.prior_epoch = reply.prior_epoch, .acquire = reply.acquire};
}

ConditionalLoginReply Sequencer::decide_login(GatewayId gateway_id,
                                              const ConditionalLoginRequest& request) {
  ConditionalLoginReply reply{.acquire = {.status = login_records_.check_login(request),
                                          .account_id = request.account_id,
                                          .tag = request.tag}};
  if (reply.acquire.status == RequestStatus::kOk) {
    const Sequence sequence = state_.get_last_sequence() + 1;
    reply = take_account(gateway_id, make_acquire_request(request),
                         request.client_token != 0 ? request.client_token : request.run);
    if (has_taken_account(reply.acquire)) {
      login_records_.add_login(request, sequence);
    }
  }
  reply.ordinal = login_records_.get_last_ordinal(request.account_id);
  return reply;
}

// The epoch alone does not show a later login to a killed account.
AcquireReply Sequencer::decide_renewal(GatewayId gateway_id, const RenewalRequest& request) {
  if (request.ordinal != login_records_.get_last_ordinal(request.account_id)) {
    return {
        .status = RequestStatus::kStaleEpoch, .account_id = request.account_id, .tag = request.tag};
  }
  return acquire_account(gateway_id, make_acquire_request(request));
}

ConditionalLoginReply Sequencer::take_account(GatewayId gateway_id, AcquireRequest request,
                                              std::uint64_t client_token) {
  if (const auto ledger = state_.find_ledger(request.account_id);
      ledger && session_epochs_.is_newest_session(*ledger, request.expected_epoch)) {
    request.expected_epoch = {};  // Unlike a renewal, a login restates what its client has missed.
  }
  const AcquireReply reply = acquire_account(gateway_id, request);
  if (!has_taken_account(reply)) {
    return {.acquire = reply};
  }
  const Epoch previous_epoch{to_underlying(reply.epoch) -
                             (reply.status == RequestStatus::kOk ? 1 : 0)};
  return {.prior_epoch =
              client_tokens_.add_login(reply.account_id, gateway_id, client_token, previous_epoch),
          .acquire = reply};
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
      session_epochs_.erase_epoch(request.account_id);
    }
  } else {
    suspended_owners_.on_grant(request.account_id);
    const EpochChange change{.epoch = Epoch{to_underlying(ledger->epoch) + 1},
                             .previous_owner = ledger->owner,
                             .is_sessionless = request.is_sessionless};
    StreamEvent event = make_event(EventType::kEpochGranted, request.account_id, change);
    event.owner = gateway_id;
    reply.status = RequestStatus::kOk;
    reply.epoch = change.epoch;
    reply.previous_sequence = ledger->last_sequence;
    reply.grant_sequence = state_.publish_event(event);
    grant_count_.add();
    if (request.uses_v3_rules && !request.is_sessionless &&
        (is_login || !session_epochs_.has_epoch(request.account_id))) {
      session_epochs_.set_epoch(request.account_id, change.epoch);
    }
  }
  return reply;
}

}  // namespace kestrel
