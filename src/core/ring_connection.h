#pragma once

#include <netinet/in.h>
#include <sys/un.h>

#include <memory>
#include <optional>

#include "core/file_descriptor.h"
#include "core/result.h"
#include "core/shared_ring.h"

namespace kestrel {

/// One end of a client's byte stream over two shared-memory rings, the stand-in for a kernel-bypass
/// NIC. A Unix socket passes the memory to the client alone, wakes an end that sleeps, and shows
/// when an end has closed. Reads and writes make no system call unless the other end sleeps.
class RingConnection {
 public:
  static constexpr std::size_t kMaxRecordSize = 4096 - 8;

  struct ListenAddress {
    sockaddr_un native{.sun_family = AF_UNIX};
    socklen_t size = 0;

    [[nodiscard]] const sockaddr* get_pointer() const {
      return reinterpret_cast<const sockaddr*>(&native);
    }
  };

  /// Returns the abstract Unix address of the gateway whose TCP address is `tcp_address`.
  [[nodiscard]] static ListenAddress get_listen_address(const sockaddr_in& tcp_address);

  /// The gateway's end: creates the memory, sealed against resizing, and sends it over `socket`.
  [[nodiscard]] static Result<RingConnection> create(int socket, bool can_sleep);
  /// The client's end. Returns std::nullopt if the memory has not arrived yet.
  [[nodiscard]] static Result<std::optional<RingConnection>> attach(int socket, bool can_sleep);

  /// Writes a prefix of `bytes` and returns its size.
  std::size_t write(Bytes bytes);
  /// Like `write`, but the other end sees the bytes only after `publish`. See RingProducer::stage.
  std::size_t stage(Bytes bytes);
  /// Does nothing if no bytes are staged.
  void publish();
  [[nodiscard]] const RingProducer& get_outbound_ring() const { return outbound_; }
  [[nodiscard]] bool is_writable() { return outbound_.has_space(kMaxRecordSize); }

  [[nodiscard]] bool has_input() const { return inbound_.has_record(); }
  [[nodiscard]] const RingConsumer& get_inbound_ring() const { return inbound_; }
  /// Copies at most `max_count` records to `buffer`, which holds at least kMaxRecordSize bytes, and
  /// returns the filled prefix. Returns std::nullopt if the other end wrote an invalid record.
  [[nodiscard]] std::optional<Bytes> read(MutableBytes buffer, std::size_t max_count = SIZE_MAX);

  /// Returns true if the caller may sleep until the socket is readable.
  [[nodiscard]] bool request_wakeup() const { return inbound_.request_wakeup(); }
  void cancel_wakeup() const { inbound_.cancel_wakeup(); }
  /// Discards the socket's wakeups. Returns false if the other end has closed; input may remain.
  [[nodiscard]] bool poll_socket() const;

 private:
  RingConnection(int socket, std::shared_ptr<void> mapping, bool is_gateway, bool can_sleep);

  // A gateway has many connections, and each access to a ring's control page can miss the TLB. So
  // a typical read or write makes none.
  static constexpr std::uint64_t kReleasedLineCount = 64;

  /// The other end declares it before its first record.
  std::optional<bool> can_peer_sleep_;
  RingConsumer inbound_;
  RingProducer outbound_;
  int socket_;  // The caller owns it.
  std::shared_ptr<void> mapping_;
};

}  // namespace kestrel
