#include "admin/queries/cluster_reader.h"

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>

#include "admin/api/subject_errors.h"
#include "stream/account_shards.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

constexpr Duration kProgressTimeout = 3s;
constexpr Duration kExposureTimeout = 1s;
/// For the engines' progress, and then for a gateway to reach it.
constexpr Duration kLagTimeout = 400ms;
constexpr Duration kRetryInterval = 5ms;
constexpr Duration kCancellationCheckInterval = 20ms;
/// The leader can trail a backup briefly, so only a lasting denial proves a mismatch.
constexpr Duration kMismatchTimeout = 500ms;
constexpr const char* kSequencerName = "sequencer replica";
constexpr const char* kAccountServiceName = "account service";

/// Calls `send_request` at once, and then once every kRetryInterval.
auto make_retrying_poll(auto send_request) {
  return [send_request, send_time = MonotonicTime::min()](MonotonicTime now) mutable {
    if (now >= send_time) {
      send_time = now + kRetryInterval;
      send_request(now);
    }
  };
}

struct ExposureQuery {
  std::span<const AccountId> account_ids;  // Not answered yet.
  std::uint64_t tag = 0;
  MonotonicTime deadline;
  MonotonicTime send_time;
  std::optional<NodeId> responder;  // Of the previous page; it gets the first attempt alone.

  [[nodiscard]] std::span<const AccountId> get_page() const {
    return account_ids.first(std::min(account_ids.size(), kMaxExposureCount));
  }
  [[nodiscard]] bool is_active(MonotonicTime now) const {
    return !account_ids.empty() && now < deadline;
  }

  void send_request(Transport& transport, NodeId peer, MonotonicTime now) {
    send_time = now + kRetryInterval;
    const std::optional<NodeId> only_destination = std::exchange(responder, std::nullopt);
    const std::uint8_t replica_count = is_replicated(peer.role) ? kReplicaCount : 1;
    for (std::uint8_t index = 0; index < replica_count; ++index) {
      if (const NodeId node = get_replica(peer, index); only_destination.value_or(node) == node) {
        transport.send(node, MessageKind::kExposureRequest, to_bytes(ExposureRequest{tag}),
                       std::as_bytes(get_page()));
      }
    }
  }
};

}  // namespace

ClusterReader::ClusterReader(const ClusterConfig& config, const Genesis& genesis,
                             std::unique_ptr<ToolEndpoint> endpoint)
    : endpoint_{std::move(endpoint)},
      context_{endpoint_->get_node_id(), 1, config, genesis, *endpoint_, metrics_},
      selector_{context_.node_id},
      // Two tools can draw the same node id, and then receive each other's replies.
      last_tag_(read_clocks().wall.time_since_epoch().count()) {}

ApiResult<Sequence> ClusterReader::fetch_last_sequence() {
  const MonotonicTime start_time = read_clocks().monotonic;
  Sequence last_sequence{};
  const auto poll = make_retrying_poll([&](MonotonicTime now) {
    send_to_sequencers(MessageKind::kBarrierRequest,
                       to_bytes(BarrierRequest{now, context_.node_id}));
  });
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    const auto reply = consume_value<BarrierReply>(datagram.payload);
    if (reply && reply->request_time >= start_time) {
      last_sequence = reply->last_sequence;
      progress_ = Progress::kComplete;
    }
  };
  KESTREL_RETURN_IF_ERROR(
      run_exchange("sequencer leader", poll, MessageKind::kBarrierReply, on_reply));
  return last_sequence;
}

ApiResult<StreamPosition> ClusterReader::confirm_position(StreamPosition earlier_position,
                                                          Sequence sequence) {
  const MonotonicTime start_time = read_clocks().monotonic;
  std::optional<StreamPosition> position;
  const auto poll = make_retrying_poll([&](MonotonicTime now) {
    send_to_sequencers(MessageKind::kStatusRequest,
                       to_bytes(StatusRequest{now, earlier_position, sequence}));
  });
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    const auto reply = consume_value<StatusReply>(datagram.payload);
    if (!reply || reply->request_time < start_time ||
        (!reply->is_leader && !reply->is_current_backup)) {
      return;
    }
    const bool is_contained = reply->check == PositionCheck::kContained;
    if (is_contained && reply->position.sequence == sequence) {
      position = reply->position;
    }
    if (position || (!is_contained && reply->is_leader &&
                     reply->request_time >= start_time + kMismatchTimeout)) {
      progress_ = Progress::kComplete;
    }
  };
  KESTREL_RETURN_IF_ERROR(run_exchange(kSequencerName, poll, MessageKind::kStatusReply, on_reply));
  if (!position) {
    return make_api_error(
        kHistoryMismatch,
        "position: the stream does not contain the event {} that was read earlier; "
        "the cluster was restored from a backup, or is another cluster",
        earlier_position.sequence);
  }
  return *position;
}

