#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "core/connection.h"
#include "simulation/ground_truth.h"
#include "wire/ouch_messages.h"

namespace kestrel::simulation {

/// Pairs one gateway process's logins with its requests to the sequencer and with its packets to
/// their clients, for the LoginChecker. It also checks the rejects of early orders.
class LoginTap {
 public:
  explicit LoginTap(GroundTruth& truth) : truth_{truth}, checker_{truth.logins} {}

  void set_time(MonotonicTime now) { now_ = now; }

  void on_connect(ConnectionId connection_id, TcpConnectionPointer connection);
  /// Call it before each read's packets.
  void on_read() { ++read_count_; }
  void on_input(ConnectionId connection_id, const soup::Packet& packet);
  /// The packet is checked at the next check_output.
  void on_output(ConnectionId connection_id, const soup::Packet& packet);
  /// Call it once the sequencer's messages that can have caused the output have been passed.
  void check_output();

  void on_queued_message(Bytes message);
  void on_sequencer_message(Bytes message);

 private:
  /// An Enter that the gateway has read before it wrote Login Accepted.
  struct EarlyOrder {
    MonotonicTime read_time;
    Sequence read_sequence{};  // The stream's last.
  };

  struct Connection {
    TcpConnectionPointer tcp;
    LoginAttempt* attempt = nullptr;  // Of its session. Null before the Login Request.
    bool is_resume = false;
    bool is_disabled = false;
    std::uint64_t login_read_count = 0;
    std::map<ClientOrderId, EarlyOrder> early_orders;
  };

  void on_login_request(Connection& connection, const soup::LoginRequest& request);
  void on_debug_input(const Connection& connection, std::string_view text);
  void on_early_request(Connection& connection, const ouch::Request& request) const;
  void on_rejected(const Connection& connection, const ouch::Rejected& report);
  void check_unavailable(const LoginAttempt& attempt, AccountId account_id, const EarlyOrder& order,
                         MonotonicTime reject_time) const;

  GroundTruth& truth_;
  LoginChecker& checker_;
  MonotonicTime now_;
  std::uint64_t read_count_ = 0;
  std::map<ConnectionId, Connection> connections_;
  std::map<soup::SessionName, LoginAttempt*> sessions_;
  /// By run and number, or by a plain login's client token and 0.
  std::map<std::pair<std::uint64_t, std::uint64_t>, LoginAttempt*> identified_attempts_;
  std::map<std::uint64_t, QueuedLogin> logins_;       // By tag.
  std::map<std::uint64_t, RenewalRequest> renewals_;  // By tag.
  std::vector<std::function<void()>> output_checks_;
};

}  // namespace kestrel::simulation
