#pragma once

#include "feed/publishing_thread.h"
#include "io/node_runtime.h"

namespace kestrel::feed {

/// An engine replica's market data feed: three threads on the background CPUs, and its HTTP routes.
class FeedService {
 public:
  /// Call it after the data directory is open, and before NodeRuntime::run.
  [[nodiscard]] static Result<std::unique_ptr<FeedService>> start(NodeRuntime& runtime);

  [[nodiscard]] FeedSink& get_sink() { return *publisher_; }

 private:
  explicit FeedService(const NodeRuntime& runtime) : runtime_{runtime} {}

  void add_routes(HttpRouter& router);
  [[nodiscard]] HttpResponse describe_status(FeedStore& store, ReplicaRole role) const;
  void run_maintenance(const std::stop_token& stop_token);
  void limit_archive_size();
  /// Makes one pass over the archive's holes. Returns false if it leaves one.
  bool repair_archive(const std::stop_token& stop_token);

  const NodeRuntime& runtime_;
  std::unique_ptr<ServingThread> server_;
  std::unique_ptr<PublishingThread> publisher_;
  std::jthread maintenance_thread_;
};

}  // namespace kestrel::feed
