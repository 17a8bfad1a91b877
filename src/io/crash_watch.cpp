#include "io/crash_watch.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>

#include "io/shared_file.h"

namespace kestrel {
namespace {

constexpr Duration kPollInterval = 100ms;  // Bounds the wait for the thread to stop.
constexpr int kHintCount = 2;              // Datagrams can be lost.

struct LockFile {
  pthread_mutex_t mutex;
  std::atomic<std::uint64_t> nonce;  // 0 until the mutex is held.
};

std::string format_file_name(const Deployment& deployment, const NodeConfig& node) {
  return fmt::format("/{}-alive-v1-{}-{}", deployment.shared_memory_prefix,
                     deployment.get_address(node), node.udp_port);
}

const NodeConfig* find_watched_replica(const Deployment& deployment, NodeId watcher_id) {
  const NodeConfig* const watcher = deployment.find_node(watcher_id);
  std::vector<const NodeConfig*> local_nodes;
  for (const NodeConfig& node : deployment.nodes) {
    if (node.host == watcher->host) {
      local_nodes.push_back(&node);
    }
  }
  const auto position = std::ranges::find(local_nodes, watcher);
  const NodeConfig* const previous =
      position == local_nodes.begin() ? local_nodes.back() : *std::prev(position);
  return previous != watcher && is_replicated(previous->id.role) ? previous : nullptr;
}

/// Returns false if the mutex is still held after kPollInterval.
bool wait_for_release(pthread_mutex_t& mutex) {
  const Duration deadline = read_clocks().monotonic.time_since_epoch() + kPollInterval;
  const timespec native_deadline{deadline / 1s, (deadline % 1s).count()};
  const int result = ::pthread_mutex_clocklock(&mutex, CLOCK_MONOTONIC, &native_deadline);
  if (result == 0 || result == EOWNERDEAD) {
    ::pthread_mutex_unlock(&mutex);
  }
  return result != ETIMEDOUT;
}

}  // namespace

Result<LivenessLock> LivenessLock::acquire(const Deployment& deployment, const NodeConfig& node,
                                           std::uint64_t nonce) {
  const std::string name = format_file_name(deployment, node);
  ::shm_unlink(name.c_str());  // A watcher may still use the previous process's mutex.
  const auto mapping = map_shared_file(name, sizeof(LockFile));
  KESTREL_RETURN_IF_ERROR(mapping);
  auto* const file = static_cast<LockFile*>(mapping->get());
  pthread_mutexattr_t attributes;
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  ::pthread_mutex_init(&file->mutex, &attributes);
  ::pthread_mutexattr_destroy(&attributes);
  ::pthread_mutex_lock(&file->mutex);
  file->nonce = nonce;
  return LivenessLock{{&file->mutex, [mapping = *mapping](pthread_mutex_t* mutex) {
                         ::pthread_mutex_unlock(mutex);
                       }}};
}

Result<std::unique_ptr<CrashWatcher>> CrashWatcher::start(const Deployment& deployment,
                                                          const FileDescriptor& bound_socket,
                                                          const PacketIdentity& identity) {
  const NodeConfig* const replica = find_watched_replica(deployment, identity.node_id);
  if (replica == nullptr) {
    return nullptr;
  }
  std::unique_ptr<CrashWatcher> watcher{new CrashWatcher{
      replica->id, format_file_name(deployment, *replica), bound_socket, identity}};
  KESTREL_RETURN_IF_ERROR(watcher->sender_.load_routes(deployment));
  watcher->thread_ = std::jthread{std::bind_front(&CrashWatcher::run_thread, watcher.get())};
  return watcher;
}

CrashWatcher::CrashWatcher(NodeId replica, std::string file_name,
                           const FileDescriptor& bound_socket, const PacketIdentity& identity)
    : replica_{replica},
      file_name_{std::move(file_name)},
      sender_{bound_socket, identity, metrics_} {}

void CrashWatcher::run_thread(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "crash-watch");
  std::uint64_t reported_nonce = 0;
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
    const auto mapping = map_shared_file(file_name_, sizeof(LockFile), /*should_create=*/false);
    auto* const file = mapping ? static_cast<LockFile*>(mapping->get()) : nullptr;
    const std::uint64_t nonce = file != nullptr ? file->nonce.load() : 0;
    if (nonce == 0 || nonce == reported_nonce) {
      continue;
    }
    while (!wait_for_release(file->mutex)) {
      if (stop_token.stop_requested()) {
        return;
      }
    }
    send_hints(nonce);
    reported_nonce = nonce;
  }
}

void CrashWatcher::send_hints(std::uint64_t nonce) {
  const CrashHint hint{.node_id = replica_, .nonce = nonce};
  for (int count = 0; count < kHintCount; ++count) {
    for (std::uint8_t offset = 1; offset < kReplicaCount; ++offset) {
      const NodeId peer = get_replica(replica_, (replica_.replica_index + offset) % kReplicaCount);
      sender_.send({peer, MessageKind::kCrashHint, to_bytes(hint)});
    }
  }
}

}  // namespace kestrel