ApiResult<ReferenceSnapshot> ClusterReader::fetch_reference_events(Sequence after,
                                                                   Sequence min_sequence) {
  ReferenceLoader loader{context_, selector_};
  loader.start_load(after, min_sequence);
  std::optional<ReferenceSnapshot> snapshot;
  const auto poll = [&](MonotonicTime now) { loader.on_poll(now); };
  const auto on_reply = [&](const Datagram& datagram, MonotonicTime now) {
    snapshot = loader.on_reply(datagram, now);
    progress_ = snapshot ? Progress::kComplete : Progress::kPartial;
  };
  KESTREL_RETURN_IF_ERROR(
      run_exchange(kSequencerName, poll, MessageKind::kReferenceReply, on_reply));
  return std::move(*snapshot);
}

ApiResult<LedgerSnapshot> ClusterReader::fetch_ledger(AccountId account_id, Sequence min_sequence) {
  const AccountShards shards{context_.config};
  std::size_t copy_index = service_copy_index_;
  LedgerSnapshot snapshot;
  const auto poll = make_retrying_poll([&](MonotonicTime now) {
    endpoint_->send(shards.get_service(shards.get_account_shard(account_id), copy_index++),
                    MessageKind::kSnapshotRequest, to_bytes(SnapshotRequest{now}),
                    to_bytes(account_id));
  });
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    const auto header = consume_value<SnapshotReply>(datagram.payload);
    const auto ledger = consume_value<AccountLedger>(datagram.payload);
    if (header && ledger && ledger->account_id == account_id && header->sequence >= min_sequence) {
      snapshot = {header->sequence, *ledger};
      service_copy_index_ = shards.get_copy_index(datagram.source);
      progress_ = Progress::kComplete;
    }
  };
  KESTREL_RETURN_IF_ERROR(
      run_exchange(kAccountServiceName, poll, MessageKind::kSnapshotReply, on_reply));
  if (snapshot.ledger.epoch == Epoch{}) {
    return make_unknown_account_error(account_id);
  }
  return snapshot;
}

ApiResult<LedgerCopy> ClusterReader::fetch_all_ledgers(Sequence min_sequence) {
  auto copy = fetch_ledger_pages(min_sequence);
  if (!copy || copy->first_sequence == copy->last_sequence) {
    return copy;
  }
  std::vector<AccountLedger>& ledgers = copy->ledgers;
  boost::unordered_flat_map<AccountId, std::size_t> indexes(ledgers.size());
  for (std::size_t index = 0; index < ledgers.size(); ++index) {
    indexes.emplace(ledgers[index].account_id, index);
  }
  const auto apply_events = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      if (event.account_id == kNoAccount) {
        continue;
      }
      const auto [entry, is_new] = indexes.try_emplace(event.account_id, ledgers.size());
      if (is_new) {
        ledgers.push_back(make_ledger({.id = event.account_id}, context_.genesis.generation));
      }
      std::ignore = apply_event(ledgers[entry->second], event);  // A later page has it already.
    }
  };
  KESTREL_RETURN_IF_ERROR(visit_range({copy->first_sequence, copy->last_sequence}, apply_events));
  copy->first_sequence = copy->last_sequence;
  return copy;
}

ApiResult<LedgerCopy> ClusterReader::fetch_ledger_pages(Sequence min_sequence,
                                                        bool accepts_stored_copy) {
  LedgerCopy copy{.first_sequence = kMaxSequence};
  for (std::uint32_t shard = 0; shard < AccountShards{context_.config}.get_count(); ++shard) {
    const auto part = fetch_shard_ledgers(shard, min_sequence, accepts_stored_copy);
    KESTREL_RETURN_IF_ERROR(part);
    copy.first_sequence = std::min(copy.first_sequence, part->first_sequence);
    copy.last_sequence = std::max(copy.last_sequence, part->last_sequence);
    copy.ledgers.insert(copy.ledgers.end(), part->ledgers.begin(), part->ledgers.end());
  }
  return copy;
}

