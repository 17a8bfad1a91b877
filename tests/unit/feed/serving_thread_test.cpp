#include "feed/serving_thread.h"

#include "feed_fixture.h"
#include "support/scratch_files.h"

namespace kestrel::feed {
namespace {

using ServingThreadTest = ScratchFilesTest;

TEST_F(ServingThreadTest, PublishesItsBacklogAfterAnotherReplicaHasTakenOver) {
  const FileDescriptor subscriber = open_socket(SOCK_DGRAM).value();
  ASSERT_TRUE(bind_socket(subscriber, parse_socket_address("127.0.0.1", 0).value()));
  ServiceHarness harness{make_engine_node(EngineId{0}), {.id = 7}};
  const Deployment deployment{
      .feed = {.destinations = format_socket_address(get_local_address(subscriber))},
      .hosts = {{"local", "127.0.0.1"}},
      .nodes = {{.id = harness.context.node_id, .host = "local", .data_directory = directory_}}};
  const auto thread = ServingThread::start(harness.context, deployment).value();

  ByteBuffer records = make_marker(FeedMarker::Kind::kSessionStart, {1});
  append_bytes(records, make_blocks(1, 11));
  // The thread takes nothing while the store is locked.
  ASSERT_TRUE(thread->access_store([&](FeedStore&, FeedRole) {
    return thread->queue_records(records, {.should_sink_publish = true}) == records.size() &&
           thread->queue_records({}, {}) == 0;
  }));
  EXPECT_EQ(thread->access_store([&](FeedStore&, FeedRole) {
    return harness.metrics.get_value("feed_background_packets_total");
  }),
            1);
}

}  // namespace
}  // namespace kestrel::feed
