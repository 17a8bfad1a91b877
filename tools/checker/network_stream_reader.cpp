#include <algorithm>

#include "checker/log_reader.h"
#include "config/genesis_file.h"
#include "io/tool_endpoint.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::history {
namespace {

constexpr Duration kProbeInterval = 2ms;  // Between requests for a replica's newest sequence.
constexpr Duration kReplyTimeout = 3s;
constexpr Duration kBacklogPollTimeout = 200us;

class NetworkStreamReader final : public StreamReader {
 public:
  NetworkStreamReader(const ClusterConfig& config, const Genesis& genesis,
                      std::unique_ptr<ToolEndpoint> endpoint, AccountFilter accounts)
      : is_filtered_{!accounts.selects_all()},
        endpoint_{std::move(endpoint)},
        fetcher_{NodeContext{endpoint_->get_node_id(), 1, config, genesis, *endpoint_, metrics_},
                 get_base_sequence(genesis),
                 [this](EventSpan events, Sequence /*last*/) {
                   events_.insert(events_.end(), events.begin(), events.end());
                 },
                 accounts} {}

  Result<Sequence> find_last_sequence() override {
    MonotonicTime now = read_clocks().monotonic;
    for (const MonotonicTime deadline = now + kReplyTimeout; now < deadline && !has_quorum(now);
         now = read_clocks().monotonic) {
      exchange_datagrams(now, kProbeInterval);
    }
    if (!has_quorum(now)) {
      return make_quorum_error();
    }
    return fetcher_.get_last_sequence();
  }

  void start_after(Sequence sequence) override { fetcher_.skip_through(sequence); }

  bool poll_log(LogRouter& router, MonotonicTime now) override {
    exchange_datagrams(now, has_backlog() ? kBacklogPollTimeout : Duration{});
    fetcher_.on_poll(now);
    const Sequence previous_sequence = router.get_stream_sequence();
    for (const StreamEvent& event : events_) {
      if (is_filtered_) {
        router.skip_stream_through(event.sequence - 1);
      }
      router.on_stream_event(event);
    }
    if (is_filtered_) {
      router.skip_stream_through(fetcher_.get_delivered_sequence());
    }
    const bool has_events = router.get_stream_sequence() != previous_sequence;
    events_.clear();
    if (has_events || !fetcher_.has_gap()) {
      progress_deadline_ = now + kReplyTimeout;
    }
    return has_events || has_backlog();
  }

  bool is_fetching() const override { return fetcher_.has_gap(); }

  Result<> check_health(MonotonicTime now) const override {
    if (!has_quorum(now)) {
      return make_quorum_error();
    }
    if (fetcher_.has_gap() && now >= progress_deadline_) {
      return make_error("no sequencer replica supplies sequence {} (trimmed through {})",
                        fetcher_.get_delivered_sequence() + 1, fetcher_.get_trimmed_sequence());
    }
    return {};
  }

 private:
  static tl::unexpected<Error> make_quorum_error() {
    return make_error("fewer than two sequencer replicas replied within {} s", kReplyTimeout / 1s);
  }

  /// If true, the feeder must not sleep, which would lengthen each round trip.
  bool has_backlog() const {
    return fetcher_.get_last_sequence() - fetcher_.get_delivered_sequence() >
           8 * kMaxRetransmitCount;
  }

  bool has_quorum(MonotonicTime now) const {
    return std::ranges::count_if(reply_deadlines_, [now](MonotonicTime deadline) {
             return now < deadline;
           }) > kReplicaCount / 2;
  }

  void exchange_datagrams(MonotonicTime now, Duration timeout) {
    if (now >= probe_deadline_) {
      probe_deadline_ = now + kProbeInterval;
      endpoint_->send(make_sequencer_node(probe_count_++ % kReplicaCount),
                      MessageKind::kStatusRequest, to_bytes(StatusRequest{now}), {});
    }
    endpoint_->receive(timeout, [&](Datagram datagram) {
      if (datagram.kind != MessageKind::kStatusReply) {
        fetcher_.on_datagram(datagram, now);
      } else if (const auto reply = consume_value<StatusReply>(datagram.payload)) {
        reply_deadlines_.at(datagram.source.replica_index) = now + kReplyTimeout;
        fetcher_.extend_range(reply->last_sequence);
      }
    });
  }

  bool is_filtered_;
  std::unique_ptr<ToolEndpoint> endpoint_;
  Metrics metrics_;
  RangeFetcher fetcher_;
  std::vector<StreamEvent> events_;
  std::uint64_t probe_count_ = 0;
  MonotonicTime probe_deadline_;
  MonotonicTime progress_deadline_;
  std::array<MonotonicTime, kReplicaCount> reply_deadlines_{};
};

}  // namespace

Result<std::unique_ptr<StreamReader>> open_network_stream_reader(const Deployment& deployment,
                                                                 const Genesis& genesis,
                                                                 AccountFilter accounts) {
  auto endpoint = ToolEndpoint::open(deployment, compute_fingerprint(genesis));
  KESTREL_RETURN_IF_ERROR(endpoint);
  return std::make_unique<NetworkStreamReader>(deployment.cluster, genesis, std::move(*endpoint),
                                               accounts);
}

}  // namespace kestrel::history
