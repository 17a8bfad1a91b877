#include "bench/timed_socket.h"

namespace kestrel::bench {

void TimedSocket::connect(std::size_t gateway_index) {
  status_ = start_tcp_connection(context_.gateway_addresses[gateway_index])
                .and_then([&](FileDescriptor socket) {
                  socket_ = std::move(socket);
                  return context_.epoll.add(socket_, EPOLLIN, epoll_token_);
                });
}

std::size_t TimedSocket::write(Bytes bytes) {
  if (!status_) {
    return 0;
  }
  ++context_.send_call_count;
  const WallTime send_time = std::chrono::system_clock::now();
  const std::size_t size = write_socket(socket_, bytes).value_or(0);
  written_size_ += size;

  auto request = unsent_requests_.begin();
  for (; request != unsent_requests_.end() && request->end_offset <= written_size_; ++request) {
    context_.send_times.set_send_time(request->serial_number, send_time);
  }
  unsent_requests_.erase(unsent_requests_.begin(), request);

  if (const bool is_short = size < bytes.size(); is_short != is_blocked_) {
    is_blocked_ = is_short;
    status_ = context_.epoll.modify(socket_, is_short ? EPOLLIN | EPOLLOUT : EPOLLIN, epoll_token_);
  }
  return size;
}

void TimedSocket::close() {
  // A child process between fork and exec shares the socket, so closing it may not unregister it.
  ::epoll_ctl(context_.epoll.get_descriptor(), EPOLL_CTL_DEL, socket_.get(), nullptr);
  socket_ = {};
  status_ = {};
  is_blocked_ = false;
  unsent_requests_.clear();
}

Result<Bytes> TimedSocket::read_bytes(MutableBytes buffer) {
  KESTREL_RETURN_IF_ERROR(status_);
  const auto size = socket_.is_open() ? read_socket(socket_, buffer) : 0;
  if (!size) {
    return make_error("connection closed");
  }
  return buffer.first(*size);
}

}  // namespace kestrel::bench
