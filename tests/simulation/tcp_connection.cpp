#include "simulation/tcp_connection.h"

#include <algorithm>
#include <utility>

namespace kestrel::simulation {

std::size_t TcpConnection::write_bytes(TcpSide side, Bytes bytes) {
  Endpoint& peer = get_peer(side);
  if (is_reset_ || peer.poller == nullptr) {
    return bytes.size();
  }
  const std::size_t size =
      std::min(bytes.size(), environment_.scenario.tcp_window_bytes - peer.input.size());
  get_endpoint(side).is_write_blocked = size < bytes.size();
  if (size == 0) {
    return 0;
  }
  environment_.record_traffic(bytes.first(size));
  append_bytes(peer.input, bytes.first(size));
  environment_.scheduler.schedule_task(
      reserve_arrival(peer), [self = shared_from_this(), &peer, size] {
        if (!self->is_reset_) {
          peer.arrived_size += size;
          peer.first_input_time =
              peer.first_input_time.value_or(self->environment_.scheduler.get_time());
          peer.request_step();
        }
      });
  return size;
}

ByteBuffer TcpConnection::read_bytes(TcpSide side) {
  Endpoint& endpoint = get_endpoint(side);
  std::size_t size = endpoint.arrived_size;
  if (size == 0) {
    return {};
  }
  if (environment_.random.draw_chance(0.1)) {
    size = environment_.random.draw_between(1, size);
    endpoint.request_step();
  }
  ByteBuffer bytes{endpoint.input.begin(), endpoint.input.begin() + size};
  endpoint.input.erase(endpoint.input.begin(), endpoint.input.begin() + size);
  endpoint.arrived_size -= size;
  if (get_peer(side).is_write_blocked) {
    get_peer(side).request_step();
  }
  return bytes;
}

bool TcpConnection::take_writable_event(TcpSide side) {
  return get_peer(side).input.size() < environment_.scenario.tcp_window_bytes &&
         std::exchange(get_endpoint(side).is_write_blocked, false);
}

bool TcpConnection::is_at_end_of_stream(TcpSide side) {
  const Endpoint& endpoint = get_endpoint(side);
  return endpoint.close_time && endpoint.arrived_size == 0;
}

void TcpConnection::close_side(TcpSide side) {
  get_endpoint(side).poller = nullptr;
  schedule_end_of_stream(get_peer(side), reserve_arrival(get_peer(side)));
}

void TcpConnection::reset_connection(Duration max_delay) {
  is_reset_ = true;
  for (const TcpSide side : {TcpSide::kClient, TcpSide::kServer}) {
    const Duration delay = environment_.random.draw_duration(max_delay);
    stall_input(side, delay);
    schedule_end_of_stream(get_endpoint(side), delay);
  }
}

void TcpConnection::stall_input(TcpSide side, Duration duration) {
  Duration& arrival_time = get_endpoint(side).last_arrival_time;
  arrival_time = std::max(arrival_time, environment_.scheduler.get_time() + duration);
}

Duration TcpConnection::reserve_arrival(Endpoint& receiver) {
  const Duration now = environment_.scheduler.get_time();
  receiver.last_arrival_time =
      std::max(receiver.last_arrival_time, now + environment_.scenario.network_delay);
  return receiver.last_arrival_time - now;
}

void TcpConnection::schedule_end_of_stream(Endpoint& receiver, Duration delay) {
  environment_.scheduler.schedule_task(delay, [self = shared_from_this(), &receiver] {
    receiver.close_time = receiver.close_time.value_or(self->environment_.scheduler.get_time());
    receiver.request_step();
  });
}

}  // namespace kestrel::simulation
