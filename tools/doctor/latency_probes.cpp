#include "doctor/latency_probes.h"

#include <poll.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>
#include <future>
#include <memory>

#include "core/cpu_affinity.h"
#include "core/shared_ring.h"
#include "io/socket.h"
#include "io/udp_receiver.h"

namespace kestrel {
namespace {

using Clock = std::chrono::steady_clock;
using Message = std::array<std::byte, 128>;

constexpr Duration kSpinningSendInterval = 20us;
constexpr Duration kSleepingSendInterval = 500us;  // Long enough for the receiver's CPU to go idle.
constexpr std::chrono::milliseconds kDeliveryTimeout = 10s;

/// The two ends of what a probe measures.
struct ProbePath {
  Duration send_interval;
  std::function<void()> send_message;
  std::function<bool()> receive_message;  // Returns false if there was none.
};

LatencySummary summarize_samples(std::vector<Duration> samples) {
  std::ranges::sort(samples);
  return {samples[samples.size() / 2], samples[samples.size() * 99 / 100]};
}

/// Keeps one message in flight, so no sample includes queueing. Takes at least one sample.
Result<LatencySummary> collect_samples(const ProbePath& path, Duration duration,
                                       const std::atomic<MonotonicTime>& arrival_time) {
  std::vector<Duration> samples;
  const MonotonicTime deadline = Clock::now() + duration;
  do {
    const MonotonicTime previous_arrival_time = arrival_time;
    const MonotonicTime send_time = Clock::now();
    path.send_message();
    while (arrival_time.load() == previous_arrival_time ||
           Clock::now() < send_time + path.send_interval) {
      if (Clock::now() > send_time + kDeliveryTimeout) {
        return make_error("a loopback message did not arrive in {} ms", kDeliveryTimeout.count());
      }
    }
    samples.push_back(arrival_time.load() - send_time);
  } while (Clock::now() < deadline);
  return summarize_samples(std::move(samples));
}

Result<LatencySummary> measure_path(const ProbePath& path, const ProbeOptions& options) {
  alignas(64) std::atomic<MonotonicTime> arrival_time{};
  alignas(64) std::atomic<bool> is_finished{false};
  auto receiver = std::async(std::launch::async, [&] {
    return set_thread_affinity({options.receiver_cpu}).map([&] {
      while (!is_finished) {
        if (path.receive_message()) {
          arrival_time = Clock::now();
        }
      }
    });
  });
  auto sender = std::async(std::launch::async, [&] {
    return set_thread_affinity({options.sender_cpu}).and_then([&] {
      return collect_samples(path, options.duration, arrival_time);
    });
  });
  sender.wait();
  is_finished = true;
  KESTREL_RETURN_IF_ERROR(receiver.get());
  return sender.get();
}

void wait_until_readable(const FileDescriptor& socket, std::chrono::milliseconds timeout) {
  pollfd entry{socket.get(), POLLIN};
  ::poll(&entry, 1, timeout.count());
}

Result<LatencySummary> measure_sockets(const FileDescriptor& sender, const FileDescriptor& receiver,
                                       bool should_sleep, const ProbeOptions& options) {
  const auto send_message = [&] { std::ignore = write_socket(sender, Message{}); };
  const auto receive_message = [&] {
    if (should_sleep) {
      wait_until_readable(receiver, 10ms);
    }
    Message message;
    return read_socket(receiver, message).value_or(0) > 0;
  };
  const Duration send_interval = should_sleep ? kSleepingSendInterval : kSpinningSendInterval;
  return measure_path({send_interval, send_message, receive_message}, options);
}

Result<LatencySummary> measure_udp_sockets(bool should_sleep, const ProbeOptions& options) {
  const auto receiver = parse_socket_address("127.0.0.1", 0).and_then(open_unicast_socket);
  KESTREL_RETURN_IF_ERROR(receiver);
  const auto sender = open_socket(SOCK_DGRAM);
  KESTREL_RETURN_IF_ERROR(sender);
  KESTREL_RETURN_IF_ERROR(connect_socket(*sender, get_local_address(*receiver)));
  return measure_sockets(*sender, *receiver, should_sleep, options);
}

}  // namespace

Result<LatencySummary> measure_tcp_latency(const ProbeOptions& options) {
  const auto listener = parse_socket_address("127.0.0.1", 0).and_then(open_tcp_listener);
  KESTREL_RETURN_IF_ERROR(listener);
  const auto sender = start_tcp_connection(get_local_address(*listener));
  KESTREL_RETURN_IF_ERROR(sender);
  wait_until_readable(*listener, kDeliveryTimeout);
  const FileDescriptor receiver{::accept4(listener->get(), nullptr, nullptr, SOCK_NONBLOCK)};
  if (!receiver.is_open()) {
    return make_errno_error("cannot accept a loopback connection");
  }
  return measure_sockets(*sender, receiver, /*should_sleep=*/false, options);
}

Result<LatencySummary> measure_udp_latency(const ProbeOptions& options) {
  return measure_udp_sockets(/*should_sleep=*/false, options);
}

Result<LatencySummary> measure_wakeup_latency(const ProbeOptions& options) {
  return measure_udp_sockets(/*should_sleep=*/true, options);
}

Result<LatencySummary> measure_ring_latency(const ProbeOptions& options) {
  const auto memory = std::make_unique<RingMemory<512 << 10>>();
  alignas(64) RingProducer producer{memory->bytes};
  alignas(64) RingConsumer consumer{memory->bytes, false};
  const std::array<std::byte, 56> message{};  // One cache line, as an order is.
  const auto send_message = [&] { std::ignore = producer.push(0, {}, message); };
  const auto receive_message = [&] {
    if (!consumer.has_record()) {
      return false;
    }
    const bool is_complete = std::ranges::equal(consumer.peek()->payload, message);
    consumer.pop();
    return is_complete;
  };
  return measure_path({kSpinningSendInterval, send_message, receive_message}, options);
}

Result<LatencySummary> measure_fdatasync_latency(const std::filesystem::path& directory,
                                                 Duration duration) {
  constexpr std::size_t kMaxSampleCount = 2000;
  std::string path = directory / "kestrel-doctor-XXXXXX";
  const FileDescriptor file{::mkstemp(path.data())};
  if (!file.is_open() || ::unlink(path.c_str()) != 0) {
    return make_errno_error("cannot create a temporary file in {}", directory.c_str());
  }
  const std::array<std::byte, 4096> page{};
  std::vector<Duration> samples;
  const MonotonicTime deadline = Clock::now() + duration;
  do {
    const MonotonicTime start_time = Clock::now();
    if (::write(file.get(), page.data(), page.size()) < 0 || ::fdatasync(file.get()) != 0) {
      return make_errno_error("cannot write and sync a file in {}", directory.c_str());
    }
    samples.push_back(Clock::now() - start_time);
  } while (Clock::now() < deadline && samples.size() < kMaxSampleCount);
  return summarize_samples(std::move(samples));
}

}  // namespace kestrel
