#include "bench/feed_subscriber.h"

#include <pthread.h>
#include <sys/resource.h>

#include <future>

#include "wire/ouch_messages.h"

namespace kestrel::bench {
namespace {

constexpr int kNiceValue = 5;  // The nodes' threads go first.
/// The kernel stamps each packet, so batching changes no figure, and spares the publisher a wakeup.
constexpr Duration kBatchInterval = 500us;
constexpr Duration kReportTimeout = 200ms;
constexpr Duration kStallTimeout = 10s;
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

}  // namespace

Result<std::unique_ptr<FeedSubscriber>> FeedSubscriber::start(const Deployment& deployment,
                                                              const Genesis& genesis,
                                                              const ReportTimes& report_times,
                                                              WallTime start_time) {
  std::unique_ptr<FeedSubscriber> subscriber{
      new FeedSubscriber{deployment, genesis, report_times, start_time}};
  auto client = list_feed_addresses(deployment).and_then([&](const auto& feeds) {
    return MarketDataClient::open(feeds, subscriber.get(),
                                  {.uses_snapshots = false, .keeps_levels = false});
  });
  KESTREL_RETURN_IF_ERROR(client);
  subscriber->client_ = std::move(*client);
  subscriber->thread_ =
      std::jthread{std::bind_front(&FeedSubscriber::run_thread, subscriber.get())};
  return subscriber;
}

void FeedSubscriber::run_thread(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "feed-check");
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceValue);
  while (!stop_token.stop_requested()) {
    const std::uint64_t message_count = result_.message_count;
    client_->poll(0s);
    resolve_samples(read_clocks().wall - kReportTimeout);
    if (result_.message_count - message_count < FeedDigest::kBlockMessageCount) {
      std::this_thread::sleep_for(kBatchInterval);
    }
  }
}

void FeedSubscriber::on_message(const MarketBook& book, std::uint64_t message_number,
                                Bytes message) {
  while (&client_->get_receiver(engine_index_).get_book() != &book) {
    engine_index_ = (engine_index_ + 1) % digests_.size();
  }
  digests_[engine_index_].add_message(message_number, message);
  ++result_.message_count;
  itch::visit_message_of<itch::AddOrder>(message, [&](const itch::AddOrder& order) {
    const WallTime time = client_->get_arrival_time();
    if (ReportTimes::is_sampled(order.order_reference) && time >= start_time_) {
      samples_.push_back({order.order_reference, time});
      result_.age.record_latency(Duration{ouch::to_timestamp(time)} -
                                 Duration{+order.header.timestamp});
    }
  });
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
  std::vector<std::future<Result<ReplayedFeed>>> replays;
  replays.reserve(digests_.size());
  for (std::size_t index = 0; index < digests_.size(); ++index) {
    replays.push_back(
        std::async(std::launch::async, &FeedSubscriber::replay_replica, this, index, 0));
  }
  for (std::size_t index = 0; index < digests_.size(); ++index) {
    check_engine(index, replays[index].get());
  }
  resolve_samples(WallTime::max());
  return std::move(result_);
}

Result<ReplayedFeed> FeedSubscriber::replay_replica(std::size_t engine_index, int attempt) const {
  const NodeId group = make_engine_node(static_cast<EngineId>(engine_index));
  return replay_feed(deployment_, genesis_,
                     *deployment_.find_node(get_replica(group, attempt % kReplicaCount)));
}

void FeedSubscriber::check_engine(std::size_t engine_index, Result<ReplayedFeed> replayed) {
  const FeedReceiver& receiver = client_->get_receiver(engine_index);
  const auto add_violation = [&](const std::string& message) {
    result_.violations.push_back(fmt::format("the feed of engine {}: {}", engine_index, message));
  };
  // A replica's files can lag, and the end of a session can cancel orders.
  for (int attempt = 1;; ++attempt) {
    if (replayed && !receive_until(receiver, replayed->next.message_number)) {
      return add_violation(fmt::format("message {} of {} cannot be received",
                                       receiver.get_next_number(),
                                       replayed->next.message_number - 1));
    }
    if (replayed && receiver.get_next_number() == replayed->next.message_number) {
      break;
    }
    if (attempt == kMaxReplayCount) {
      return add_violation(replayed ? fmt::format("it has {} messages, and the log gives {}",
                                                  receiver.get_next_number() - 1,
                                                  replayed->next.message_number - 1)
                                    : "no log can be replayed: " + replayed.error().message);
    }
    std::this_thread::sleep_for(kReplayInterval);
    replayed = replay_replica(engine_index, attempt);
  }
  if (receiver.get_contradiction_count() > 0) {
    add_violation(
        fmt::format("{} messages contradict earlier ones", receiver.get_contradiction_count()));
  }
  std::ranges::for_each(compare_feed(receiver.get_book(), digests_[engine_index], *replayed),
                        add_violation);
  result_.compared_message_count += replayed->digest.get_message_count();
  result_.compared_order_count += replayed->orders.size();
}

bool FeedSubscriber::receive_until(const FeedReceiver& receiver, std::uint64_t message_number) {
  MonotonicTime progress_time = read_clocks().monotonic;
  while (receiver.get_next_number() < message_number) {
    const std::uint64_t next_number = receiver.get_next_number();
    client_->poll(kReplayInterval);
    const MonotonicTime now = read_clocks().monotonic;
    if (receiver.get_next_number() > next_number) {
      progress_time = now;
    } else if (now - progress_time > kStallTimeout) {
      return false;
    }
  }
  return true;
}

}  // namespace kestrel::bench
