#include "io/stall_log.h"

#include <sys/resource.h>

#include <utility>

namespace kestrel {

void StallLog::read_thread_events() {
  Stall* longest = &stalls_[attributed_count_ % stalls_.size()];
  for (; attributed_count_ < count_; ++attributed_count_) {
    Stall& stall = stalls_[attributed_count_ % stalls_.size()];
    longest = stall.duration_ns > longest->duration_ns ? &stall : longest;
  }
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  const auto note_event = [&](ThreadEvent event, long& last_count, long count) {
    longest->event = std::exchange(last_count, count) != count ? event : longest->event;
  };
  note_event(ThreadEvent::kPageFault, page_fault_count_, usage.ru_minflt + usage.ru_majflt);
  note_event(ThreadEvent::kSleep, sleep_count_, usage.ru_nvcsw);
  note_event(ThreadEvent::kPreemption, preemption_count_, usage.ru_nivcsw);
}

}  // namespace kestrel
