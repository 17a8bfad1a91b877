#pragma once
#include <sys/mman.h>
#include <x86intrin.h>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <functional>
namespace kestrel::trace {
enum State : std::uint8_t { kIdle, kClientRead, kClientPoll, kRingRead, kStreamRead, kRingPoll, kFlush, kIdlePoll, kLoopTimers, kSocket, kReplicaTimers, kFeed, kStandby, kTrades, kRusage, kPeriodic, kApply, kAck, kClientFlush };
inline unsigned get_number(const char* name, unsigned value = 0) { const char* text = std::getenv(name); return text ? std::atoi(text) : value; }
inline const unsigned switches = get_number("KX");
inline bool needs_stamp_only = false;
inline bool is_gateway = false;
inline std::function<void()> forward;
inline bool is_busy = false;
inline std::uint64_t* buffer = nullptr;
inline std::uint64_t position = 0, last = 0, count = 0, tick0 = 0; inline std::int64_t wall0 = 0;
inline State state = kIdle;
constexpr std::uint64_t kSize = 1 << 25;
inline State mark(State next) {
  const State previous = state;
  if (buffer == nullptr) return previous;
  const std::uint64_t now = __rdtsc(), duration = now - last;
  if (position < kSize && (duration > 1000 || count || (state != kIdle && state != kIdlePoll))) {
    _mm_stream_si64((long long*)&buffer[2 * position], last);
    _mm_stream_si64((long long*)&buffer[2 * position++ + 1], duration << 24 | (count & 0xffff) << 8 | state);
  }
  last = now; count = 0; state = next;
  return previous;
}
struct Scope { State previous; explicit Scope(State s) : previous{mark(s)} {} ~Scope() { mark(previous); } };
inline std::int64_t read_wall() { return std::chrono::system_clock::now().time_since_epoch().count(); }
inline void start() {
  if (!std::getenv("KTRACE")) return;
  buffer = (std::uint64_t*)mmap(nullptr, kSize * 16, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(buffer, kSize * 16, MADV_HUGEPAGE); madvise(buffer, kSize * 16, MADV_POPULATE_WRITE);
  read_wall(); wall0 = read_wall(); last = tick0 = __rdtsc();
}
inline void dump(const std::string& name) {
  if (!buffer) return;
  read_wall(); const std::int64_t wall1 = read_wall(); const std::uint64_t head[4]{tick0, (std::uint64_t)wall0, __rdtsc(), (std::uint64_t)wall1};
  FILE* file = fopen((std::string{std::getenv("KTRACE")} + "/" + name).c_str(), "w");
  fwrite(head, 8, 4, file); fwrite(buffer, 16, position, file); fclose(file);
}
}
