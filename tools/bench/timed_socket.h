#pragma once

#include "bench/send_time_log.h"
#include "client/client_socket.h"
#include "io/epoll.h"
#include "io/loop_clock.h"

namespace kestrel::bench {

/// What the sockets of one load thread share.
struct SocketContext {
  std::vector<ClientSocket::Address> gateway_addresses;
  Epoll epoll;
  bool can_sleep = true;
  RingScanner rings;  // Indexed by epoll token.
  LoopClock clock;
  SendTimeLog send_times;
  std::uint64_t send_call_count = 0;

  [[nodiscard]] bool uses_rings() const { return gateway_addresses.front().uses_rings; }
};

/// A client's connection, which records when each request is passed to the kernel or the ring.
class TimedSocket final : public ClientTransport {
 public:
  TimedSocket(SocketContext& context, std::uint64_t epoll_token)
      : context_{context},
        epoll_token_{epoll_token},
        socket_{context.gateway_addresses, context.can_sleep} {}

  void connect(std::size_t gateway_index) override;
  std::size_t write(Bytes bytes) override;
  std::size_t get_queued_size() override { return socket_.get_queued_size(); }
  void close() override;

  /// Returns the filled prefix of `buffer`, or why the connection ended.
  [[nodiscard]] Result<Bytes> read_bytes(MutableBytes buffer) {
    Result<Bytes> bytes = socket_.read(buffer);
    context_.rings.set_probe(epoll_token_, socket_.get_ring_probe());
    return bytes;
  }
  [[nodiscard]] const ClientSocket& get_socket() const { return socket_; }

  /// The request `serial_number` is sent by the write that completes the next `output_size` bytes.
  void track_request(std::uint32_t serial_number, std::size_t output_size) {
    unsent_requests_.push_back({written_size_ + output_size, serial_number});
  }

  /// Returns true if the last write to a TCP socket was short. Epoll then reports when it is
  /// writable.
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }

 private:
  struct UnsentRequest {
    std::uint64_t end_offset = 0;
    std::uint32_t serial_number = 0;
  };

  void control_epoll(int operation) const;

  SocketContext& context_;
  std::uint64_t epoll_token_;
  ClientSocket socket_;
  bool is_blocked_ = false;
  std::uint64_t written_size_ = 0;
  std::vector<UnsentRequest> unsent_requests_;
};

}  // namespace kestrel::bench
