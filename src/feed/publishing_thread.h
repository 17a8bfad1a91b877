#pragma once

#include <thread>

#include "config/deployment.h"
#include "core/shared_ring.h"
#include "feed/publisher.h"
#include "feed/serving_thread.h"

namespace kestrel::feed {

/// Takes the event loop's records through a ring, publishes them, and passes them to the
/// ServingThread. It does nothing else, so that no request or disk delays a packet. The destructor
/// passes on what is queued.
class PublishingThread final : public FeedSink {
 public:
  [[nodiscard]] static Result<std::unique_ptr<PublishingThread>> start(const NodeContext& context,
                                                                       const Deployment& deployment,
                                                                       ServingThread& server);
  ~PublishingThread() override;

  std::size_t write_records(Bytes records, ReplicaRole role) override;
  bool is_publishing(ReplicaRole role) const override;
  FeedPosition get_synced_position() const override { return server_.get_synced_position(); }

  [[nodiscard]] const std::vector<SocketAddress>& get_destinations() const { return destinations_; }
  [[nodiscard]] const std::string& get_interface_address() const { return interface_address_; }

 private:
  PublishingThread(const NodeContext& context, const Deployment& deployment, ServingThread& server,
                   WakeupEvent wakeup);

  [[nodiscard]] Result<> open_send_socket(const Deployment& deployment, const NodeConfig& node);
  void run_thread(const std::stop_token& stop_token);
  /// Returns whether it has emptied the ring.
  bool forward_records();
  void wait_for_records();
  void send_packet(Bytes packet);

  FeedConfig config_;
  bool can_sleep_;  // The event loop then wakes the thread, with a system call.
  ServingThread& server_;
  WakeupEvent wakeup_;
  std::unique_ptr<RingMemory<1 << 20>> ring_memory_;
  RingProducer producer_;
  alignas(128) RingConsumer consumer_;
  std::atomic<ReplicaRole> role_{ReplicaRole::kUnavailable};
  FileDescriptor socket_;
  std::string interface_address_;
  std::vector<SocketAddress> destinations_;
  Publisher publisher_;
  ByteBuffer batch_;
  WarningCounter send_error_count_;
  std::jthread thread_;
};

}  // namespace kestrel::feed
