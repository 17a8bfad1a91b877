#include "bench/timed_socket.h"

namespace kestrel::bench {

void TimedSocket::connect(std::size_t gateway_index) {
  socket_.connect(gateway_index);
  control_epoll(EPOLL_CTL_ADD);
}

std::size_t TimedSocket::write(Bytes bytes) {
  ++context_.send_call_count;
  const WallTime send_time = context_.clock.read().wall;
  const std::size_t size = socket_.write(bytes);
  written_size_ += size;

  auto request = unsent_requests_.begin();
  for (; request != unsent_requests_.end() && request->end_offset <= written_size_; ++request) {
    context_.send_times.set_send_time(request->serial_number, send_time);
  }
  unsent_requests_.erase(unsent_requests_.begin(), request);

  if (const bool is_short = size < bytes.size();
      is_short != is_blocked_ && !context_.uses_rings()) {
    is_blocked_ = is_short;
    control_epoll(EPOLL_CTL_MOD);
  }
  return size;
}

void TimedSocket::close() {
  // A child process between fork and exec shares the socket, so closing it may not unregister it.
  control_epoll(EPOLL_CTL_DEL);
  socket_.close();
  context_.rings.set_probe(epoll_token_, {});
  is_blocked_ = false;
  unsent_requests_.clear();
}

// After a failure the session sees no events, and its timers end the connection.
void TimedSocket::control_epoll(int operation) const {
  epoll_event event{is_blocked_ ? EPOLLIN | EPOLLOUT : EPOLLIN, {.u64 = epoll_token_}};
  ::epoll_ctl(context_.epoll.get_descriptor(), operation, socket_.get_descriptor(), &event);
}

}  // namespace kestrel::bench
