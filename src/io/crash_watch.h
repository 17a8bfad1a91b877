#pragma once

#include <memory>
#include <thread>

#include "io/udp_sender.h"

namespace kestrel {

/// A robust mutex in shared memory, which a replica holds while it runs. The kernel releases it as
/// soon as the holding thread dies, whereas sockets close only after the memory is freed, which
/// takes up to 160 ms. Create and destroy it on the event loop's thread.
class LivenessLock {
 public:
  [[nodiscard]] static Result<LivenessLock> acquire(const Deployment& deployment,
                                                    const NodeConfig& node, std::uint64_t nonce);

 private:
  explicit LivenessLock(std::shared_ptr<void> holder) : holder_{std::move(holder)} {}

  std::shared_ptr<void> holder_;
};

/// Waits on the LivenessLock of the replica that precedes this node on its host, and sends that
/// replica's peers a CrashHint when it is released. Without a watcher, they wait for a timeout.
class CrashWatcher {
 public:
  /// `bound_socket` must outlive the watcher. Returns null if there is no replica to watch.
  [[nodiscard]] static Result<std::unique_ptr<CrashWatcher>> start(
      const Deployment& deployment, const FileDescriptor& bound_socket,
      const PacketIdentity& identity);

 private:
  CrashWatcher(NodeId replica, std::string file_name, const FileDescriptor& bound_socket,
               const PacketIdentity& identity);

  void run_thread(const std::stop_token& stop_token);
  void send_hints(std::uint64_t nonce);

  NodeId replica_;
  std::string file_name_;
  Metrics metrics_;
  UdpSender sender_;
  std::jthread thread_;
};

}  // namespace kestrel
