#include "core/cpu_affinity.h"

#include <fmt/format.h>
#include <sched.h>

namespace kestrel {

std::vector<int> get_thread_affinity() {
  cpu_set_t mask{};
  ::sched_getaffinity(0, sizeof(mask), &mask);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

Result<> set_thread_affinity(const std::vector<int>& cpus) {
  cpu_set_t mask{};
  for (const int cpu : cpus) {
    CPU_SET(cpu, &mask);
  }
  if (::sched_setaffinity(0, sizeof(mask), &mask) != 0) {
    return make_errno_error("cannot run on CPU {}", fmt::join(cpus, ","));
  }
  return {};
}

}  // namespace kestrel
