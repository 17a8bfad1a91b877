#include "stream_fixture.h"

#include <spdlog/spdlog.h>

namespace kestrel {

void RecordingGateway::on_events(EventSpan new_events) {
  for (const StreamEvent& event : new_events) {
    events.push_back(event);
    if (const auto entry = ledgers.find(event.account_id); entry != ledgers.end()) {
      EXPECT_TRUE(apply_event(entry->second, event)) << to_underlying(event.sequence);
      if (event.owner != gateway_id) {
        ledgers.erase(entry);
      }
    }
  }
}

void RecordingGateway::on_stream_reset() {
  for (const auto& [account_id, ledger] : std::exchange(ledgers, {})) {
    subscriber.load_ledger(account_id);
  }
}

void RecordingGateway::on_ledger_loaded(const AccountLedger& ledger) {
  loaded_ledgers.push_back(ledger);
  if (ledger.owner == gateway_id) {
    EXPECT_EQ(ledgers.try_emplace(ledger.account_id, ledger).first->second, ledger);
  }
}

void RecordingGateway::on_execution_page(std::uint64_t tag, AccountId account_id, EventSpan reports,
                                         std::span<const Epoch> epochs, ReplayStatus status,
                                         Sequence day_start) {
  page_day_start = day_start;
  EXPECT_LE(reports.size(), ExecutionLoader::kMaxPageSize);
  ASSERT_EQ(epochs.size(), reports.size());
  for (std::size_t index = 0; index < reports.size(); ++index) {
    report_epochs[reports[index].sequence] = epochs[index];
  }
  paged_reports[tag].insert(paged_reports[tag].end(), reports.begin(), reports.end());
  if (status != ReplayStatus::kMore) {
    const auto all_reports = paged_reports.extract(tag).mapped();
    const bool is_complete = status == ReplayStatus::kComplete;
    if (!is_complete) {
      incomplete_reports[tag] = all_reports;
    }
    EXPECT_TRUE(
        executions.emplace(tag, is_complete ? std::optional{all_reports} : std::nullopt).second);
  } else if (should_continue_replays) {
    subscriber.continue_execution_replay(tag, account_id);
  }
}

StreamFixture::StreamFixture() {
  spdlog::set_level(spdlog::level::off);
  config_.mtu = 1500;
  config_.replication.segment_bytes = 8 << 10;  // 512 events in a file.
  config_.stream.retention_event_count = 100;
}

void StreamFixture::start_nodes(std::uint32_t account_count) {
  for (std::uint32_t id = 0; id < account_count; ++id) {
    genesis_.accounts.push_back({AccountId{id}, Money{1'000'000 + id}});
  }
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    start_server(index);
  }
  for (const int index : {0, 1}) {
    start_service(index);
    start_gateway(index);
  }
  ASSERT_TRUE(run_until_current());
}

void StreamFixture::start_server(std::uint8_t index) {
  const NodeId node_id = make_sequencer_node(index);
  servers_.at(index).emplace(make_context(node_id), endpoints_[node_id].disk);
}

void StreamFixture::erase_server(std::uint8_t index) {
  servers_.at(index).reset();
  endpoints_[make_sequencer_node(index)].disk.erase_files();
  start_server(index);
}

void StreamFixture::start_next_generation() {
  for (auto& server : servers_) {
    server->on_stop();
  }
  for (const auto& [account_id, sequences] : account_sequences_) {
    std::map<EngineId, std::uint64_t> counts;
    for (const Sequence sequence : sequences) {
      if (const StreamEvent& event = get_event(sequence); event.type == EventType::kTradeReport) {
        ++counts[get_engine_id(event.get_body<TradeReport>().match_number)];
      }
    }
    for (const auto& [engine_id, count] : counts) {
      genesis_.execution_totals.push_back({account_id, genesis_.generation, engine_id, 0, count,
                                           sequences.back(),
                                           compute_ledger(account_id, sequences.back()).epoch});
    }
  }
  genesis_.previous_last_sequences.push_back(get_last_sequence());
  ++genesis_.generation;
  genesis_.accounts.clear();
  events_.clear();
  account_sequences_.clear();
  packets_.clear();
  start_nodes();
}

void StreamFixture::start_service(std::size_t index) {
  const NodeId node_id = make_account_service_node(index);
  services_.at(index).emplace(make_context(node_id), endpoints_[node_id].disk);
}

void StreamFixture::start_gateway(std::uint16_t index) {
  gateways_.at(index).emplace(make_context(make_gateway_node(GatewayId{index})));
}

