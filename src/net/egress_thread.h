#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "core/cpu_affinity.h"
#include "net/socket.h"

namespace kestrel {

/// Experiment: writes to client sockets on a second thread. A slow client would block the others.
class EgressThread {
 public:
  explicit EgressThread(int cpu)
      : thread_{[this, cpu](const std::stop_token& token) { run_loop(token, cpu); }} {}

  void queue_write(int descriptor, Bytes bytes) {
    for (std::size_t size = 0; size < bytes.size();) {
      const std::size_t count = bytes_.push(bytes.data() + size, bytes.size() - size);
      while (count > 0 && !writes_.push({descriptor, count})) {
      }
      size += count;
    }
  }

 private:
  void run_loop(const std::stop_token& token, int cpu) {
    std::ignore = set_thread_affinity({cpu});
    ByteBuffer buffer(kCapacity);
    for (std::pair<int, std::size_t> write; !token.stop_requested(); ::sched_yield()) {
      while (writes_.pop(write)) {
        bytes_.pop(buffer.data(), write.second);
        for (std::size_t size = 0; size < write.second;) {
          const ssize_t count =
              ::send(write.first, &buffer[size], write.second - size, MSG_NOSIGNAL);
          size = count >= 0 ? size + count : (errno == EAGAIN ? size : write.second);
        }
      }
    }
  }

  static constexpr std::size_t kCapacity = 256 << 10;
  boost::lockfree::spsc_queue<std::byte> bytes_{kCapacity};
  boost::lockfree::spsc_queue<std::pair<int, std::size_t>> writes_{4096};
  std::jthread thread_;
};

}  // namespace kestrel