ApiResult<LedgerCopy> ClusterReader::fetch_shard_ledgers(std::uint32_t shard, Sequence min_sequence,
                                                         bool accepts_stored_copy) {
  LedgerTransfer transfer{context_, shard, min_sequence};
  if (accepts_stored_copy) {
    transfer.add_stored_sources();
  }
  std::optional<LedgerCopy> copy;
  const auto poll = [&](MonotonicTime now) { transfer.on_poll(now); };
  const auto on_reply = [&](const Datagram& datagram, MonotonicTime now) {
    Bytes payload = datagram.payload;
    const auto header = consume_value<SnapshotReply>(payload);
    if (header && header->sequence >= min_sequence && transfer.is_source(datagram.source)) {
      copy = transfer.on_reply(datagram, now);
      progress_ = copy ? Progress::kComplete : Progress::kPartial;
    }
  };
  KESTREL_RETURN_IF_ERROR(
      run_exchange(kAccountServiceName, poll, MessageKind::kSnapshotReply, on_reply));
  return std::move(*copy);
}

GatewayViews ClusterReader::fetch_views(
    const std::map<GatewayId, std::vector<AccountId>>& account_ids, Sequence min_sequence) {
  std::map<NodeId, std::span<const AccountId>> ids_by_node;
  for (const auto& [gateway_id, ids] : account_ids) {
    ids_by_node.emplace(make_gateway_node(gateway_id), ids);
  }
  GatewayViews result;
  const auto add_views = [&](NodeId gateway, const ExposureReply& header, Bytes rows) {
    if (header.sequence < min_sequence && !header.has_stream_gap) {
      return false;
    }
    while (const auto exposure = consume_value<AccountExposure>(rows)) {
      result.views.push_back({GatewayId{gateway.index}, header, *exposure});
    }
    return true;
  };
  for (const NodeId gateway : fetch_exposure_pages(ids_by_node, add_views)) {
    result.unresponsive_gateways.push_back(GatewayId{gateway.index});
  }
  return result;
}

std::map<EngineId, EngineProgress> ClusterReader::fetch_engine_progress(
    EngineMask engines, std::span<const GatewayId> gateway_ids, Duration timeout) {
  const EngineProgressRequest request{++last_tag_};
  std::map<EngineId, EngineProgress> results;
  std::map<EngineId, ReadIndex> read_indexes;
  const auto send_request = [&](EngineId engine_id) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      endpoint_->send(get_replica(make_engine_node(engine_id), index), kEngineProgressRequestKind,
                      to_bytes(request), std::as_bytes(gateway_ids));
    }
  };
  auto send_requests = make_retrying_poll([&](MonotonicTime) {
    for (EngineMask mask = engines; mask != 0; mask &= mask - 1) {
      send_request(static_cast<EngineId>(std::countr_zero(mask)));
    }
  });
  const auto poll = [&, deadline = read_clocks().monotonic + timeout](MonotonicTime now) {
    send_requests(now);
    progress_ = engines != 0 && now < deadline ? Progress::kPartial : Progress::kComplete;
  };
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    const auto reply = consume_value<EngineProgressReply>(datagram.payload);
    const auto engine_id = static_cast<EngineId>(datagram.source.index);
    if (!reply || reply->tag != request.tag || results.contains(engine_id)) {
      return;
    }
    ReadIndex& read_index = read_indexes[engine_id];
    read_index.add_progress(reply->leader);
    if (read_index.is_reached(reply->finished_index)) {
      EngineProgress& result = results[engine_id] = {reply->feed_position};
      while (const auto position = consume_value<ChannelPosition>(datagram.payload)) {
        result.channel_positions.push_back(*position);
      }
      engines &= ~make_engine_mask(engine_id);
    }
  };
  std::ignore = run_exchange("engine", poll, kEngineProgressReplyKind, on_reply);  // See `poll`.
  return results;
}

