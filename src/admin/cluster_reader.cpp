#include "admin/cluster_reader.h"

#include <bitset>

#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

constexpr Duration kProgressTimeout = 3s;
constexpr Duration kGatewayTimeout = 1s;
constexpr Duration kRetryInterval = 5ms;
constexpr Duration kCancellationCheckInterval = 20ms;
/// The leader can trail a backup briefly, so only a lasting denial proves a mismatch.
constexpr Duration kMismatchTimeout = 500ms;
/// How long to wait for further replicas, indexed by the number that have answered.
constexpr std::array<Duration, kReplicaCount + 1> kReplicaTimeouts{2 * kProgressTimeout, 250ms, 5ms,
                                                                   0ms};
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

struct GatewayQuery {
  std::span<const AccountId> account_ids;  // Not answered yet.
  std::uint64_t tag = 0;
  MonotonicTime deadline;
  MonotonicTime send_time;

  [[nodiscard]] std::span<const AccountId> get_page() const {
    return account_ids.first(std::min(account_ids.size(), kMaxExposureCount));
  }
  [[nodiscard]] bool is_active(MonotonicTime now) const {
    return !account_ids.empty() && now < deadline;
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
  std::bitset<kReplicaCount> responders;
  Sequence last_sequence{};
  auto send_requests = make_retrying_poll([&](MonotonicTime now) { send_status_requests({now}); });
  const auto poll = [&](MonotonicTime now) {
    if (now - start_time >= kReplicaTimeouts.at(responders.count())) {
      progress_ = Progress::kComplete;
    } else {
      send_requests(now);
    }
  };
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    const auto header = consume_value<StatusReply>(datagram.payload);
    if (header && header->request_time >= start_time) {
      responders.set(datagram.source.replica_index);
      last_sequence = std::max(last_sequence, header->last_sequence);
    }
  };
  KESTREL_RETURN_IF_ERROR(run_exchange(kSequencerName, poll, MessageKind::kStatusReply, on_reply));
  return last_sequence;
}

ApiResult<StreamPosition> ClusterReader::confirm_position(StreamPosition earlier_position,
                                                          Sequence sequence) {
  const MonotonicTime start_time = read_clocks().monotonic;
  std::optional<StreamPosition> position;
  const auto poll = make_retrying_poll(
      [&](MonotonicTime now) { send_status_requests({now, earlier_position, sequence}); });
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    const auto reply = consume_value<StatusReply>(datagram.payload);
    if (!reply || reply->request_time < start_time) {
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
  std::size_t service_index = service_index_;
  LedgerSnapshot snapshot;
  const auto poll = make_retrying_poll([&](MonotonicTime now) {
    endpoint_->send(
        make_account_service_node(service_index++ % context_.config.account_service_count),
        MessageKind::kSnapshotRequest, to_bytes(SnapshotRequest{now}), to_bytes(account_id));
  });
  const auto on_reply = [&](Datagram datagram, MonotonicTime) {
    const auto header = consume_value<SnapshotReply>(datagram.payload);
    const auto ledger = consume_value<AccountLedger>(datagram.payload);
    if (header && ledger && ledger->account_id == account_id && header->sequence >= min_sequence) {
      snapshot = {header->sequence, *ledger};
      service_index_ = datagram.source.index;
      progress_ = Progress::kComplete;
    }
  };
  KESTREL_RETURN_IF_ERROR(
      run_exchange(kAccountServiceName, poll, MessageKind::kSnapshotReply, on_reply));
  if (snapshot.ledger.epoch == Epoch{}) {
    return make_api_error(kUnknownAccount, "account {} does not exist", account_id);
  }
  return snapshot;
}

ApiResult<LedgerCopy> ClusterReader::fetch_all_ledgers(Sequence min_sequence) {
  LedgerTransfer transfer{context_};
  std::optional<LedgerCopy> copy;
  const auto poll = [&](MonotonicTime now) { transfer.on_poll(now); };
  const auto on_reply = [&](const Datagram& datagram, MonotonicTime now) {
    Bytes payload = datagram.payload;
    const auto header = consume_value<SnapshotReply>(payload);
    if (header && header->sequence >= min_sequence) {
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
  GatewayViews result;
  std::map<GatewayId, GatewayQuery> queries;
  for (const auto& [gateway_id, ids] : account_ids) {
    queries[gateway_id] = {ids, ++last_tag_, read_clocks().monotonic + kGatewayTimeout};
  }
  const auto poll = [&](MonotonicTime now) {
    bool is_active = false;
    for (auto& [gateway_id, query] : queries) {
      is_active = is_active || query.is_active(now);
      if (query.is_active(now) && now >= query.send_time) {
        query.send_time = now + kRetryInterval;
        endpoint_->send(make_gateway_node(gateway_id), MessageKind::kExposureRequest,
                        to_bytes(ExposureRequest{query.tag}), std::as_bytes(query.get_page()));
      }
    }
    progress_ = is_active ? Progress::kPartial : Progress::kComplete;
  };
  const auto on_reply = [&](Datagram datagram, MonotonicTime now) {
    const auto header = consume_value<ExposureReply>(datagram.payload);
    const GatewayId gateway_id{datagram.source.index};
    GatewayQuery& query = queries[gateway_id];
    if (!header || header->tag != query.tag ||
        (header->sequence < min_sequence && !header->has_stream_gap)) {
      return;
    }
    while (const auto exposure = consume_value<AccountExposure>(datagram.payload)) {
      result.views.push_back({gateway_id, *header, *exposure});
    }
    query = {query.account_ids.subspan(query.get_page().size()), ++last_tag_,
             now + kGatewayTimeout};
  };
  // It cannot fail: each query has its own deadline.
  std::ignore = run_exchange("gateway", poll, MessageKind::kExposureReply, on_reply);
  for (const auto& [gateway_id, query] : queries) {
    if (!query.account_ids.empty()) {
      result.unresponsive_gateways.push_back(gateway_id);
    }
  }
  return result;
}

ApiResult<> ClusterReader::visit_range(SequenceRange range,
                                       const std::function<void(EventSpan)>& visit_events) {
  RangeFetcher fetcher{context_, range.after, [&](EventSpan events, Sequence) {
                         visit_events(events);
                         progress_ = Progress::kPartial;
                       }};
  fetcher.get_selector() = selector_;
  fetcher.extend_range(range.last);
  const auto is_trimmed = [&] {
    return fetcher.is_gap_unfillable() &&
           fetcher.get_trimmed_sequence() > fetcher.get_delivered_sequence();
  };
  const auto poll = [&](MonotonicTime now) {
    fetcher.on_poll(now);
    if (!fetcher.has_gap() || is_trimmed()) {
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
  if (fetcher.has_gap()) {
    return make_api_error(kNotRetained, "the trade journal no longer has the sequences through {}",
                          fetcher.get_trimmed_sequence());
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
  if (page.is_trimmed) {
    return make_api_error(kNotRetained,
                          "the trade journal no longer has the required events of account {}",
                          request.account_id);
  }
  return page;
}

void ClusterReader::send_status_requests(const StatusRequest& request) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    endpoint_->send(make_sequencer_node(index), MessageKind::kStatusRequest, to_bytes(request), {});
  }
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
