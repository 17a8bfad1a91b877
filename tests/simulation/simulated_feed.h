#pragma once

#include "client/feed_receiver.h"
#include "engine/engine_node.h"
#include "feed/archive_repair.h"
#include "feed/request_server.h"
#include "feed/snapshot_server.h"
#include "simulation/feed_checker.h"
#include "simulation/tcp_listener.h"
#include "support/memory_disk.h"
#include "wire/mold_publisher.h"

namespace kestrel::simulation {

class SimulatedFeed;

/// The feed of one engine process. Its work, which has a thread in production, runs after each step
/// of the replica. In the fault phase it sometimes stops taking records.
class FeedProcess final : public FeedSink {
 public:
  FeedProcess(SimulatedFeed& feed, const NodeContext& context, EngineNode& node, Poller& poller);
  ~FeedProcess() override;

  void run_step(ClockReading now);
  void queue_request(ByteBuffer request);
  [[nodiscard]] feed::FeedStore& get_store() { return store_; }

  std::size_t write_records(Bytes records, FeedRole role) override;
  void send_packet(Bytes packet) override;
  std::size_t get_max_packet_size() const override { return kMaxFeedPacketSize; }
  FeedPosition get_synced_position() const override { return store_.get_synced_position(); }

 private:
  void repair_archive();

  SimulatedFeed& feed_;
  std::uint8_t replica_index_;
  EngineNode& node_;
  Poller& poller_;
  feed::FeedStore store_;
  MoldPublisher publisher_;
  feed::RequestServer requests_;
  feed::SnapshotServer snapshots_;
  feed::ArchiveRepair repair_;
  std::vector<ByteBuffer> queued_requests_;
  FeedRole role_;
  Duration stall_end_time_{};
  Duration repair_time_{};
};

/// One engine's feed: its replicas' disks and ports, a lossy network, and a subscriber that is
/// replaced now and then.
class SimulatedFeed final : private FeedTransport, private FeedListener {
 public:
  SimulatedFeed(const GroundTruth& truth, EngineId engine_id);

  /// Returns whether the subscriber has the engine's last message, and each running replica has
  /// every message of the session that another has.
  [[nodiscard]] bool has_converged() const;

 private:
  friend class FeedProcess;

  struct Replica {
    MemoryDisk disk;
    TcpListener listener;
    FeedProcess* process = nullptr;
  };

  void send_request(std::size_t server_index, Bytes request) override;
  void open_snapshot(std::size_t server_index, Bytes login) override;
  void close_snapshot() override;
  void on_message(const MarketBook& book, std::uint64_t message_number, Bytes message) override;
  void on_reset(const MarketBook& book) override;

  void send_packet(Bytes packet, bool is_reply);
  /// Runs `deliver` after a network delay, unless the datagram is lost.
  void transmit(Scheduler::Task deliver);
  void run_subscriber();
  void change_faults();
  [[nodiscard]] bool has_faults() const { return get_time() < fault_end_time_; }
  [[nodiscard]] Duration get_time() const { return environment_.scheduler.get_time(); }
  [[nodiscard]] MonotonicTime get_clock() const { return MonotonicTime{1h + get_time()}; }

  Environment& environment_;
  Duration fault_end_time_ = environment_.scenario.fault_phase_duration;
  FeedChecker checker_;
  std::array<Replica, kReplicaCount> replicas_;
  double loss_probability_ = 0;
  Poller poller_;
  std::optional<FeedReceiver> receiver_;
  TcpConnectionPointer connection_;
  ByteBuffer unsent_login_;
};

}  // namespace kestrel::simulation