GatewayLag ClusterReader::fetch_gateway_lag(std::span<const GatewayId> gateway_ids) {
  EngineMask checked_engines = select_first_engines(context_.config.engine_count);
  std::map<GatewayId, std::map<EngineId, ChannelPosition>> awaited_positions;
  for (std::size_t begin = 0; begin < gateway_ids.size(); begin += kMaxProgressGatewayCount) {
    const auto page =
        gateway_ids.subspan(begin, std::min(gateway_ids.size() - begin, kMaxProgressGatewayCount));
    for (const auto& [engine_id, progress] :
         fetch_engine_progress(std::exchange(checked_engines, 0), page, kLagTimeout)) {
      checked_engines |= make_engine_mask(engine_id);
      for (std::size_t index = 0; index < page.size(); ++index) {
        awaited_positions[page[index]][engine_id] = progress.channel_positions.at(index);
      }
    }
  }
  const ExposureRequest request{++last_tag_};
  auto send_requests = make_retrying_poll([&](MonotonicTime) {
    for (const auto& [gateway_id, positions] : awaited_positions) {
      endpoint_->send(make_gateway_node(gateway_id), MessageKind::kExposureRequest,
                      to_bytes(request), {});
    }
  });
  const auto poll = [&, deadline = read_clocks().monotonic + kLagTimeout](MonotonicTime now) {
    send_requests(now);
    progress_ =
        !awaited_positions.empty() && now < deadline ? Progress::kPartial : Progress::kComplete;
  };
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    const auto header = consume_value<ExposureReply>(datagram.payload);
    const auto entry = awaited_positions.find(GatewayId{datagram.source.index});
    if (!header || header->tag != request.tag || entry == awaited_positions.end()) {
      return;
    }
    bool is_current = true;
    for (std::uint8_t index = 0;
         const auto position = consume_value<ChannelPosition>(datagram.payload); ++index) {
      is_current = is_current && *position >= entry->second[EngineId{index}];
    }
    if (is_current) {
      awaited_positions.erase(entry);
    }
  };
  std::ignore = run_exchange("gateway", poll, MessageKind::kExposureReply, on_reply);
  const auto lagging_ids = std::views::keys(awaited_positions);
  return {{lagging_ids.begin(), lagging_ids.end()}, checked_engines};
}

// Totals that are equal in two consecutive reads held between them.
EngineSums ClusterReader::fetch_engine_totals(std::span<const AccountId> account_ids,
                                              std::size_t engine_count) {
  constexpr int kMaxRepeatCount = 8;
  auto totals = sum_engine_rows(account_ids, engine_count);
  if (account_ids.size() != 1) {
    return totals;
  }
  for (int count = 0; totals.is_complete && count < kMaxRepeatCount; ++count) {
    const auto previous_totals = std::exchange(totals, sum_engine_rows(account_ids, engine_count));
    if (totals == previous_totals) {
      return totals;
    }
  }
  return totals.is_complete ? EngineSums{} : totals;
}

EngineSums ClusterReader::sum_engine_rows(std::span<const AccountId> account_ids,
                                          std::size_t engine_count) {
  std::map<NodeId, std::span<const AccountId>> ids_by_node;
  for (std::size_t index = 0; index < engine_count; ++index) {
    ids_by_node.emplace(make_engine_node(static_cast<EngineId>(index)), account_ids);
  }
  std::map<AccountId, EngineTotals> totals;
  std::map<NodeId, ReadIndex> read_indexes;
  const auto add_rows = [&](NodeId replica, const ExposureReply& header, Bytes rows) {
    ReadIndex& read_index = read_indexes[get_replica(replica, 0)];
    read_index.add_progress(header.leader);
    if (!read_index.is_reached(header.applied_index)) {
      return false;
    }
    while (const auto row = consume_value<EngineExposure>(rows)) {
      EngineTotals& total = totals[row->account_id];
      total.net_reserved += row->net_reserved;
      total.buy_counter += row->buy_counter;
      total.sell_counter += row->sell_counter;
      total.open_order_count += row->open_order_count;
    }
    return true;
  };
  const bool is_complete = fetch_exposure_pages(ids_by_node, add_rows).empty();
  return {std::move(totals), is_complete};
}

