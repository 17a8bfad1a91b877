#include "sequencer/sequencer.h"

#include "core/checkpoint_section.h"
#include "sequencer/operator_validation.h"
#include "wire/trade_lookup.h"

namespace kestrel {

Sequencer::Sequencer(const NodeContext& context, ChannelTable& channels, EventSink sink)
    : channels_{channels},
      state_{context.genesis, std::move(sink)},
      grants_{state_, suspended_owners_, channels, context.metrics},
      admin_{context.genesis, state_, suspended_owners_, channels},
      report_count_{
          context.metrics.add_counter("sequencer_trade_reports_total", "Trade reports sequenced")},
      urgent_count_{context.metrics.add_counter("sequencer_urgent_messages_total",
                                                "Controls and their announcements that stop "
                                                "trading if they wait, counted by the leader")},
      genesis_instrument_count_{context.genesis.instruments.size()} {}

Result<> Sequencer::check_engine_messages(Bytes messages) const {
  while (!messages.empty()) {
    if (get_message_type(messages) != MessageType::kTrade) [[unlikely]] {
      std::ignore = consume_message(messages);
      continue;
    }
    const auto trade = load_value<Trade>(messages);
    messages = messages.subspan(sizeof(Trade));
    for (const AccountId account_id : {trade.maker.account_id, trade.taker.account_id}) {
      if (state_.get_ledgers().find_index(account_id) == kNoAccountIndex) [[unlikely]] {
        return make_error("its trade with match number {} names the unknown account {}",
                          trade.match_number, account_id);
      }
    }
  }
  return {};
}

// A control that its operator may not issue stops nobody's trading.
bool Sequencer::has_urgent_message(Bytes messages) const {
  std::uint64_t count = 0;
  while (!messages.empty()) {
    if (const Bytes message = consume_message(messages);
        get_message_type(message) == MessageType::kOrderedAdminRequest) {
      const auto ordered = load_value<OrderedAdminRequest>(message);
      const Operator* const requester = find_requester(ordered.request, state_);
      if ((ordered.is_urgent || is_kill(ordered.request.event)) && requester != nullptr &&
          check_firm_scope(*requester, ordered.request, state_) == RequestStatus::kOk) {
        ++count;
      }
    }
  }
  urgent_count_.add(count);
  return count > 0;
}

void Sequencer::on_messages(NodeId peer, Bytes messages, EntryTime time) {
  command_peer_ = peer;
  command_time_ = time;
  state_.set_entry_time(time.wall);
  const std::uint32_t day_number = state_.get_market().day_number;
  apply_messages(messages);
  record_day_start(day_number);
  deferred_buffer_.assign(messages.begin(), messages.end());
  deferred_messages_ = deferred_buffer_;
}

void Sequencer::set_rule_version(RuleVersion version) {
  if (version >= RuleVersion::kRelease040) {
    grants_.get_last_logins() = {};
    if (rule_version_ < RuleVersion::kRelease040) {
      repeat_added_instruments();
    }
  }
  if (version >= RuleVersion::kRelease041 && rule_version_ < RuleVersion::kRelease041) {
    state_.activate_041_rules(
        [this](Sequence sequence) { return admin_.get_engine_commands().is_confirmed(sequence); });
  }
  rule_version_ = version;
  state_.set_rule_version(version);
}

// Earlier engines kept no symbols, which the feed needs. Sequence 0 needs no confirmation.
void Sequencer::repeat_added_instruments() {
  for (const Instrument& instrument : state_.get_reference_data().get_instruments()) {
    if (to_underlying(instrument.id) >= genesis_instrument_count_) {
      channels_.send_message(make_engine_node(instrument.engine_id),
                             EngineCommand{.event = make_event(EventType::kInstrumentChanged,
                                                               kNoAccount, instrument)});
    }
  }
}

void Sequencer::on_view_started(const ViewGap& gap) {
  if (rule_version_ >= RuleVersion::kRelease040) {
    admin_.on_view_started(gap);
    day_clock_.on_view_started(gap);
    state_.set_entry_time(gap.end_wall_time);
  } else {
    grants_.get_last_logins().on_view_started(gap.get_duration());
  }
}

void Sequencer::resume_command() {
  const std::uint32_t day_number = state_.get_market().day_number;
  usage_report_count_ = 0;
  admin_.resume_request();
  apply_messages(deferred_messages_);
  record_day_start(day_number);
}

void Sequencer::record_day_start(std::uint32_t previous_day_number) {
  if (state_.get_market().day_number != previous_day_number &&
      rule_version_ >= RuleVersion::kRelease040) [[unlikely]] {
    day_clock_.on_day_started(command_time_.log);
  }
}

void Sequencer::save_state(CheckpointWriter& checkpoint) const {
  save_section(checkpoint, SectionTag::kExchangeState, state_);
  grants_.save_state(checkpoint);
  save_section(checkpoint, SectionTag::kSuspendedOwners, suspended_owners_);
  admin_.save_state(checkpoint);
  save_optional_section(checkpoint, SectionTag::kDayClock, day_clock_);
  save_optional_section(checkpoint, SectionTag::kExecutedOrderIds,
                        state_.get_ledgers().get_order_ids());
  save_optional_section(checkpoint, SectionTag::kSequencedPrices, state_.get_last_prices());
  save_optional_section(checkpoint, SectionTag::kEarlierPrices, state_.get_earlier_prices());
  save_optional_section(checkpoint, SectionTag::kLastMatches,
                        state_.get_last_prices().get_matches());
  save_optional_section(checkpoint, SectionTag::kUnpricedTrades, state_.get_unpriced_trades());
  save_optional_section(checkpoint, SectionTag::kMarketCall, state_.get_market_call());
}

void Sequencer::load_state(Bytes& checkpoint) {
  rule_version_ = kCurrentRuleVersion;  // The checkpoint's follows, and is no transition.
  load_section(checkpoint, SectionTag::kExchangeState, state_);
  grants_.load_state(checkpoint);
  load_section(checkpoint, SectionTag::kSuspendedOwners, suspended_owners_);
  admin_.load_state(checkpoint);
  load_optional_section(checkpoint, SectionTag::kDayClock, day_clock_);
  load_optional_section(checkpoint, SectionTag::kExecutedOrderIds, state_.get_order_ids());
  load_optional_section(checkpoint, SectionTag::kSequencedPrices, state_.get_last_prices());
  load_optional_section(checkpoint, SectionTag::kEarlierPrices, state_.get_earlier_prices());
  load_optional_section(checkpoint, SectionTag::kLastMatches,
                        state_.get_last_prices().get_matches());
  load_optional_section(checkpoint, SectionTag::kUnpricedTrades, state_.get_unpriced_trades());
  load_optional_section(checkpoint, SectionTag::kMarketCall, state_.get_market_call());
}

void Sequencer::answer_trade_lookup(const Datagram& datagram, Transport& transport) const {
  Bytes payload = datagram.payload;
  const auto lookup = consume_value<TradeLookup>(payload);
  if (!lookup) {
    return;
  }
  const LastMatches& matches = state_.get_last_prices().get_matches();
  const MatchNumber last_number = matches.get_match(lookup->instrument_id);
  const TradeLookupReply reply{
      .tag = lookup->tag,
      .last_sequence = state_.get_last_sequence(),
      .match_range = matches.get_periods().find_match_range(lookup->match_number),
      .instrument_range = matches.get_periods().find_instrument_range(
          lookup->instrument_id, last_number, lookup->max_sequence),
      .last_match_number = last_number,
      .activation_sequence = matches.get_activation_sequence(),
      .unpriced_sequence = state_.get_unpriced_trades().last_sequence,
      .is_broken = admin_.is_broken(lookup->match_number)};
  transport.send(datagram.source, kTradeLookupReplyKind, to_bytes(reply), {});
}

void Sequencer::answer_outcome_request(const Datagram& datagram, Transport& transport) const {
  Bytes payload = datagram.payload;
  const auto request = consume_value<OutcomeRequest>(payload);
  if (const CompletedRequest* outcome =
          request ? admin_.find_confirmed_outcome(*request) : nullptr) {
    transport.send(datagram.source, MessageKind::kOutcomeReply, to_bytes(*outcome), {});
  }
}

// Leaves in `messages` those that follow an unfinished request or a full slice.
void Sequencer::apply_messages(Bytes& messages) {
  while (!messages.empty() && !has_unfinished_command()) {
    if (get_message_type(messages) == MessageType::kTrade) [[likely]] {
      messages = messages.subspan(apply_trades(messages));
    } else {
      dispatch_message(command_peer_, consume_message(messages));
    }
  }
  if (state_.are_sequences_exhausted() && !has_unfinished_command()) [[unlikely]] {
    admin_.close_market();
  }
}

// ServiceMachine has checked that the peer's role sends `message`.
void Sequencer::dispatch_message(NodeId peer, Bytes message) {
  const auto apply = [&](const auto& fields) { on_message(peer, fields); };
  const auto apply_admin_message = [&](const auto& fields) {
    admin_.on_message(peer, fields, command_time_);
  };
  const bool is_known = GatewayToSequencer::visit_message(message, apply) ||
                        EngineToSequencer::visit_message(message, apply) ||
                        AdminToSequencer::visit_message(message, apply_admin_message);
  KESTREL_ASSERT(is_known, "{} sent message type {}", format_node_name(peer),
                 get_message_type(message));
}

void Sequencer::send_grant_reply(NodeId gateway, AccountId account_id, const auto& reply) {
  admin_.get_engine_sets().send_scope(gateway, account_id, state_, channels_);
  channels_.send_message(gateway, reply);
}

void Sequencer::on_message(NodeId gateway, const AcquireRequest& request) {
  send_grant_reply(gateway, request.account_id,
                   grants_.decide_acquire(GatewayId{gateway.index}, request));
}

void Sequencer::on_message(NodeId gateway, const ConditionalLoginRequest& request) {
  ConditionalLoginReply reply = grants_.decide_login(GatewayId{gateway.index}, request);
  reply.day_age = {.day_number = state_.get_market().day_number,
                   .min_age = day_clock_.compute_age(command_time_.log),
                   .entry_time = command_time_.wall};
  send_grant_reply(gateway, request.account_id, reply);
}

void Sequencer::on_message(NodeId gateway, const RenewalRequest& request) {
  send_grant_reply(gateway, request.account_id,
                   grants_.decide_renewal(GatewayId{gateway.index}, request));
}

void Sequencer::on_message(NodeId gateway, const LoginAcquireRequest& request) {
  channels_.send_message(
      gateway, grants_.replay_login(GatewayId{gateway.index}, request, 0, command_time_).acquire);
}

void Sequencer::on_message(NodeId gateway, const TokenAcquireRequest& request) {
  channels_.send_message(gateway, grants_.replay_login(GatewayId{gateway.index}, request.login,
                                                       request.client_token, command_time_));
}

void Sequencer::on_message(NodeId gateway, const WithdrawalDecision& decision) {
  admin_.on_withdrawal_decision(gateway, decision, command_time_);
}

void Sequencer::on_message(NodeId /*engine*/, const StatusReport& report) {
  admin_.on_status_report(report.status);
}

void Sequencer::on_message(NodeId engine, const CommandApplied& confirmation) {
  if (engine.index < state_.get_market().engine_count) {
    admin_.on_command_applied(engine, confirmation);
  }
}

void Sequencer::on_message(NodeId engine, const UsageReport& report) {
  admin_.on_usage_report(engine, report);
  ++usage_report_count_;
}

void Sequencer::on_message(NodeId /*engine*/, const MoveReport& report) {
  state_.publish_event(make_event(EventType::kMoveApplied, kNoAccount, report.boundary));
}

/// Each trade prefetches the ledgers of a later one, so that the misses overlap the work.
std::size_t Sequencer::apply_trades(Bytes messages) {
  constexpr std::size_t kPrefetchDistance = kPrefetchBatchSize / 2 * sizeof(Trade);
  std::size_t end = 0;
  std::size_t offset = 0;
  do {
    while (end < std::min(offset + kPrefetchDistance, messages.size()) &&
           get_message_type(messages.subspan(end)) == MessageType::kTrade) {
      const auto trade = load_value<Trade>(messages.subspan(end));
      state_.get_ledgers().prefetch_account(trade.maker.account_id);
      state_.get_ledgers().prefetch_account(trade.taker.account_id);
      end += sizeof(Trade);
    }
    on_trade(load_value<Trade>(messages.subspan(offset)));
    offset += sizeof(Trade);
  } while (offset < end);
  publish_reports();
  if (rule_version_ >= RuleVersion::kRelease041) [[likely]] {
    state_.get_last_prices().get_matches().on_trades(state_.get_last_sequence());
  }
  if (RetainedCredits& credits = admin_.get_retained_credits(); !credits.is_empty()) [[unlikely]] {
    credits.exclude_trades(state_, static_cast<EngineId>(command_peer_.index), messages.first(end));
  }
  if (BreakChecks& checks = admin_.get_break_checks(); !checks.is_empty()) [[unlikely]] {
    checks.add_trades(messages.first(end));
  }
  return end;
}

[[gnu::always_inline]] inline void Sequencer::on_trade(const Trade& trade) {
  if (rule_version_ >= RuleVersion::kRelease040) [[likely]] {
    state_.get_last_prices().set_price(trade.instrument_id, trade.price);
  }
  if (rule_version_ >= RuleVersion::kRelease041) [[likely]] {
    state_.get_last_prices().get_matches().set_match(trade.instrument_id, trade.match_number);
  }
  add_report(trade, trade.maker, trade.maker_side, /*is_maker=*/true);
  add_report(trade, trade.taker, trade.taker_side, /*is_maker=*/false);
  if (unpublished_count_ == reports_.size()) {
    publish_reports();
  }
}

[[gnu::always_inline]] inline void Sequencer::add_report(const Trade& trade,
                                                         const TradeParty& party, Side side,
                                                         bool is_maker) {
  const bool has_chain = is_maker ? trade.has_maker_chain : trade.has_taker_chain;
  const TradeReport report{.match_number = trade.match_number,
                           .time = trade.time,
                           .order_id = party.order_id,
                           .quantity = trade.quantity,
                           .price = trade.price,
                           .reserve_price = has_chain ? trade.price : party.reserve_price,
                           .instrument_id = trade.instrument_id,
                           .side = side,
                           .liquidity = select_liquidity(trade.cross, is_maker),
                           .chain_quantity = has_chain ? to_underlying(party.reserve_price) : 0};
  state_.sequence_report(party.account_id, report, reports_[unpublished_count_++]);
}

void Sequencer::publish_reports() {
  report_count_.add(unpublished_count_);
  state_.publish_reports({reports_.data(), std::exchange(unpublished_count_, 0)});
}

}  // namespace kestrel