NodeContext StreamFixture::make_context(NodeId node_id) {
  Endpoint& endpoint = endpoints_[node_id];
  return {node_id, 1, config_, genesis_, endpoint.transport, endpoint.metrics};
}

Sequence StreamFixture::commit_event(StreamEvent event) {
  event.sequence = get_last_sequence() + 1;
  if (event.account_id != kNoAccount) {
    std::vector<Sequence>& sequences = account_sequences_[event.account_id];
    const StreamEvent previous = sequences.empty() ? StreamEvent{} : get_event(sequences.back());
    event.previous_sequence = previous.sequence;
    if (event.type == EventType::kEpochGranted) {
      const Epoch epoch = compute_ledger(event.account_id, previous.sequence).epoch;
      event.set_body(EpochChange{Epoch{to_underlying(epoch) + 1}, previous.owner});
    } else {
      event.owner = previous.owner;
    }
    sequences.push_back(event.sequence);
  }
  events_.push_back(event);
  for (auto& server : servers_) {
    if (server && server->get_last_sequence() + 1 == event.sequence) {
      server->append_events({&event, 1});
    }
  }
  return event.sequence;
}

Sequence StreamFixture::commit_grant(AccountId account_id, std::uint16_t gateway_index) {
  return commit_event({.account_id = account_id,
                       .owner = GatewayId{gateway_index},
                       .type = EventType::kEpochGranted});
}

Sequence StreamFixture::commit_report(AccountId account_id, MatchNumber match_number,
                                      Liquidity liquidity) {
  const TradeReport report{.match_number = match_number,
                           .quantity = static_cast<Quantity>(1 + random_() % 1000),
                           .price = Price{7},
                           .reserve_price = Price{11},
                           .liquidity = liquidity};
  return commit_event(make_event(EventType::kTradeReport, account_id, report));
}

void StreamFixture::commit_trades(AccountId account_id, std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    commit_report(account_id, MatchNumber{events_.size() + 1}, Liquidity::kRemoved);
  }
}

Sequence StreamFixture::commit_instrument(std::uint16_t id, bool is_halted) {
  const Instrument instrument{.symbol = *pad_text<Symbol>(fmt::format("S{}", id)),
                              .id = InstrumentId{id},
                              .is_halted = is_halted,
                              .upper_band = kMaxPrice};
  return commit_event(make_event(EventType::kInstrumentChanged, kNoAccount, instrument));
}

Sequence StreamFixture::commit_market_open(std::uint32_t day_number) {
  return commit_event(make_event(EventType::kMarketChanged, kNoAccount,
                                 MarketState{.day_number = day_number, .engine_count = 2}));
}

void StreamFixture::log_in(AccountId account_id) {
  gateways_[0]->subscriber.load_ledger(account_id, commit_grant(account_id, 0));
  ASSERT_TRUE(run_until([&] { return gateways_[0]->ledgers.contains(account_id); }));
  expect_exact_ledgers();
}

void StreamFixture::run_tick() {
  now_ += kTickDuration;
  while (!packets_.empty() && packets_.begin()->first <= now_) {
    deliver_packet(packets_.extract(packets_.begin()).mapped());
  }
  poll_nodes();
  collect_packets();
}

void StreamFixture::run_for(Duration duration) {
  for (const MonotonicTime end = now_ + duration; now_ < end;) {
    run_tick();
  }
}

bool StreamFixture::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const MonotonicTime deadline = now_ + timeout; !condition(); run_tick()) {
    if (now_ >= deadline) {
      return false;
    }
  }
  return true;
}

bool StreamFixture::run_until_current(Duration timeout) {
  const auto has_caught_up = [&](std::size_t index) {
    const auto& service = services_[index];
    return is_current(index) &&
           gateways_[index]->subscriber.get_applied_sequence() == get_last_sequence() &&
           (!service ||
            (service->is_ready() && service->get_applied_sequence() == get_last_sequence()));
  };
  return run_until([&] { return has_caught_up(0) && has_caught_up(1); }, timeout);
}

void StreamFixture::drop_packets(MessageKind kind, NodeId destination) {
  should_drop_ = [=, previous_rule = should_drop_](const Packet& packet) {
    return (packet.kind == kind && packet.destination == destination) ||
           (previous_rule && previous_rule(packet));
  };
}

Sequence StreamFixture::get_last_sequence() const {
  return get_base_sequence(genesis_) + events_.size();
}

