#include "io/tcp_egress.h"

#include <pthread.h>
#include <sched.h>

#include <future>

#include "core/cpu_affinity.h"
#include "core/ids.h"
#include "io/socket.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxBacklogSize = 256 << 10;  // Of one socket.
constexpr std::size_t kMaxWriteSize = 32 << 10;
constexpr Duration kBlockedRetryInterval = 1ms;

}  // namespace

Result<std::unique_ptr<TcpEgress>> TcpEgress::start(int cpu) {
  std::unique_ptr<TcpEgress> egress{new TcpEgress};
  std::promise<Result<>> start_result;
  std::future<Result<>> future = start_result.get_future();
  egress->thread_ = std::jthread{[self = egress.get(), cpu, start_result = std::move(start_result)](
                                     const std::stop_token& stop_token) mutable {
    ::pthread_setname_np(::pthread_self(), "tcp-egress");
    start_result.set_value(set_thread_affinity({cpu}));
    self->run_thread(stop_token);
  }};
  const Result<> result = future.get();
  KESTREL_RETURN_IF_ERROR(result);
  return egress;
}

TcpEgress::Socket* TcpEgress::add_socket(FileDescriptor descriptor) {
  auto* const socket = new Socket;
  socket->descriptor_ = std::move(descriptor);
  return socket;
}

std::size_t TcpEgress::write(Socket& socket, Bytes bytes) {
  const auto address = reinterpret_cast<std::uintptr_t>(&socket);
  std::size_t size = 0;
  while (size < bytes.size() && socket.queued_size_ - socket.written_size_ < kMaxBacklogSize) {
    const Bytes part = bytes.subspan(size, std::min(bytes.size() - size, kMaxWriteSize));
    if (!producer_.push(to_underlying(Command::kWrite), to_bytes(address), part)) {
      break;
    }
    size += part.size();
    socket.queued_size_ += part.size();
  }
  return size;
}

// The thread never waits before it reads commands, so the ring has space again soon.
void TcpEgress::push_command(Command command, Socket& socket) {
  const auto address = reinterpret_cast<std::uintptr_t>(&socket);
  while (!producer_.push(to_underlying(command), to_bytes(address), {})) {
    std::this_thread::yield();
  }
}

void TcpEgress::run_thread(const std::stop_token& stop_token) {
  MonotonicTime retry_time;
  while (!stop_token.stop_requested() || consumer_.has_record() || !due_sockets_.empty()) {
    read_commands();
    if (const MonotonicTime now = std::chrono::steady_clock::now(); now >= retry_time) {
      retry_time = now + kBlockedRetryInterval;
      due_sockets_.insert(due_sockets_.end(), blocked_sockets_.begin(), blocked_sockets_.end());
      blocked_sockets_.clear();
    }
    if (!due_sockets_.empty()) {
      write_next_socket();
    }
    ::sched_yield();  // Two gateways' threads may share the CPU.
  }
}

void TcpEgress::read_commands() {
  for (; consumer_.has_record(); consumer_.pop()) {
    const auto [tag, record] = consumer_.peek().value();
    Socket* socket = nullptr;
    std::memcpy(static_cast<void*>(&socket), record.data(), sizeof(std::uintptr_t));
    if (static_cast<Command>(tag) == Command::kRemove) {
      std::erase(due_sockets_, socket);
      std::erase(blocked_sockets_, socket);
      delete socket;
      continue;
    }
    append_bytes(socket->output_, record.subspan(sizeof(std::uintptr_t)));
    socket->is_ending_ = static_cast<Command>(tag) == Command::kEnd;
    if (!std::exchange(socket->is_listed_, true)) {
      due_sockets_.push_back(socket);
    }
  }
}

void TcpEgress::write_next_socket() {
  Socket& socket = *due_sockets_.front();
  due_sockets_.pop_front();
  if (!socket.try_lock()) {
    return due_sockets_.push_back(&socket);
  }
  // After a failed write the output is dropped, and the caller's next read ends the connection.
  ByteBuffer& output = socket.output_;
  const std::size_t size = write_socket(socket.descriptor_, output).value_or(output.size());
  socket.unlock();
  output.erase(output.begin(), output.begin() + size);
  socket.written_size_.store(socket.written_size_ + size, std::memory_order_relaxed);
  socket.is_listed_ = !output.empty();
  if (socket.is_listed_) {
    blocked_sockets_.push_back(&socket);
  } else if (socket.is_ending_) {
    ::shutdown(socket.descriptor_.get(), SHUT_WR);
  }
}

}  // namespace kestrel