std::vector<NodeId> ClusterReader::fetch_exposure_pages(
    const std::map<NodeId, std::span<const AccountId>>& account_ids,
    const ExposurePageHandler& on_page) {
  std::map<NodeId, ExposureQuery> queries;
  for (const auto& [peer, ids] : account_ids) {
    queries[peer] = {ids, ++last_tag_, read_clocks().monotonic + kExposureTimeout};
  }
  const auto poll = [&](MonotonicTime now) {
    bool is_active = false;
    for (auto& [peer, query] : queries) {
      is_active = is_active || query.is_active(now);
      if (query.is_active(now) && now >= query.send_time) {
        query.send_request(*endpoint_, peer, now);
      }
    }
    progress_ = is_active ? Progress::kPartial : Progress::kComplete;
  };
  const auto on_reply = [&](Datagram datagram, MonotonicTime now) {
    const auto header = consume_value<ExposureReply>(datagram.payload);
    ExposureQuery& query = queries[get_replica(datagram.source, 0)];
    if (header && header->tag == query.tag && on_page(datagram.source, *header, datagram.payload)) {
      query = {query.account_ids.subspan(query.get_page().size()),
               ++last_tag_,
               now + kExposureTimeout,
               {},
               datagram.source};
    }
  };
  // It cannot fail: each query has its own deadline.
  std::ignore = run_exchange("node", poll, MessageKind::kExposureReply, on_reply);
  std::vector<NodeId> unresponsive_peers;
  for (const auto& [peer, query] : queries) {
    if (!query.account_ids.empty()) {
      unresponsive_peers.push_back(peer);
    }
  }
  return unresponsive_peers;
}

ApiResult<> ClusterReader::visit_range(SequenceRange range,
                                       const std::function<void(EventSpan)>& visit_events) {
  RangeFetcher fetcher{context_, range.after, [&](EventSpan events, Sequence) {
                         visit_events(events);
                         progress_ = Progress::kPartial;
                       }};
  fetcher.get_selector() = selector_;
  fetcher.extend_range(range.last);
  const auto poll = [&](MonotonicTime now) {
    fetcher.on_poll(now);
    if (!fetcher.has_gap() || fetcher.is_gap_final()) {
      progress_ = Progress::kComplete;
    }
  };
  const auto on_reply = [&](const Datagram& datagram, MonotonicTime now) {
    // A late reply to an earlier call must not extend the range.
    Bytes payload = datagram.payload;
    const auto header = consume_value<RangeHeader>(payload);
    if (header && (header->status != RangeStatus::kOk || header->range.last <= range.last)) {
      fetcher.on_datagram(datagram, now);
    }
  };
  KESTREL_RETURN_IF_ERROR(
      run_exchange(kSequencerName, poll, MessageKind::kRetransmitReply, on_reply));
  selector_ = fetcher.get_selector();
  if (const auto lost_range = fetcher.find_lost_range(); lost_range && fetcher.has_gap()) {
    return make_api_error(kNotRetained,
                          "every replica's trade journal has lost the sequences {} to {}",
                          lost_range->after + 1, lost_range->last);
  }
  if (fetcher.has_gap()) {
    // The range of a generation's last file ends with void sequences.
    const Sequence trimmed = fetcher.get_trimmed_sequence();
    const auto& last_sequences = context_.genesis.previous_last_sequences;
    const auto last = std::ranges::find(last_sequences, get_generation(trimmed), get_generation);
    return make_api_error(kNotRetained, "the trade journal no longer has the sequences through {}",
                          last == last_sequences.end() ? trimmed : std::min(trimmed, *last));
  }
  return {};
}

ApiResult<> ClusterReader::walk_chain(AccountId account_id, SequenceRange range,
                                      const ChainWalker::EventVisitor& visit_event) {
  const EventRing retention{1};
  ChainWalker walker{context_, retention, selector_};
  bool has_all_events = false;
  const auto on_event = [&](const StreamEvent& event) {
    progress_ = Progress::kPartial;
    return visit_event(event);
  };
  walker.start_walk(account_id, range, on_event, [&](bool is_complete) {
    has_all_events = is_complete;
    progress_ = Progress::kComplete;
  });
  const auto poll = [&](MonotonicTime now) { walker.on_poll(now); };
  const auto on_reply = [&](const Datagram& datagram, MonotonicTime now) {
    walker.on_reply(datagram, now);
  };
  KESTREL_RETURN_IF_ERROR(run_exchange(kSequencerName, poll, MessageKind::kHistoryReply, on_reply));
  if (!has_all_events) {
    return make_api_error(kNotRetained,
                          "the trade journal no longer has the required events of account {}",
                          account_id);
  }
  return {};
}

ApiResult<AccountPage> ClusterReader::fetch_account_page(const AccountRequest& request) {
  auto page = try_fetch_account_page(request);
  if (page && page->is_trimmed) {
    return make_api_error(kNotRetained,
                          "the trade journal no longer has the required events of account {}",
                          request.account_id);
  }
  return page;
}

