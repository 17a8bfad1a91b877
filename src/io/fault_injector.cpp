#include "io/fault_injector.h"

#include <algorithm>

namespace kestrel {
namespace {

bool matches_rule(const FaultRule& rule, const Datagram& datagram) {
  const auto names_source = [&](const std::string& name) {
    return matches_source(name, datagram.source);
  };
  return (rule.kinds.empty() || std::ranges::count(rule.kinds, datagram.kind) > 0) &&
         (rule.sources.empty() || std::ranges::any_of(rule.sources, names_source));
}

Duration get_delay(const FaultRule& rule) {
  return std::chrono::ceil<Duration>(rule.delay_ms * 1ms);
}

}  // namespace

FaultInjector::FaultInjector(const PacketIdentity& identity, Metrics& metrics)
    : identity_{identity},
      encoder_{identity},
      decoder_{identity, metrics},
      drop_count_{metrics.add_counter("fault_dropped_total", "Packets dropped by a fault rule")},
      duplicate_count_{
          metrics.add_counter("fault_duplicated_total", "Packets duplicated by a fault rule")},
      reorder_count_{
          metrics.add_counter("fault_reordered_total", "Packets reordered by a fault rule")},
      corruption_count_{
          metrics.add_counter("fault_corrupted_total", "Packets corrupted by a fault rule")},
      delay_count_{metrics.add_counter("fault_delayed_total", "Packets delayed by a fault rule")} {
  decoder_.set_node_addresses({{identity.node_id, identity.address}});
}

void FaultInjector::set_rules(FaultRules rules) {
  random_.seed(rules.seed);
  rules_ = std::move(rules.rules);
}

bool FaultInjector::admit_datagram(const Datagram& datagram, MonotonicTime now) {
  const auto rule = std::ranges::find_if(
      rules_, [&](const FaultRule& candidate) { return matches_rule(candidate, datagram); });
  if (rule == rules_.end()) {
    return true;
  }
  if (draw_outcome(rule->drop)) {
    drop_count_.add();
    return false;
  }
  const MonotonicTime due_time = now + get_delay(*rule);
  if (draw_outcome(rule->corrupt)) {
    return corrupt_packet(datagram);
  }
  std::optional<QueueKey>& held_key = held_keys_[{datagram.source, datagram.kind}];
  const bool has_held_packet = held_key && queue_.contains(*held_key) && held_key->first > due_time;
  if (draw_outcome(rule->reorder) && !has_held_packet) {
    held_key = enqueue_copy(datagram, due_time + kReorderTimeout);
    return false;
  }
  const bool is_due = schedule_delivery(*rule, datagram, due_time);
  if (has_held_packet) {
    auto entry = queue_.extract(*std::exchange(held_key, std::nullopt));
    entry.key() = {due_time, ++insertion_count_};
    queue_.insert(std::move(entry));
    reorder_count_.add();
  }
  return is_due;
}

std::optional<FaultInjector::QueuedDatagram> FaultInjector::take_due_datagram(MonotonicTime now) {
  if (queue_.empty() || queue_.begin()->first.first > now) {
    return std::nullopt;
  }
  auto entry = queue_.extract(queue_.begin());
  queued_bytes_ -= entry.mapped().payload.size() + sizeof(PacketTrailer);
  return std::move(entry.mapped());
}

bool FaultInjector::draw_outcome(double probability) {
  return std::bernoulli_distribution{probability}(random_);
}

std::optional<FaultInjector::QueueKey> FaultInjector::enqueue_copy(const Datagram& datagram,
                                                                   MonotonicTime due_time) {
  const auto& [source, kind, payload] = datagram;
  const std::size_t packet_size = payload.size() + sizeof(PacketTrailer);
  if (queued_bytes_ + packet_size > kMaxQueuedBytes) {
    drop_count_.add();
    return std::nullopt;
  }
  queued_bytes_ += packet_size;
  const QueueKey key{due_time, ++insertion_count_};
  queue_[key] = {source, kind, {payload.begin(), payload.end()}};
  return key;
}

// A datagram from a ring has no packet, so this node signs one for itself.
bool FaultInjector::corrupt_packet(const Datagram& datagram) {
  const OutboundDatagram outbound{identity_.node_id, datagram.kind, {}, datagram.payload};
  ByteBuffer packet(outbound.get_packet_size());
  encoder_.encode(outbound, packet);
  const std::size_t bit_index = random_() % (packet.size() * 8);
  packet[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
  corruption_count_.add();
  return decoder_.decode(packet, identity_.address).has_value();
}

bool FaultInjector::schedule_delivery(const FaultRule& rule, const Datagram& datagram,
                                      MonotonicTime due_time) {
  const bool is_delayed = rule.delay_ms > 0;
  if (is_delayed && enqueue_copy(datagram, due_time)) {
    delay_count_.add();
  }
  if (draw_outcome(rule.duplicate) && enqueue_copy(datagram, due_time)) {
    duplicate_count_.add();
  }
  return !is_delayed;
}

}  // namespace kestrel
