#include "simulation/simulated_standby.h"

#include "replication/log_replay.h"
#include "stream/server/journal_catalog.h"

namespace kestrel::simulation {

using namespace standby;

SimulatedStandby::SimulatedStandby(SimulatedCluster& cluster)
    : cluster_{cluster},
      environment_{cluster.environment},
      random_{Random{environment_.random}.draw_bits()},
      is_running_{random_.draw_chance(0.3)},
      max_link_delay_{random_.draw_value({10ms, 40ms, 200ms})},
      max_reply_size_{random_.draw_value<std::uint64_t>({512, 8 << 10, 1 << 20})},
      disk_{random_.draw_bits()} {
  for (Host& host : cluster.hosts) {
    if (host.get_node_id().role == Role::kSequencer) {
      replicas_.at(host.get_node_id().replica_index) = &host;
    }
  }
  schedule_request(random_.draw_duration(environment_.scenario.fault_phase_duration));
}

void SimulatedStandby::check_catches_up(Sequence sequence) {
  constexpr int kMaxRequestCount = 200;
  if (!is_running_) {
    return;
  }
  lose_power();
  max_reply_size_ = 1 << 20;
  MonotonicTime time{environment_.scheduler.get_time()};
  for (int count = 0; count < kMaxRequestCount && confirmed_sequence_ < sequence; ++count) {
    if (open_follower()) {
      receive_reply(serve_request(), time += 100ms);
    }
  }
  environment_.checks.require(confirmed_sequence_ >= sequence, Check::kStandby,
                              "the standby stays at sequence {}, before {}", confirmed_sequence_,
                              sequence);
}

void SimulatedStandby::stop_and_check_disk() {
  if (std::exchange(is_running_, false)) {
    lose_power();
  }
}

void SimulatedStandby::schedule_request(Duration delay) {
  environment_.scheduler.schedule_task(delay, [this] {
    if (!is_running_) {
      return;
    }
    inject_fault();
    const Duration link_delay = 1ms + random_.draw_duration(max_link_delay_);
    if (!open_follower()) {
      schedule_request(link_delay);
      return;
    }
    const MonotonicTime send_time{environment_.scheduler.get_time()};
    environment_.scheduler.schedule_task(link_delay, [this, send_time, reply = serve_request()] {
      if (is_running_) {
        receive_reply(random_.draw_chance(0.05) ? make_error("the link failed") : reply, send_time);
        schedule_request({});
      }
    });
  });
}

bool SimulatedStandby::open_follower() {
  if (follower_) {
    return true;
  }
  auto follower =
      Follower::open(disk_, environment_.scenario.config, environment_.scenario.genesis);
  if (follower) {
    follower_ = std::move(*follower);
  } else {
    environment_.checks.require(is_losing_power_ || is_disk_full_, Check::kStandby,
                                "the standby cannot start: {}", follower.error().message);
  }
  return follower.has_value();
}

Result<ByteBuffer> SimulatedStandby::serve_request() {
  Host& host = *replicas_.at(tracker_.get_replica_index());
  const std::uint64_t nonce = host.get_nonce();
  if (!host.has_metric("stream_last_sequence")) {
    return make_error("{} is down, or has refused its directory", host.get_name());
  }
  Source& source = sources_.at(tracker_.get_replica_index());
  if (std::exchange(source.nonce, nonce) != nonce) {
    source.server = std::make_unique<CopySource>(host.get_disk(), environment_.scenario.genesis);
  }
  const CopyRequest request = follower_->make_request(max_reply_size_);
  auto reply = source.server->serve_request(
      request, {Sequence{host.get_metric_value("stream_last_sequence")}, host.is_healthy()});
  if (reply && !request.journal_range.is_empty()) {
    omitted_ranges_.add_ranges(LostRanges::load(host.get_disk()));
  }
  return reply;
}

void SimulatedStandby::receive_reply(const Result<ByteBuffer>& reply, MonotonicTime send_time) {
  if (!reply) {
    tracker_.on_failure();
    return;
  }
  Bytes payload = *reply;
  const ReplyHeader header = *consume_value<ReplyHeader>(payload);
  if (header.trimmed_sequence != Sequence{}) {
    omitted_ranges_.add_range({Sequence{}, header.trimmed_sequence});
  }
  if (const auto result = follower_->apply_reply(header, payload); !result) {
    environment_.checks.require(is_losing_power_ || is_disk_full_, Check::kStandby,
                                "the standby refuses a reply: {}", result.error().message);
    follower_.reset();
    tracker_.on_failure();
    return;
  }
  tracker_.on_reply(send_time, header, payload.size(), follower_->get_synced_sequence());
  confirmed_sequence_ = std::max(confirmed_sequence_, follower_->get_synced_sequence());
  constexpr std::array kNames{"standby_entry_replies", "standby_checkpoint_replies",
                              "standby_event_replies"};
  environment_.coverage[kNames.at(to_underlying(header.kind))] += payload.empty() ? 0 : 1;
}

void SimulatedStandby::inject_fault() {
  if (is_losing_power_) {
    if (!follower_) {
      lose_power();
    }
  } else if (random_.draw_chance(0.04)) {
    is_losing_power_ = true;
    disk_.fail_after_operations(random_.draw_below(30));
  } else if (random_.draw_chance(0.02)) {
    follower_.reset();
    disk_.crash_process();
  } else {
    is_disk_full_ = random_.draw_chance(0.02);
    disk_.set_full(is_disk_full_);
  }
}

void SimulatedStandby::lose_power() {
  follower_.reset();
  disk_.lose_power(random_.draw_value({PowerLossMode::kDiscard, PowerLossMode::kTear}));
  disk_.set_full(false);
  is_losing_power_ = is_disk_full_ = false;
  ++environment_.coverage["standby_power_losses"];
  check_disk();
}

/// The checkpoint and the log reach each confirmed sequence, and the journal has all that precedes.
void SimulatedStandby::check_disk() {
  const Scenario& scenario = environment_.scenario;
  const Checks& checks = environment_.checks;
  DiscardingTransport transport;
  Metrics metrics;
  const NodeContext context{make_sequencer_node(), 1,         scenario.config,
                            scenario.genesis,      transport, metrics};
  ChannelTable channels;
  std::uint64_t replayed_count = 0;
  ReplayedSequencer sequencer{context, channels, [&](EventSpan events) {
                                check_events(events);
                                replayed_count += events.size();
                              }};
  ServiceMachine machine{context, channels, sequencer};
  const auto result = replay_stored_log(disk_, machine);
  const Sequence last_sequence = sequencer.get_sequencer().get_state().get_last_sequence();
  checks.require(result && last_sequence >= confirmed_sequence_, Check::kStandby,
                 "the standby confirmed sequence {}, but its disk replays to {}{}",
                 confirmed_sequence_, last_sequence, result ? "" : ": " + result.error().message);
  const Sequence trimmed_sequence = JournalCatalog::load_progress(disk_).trimmed_sequence;
  const Sequence day_start = sequencer.get_trading_day().start_sequence.value_or(Sequence{});
  checks.require(trimmed_sequence <= day_start, Check::kStandby,
                 "the standby has trimmed through sequence {}, but its day starts at {}",
                 trimmed_sequence, day_start);
  auto journal = TradeJournalReader::open(disk_, scenario.genesis.generation).value();
  const Sequence end = std::max(last_sequence - replayed_count, journal.get_last_sequence());
  for (Sequence after = cluster_.truth.base_sequence; after < end;) {
    const EventSpan events = journal.find_events(after + 1);
    check_events(events);
    checks.require(!events.empty() || after >= last_sequence - replayed_count ||
                       omitted_ranges_.find_range(after + 1),
                   Check::kStandby, "the standby's journal lacks sequence {}", after + 1);
    after = events.empty() ? after + 1 : events.back().sequence;
  }
}

void SimulatedStandby::check_events(EventSpan events) const {
  const GroundTruth& truth = cluster_.truth;
  for (const StreamEvent& event : events) {
    const StreamEvent* expected = truth.find_event(event.sequence);
    environment_.checks.require(
        expected != nullptr ? event == *expected : event.sequence <= truth.committed_sequence,
        Check::kStandby, "the standby's event {} is not the committed one", event.sequence);
  }
}

}  // namespace kestrel::simulation
