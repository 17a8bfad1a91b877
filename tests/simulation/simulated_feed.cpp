#include "simulation/simulated_feed.h"

namespace kestrel::simulation {
namespace {

constexpr std::size_t kMaxBacklogSize = 200;
constexpr std::uint64_t kMaxArchiveSize = 1 << 24;
constexpr std::uint32_t kRequestsPerSecond = 1000;
constexpr Duration kSubscriberPollInterval = 10ms;

}  // namespace

FeedProcess::FeedProcess(SimulatedFeed& feed, const NodeContext& context, EngineNode& node,
                         Poller& poller)
    : feed_{feed},
      replica_index_{context.node_id.replica_index},
      node_{node},
      poller_{poller},
      store_{context, feed.replicas_[replica_index_].disk, kMaxArchiveSize},
      publisher_{context, [&feed](Bytes packet) { feed.send_packet(packet, false); }},
      requests_{store_, kRequestsPerSecond, context.metrics},
      snapshots_{store_, feed.replicas_[replica_index_].listener,
                 [](std::uint32_t /*address*/) { return true; }, context.metrics} {
  feed.replicas_[replica_index_].process = this;
  feed.replicas_[replica_index_].listener.start_listening(poller);
  node.set_feed_sink(*this, context, {}, kMaxBacklogSize);
}

FeedProcess::~FeedProcess() {
  auto& [disk, listener, process] = feed_.replicas_[replica_index_];
  process = nullptr;
  listener.stop_listening();
  Random& random = feed_.environment_.random;
  if (random.draw_chance(0.1)) {
    disk.erase_files();
  } else if (random.draw_chance(0.1)) {
    disk.corrupt_random_file();
  } else if (random.draw_chance(0.5)) {
    disk.lose_power(PowerLossMode::kTear);
  }
}

std::size_t FeedProcess::write_records(Bytes records, FeedRole role) {
  role_ = role;
  Random& random = feed_.environment_.random;
  if (feed_.has_faults() && random.draw_chance(0.002)) {
    stall_end_time_ = feed_.get_time() + random.draw_duration(200ms);
  }
  const Bytes taken_records = feed_.get_time() < stall_end_time_ ? Bytes{} : records;
  store_.relay_records(taken_records, publisher_, role.should_sink_publish);
  return taken_records.size();
}

void FeedProcess::send_packet(Bytes packet) {
  ++feed_.environment_.coverage["sim_feed_standby_packets"];
  feed_.send_packet(packet, false);
}

void FeedProcess::run_step(ClockReading now) {
  feed_.checker_.observe_engine(node_.get_engine());
  publisher_.flush(now.monotonic);
  const bool is_current = role_.is_serving;
  for (const ByteBuffer& request : std::exchange(queued_requests_, {})) {
    if (const Bytes reply = requests_.answer_request(request, 0, is_current, now.monotonic);
        !reply.empty()) {
      feed_.send_packet(reply, true);
    }
  }
  feed_.replicas_[replica_index_].listener.deliver_events(snapshots_, now);
  snapshots_.poll(is_current, now.monotonic);
  repair_archive();
  store_.poll(now.monotonic);
}

void FeedProcess::queue_request(ByteBuffer request) {
  queued_requests_.push_back(std::move(request));
  poller_.request_step();
}

void FeedProcess::repair_archive() {
  if (feed_.get_time() < repair_time_) {
    return;
  }
  const auto request = repair_.find_request(store_);
  repair_time_ = feed_.get_time() + (request ? 1ms : 50ms);
  if (request) {
    FeedProcess* const peer =
        feed_.replicas_[(replica_index_ + request->peer_offset) % kReplicaCount].process;
    const ByteBuffer reply =
        peer == nullptr ? ByteBuffer{} : peer->store_.export_chunk(request->position);
    repair_.on_reply(store_, *request, reply);
    feed_.environment_.coverage["sim_feed_copied_chunks"] += reply.empty() ? 0 : 1;
  }
}

SimulatedFeed::SimulatedFeed(const GroundTruth& truth, EngineId engine_id)
    : environment_{truth.environment},
      checker_{truth, engine_id},
      poller_{environment_, kSubscriberPollInterval, [this] { run_subscriber(); }} {
  change_faults();
}

bool SimulatedFeed::has_converged() const {
  const FeedPosition end = checker_.get_end();
  std::set<std::uint64_t> first_numbers;
  for (const Replica& replica : replicas_) {
    if (replica.process != nullptr) {
      first_numbers.insert(replica.process->get_store().find_first_complete_number());
    }
  }
  return first_numbers.size() == 1 && receiver_->is_current(get_clock()) &&
         receiver_->get_session() == checker_.get_session(end.day_number) &&
         receiver_->get_next_number() == end.message_number;
}

void SimulatedFeed::change_faults() {
  Random& random = environment_.random;
  loss_probability_ = has_faults() ? random.draw_value({0.0, 0.0, 0.02, 0.3, 1.0}) : 0;
  if (!receiver_ || random.draw_chance(0.2)) {
    close_snapshot();
    receiver_.emplace(static_cast<FeedTransport&>(*this), static_cast<FeedListener&>(*this),
                      FeedOptions{});
  }
  if (has_faults()) {
    environment_.scheduler.schedule_task(random.draw_duration(300ms), [this] { change_faults(); });
  }
}

void SimulatedFeed::run_subscriber() {
  if (const TcpConnectionPointer connection = connection_) {
    const auto size =
        static_cast<std::ptrdiff_t>(connection->write_bytes(TcpSide::kClient, unsent_login_));
    unsent_login_.erase(unsent_login_.begin(), unsent_login_.begin() + size);
    if (const ByteBuffer bytes = connection->read_bytes(TcpSide::kClient); !bytes.empty()) {
      receiver_->on_snapshot_data(bytes, get_clock());
      poller_.request_step();
    } else if (connection->is_at_end_of_stream(TcpSide::kClient)) {
      receiver_->on_snapshot_closed(get_clock());
    }
  }
  receiver_->poll(get_clock());
  environment_.checks.require(receiver_->get_contradiction_count() == 0, Check::kFeed,
                              "a message of session {} contradicts the earlier ones",
                              trim_text(receiver_->get_session()));
}

void SimulatedFeed::send_request(std::size_t server_index, Bytes request) {
  transmit([this, server_index, bytes = ByteBuffer{request.begin(), request.end()}] {
    if (FeedProcess* const process = replicas_[server_index % kReplicaCount].process) {
      process->queue_request(bytes);
    }
  });
}

void SimulatedFeed::open_snapshot(std::size_t server_index, Bytes login) {
  connection_ = std::make_shared<TcpConnection>(environment_);
  connection_->attach_poller(TcpSide::kClient, poller_);
  replicas_[server_index % kReplicaCount].listener.add_connection(connection_);
  unsent_login_.assign(login.begin(), login.end());
  poller_.request_step();
}

void SimulatedFeed::close_snapshot() {
  if (connection_) {
    std::exchange(connection_, nullptr)->close_side(TcpSide::kClient);
  }
}

void SimulatedFeed::on_message(const MarketBook& book, std::uint64_t message_number,
                               Bytes message) {
  itch::visit_message_of<itch::OrderExecuted>(message, [&](const itch::OrderExecuted& execution) {
    checker_.check_trade(book.get_instruments().at(execution.header.locate).trades.at(0));
  });
  checker_.check_book(receiver_->get_session(), message_number + 1, book);
}

void SimulatedFeed::on_reset(const MarketBook& book) {
  checker_.check_book(receiver_->get_session(), receiver_->get_next_number(), book);
}

void SimulatedFeed::send_packet(Bytes packet, bool is_reply) {
  checker_.observe_packet(packet);
  transmit([this, is_reply, bytes = ByteBuffer{packet.begin(), packet.end()}] {
    receiver_->on_packet(bytes, is_reply, get_clock());
    poller_.request_step();
  });
}

void SimulatedFeed::transmit(Scheduler::Task deliver) {
  Random& random = environment_.random;
  if (!random.draw_chance(loss_probability_)) {
    environment_.scheduler.schedule_task(random.draw_log_duration(10us, 5ms), std::move(deliver));
  }
}

}  // namespace kestrel::simulation
