#include "io/udp_receiver.h"

#include <netinet/udp.h>

#include <algorithm>

namespace kestrel {
namespace {

constexpr int kReceiveBufferBytes = 16 << 20;  // The kernel lowers it to net.core.rmem_max.
constexpr std::size_t kBatchGrowthFactor = 4;

Result<FileDescriptor> open_receive_socket() {
  auto socket = open_socket(SOCK_DGRAM);
  KESTREL_RETURN_IF_ERROR(socket);
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes));
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_RXQ_OVFL, 1));
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_UDP, UDP_GRO, 1));
  return socket;
}

std::optional<std::uint32_t> find_control_value(msghdr& header, int level, int type) {
  for (cmsghdr* entry = CMSG_FIRSTHDR(&header); entry != nullptr;
       entry = CMSG_NXTHDR(&header, entry)) {
    if (entry->cmsg_level == level && entry->cmsg_type == type) {
      std::uint32_t value = 0;
      std::memcpy(&value, CMSG_DATA(entry), sizeof(value));
      return value;
    }
  }
  return std::nullopt;
}

}  // namespace

Result<FileDescriptor> open_unicast_socket(const SocketAddress& address) {
  auto socket = open_receive_socket();
  KESTREL_RETURN_IF_ERROR(socket);
  KESTREL_RETURN_IF_ERROR(bind_socket(*socket, address));
  return socket;
}

Result<FileDescriptor> open_multicast_socket(const SocketAddress& group,
                                             const SocketAddress& interface_address) {
  auto socket = open_receive_socket();
  KESTREL_RETURN_IF_ERROR(socket);
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_REUSEADDR, 1));
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, IPPROTO_IP, IP_MULTICAST_ALL, 0));
  KESTREL_RETURN_IF_ERROR(bind_socket(*socket, group));
  const ip_mreq membership{group.native.sin_addr, interface_address.native.sin_addr};
  if (const auto result = set_socket_option(*socket, IPPROTO_IP, IP_ADD_MEMBERSHIP, membership);
      !result) {
    return make_error("cannot join multicast group {} (stream.fanout = \"unicast\" needs none): {}",
                      format_socket_address(group), result.error().message);
  }
  return socket;
}

UdpReceiver::UdpReceiver(FileDescriptor socket, std::size_t min_batch_size, Metrics& metrics)
    : socket_{std::move(socket)},
      min_batch_size_{min_batch_size},
      batch_size_{min_batch_size},
      slots_{std::make_unique<Slot[]>(kMaxBatchSize)},
      receive_count_{metrics.add_counter("udp_packets_received_total", "UDP packets received")},
      byte_count_{metrics.add_counter("udp_bytes_received_total", "UDP payload bytes received")},
      overflow_count_{metrics.add_counter("udp_receive_drops_total",
                                          "Datagrams that the kernel dropped at a receive buffer")},
      error_count_{metrics, "udp_receive_errors_total", "Failed or truncated UDP reads"} {
  for (std::size_t index = 0; index < kMaxBatchSize; ++index) {
    reset_header(index);
  }
}

UdpReceiver::Batch UdpReceiver::receive_batch() {
  const int result = ::recvmmsg(socket_.get(), headers_.data(), batch_size_, 0, nullptr);
  if (result < 0 && errno != EAGAIN && errno != EINTR) {
    error_count_.report("recvmmsg failed: {}", std::generic_category().message(errno));
  }
  const std::size_t message_count = std::max(result, 0);
  packets_.clear();
  for (std::size_t index = 0; index < message_count; ++index) {
    append_packets(index);
    reset_header(index);
  }
  receive_count_.add(packets_.size());
  const BatchStatus status = get_batch_status(message_count, batch_size_);
  batch_size_ = std::clamp(kBatchGrowthFactor * message_count, min_batch_size_, kMaxBatchSize);
  return {status, packets_};
}

void UdpReceiver::reset_header(std::size_t index) {
  Slot& slot = slots_[index];
  slot.vector = {slot.buffer.data(), slot.buffer.size()};
  headers_[index].msg_hdr = {.msg_name = &slot.source_address.native,
                             .msg_namelen = sizeof(slot.source_address.native),
                             .msg_iov = &slot.vector,
                             .msg_iovlen = 1,
                             .msg_control = slot.control.data(),
                             .msg_controllen = slot.control.size()};
}

void UdpReceiver::append_packets(std::size_t index) {
  auto& [header, message_size] = headers_[index];
  if (const auto drop_count = find_control_value(header, SOL_SOCKET, SO_RXQ_OVFL)) {
    overflow_count_.add(*drop_count - std::exchange(kernel_drop_count_, *drop_count));
  }
  if ((header.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0) {
    error_count_.report("discarded a truncated datagram: msg_flags is {:#x}", header.msg_flags);
    return;
  }
  // With GRO, one message holds several packets of `segment_size` bytes. The last may be shorter.
  const std::size_t segment_size =
      find_control_value(header, SOL_UDP, UDP_GRO).value_or(message_size);
  Bytes remainder = Bytes{slots_[index].buffer}.first(message_size);
  byte_count_.add(message_size);
  while (!remainder.empty()) {
    const std::size_t packet_size = std::min(segment_size, remainder.size());
    packets_.push_back({remainder.first(packet_size), slots_[index].source_address});
    remainder = remainder.subspan(packet_size);
  }
}

}  // namespace kestrel
