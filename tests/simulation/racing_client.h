#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "checker/session_tap.h"
#include "simulation/ground_truth.h"
#include "simulation/tcp_listener.h"
#include "wire/ouch.h"

namespace kestrel::simulation {

/// A client without a library. It sends orders before Login Accepted, and abandons logins that
/// still wait. Its logins are either all plain or all numbered. Each end marker declares its
/// earlier orders dead, and the ground truth then forbids their acceptance.
class RacingClient {
 public:
  RacingClient(GroundTruth& truth, std::span<TcpListener> gateways, history::CheckerShard& history,
               std::uint32_t client_id, const Login& login);

  /// Logs in several times at random gateways, and closes the last connection after `duration`.
  /// Some logins and closes are delayed, but none beyond that time. Returns false if the previous
  /// race has not ended.
  bool start_race(Duration duration);

  /// Logs in once, without a delay, and sends an order before Login Accepted.
  void send_early_order();
  /// Succeeds once that order has an outcome other than `unavailable`.
  [[nodiscard]] Result<> check_early_order_served() const;
  void close_connection();

 private:
  struct SentOrder {
    OrderId order_id{};
    ClientOrderId client_order_id{};
  };

  /// The state of the current connection.
  struct Session {
    TcpConnectionPointer connection;
    soup::PacketReader reader;
    ByteBuffer output;
    std::vector<SentOrder> early_orders;
    std::set<ClientOrderId> restated_orders;
    bool has_accepted_order = false;
    std::optional<RejectReason> reject_reason;
  };

  void run_race_step();
  [[nodiscard]] Duration draw_delay();
  void log_in(Duration delay, bool is_reconnect);
  void send_request(const auto& request);
  SentOrder send_order(OrderId order_id);
  [[nodiscard]] OrderId draw_early_order_id();
  void run_step();
  void on_packet(const soup::Packet& packet);
  void on_end_marker(const ouch::AccountQueryResponse& marker);

  GroundTruth& truth_;
  Environment& environment_;
  std::span<TcpListener> gateways_;
  std::uint32_t client_id_;
  Username username_;
  AccountId account_id_;
  const bool is_numbered_;
  const std::uint64_t run_;
  std::uint64_t login_count_ = 0;
  std::uint32_t order_count_ = 0;
  std::optional<Duration> race_end_time_;
  Session session_;
  /// The orders that the next end marker covers: those that followed Login Accepted, and those
  /// that had reached their gateway before the next login.
  std::vector<SentOrder> covered_orders_;
  std::vector<SentOrder> current_orders_;  // Followed this session's Login Accepted.
  history::SessionTap tap_;
  Poller poller_;
};

}  // namespace kestrel::simulation
