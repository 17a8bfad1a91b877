#pragma once

#include <functional>
#include <map>
#include <memory>

#include "core/connection.h"
#include "feed/feed_store.h"

namespace kestrel::feed {

/// Serves GLIMPSE snapshots. Logins that wait together share one, and building them takes about a
/// tenth of the time at most, so its cost does not grow with the number of clients.
class SnapshotServer final : public ConnectionHandler {
 public:
  static constexpr std::size_t kMaxConnectionCount = 256;
  static constexpr std::size_t kMaxConnectionsPerAddress = 32;
  static constexpr Duration kLoginTimeout = 5s;
  static constexpr Duration kTransferTimeout = 60s;

  using AddressFilter = std::function<bool(std::uint32_t address)>;

  SnapshotServer(const FeedStore& store, ConnectionTransport& transport, AddressFilter is_allowed,
                 Metrics& metrics);

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId connection_id) override { write_snapshot(connection_id); }
  void on_disconnect(ConnectionId connection_id, ClockReading /*now*/) override {
    clients_.erase(connection_id);
  }

  /// Answers logins, and enforces the timeouts. A replica that is not current rejects logins.
  void poll(bool is_current, MonotonicTime now);
  [[nodiscard]] bool has_clients() const { return !clients_.empty(); }

 private:
  struct Snapshot {
    FeedPosition position;
    ByteBuffer packets;
  };

  struct Client {
    std::uint32_t address = 0;
    MonotonicTime deadline;
    soup::PacketReader reader;
    std::optional<FeedSession> requested_session;  // Set by its login.
    std::shared_ptr<const Snapshot> snapshot;
    std::size_t written_size = 0;
  };

  void answer_login(ConnectionId connection_id, bool is_current, MonotonicTime now);
  /// Returns null if the login must wait.
  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot(MonotonicTime now);
  [[nodiscard]] Snapshot build_snapshot() const;
  void write_snapshot(ConnectionId connection_id);
  void reject_login(ConnectionId connection_id, soup::LoginRejectReason reason);
  void close_connection(ConnectionId connection_id);

  const FeedStore& store_;
  ConnectionTransport& transport_;
  AddressFilter is_allowed_;
  std::map<ConnectionId, Client> clients_;
  std::vector<std::weak_ptr<const Snapshot>> snapshots_;  // The newest last.
  MonotonicTime next_build_time_;
  MonotonicTime reset_check_time_;
  Metric& snapshot_count_;
};

}  // namespace kestrel::feed
