#pragma once

#include <mutex>
#include <thread>

#include "config/deployment.h"
#include "feed/packet_sender.h"
#include "feed/record_queue.h"
#include "feed/request_server.h"
#include "feed/snapshot_server.h"
#include "feed/wakeup_event.h"
#include "io/tcp_server.h"
#include "wire/mold_publisher.h"

namespace kestrel::feed {

/// Owns a replica's FeedStore, serves its request and snapshot ports, and publishes for a replica
/// whose event loop orders wait for. It runs at a low priority, so that subscribers cannot take the
/// CPU from the threads that write the log.
class ServingThread {
 public:
  [[nodiscard]] static Result<std::unique_ptr<ServingThread>> start(const NodeContext& context,
                                                                    const Deployment& deployment);
  /// Creates the feed's directory if necessary.
  [[nodiscard]] static Result<std::unique_ptr<Disk>> open_disk(const NodeConfig& node);
  ~ServingThread();

  /// For the event loop; see FeedSink::write_records.
  [[nodiscard]] std::size_t queue_records(Bytes records, FeedRole role);

  // Any thread may call these. They never wait for the store.
  [[nodiscard]] FeedPosition get_synced_position() const;
  [[nodiscard]] SocketAddress get_request_address() const { return get_local_address(socket_); }
  [[nodiscard]] SocketAddress get_snapshot_address() const { return tcp_server_->get_address(); }

  /// Returns `function(FeedStore&, FeedRole)`, for which the store has every queued record.
  auto access_store(auto function) {
    const std::scoped_lock lock{store_mutex_};
    take_records();
    auto result = function(*store_, role_);
    if (store_->get_archive().has_work()) {
      wakeup_.signal();
    }
    return result;
  }

 private:
  ServingThread(WakeupEvent wakeup, Metrics& metrics, bool can_sleep);

  [[nodiscard]] Result<> open_ports(const Deployment& deployment, const NodeConfig& node,
                                    Metrics& metrics);
  void run_thread(const std::stop_token& stop_token);
  /// Returns whether there were any.
  bool take_records();
  /// Returns false if it has left requests unread.
  bool answer_requests(MonotonicTime now);
  [[nodiscard]] bool is_allowed(std::uint32_t address) const;

  bool can_sleep_;  // The event loop then wakes the thread, with a system call.
  WakeupEvent wakeup_;
  std::vector<AddressRange> networks_;
  FileDescriptor socket_;
  std::unique_ptr<TcpServer> tcp_server_;
  std::atomic<std::uint64_t> synced_position_{1};  // The day, and then the message number.
  std::atomic<FeedRole> queued_role_{};
  RecordQueue queue_;  // Its consumer holds `store_mutex_`.

  std::mutex store_mutex_;  // Guards the remaining members.
  FeedRole role_;
  PacketSender sender_;
  std::optional<MoldPublisher> publisher_;
  std::unique_ptr<Disk> disk_;
  std::optional<FeedStore> store_;
  std::optional<RequestServer> requests_;
  std::optional<SnapshotServer> snapshots_;
  WarningCounter refused_count_;
  std::jthread thread_;
};

}  // namespace kestrel::feed