ApiResult<AccountPage> ClusterReader::try_fetch_account_page(const AccountRequest& request) {
  AccountFetcher fetcher{context_, selector_};
  AccountPage page;
  fetcher.start_query(request, [&](const AccountPage& result) {
    page = result;
    progress_ = Progress::kComplete;
  });
  const auto poll = [&](MonotonicTime now) { fetcher.on_poll(now); };
  const auto on_reply = [&](const Datagram& datagram, MonotonicTime now) {
    fetcher.on_reply(datagram, now);
  };
  KESTREL_RETURN_IF_ERROR(run_exchange(kSequencerName, poll, MessageKind::kAccountReply, on_reply));
  return page;
}

std::map<RequestId, CompletedRequest> ClusterReader::fetch_outcomes(
    std::span<const OutcomeRequest> requests) {
  constexpr Duration kOutcomeTimeout = 100ms;
  for (const OutcomeRequest& request : requests) {
    send_to_sequencers(MessageKind::kOutcomeRequest, to_bytes(request));
  }
  std::map<RequestId, CompletedRequest> outcomes;
  const auto poll = [&, deadline = read_clocks().monotonic + kOutcomeTimeout](MonotonicTime now) {
    progress_ = now < deadline ? Progress::kPartial : Progress::kComplete;
  };
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    if (const auto outcome = consume_value<CompletedRequest>(datagram.payload)) {
      outcomes.emplace(outcome->request_id, *outcome);
    }
  };
  // It cannot fail: `poll` has its own deadline.
  std::ignore = run_exchange(kSequencerName, poll, MessageKind::kOutcomeReply, on_reply);
  return outcomes;
}

void ClusterReader::send_to_sequencers(MessageKind kind, Bytes request, Bytes body) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    endpoint_->send(make_sequencer_node(index), kind, request, body);
  }
}

ApiResult<std::optional<PositionSnapshot>> ClusterReader::fetch_position_snapshot(
    AccountId account_id) {
  PositionFetcher fetcher{context_};
  std::optional<PositionSnapshot> result;
  fetcher.start_query(account_id, [&](std::optional<PositionSnapshot> snapshot) {
    result = std::move(snapshot);
    progress_ = Progress::kComplete;
  });
  return run_exchange(kAccountServiceName, std::bind_front(&PositionFetcher::on_poll, &fetcher),
                      MessageKind::kPositionReply,
                      std::bind_front(&PositionFetcher::on_reply, &fetcher))
      .map([&] { return std::move(result); });
}

ApiResult<TradeLookupReply> ClusterReader::look_up_trades(TradeLookup lookup,
                                                          Sequence min_sequence) {
  lookup.tag = ++last_tag_;
  TradeLookupReply result;
  const auto poll = make_retrying_poll(
      [&](MonotonicTime) { send_to_sequencers(kTradeLookupKind, to_bytes(lookup)); });
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    const auto reply = consume_value<TradeLookupReply>(datagram.payload);
    if (reply && reply->tag == lookup.tag && reply->last_sequence >= min_sequence) {
      result = *reply;
      progress_ = Progress::kComplete;
    }
  };
  return run_exchange(kSequencerName, poll, kTradeLookupReplyKind, on_reply).map([&] {
    return result;
  });
}

ApiResult<> ClusterReader::run_exchange(
    const char* source_name, const std::function<void(MonotonicTime)>& poll, MessageKind reply_kind,
    const std::function<void(const Datagram&, MonotonicTime)>& on_datagram) {
  progress_ = Progress::kPartial;
  MonotonicTime deadline;
  while (progress_ != Progress::kComplete) {
    const MonotonicTime now = read_clocks().monotonic;
    if (std::exchange(progress_, Progress::kNone) == Progress::kPartial) {
      deadline = now + kProgressTimeout;
    } else if (now >= deadline) {
      return make_api_error(kUnavailable, "no {} supplied current data within {} s", source_name,
                            kProgressTimeout / 1s);
    }
    if (is_cancelled_ && now >= cancellation_check_time_) {
      cancellation_check_time_ = now + kCancellationCheckInterval;
      if (is_cancelled_()) {
        return make_api_error(kUnavailable, "the client has closed its connection");
      }
    }
    poll(now);
    endpoint_->receive(progress_ == Progress::kComplete ? 0ms : 1ms, [&](const Datagram& datagram) {
      if (datagram.kind == reply_kind && progress_ != Progress::kComplete) {
        on_datagram(datagram, read_clocks().monotonic);
      }
    });
  }
  return {};
}

}  // namespace kestrel::admin
