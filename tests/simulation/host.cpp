#include "simulation/host.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <utility>

namespace kestrel::simulation {
namespace {

constexpr Duration kIdlePollInterval = 1ms;
constexpr std::size_t kSocketBufferPacketCount = 256;

/// These count the production code's own findings of corrupt state, which no fault justifies.
bool is_error_counter(std::string_view name) {
  return name.find("mismatches") != std::string_view::npos ||
         name.find("malformed") != std::string_view::npos;
}

}  // namespace

Host::Host(Environment& environment, Network& network, NodeId node_id, NodeFactory factory)
    : environment_{environment},
      network_{network},
      node_id_{node_id},
      factory_{std::move(factory)},
      disk_{environment.random.draw_bits()},
      poller_{environment, kIdlePollInterval, [this] { run_step(); }},
      clock_origin_{MonotonicTime{environment.random.draw_log_duration(1s, 1000h)},
                    WallTime{500'000h + environment.random.draw_duration(1s)}} {
  disk_.set_manual_completion(true);
  network.add_receiver(node_id, [this](PacketPointer packet) { on_packet(std::move(packet)); });
}

void Host::start_with_genesis(const Genesis& genesis) {
  KESTREL_ASSERT(!node_, "{} is already running", get_name());
  spdlog::debug("{}: starting", get_name());
  config_ = next_config_;
  metrics_ = std::make_unique<Metrics>();
  context_.emplace(NodeContext{.node_id = node_id_,
                               .nonce = environment_.random.draw_bits() | 1,
                               .config = config_,
                               .genesis = genesis,
                               .transport = *this,
                               .metrics = *metrics_,
                               .versions = std::make_shared<VersionState>(release_)});
  KESTREL_ASSERT(context_->versions->observe_version(genesis.rule_version),
                 "the release of {} is older than its genesis", get_name());
  context_->versions->set_config(network_.list_node_ids(), release_);
  node_ = factory_(*this, *context_);
}

void Host::kill_process() {
  if (node_) {
    spdlog::debug("{}: exiting in state {}", get_name(), get_state());
    collect_counters();
  }
  node_.reset();
  socket_buffer_.clear();
  disk_.crash_process();
}

void Host::stop_process() {
  node_->on_stop();
  disk_.complete_all_operations();
  kill_process();
}

void Host::change_release(RuleVersion version) {
  spdlog::debug("{}: installing the release with rule version {}", get_name(), version);
  release_ = version;
  if (node_) {
    const Genesis& genesis = context_->genesis;
    is_healthy() && environment_.random.draw_chance(0.7) ? stop_process() : kill_process();
    start_with_genesis(genesis);
  }
}

void Host::step_clocks(Duration monotonic_step, Duration wall_step) {
  clock_origin_.monotonic += monotonic_step;
  clock_origin_.wall += wall_step;
}

void Host::send(NodeId destination, MessageKind kind, Bytes header, Bytes body) {
  Packet packet{node_id_, kind, {}, get_versions().get_active_version()};
  packet.payload.reserve(header.size() + body.size());
  append_bytes(packet.payload, header);
  append_bytes(packet.payload, body);
  network_.send_packet(destination, std::make_shared<const Packet>(std::move(packet)));
}

bool Host::is_link_ready(NodeId /*destination*/, Urgency /*urgency*/) {
  const bool is_busy = environment_.random.draw_chance(environment_.scenario.busy_link_probability);
  if (is_busy) {
    poller_.request_step();
  }
  return !is_busy;
}

void Host::on_packet(PacketPointer packet) {
  if (node_ && socket_buffer_.size() < kSocketBufferPacketCount) {
    socket_buffer_.push_back(std::move(packet));
    poller_.request_step();
  }
}

void Host::deliver_packet(const Packet& packet, ClockReading now) {
  if (!context_->versions->observe_version(packet.rule_version)) {
    return;
  }
  const Datagram datagram{packet.source, packet.kind, packet.payload};
  if (packet.kind == kVersionRequestKind) {
    answer_version_request(datagram, get_versions(), *this);
  } else {
    node_->on_datagram(datagram, now);
  }
}

void Host::run_step() {
  if (!node_) {
    return;
  }
  const Duration time = environment_.scheduler.get_time();
  const ClockReading now{clock_origin_.monotonic + time, clock_origin_.wall + time};
  // An empty batch lets timers and client input overtake the waiting datagrams.
  std::size_t batch_size =
      socket_buffer_.empty() ? 0 : environment_.random.draw_value({0, 1, 4, 64, 64, 64});
  for (; batch_size > 0 && !socket_buffer_.empty(); --batch_size) {
    deliver_packet(*socket_buffer_.front(), now);
    socket_buffer_.pop_front();
  }
  node_->on_poll(now);
  node_->on_flush(now);
  if (!socket_buffer_.empty() || node_->has_deferred_work()) {
    poller_.request_step();
  }
  schedule_disk_completion();
}

void Host::schedule_disk_completion() {
  const bool is_slow = slow_disk_interval_ > Duration{};
  const Duration time = environment_.scheduler.get_time();
  if (is_slow && !is_disk_stalled_ && time >= slow_disk_time_ + slow_disk_interval_) {
    slow_disk_time_ = time;
    disk_.complete_all_operations();
  }
  const bool is_waiting = is_disk_stalled_ || is_slow;
  while (is_waiting && disk_.complete_next_operation(DiskQueue::kMemory)) {
  }
  if (is_disk_busy_ || is_waiting || disk_.get_pending_count() == 0) {
    return;
  }
  is_disk_busy_ = true;
  const Duration delay = environment_.random.draw_duration(environment_.scenario.disk_delay);
  environment_.scheduler.schedule_task(delay, [this] {
    is_disk_busy_ = false;
    disk_.complete_random_operation();
    schedule_disk_completion();
  });
}

void Host::collect_counters() {
  for (const auto& [name, metric] : metrics_->get_metrics()) {
    if (metric.get_type() != MetricType::kCounter) {
      continue;
    }
    if (is_error_counter(name)) {
      environment_.checks.require(metric.get_value() == 0, Check::kProtocol, "{} of {} is {}", name,
                                  get_name(), metric.get_value());
    } else {
      environment_.coverage[name] += metric.get_value();
    }
  }
}

}  // namespace kestrel::simulation
