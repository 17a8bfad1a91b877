#include "io/shared_memory_link.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>

#include "core/file_descriptor.h"

namespace kestrel {
namespace {

constexpr int kLayoutVersion = 1;  // Part of the file name. Covers PacketRing and both capacities.
constexpr std::size_t kChannelRingBytes = 512 << 10;  // Holds the full window of a channel.
constexpr std::size_t kReplicationRingBytes = 2 << 20;

bool is_same_group(NodeId first, NodeId second) {
  return get_replica(first, 0) == get_replica(second, 0);
}

bool is_channel_client(Role client, Role group) {
  return (client == Role::kGateway && is_replicated(group)) ||
         (client == Role::kEngine && group == Role::kSequencer);
}

bool needs_link(const NodeConfig& first, const NodeConfig& second) {
  return first.id != second.id && first.host == second.host &&
         (is_same_group(first.id, second.id) || is_channel_client(first.id.role, second.id.role) ||
          is_channel_client(second.id.role, first.id.role));
}

/// Every step is idempotent, so both ends may run it at once.
Result<std::shared_ptr<void>> map_shared_file(const std::string& name, std::size_t size) {
  const FileDescriptor file{::shm_open(name.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR)};
  struct stat status{};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0) {
    return make_errno_error("cannot open /dev/shm{}", name);
  }
  // Packets in a ring have no tag: the file's permissions authenticate them.
  if (status.st_uid != ::geteuid() || (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error("/dev/shm{} has owner {} and mode {:04o}; expected owner {} and mode 0600",
                      name, status.st_uid, status.st_mode & ALLPERMS, ::geteuid());
  }
  // Allocation turns a full tmpfs into an error here instead of a SIGBUS later.
  if (TEMP_FAILURE_RETRY(::fallocate(file.get(), 0, 0, size)) != 0) {
    return make_errno_error("cannot allocate {} bytes for /dev/shm{}", size, name);
  }
  void* address =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_errno_error("cannot map /dev/shm{}", name);
  }
  return std::shared_ptr<void>{address, [size](void* start) { ::munmap(start, size); }};
}

Result<SharedMemoryLink> open_link(const std::string& prefix, NodeId node_id,
                                   const NodeConfig& peer) {
  const auto [lower, higher] = std::minmax(node_id, peer.id);
  const std::string name = fmt::format("/{}-link-v{}-{}-{}", prefix, kLayoutVersion,
                                       format_node_name(lower), format_node_name(higher));
  const std::size_t capacity =
      is_same_group(lower, higher) ? kReplicationRingBytes : kChannelRingBytes;
  const std::size_t ring_size = PacketRing::kHeaderSize + capacity;
  const auto mapping = map_shared_file(name, 2 * ring_size);
  KESTREL_RETURN_IF_ERROR(mapping);
  const auto attach_ring = [&, lower = lower](NodeId producer) {
    auto* start = static_cast<std::byte*>(mapping->get());
    return PacketRing{{start + (producer == lower ? 0 : ring_size), ring_size}};
  };
  SharedMemoryLink link{.peer = peer.id,
                        .can_peer_sleep = peer.idle_mode == IdleMode::kSleep,
                        .inbound = attach_ring(peer.id),
                        .outbound = attach_ring(node_id),
                        .mapping = *mapping};
  link.inbound.discard_all();
  return link;
}

}  // namespace

Result<std::vector<SharedMemoryLink>> open_shared_memory_links(const Deployment& deployment,
                                                               const NodeConfig& node) {
  std::vector<SharedMemoryLink> links;
  for (const NodeConfig& peer : deployment.nodes) {
    if (needs_link(node, peer)) {
      auto link = open_link(deployment.shared_memory_prefix, node.id, peer);
      KESTREL_RETURN_IF_ERROR(link);
      links.push_back(std::move(*link));
    }
  }
  return links;
}

}  // namespace kestrel
