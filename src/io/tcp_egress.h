#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <thread>
#include <vector>

#include "core/file_descriptor.h"
#include "core/result.h"
#include "core/shared_ring.h"

namespace kestrel {

/// Writes to TCP sockets on a polling thread of its own, so that no order waits for a write. Output
/// that arrives while the thread is busy joins its connection's next write.
class TcpEgress {
 public:
  /// A socket that the caller reads and the thread writes.
  class Socket {
   public:
    /// Takes the lock unless the other thread has it. A thread that finds the kernel's own lock on
    /// a socket taken sleeps, which costs more than the write that it waits for.
    [[nodiscard]] bool try_lock() { return !is_locked_.exchange(true, std::memory_order_acquire); }
    void unlock() { is_locked_.store(false, std::memory_order_release); }

   private:
    friend class TcpEgress;

    std::uint64_t queued_size_ = 0;  // The caller's. The rest are the thread's, unless atomic.
    alignas(64) std::atomic<bool> is_locked_{false};
    alignas(64) std::atomic<std::uint64_t> written_size_{0};
    FileDescriptor descriptor_;
    ByteBuffer output_;
    bool is_listed_ = false;
    bool is_ending_ = false;
  };

  [[nodiscard]] static Result<std::unique_ptr<TcpEgress>> start(int cpu);

  /// The thread keeps `descriptor` open until remove_socket, which also ends the result's lifetime.
  [[nodiscard]] static Socket* add_socket(FileDescriptor descriptor);
  /// Queues a prefix of `bytes`, and returns its size.
  std::size_t write(Socket& socket, Bytes bytes);
  /// Shuts the socket down for writing, after its queued output.
  void end_output(Socket& socket) { push_command(Command::kEnd, socket); }
  void remove_socket(Socket& socket) { push_command(Command::kRemove, socket); }

 private:
  enum class Command : std::uint8_t { kWrite, kEnd, kRemove };

  TcpEgress() = default;

  void push_command(Command command, Socket& socket);
  void run_thread(const std::stop_token& stop_token);
  void read_commands();
  void write_next_socket();

  RingMemory<1 << 20> ring_memory_;
  RingProducer producer_{ring_memory_.bytes};
  alignas(128) RingConsumer consumer_{ring_memory_.bytes, false};
  std::deque<Socket*> due_sockets_;
  std::vector<Socket*> blocked_sockets_;
  std::jthread thread_;
};

}  // namespace kestrel
