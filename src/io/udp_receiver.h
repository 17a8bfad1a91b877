#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "io/batch_status.h"
#include "io/socket.h"
#include "io/warning_counter.h"

namespace kestrel {

[[nodiscard]] Result<FileDescriptor> open_unicast_socket(const SocketAddress& address);
/// Receives only `group`, and only on the interface that has `interface_address`.
[[nodiscard]] Result<FileDescriptor> open_multicast_socket(const SocketAddress& group,
                                                           const SocketAddress& interface_address);

/// Reads batches of packets from one UDP socket.
class UdpReceiver {
 public:
  static constexpr std::size_t kMaxBatchSize = 64;

  struct Packet {
    Bytes bytes;
    SocketAddress source_address;
  };
  struct Batch {
    BatchStatus status = BatchStatus::kEmpty;
    std::span<const Packet> packets;  // Valid until the next call. Empty datagrams are left out.
  };

  /// The batch size grows from `min_batch_size` with the backlog. 1 suits a caller that spins:
  /// recvmmsg then returns the first datagram without looking for a second.
  UdpReceiver(FileDescriptor socket, std::size_t min_batch_size, Metrics& metrics);

  [[nodiscard]] Batch receive_batch();
  void replace_socket(FileDescriptor socket) {
    socket_ = std::move(socket);
    kernel_drop_count_ = 0;
  }
  [[nodiscard]] const FileDescriptor& get_socket() const { return socket_; }

 private:
  struct Slot {
    SocketAddress source_address;
    iovec vector;
    alignas(cmsghdr) std::array<std::byte, 2 * CMSG_SPACE(sizeof(int))> control;
    alignas(64) std::array<std::byte, 65'536> buffer;
  };

  void reset_header(std::size_t index);
  void append_packets(std::size_t index);

  FileDescriptor socket_;
  std::size_t min_batch_size_;
  std::size_t batch_size_;
  std::unique_ptr<Slot[]> slots_;
  std::array<mmsghdr, kMaxBatchSize> headers_{};
  std::vector<Packet> packets_;
  std::uint32_t kernel_drop_count_ = 0;
  Metric& receive_count_;
  Metric& byte_count_;
  Metric& overflow_count_;
  WarningCounter error_count_;
};

}  // namespace kestrel
