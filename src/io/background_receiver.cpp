#include "io/background_receiver.h"

#include <pthread.h>

#include <algorithm>

namespace kestrel {
namespace {

constexpr timespec kPollTimeout{.tv_nsec = 50'000'000};  // Bounds the wait for the thread to stop.
/// A busy stream is read at this interval. A wakeup for each of its packets, at each subscriber on
/// the host, would take 40% of the sender's time.
constexpr timespec kStreamReadInterval{.tv_nsec = 200'000};
/// One such read is still delivered a datagram at a time, so that no order waits for all of it.
constexpr std::size_t kBatchSizeDivisor = 4;

}  // namespace

BackgroundReceiver::BackgroundReceiver(UdpInput& input, Metrics& metrics)
    : ring_memory_{std::make_unique<decltype(ring_memory_)::element_type>()},
      consumer_{ring_memory_->bytes, false},
      producer_{ring_memory_->bytes},
      drop_count_{metrics.add_counter("udp_queue_drops_total",
                                      "Datagrams dropped because the event loop did not read")},
      input_{input},
      thread_{[this](const std::stop_token& stop_token) { run_thread(stop_token); }} {
  ::pthread_setname_np(thread_.native_handle(), "udp-receive");
}

Result<> BackgroundReceiver::load_peers(const Deployment& deployment) {
  const std::scoped_lock lock{mutex_};
  return input_.load_peers(deployment);
}

BatchStatus BackgroundReceiver::receive(const UdpInput::Handler& handler) {
  if (!consumer_.has_record()) {
    return BatchStatus::kEmpty;
  }
  const std::size_t batch_size =
      std::clamp<std::size_t>(backlog_count_ / kBatchSizeDivisor, 1, UdpReceiver::kMaxBatchSize);
  for (std::size_t count = 0; count < batch_size; ++count) {
    const auto [tag, record] = consumer_.peek().value();
    RecordHeader header;
    std::memcpy(&header, record.data(), sizeof(header));
    handler({header.source, static_cast<MessageKind>(tag), record.subspan(sizeof(header))},
            header.source_address);
    consumer_.pop();
    if (!consumer_.has_record()) {
      backlog_count_ = 0;
      return BatchStatus::kPartial;
    }
  }
  backlog_count_ += batch_size;
  return BatchStatus::kFull;
}

void BackgroundReceiver::run_thread(const std::stop_token& stop_token) {
  const UdpInput::Handler queue_datagram = [&](const Datagram& datagram,
                                               const SocketAddress& source_address) {
    const RecordHeader header{datagram.source, source_address};
    if (!producer_.push(to_underlying(datagram.kind), std::as_bytes(std::span{&header, 1}),
                        datagram.payload)) {
      drop_count_.add();
    }
  };
  BatchStatus stream_status = BatchStatus::kEmpty;
  while (!stop_token.stop_requested()) {
    std::array entries = input_.get_poll_entries();
    const bool is_stream_busy = stream_status == BatchStatus::kPartial;
    // A failure only ends the wait early.
    ::ppoll(entries.data(), is_stream_busy ? 1 : entries.size(),
            is_stream_busy ? &kStreamReadInterval : &kPollTimeout, nullptr);
    const std::scoped_lock lock{mutex_};
    if (entries[0].revents != 0) {
      input_.receive_unicast(queue_datagram);
    }
    if (is_stream_busy || entries[1].revents != 0) {
      stream_status = input_.receive_multicast(queue_datagram);
    }
    input_.run_timers(std::chrono::steady_clock::now());
  }
}

}  // namespace kestrel
