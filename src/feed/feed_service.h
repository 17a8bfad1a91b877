#pragma once

#include "feed/serving_thread.h"
#include "io/node_runtime.h"

namespace kestrel::feed {

/// An engine replica's market data feed: two threads on the background CPUs, and its HTTP routes.
class FeedService final : public FeedSink {
 public:
  /// Call it after the data directory is open, and before NodeRuntime::run.
  /// It waits until its directory can be opened, and returns null if the rest fails for 10 s.
  [[nodiscard]] static Result<std::unique_ptr<FeedService>> start(NodeRuntime& runtime);

  std::size_t write_records(Bytes records, FeedRole role) override {
    return server_->queue_records(records, role);
  }
  void send_packet(Bytes packet) override { sender_.send_packet(packet); }
  std::size_t get_max_packet_size() const override { return sender_.get_max_packet_size(); }
  FeedPosition get_synced_position() const override { return server_->get_synced_position(); }

 private:
  explicit FeedService(const NodeRuntime& runtime)
      : runtime_{runtime}, sender_{runtime.get_context().metrics, /*is_background=*/false} {}

  void add_routes(HttpRouter& router);
  [[nodiscard]] HttpResponse describe_status(FeedStore& store, FeedRole role) const;
  void run_maintenance(const std::stop_token& stop_token);
  void limit_archive_size();
  /// Makes one pass over the archive's holes. Returns false if it leaves one.
  bool repair_archive(const std::stop_token& stop_token);

  const NodeRuntime& runtime_;
  std::unique_ptr<ServingThread> server_;
  PacketSender sender_;
  std::jthread maintenance_thread_;
};

}  // namespace kestrel::feed
