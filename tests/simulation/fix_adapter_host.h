#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "fix/adapter.h"
#include "simulation/tcp_listener.h"

namespace kestrel::simulation {

/// The wall clock of every host starts within a second after this.
inline constexpr WallTime kWallOrigin{500'000h};

/// A machine that runs the production FIX adapter on simulated clocks and TCP. Its database is a
/// real file, which outlives each process.
class FixAdapterHost final : private fix::Runtime {
 public:
  FixAdapterHost(Environment& environment, std::span<TcpListener> gateways);
  ~FixAdapterHost() override;

  void start_process();
  /// As SIGKILL after the next round that has a report to write. If `loses_output`, it comes
  /// between that round's commit and its writes.
  void kill_process(bool loses_output);
  /// As SIGTERM.
  void stop_process() { state_ = state_ == State::kRunning ? State::kStopping : state_; }
  void set_wall_offset(Duration offset) { wall_offset_ = offset; }

  [[nodiscard]] bool is_down() const { return state_ == State::kDown; }
  [[nodiscard]] bool is_running() const { return state_ == State::kRunning; }
  [[nodiscard]] std::uint64_t get_request_count() const {
    return context_->request_count.get_value();
  }
  TcpListener& get_listener() { return listener_; }
  Poller& get_poller() { return poller_; }

 private:
  enum class State : std::uint8_t { kDown, kRunning, kStopping, kCrashing, kCrashingBeforeOutput };

  class Socket;

  ClockReading read_clocks() override;
  std::uint64_t draw_run() override { return environment_.random.draw_bits() | 1; }
  std::size_t get_gateway_count() const override { return gateways_.size(); }
  std::unique_ptr<fix::GatewaySocket> create_gateway_socket() override;
  std::vector<fix::ConnectionKey> list_ready_keys() override;
  void run_step();
  void end_process();

  Environment& environment_;
  std::span<TcpListener> gateways_;
  std::uint64_t client_token_ = environment_.random.draw_bits();
  std::filesystem::path directory_;
  std::unique_ptr<fix::Database> database_;
  State state_ = State::kDown;
  Duration crash_deadline_{};
  Duration wall_offset_{};
  TcpListener listener_;
  Poller poller_;
  std::unique_ptr<Metrics> metrics_;
  std::optional<fix::AdapterContext> context_;
  std::vector<const Socket*> sockets_;
  std::optional<fix::Adapter> adapter_;
};

}  // namespace kestrel::simulation
