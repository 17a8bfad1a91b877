#include "bench/feed_subscriber.h"

#include <linux/sock_diag.h>
#include <pthread.h>

#include <future>

#include "io/scheduling_weight.h"
#include "io/socket.h"
#include "wire/ouch_messages.h"

namespace kestrel::bench {
namespace {

/// The kernel stamps each packet, so batching changes no figure, and spares the publisher a wakeup.
constexpr Duration kBatchInterval = 2ms;
/// At 3 million orders/s this holds seconds of a feed, and a usual net.core.rmem_max a tenth of
/// one. The thread can wait longer than that for the CPUs, which it shares with the nodes' threads.
constexpr int kPrivilegedBufferBytes = 256 << 20;
constexpr Duration kReportTimeout = 200ms;
constexpr Duration kSnapshotTimeout = 30s;
constexpr Duration kReplayInterval = 200ms;
constexpr int kMaxReplayCount = 15;

Result<std::vector<FeedAddresses>> list_feed_addresses(const Deployment& deployment) {
  std::vector<FeedAddresses> feeds(deployment.cluster.engine_count);
  for (const NodeConfig& node : deployment.nodes) {
    if (node.id.role != Role::kEngine) {
      continue;
    }
    const auto destinations =
        list_feed_destinations(deployment, static_cast<EngineId>(node.id.index));
    KESTREL_RETURN_IF_ERROR(destinations);
    const std::string& host = deployment.get_address(node);
    const FeedPorts ports = get_feed_ports(deployment, node);
    FeedAddresses& feed = feeds[node.id.index];
    feed.destination =
        fmt::format("{}:{}", destinations->front().address, destinations->front().port);
    feed.interface_address = get_feed_interface(deployment, node);
    feed.request_addresses.push_back(fmt::format("{}:{}", host, ports.request_port));
    feed.snapshot_addresses.push_back(fmt::format("{}:{}", host, ports.snapshot_port));
  }
  return feeds;
}

std::uint32_t count_dropped_packets(const FileDescriptor& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
  socklen_t size = sizeof(counters);
  KESTREL_ASSERT(::getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, counters.data(), &size) == 0,
                 "SO_MEMINFO failed with errno {}", errno);
  return counters[SK_MEMINFO_DROPS];
}

}  // namespace

Result<std::unique_ptr<FeedSubscriber>> FeedSubscriber::start(const Deployment& deployment,
                                                              const Genesis& genesis,
                                                              const ReportTimes& report_times,
                                                              WallTime start_time) {
  std::unique_ptr<FeedSubscriber> subscriber{
      new FeedSubscriber{deployment, genesis, report_times, start_time}};
  const auto feeds = list_feed_addresses(deployment);
  KESTREL_RETURN_IF_ERROR(feeds);
  for (const FeedAddresses& addresses : *feeds) {
    auto socket = open_live_socket(addresses);
    KESTREL_RETURN_IF_ERROR(socket);
    KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_TIMESTAMPNS, 1));
    std::ignore = set_socket_option(*socket, SOL_SOCKET, SO_RCVBUFFORCE, kPrivilegedBufferBytes);
    subscriber->feeds_.push_back({addresses, std::move(*socket)});
  }
  subscriber->thread_ =
      std::jthread{std::bind_front(&FeedSubscriber::run_thread, subscriber.get())};
  return subscriber;
}

void FeedSubscriber::run_thread(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "feed-check");
  raise_thread_weight();
  ByteBuffer buffer(UINT16_MAX);
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(kBatchInterval);
    for (Feed& feed : feeds_) {
      // It stops at a packet that is newer than this call, so that no feed starves the others.
      const WallTime now = read_clocks().wall;
      for (WallTime arrival_time; arrival_time <= now;) {
        const std::size_t size = read_socket(feed.socket, buffer, &arrival_time).value_or(0);
        if (size == 0) {
          break;
        }
        on_packet(feed, Bytes{buffer}.first(size), arrival_time);
      }
    }
    resolve_samples(read_clocks().wall - kReportTimeout);
  }
}

