#pragma once

#include <list>

#include "core/connection.h"
#include "fix/input_queue.h"
#include "fix/message_framer.h"
#include "fix/record/drop_copy_session.h"

namespace kestrel::fix {

/// Serves drop copy connections on one thread. As in Adapter, each round is one database
/// transaction, and its output leaves only after the commit. It holds no secret: each session reads
/// the record with the token of its Logon.
class DropCopyServer final : public ConnectionHandler {
 public:
  DropCopyServer(AdapterContext& context, ConnectionTransport& transport,
                 std::vector<std::string> admin_urls)
      : context_{context}, transport_{transport}, admin_urls_{std::move(admin_urls)} {}

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId /*connection_id*/) override {}  // Every round writes.
  void on_disconnect(ConnectionId connection_id, ClockReading now) override;

  // As in Adapter.
  static void on_input_drained() {}
  [[nodiscard]] bool has_pending_work() const;
  void start_round() { context_.now = context_.runtime.read_clocks(); }
  [[nodiscard]] Result<> finish_round();
  void close_connections(const std::string& reason);
  [[nodiscard]] bool has_connections() const { return !sockets_.empty(); }

 private:
  /// It outlives its socket until its calls have returned.
  struct Connection {
    std::uint32_t address = 0;
    MonotonicTime connect_time;
    MonotonicTime socket_empty_time = connect_time;
    MessageFramer framer;
    InputQueue input;
    std::string output;
    std::optional<Logon> logon;
    std::optional<RecordClient> client;
    RecordCall<RecordAccess> access_call;
    RecordCall<RecordedPage> page_call;
    std::optional<DropCopySession> session;
    std::optional<MonotonicTime> close_time;
    bool has_socket = true;
  };

  void authenticate_connection(Connection& connection);
  void start_session(Connection& connection, const RecordAccess& access);
  void serve_session(Connection& connection);
  [[nodiscard]] static bool can_process_input(Connection& connection);
  void close_connection(Connection& connection, const std::string& reason);
  /// Returns false once it has closed the socket.
  bool flush_socket(ConnectionId connection_id, Connection& connection);

  AdapterContext& context_;
  ConnectionTransport& transport_;
  const std::vector<std::string> admin_urls_;
  LogonThrottle logon_throttle_;
  std::list<Connection> connections_;
  std::map<ConnectionId, Connection*> sockets_;
};

}  // namespace kestrel::fix
