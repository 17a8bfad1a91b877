#include "core/ring_connection.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

namespace kestrel {
namespace {

constexpr int kLayoutVersion = 1;  // Part of the socket's name. Covers SharedRing and kRingSize.
constexpr std::size_t kRingSize = SharedRing::kControlSize + (128 << 10);
constexpr std::size_t kMemorySize = 2 * kRingSize;

/// One byte with one descriptor.
struct DescriptorMessage {
  std::byte byte{};
  iovec vector{&byte, 1};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

/// Pre-faults the memory, so that no order takes a page fault.
Result<std::shared_ptr<void>> map_memory(const FileDescriptor& file) {
  void* const address = ::mmap(nullptr, kMemorySize, PROT_READ | PROT_WRITE,
                               MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_errno_error("cannot map a session's rings");
  }
  return std::shared_ptr<void>{address, [](void* start) { ::munmap(start, kMemorySize); }};
}

MutableBytes get_ring(const std::shared_ptr<void>& mapping, bool is_for_requests) {
  return {static_cast<std::byte*>(mapping.get()) + (is_for_requests ? 0 : kRingSize), kRingSize};
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

RingConnection::ListenAddress RingConnection::get_listen_address(const sockaddr_in& tcp_address) {
  ListenAddress address;
  const char* const end =
      fmt::format_to(address.native.sun_path + 1, "kestrel-rings-v{}-{:08x}-{}", kLayoutVersion,
                     ntohl(tcp_address.sin_addr.s_addr), ntohs(tcp_address.sin_port));
  address.size = offsetof(sockaddr_un, sun_path) + (end - address.native.sun_path);
  return address;
}

Result<RingConnection> RingConnection::create(int socket, bool can_sleep) {
  const FileDescriptor file{::memfd_create("kestrel-session", MFD_CLOEXEC | MFD_ALLOW_SEALING)};
  // Without the seals, a client could shrink the file and end the gateway with SIGBUS.
  if (!file.is_open() || ::fallocate(file.get(), 0, 0, kMemorySize) != 0 ||
      ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_errno_error("cannot allocate {} bytes for a session's rings", kMemorySize);
  }
  const auto mapping = map_memory(file);
  KESTREL_RETURN_IF_ERROR(mapping);
  RingConnection connection{socket, *mapping, true, can_sleep};
  DescriptorMessage message;
  cmsghdr* const entry = CMSG_FIRSTHDR(&message.header);
  *entry = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  const int descriptor = file.get();
  std::memcpy(CMSG_DATA(entry), &descriptor, sizeof(descriptor));
  if (::sendmsg(socket, &message.header, MSG_NOSIGNAL) != 1) {
    return make_errno_error("cannot send a session's rings");
  }
  return connection;
}

Result<std::optional<RingConnection>> RingConnection::attach(int socket, bool can_sleep) {
  DescriptorMessage message;
  const ssize_t size = ::recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC);
  if (size < 0 && would_block()) {
    return std::nullopt;
  }
  const cmsghdr* const entry = size > 0 ? CMSG_FIRSTHDR(&message.header) : nullptr;
  if (entry == nullptr || entry->cmsg_type != SCM_RIGHTS) {
    return make_error("the gateway closed the connection");
  }
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(entry), sizeof(descriptor));
  const auto mapping = map_memory(FileDescriptor{descriptor});
  KESTREL_RETURN_IF_ERROR(mapping);
  return RingConnection{socket, *mapping, false, can_sleep};
}

RingConnection::RingConnection(int socket, std::shared_ptr<void> mapping, bool is_gateway,
                               bool can_sleep)
    : inbound_{get_ring(mapping, is_gateway), can_sleep},
      outbound_{get_ring(mapping, !is_gateway)},
      socket_{socket},
      mapping_{std::move(mapping)} {}

std::size_t RingConnection::write(Bytes bytes) {
  const std::size_t size = stage(bytes);
  publish();
  return size;
}

std::size_t RingConnection::stage(Bytes bytes) {
  std::size_t written_size = 0;
  while (written_size < bytes.size()) {
    const std::size_t size = std::min(bytes.size() - written_size, kMaxRecordSize);
    if (!outbound_.stage(0, {}, bytes.subspan(written_size, size))) {
      break;
    }
    written_size += size;
  }
  return written_size;
}

void RingConnection::publish() {
  if (outbound_.has_staged_records()) {
    outbound_.publish();
  }
  if (can_peer_sleep_.value_or(true) && outbound_.take_wakeup_request()) [[unlikely]] {
    ::send(socket_, "", 1, MSG_NOSIGNAL);  // If it fails, a wakeup is queued or the end is closed.
  }
}

std::optional<Bytes> RingConnection::read(MutableBytes buffer, std::size_t max_count) {
  std::size_t size = 0;
  for (; max_count > 0 && inbound_.has_record(); --max_count) {
    const auto record = inbound_.peek();
    if (!record || record->payload.empty() || record->payload.size() > kMaxRecordSize)
        [[unlikely]] {
      return std::nullopt;
    }
    if (record->payload.size() > buffer.size() - size) {
      break;
    }
    std::memcpy(buffer.data() + size, record->payload.data(), record->payload.size());
    size += record->payload.size();
    inbound_.pop(kReleasedLineCount);
  }
  if (!can_peer_sleep_.has_value() && size > 0) [[unlikely]] {
    can_peer_sleep_ = outbound_.can_consumer_sleep();
  }
  return buffer.first(size);
}

bool RingConnection::poll_socket() const {
  std::array<std::byte, 64> wakeups;
  const ssize_t size = ::recv(socket_, wakeups.data(), wakeups.size(), 0);
  return size > 0 || (size < 0 && would_block());
}

}  // namespace kestrel
