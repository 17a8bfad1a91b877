#pragma once

#include <array>
#include <memory>
#include <optional>

#include "core/bytes.h"
#include "simulation/poller.h"

namespace kestrel::simulation {

enum class TcpSide : std::uint8_t { kClient, kServer };

/// Two ordered byte streams with delay, a bounded window and arbitrary read boundaries.
class TcpConnection : public std::enable_shared_from_this<TcpConnection> {
 public:
  explicit TcpConnection(Environment& environment)
      : environment_{environment}, connect_time_{environment.scheduler.get_time()} {}

  /// `poller` gets a step whenever `side` has an event, until that side closes.
  void attach_poller(TcpSide side, Poller& poller) { get_endpoint(side).poller = &poller; }

  /// Returns the size of the prefix that fitted the window.
  std::size_t write_bytes(TcpSide side, Bytes bytes);
  /// Returns a prefix of the bytes that have arrived.
  ByteBuffer read_bytes(TcpSide side);
  bool has_unread_input(TcpSide side) { return get_endpoint(side).arrived_size > 0; }
  bool has_input_in_flight(TcpSide side) {
    return get_endpoint(side).input.size() > get_endpoint(side).arrived_size;
  }
  /// Returns true once after a short write, when the window has space again.
  bool take_writable_event(TcpSide side);
  bool is_at_end_of_stream(TcpSide side);
  void close_side(TcpSide side);

  [[nodiscard]] Duration get_connect_time() const { return connect_time_; }
  /// Returns when the first bytes reached `side`, if any have.
  std::optional<Duration> get_first_input_time(TcpSide side) {
    return get_endpoint(side).first_input_time;
  }
  /// Returns when the peer's close or a reset reached `side`, if it has.
  std::optional<Duration> get_close_time(TcpSide side) { return get_endpoint(side).close_time; }

  /// Discards all bytes in flight and all later ones. Each side notices within `max_delay`.
  void reset_connection(Duration max_delay);
  /// Delays everything that is sent to `side` from now on until `duration` has passed.
  void stall_input(TcpSide side, Duration duration);

 private:
  struct Endpoint {
    Poller* poller = nullptr;
    ByteBuffer input;  // Bytes that have arrived, then bytes in flight.
    std::size_t arrived_size = 0;
    Duration last_arrival_time{};
    std::optional<Duration> first_input_time;
    std::optional<Duration> close_time;
    bool is_write_blocked = false;

    void request_step() const {
      if (poller != nullptr) {
        poller->request_step();
      }
    }
  };

  Endpoint& get_endpoint(TcpSide side) { return endpoints_[to_underlying(side)]; }
  Endpoint& get_peer(TcpSide side) { return endpoints_[1 - to_underlying(side)]; }
  /// Returns the delay after which a segment sent now arrives, behind all earlier segments.
  Duration reserve_arrival(Endpoint& receiver);
  void schedule_end_of_stream(Endpoint& receiver, Duration delay);

  Environment& environment_;
  Duration connect_time_;
  std::array<Endpoint, 2> endpoints_;
  bool is_reset_ = false;
};

using TcpConnectionPointer = std::shared_ptr<TcpConnection>;

}  // namespace kestrel::simulation
