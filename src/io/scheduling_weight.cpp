#include "io/scheduling_weight.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

namespace kestrel {
namespace {

constexpr int kMinNiceValue = -20;

}  // namespace

void raise_thread_weight() { ::setpriority(PRIO_PROCESS, ::gettid(), kMinNiceValue); }

bool raise_session_weight() {
  // Another process's session may be a user's shell.
  return ::getsid(0) == ::getpid() && std::ofstream{"/proc/self/autogroup"} << kMinNiceValue
                                                                            << std::flush;
}

}  // namespace kestrel