void FeedSubscriber::on_packet(Feed& feed, Bytes packet, WallTime arrival_time) {
  std::uint64_t number = consume_value<MoldHeader>(packet).value_or(MoldHeader{}).message_number;
  if (feed.next_number != 0 && number > feed.next_number) {
    result_.lost_count += number - feed.next_number;
  }
  for (Bytes message; !(message = consume_block(packet)).empty(); ++number) {
    if (number < feed.next_number) {
      continue;  // A new responder has repeated it.
    }
    feed.digest.add_message(number, message);
    ++result_.message_count;
    itch::visit_message_of<itch::AddOrder>(message, [&](const itch::AddOrder& order) {
      if (ReportTimes::is_sampled(order.order_reference) && arrival_time >= start_time_) {
        samples_.push_back({order.order_reference, arrival_time});
        result_.age.record_latency(Duration{ouch::to_timestamp(arrival_time)} -
                                   Duration{+order.header.timestamp});
      }
    });
  }
  feed.next_number = std::max(feed.next_number, number);
}

void FeedSubscriber::resolve_samples(WallTime time) {
  for (; !samples_.empty() && samples_.front().arrival_time < time; samples_.pop_front()) {
    const auto& [order_reference, arrival_time] = samples_.front();
    if (const std::optional<WallTime> report_time = report_times_.find_time(order_reference)) {
      result_.delay.record_latency(arrival_time - *report_time);
    }
  }
}

FeedResult FeedSubscriber::finish_check() {
  thread_ = {};
  resolve_samples(WallTime::max());
  std::vector<std::future<Result<ReplayedFeed>>> replays(feeds_.size());
  for (std::size_t index = 0; index < feeds_.size(); ++index) {
    result_.dropped_packet_count += count_dropped_packets(feeds_[index].socket);
    replays[index] = std::async(std::launch::async, &FeedSubscriber::check_book, this, index);
  }
  for (std::size_t index = 0; index < feeds_.size(); ++index) {
    const auto result =
        replays[index].get().and_then([&](const ReplayedFeed& replayed) -> Result<> {
          const auto [message_count, block_start] =
              feeds_[index].digest.compare_blocks(replayed.digest);
          result_.compared_message_count += message_count;
          result_.compared_order_count += replayed.orders.size();
          if (block_start) {
            return make_error("the {} messages from {} differ from those of the log",
                              FeedDigest::kBlockMessageCount, *block_start);
          }
          return {};
        });
    if (!result) {
      result_.violations.push_back(
          fmt::format("the feed of engine {}: {}", index, result.error().message));
    }
  }
  return std::move(result_);
}

Result<ReplayedFeed> FeedSubscriber::check_book(std::size_t engine_index) const {
  const NodeId group = make_engine_node(static_cast<EngineId>(engine_index));
  // A replica's files can lag, and the end of a session can cancel orders.
  for (int attempt = 1;; ++attempt) {
    auto replayed = replay_feed(
        deployment_, genesis_, *deployment_.find_node(get_replica(group, attempt % kReplicaCount)));
    auto client =
        MarketDataClient::open({feeds_[engine_index].addresses}, nullptr, {.keeps_levels = false});
    KESTREL_RETURN_IF_ERROR(client);
    KESTREL_RETURN_IF_ERROR(client->wait_until_current(kSnapshotTimeout));
    const FeedReceiver& receiver = client->get_receiver(0);
    if (replayed && receiver.get_next_number() == replayed->next.message_number) {
      KESTREL_RETURN_IF_ERROR(compare_book(receiver.get_book(), *replayed));
      return replayed;
    }
    if (attempt == kMaxReplayCount) {
      KESTREL_RETURN_IF_ERROR(replayed);
      return make_error("it has {} messages, and the log gives {}", receiver.get_next_number() - 1,
                        replayed->next.message_number - 1);
    }
    std::this_thread::sleep_for(kReplayInterval);
  }
}

}  // namespace kestrel::bench
