#pragma once

#include "config/deployment.h"
#include "io/socket.h"
#include "io/warning_counter.h"

namespace kestrel::feed {

/// Sends one replica's live packets to the configured destinations, without blocking.
class PacketSender {
 public:
  /// The event loop's sender and the background thread's have separate counters.
  PacketSender(Metrics& metrics, bool is_background);

  [[nodiscard]] Result<> open_send_socket(const Deployment& deployment, const NodeConfig& node);
  void send_packet(Bytes packet);

  [[nodiscard]] std::size_t get_max_packet_size() const { return max_packet_size_; }
  [[nodiscard]] const std::vector<SocketAddress>& get_destinations() const { return destinations_; }
  [[nodiscard]] const std::string& get_interface_address() const { return interface_address_; }

 private:
  [[nodiscard]] Result<> select_interface(const FileDescriptor& socket) const;

  /// One for each destination, because packets that await an ARP reply fill their socket's buffer.
  std::vector<FileDescriptor> sockets_;
  SocketAddress source_;
  std::string interface_address_;
  std::vector<SocketAddress> destinations_;
  std::size_t max_packet_size_ = 0;
  Metric& packet_count_;
  WarningCounter send_error_count_;
};

}  // namespace kestrel::feed