const StreamEvent& StreamFixture::get_event(Sequence sequence) const {
  return events_.at(sequence - get_base_sequence(genesis_) - 1);
}

bool StreamFixture::is_current(std::size_t gateway_index) const {
  const StreamSubscriber& subscriber = gateways_.at(gateway_index)->subscriber;
  return subscriber.is_live(now_) &&
         subscriber.get_applied_sequence() == subscriber.get_known_sequence();
}

std::uint64_t StreamFixture::get_metric(NodeId node_id, const std::string& name) const {
  return endpoints_.at(node_id).metrics.get_value(name);
}

AccountLedger StreamFixture::compute_ledger(AccountId account_id, Sequence sequence) const {
  const std::size_t index = to_underlying(account_id);
  AccountLedger ledger = make_ledger(
      index < genesis_.accounts.size() ? genesis_.accounts[index] : GenesisAccount{account_id},
      genesis_.generation);
  if (const auto entry = account_sequences_.find(account_id); entry != account_sequences_.end()) {
    for (const Sequence event_sequence : entry->second) {
      EXPECT_TRUE(event_sequence > sequence || apply_event(ledger, get_event(event_sequence)));
    }
  }
  return ledger;
}

void StreamFixture::expect_exact_ledgers() const {
  for (const auto& gateway : gateways_) {
    for (const auto& [account_id, ledger] : gateway->ledgers) {
      ASSERT_EQ(ledger, compute_ledger(account_id, gateway->subscriber.get_applied_sequence()));
    }
  }
  for (const auto& service : services_) {
    if (service && service->is_ready()) {
      for (const AccountLedger& ledger : service->get_ledger_table().get_ledgers()) {
        ASSERT_EQ(ledger, compute_ledger(ledger.account_id, service->get_applied_sequence()));
      }
    }
  }
}

void StreamFixture::send_packet(const Packet& packet) {
  EXPECT_LE(packet.payload.size(), config_.get_max_payload_size());
  const auto draw_outcome = [&](double rate) { return std::bernoulli_distribution{rate}(random_); };
  if ((should_drop_ && should_drop_(packet)) || draw_outcome(loss_rate_)) {
    return;
  }
  const Duration delay = latency_ + (get_extra_delay_ ? get_extra_delay_(packet) : Duration{});
  do {
    packets_.emplace(now_ + delay + Duration(random_() % (jitter_.count() + 1)), packet);
  } while (draw_outcome(duplicate_rate_));
}

void StreamFixture::deliver_packet(const Packet& packet) {
  const Datagram datagram{packet.source, packet.kind, packet.payload};
  const auto [role, replica_index, index] = packet.destination;
  if (role == Role::kSequencer && servers_.at(replica_index)) {
    servers_[replica_index]->on_datagram(datagram, now_);
  } else if (role == Role::kAccountService && services_.at(index)) {
    services_[index]->on_datagram(datagram, {now_});
  } else if (role == Role::kGateway) {
    gateways_.at(index)->subscriber.on_datagram(datagram, now_);
  } else if (role == Role::kTool) {
    on_tool_datagram_(datagram);
  }
}

void StreamFixture::poll_nodes() {
  log_progress_.leader.time = LogTime{now_.time_since_epoch()};
  if (are_heartbeats_answered_) {
    log_progress_.leader.confirmed_time = log_progress_.leader.time;
  }
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    if (servers_[index]) {
      servers_[index]->on_poll(now_, index == leader_index_ ? StreamRole::kLeader : backup_role_,
                               log_progress_);
    }
  }
  for (const int index : {0, 1}) {
    if (services_[index]) {
      services_[index]->on_poll({now_});
    }
    gateways_[index]->subscriber.on_poll(now_);
  }
  for (const int index : {2, 3}) {
    if (services_[index]) {
      services_[index]->on_poll({now_});
    }
  }
}

void StreamFixture::collect_packets() {
  for (auto& [source, endpoint] : endpoints_) {
    for (const auto& [destination, kind, payload] : endpoint.transport.take_datagrams()) {
      if (destination != kAllSubscribers) {
        send_packet({source, destination, kind, payload});
        continue;
      }
      for (const std::uint16_t index : {0, 1}) {
        send_packet({source, make_gateway_node(GatewayId{index}), kind, payload});
        send_packet({source, make_account_service_node(index), kind, payload});
      }
      for (const std::size_t index : {2, 3}) {
        if (services_[index]) {
          send_packet({source, make_account_service_node(index), kind, payload});
        }
      }
    }
  }
}

}  // namespace kestrel
