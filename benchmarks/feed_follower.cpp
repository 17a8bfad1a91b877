// A trial of a follower that does not vote: it tails a replica's log files from the first entry,
// applies them to an engine of its own, and reports how old each command is when its feed messages
// exist. Usage: feed_follower CLUSTER_DIRECTORY REPLICA_NAME WARMUP_SECONDS SECONDS

#include <thread>

#include "bench/latency_histogram.h"
#include "channel/service_machine.h"
#include "config/genesis_file.h"
#include "engine/engine.h"
#include "replication/committed_log_reader.h"
#include "storage/posix_disk.h"
#include "support/recording_transport.h"

using namespace kestrel;

int main(int argc, char** argv) {
  KESTREL_ASSERT(argc == 5, "expected 4 arguments, not {}", argc - 1);
  const Deployment deployment = load_layout(argv[1]).value();
  const Genesis genesis = load_genesis(deployment).value();
  const NodeConfig& replica = *deployment.find_node(argv[2]);
  RecordingTransport transport;
  Metrics metrics;
  ChannelTable channels;
  const NodeContext context{replica.id, 1, deployment.cluster, genesis, transport, metrics};
  const auto engine = std::make_unique<Engine>(context, channels);
  FeedWriter& feed = engine->get_feed();
  feed.write_image({});
  ServiceMachine machine{context, channels, *engine};
  const auto disk = open_posix_disk_reader(replica.data_directory).value();
  auto reader = CommittedLogReader::open(*disk).value();

  const WallTime start_time = read_clocks().wall + from_seconds(std::stod(argv[3]));
  const WallTime end_time = start_time + from_seconds(std::stod(argv[4]));
  bench::LatencyHistogram ages;
  for (WallTime now; (now = read_clocks().wall) < end_time;) {
    const auto entry = reader.read_next_entry().value();
    if (!entry) {
      std::this_thread::sleep_for(100us);
    } else if (entry->kind == EntryKind::kCommand) {
      const Result<> result = machine.apply_command(entry->command, entry->time);
      KESTREL_ASSERT(result.has_value(), "{}", result.error().message);
      while (engine->has_unfinished_command()) {
        engine->resume_command();
      }
      if (!feed.get_records().empty() && now >= start_time) {
        ages.record_latency(now - entry->time.wall);
      }
      feed.discard_records(feed.get_records().size());
    }
  }
  fmt::print("follower: age p50 {} us, p99 {} us; {} ns of CPU for each of {} messages\n",
             ages.compute_quantile(0.5) / 1us, ages.compute_quantile(0.99) / 1us,
             std::clock() * 1000 / feed.get_next_position().message_number,
             feed.get_next_position().message_number);
}
