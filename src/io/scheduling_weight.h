#pragma once

// The kernel's load balancer moves unpinned threads, its own workers included, to the CPUs with the
// least weight, so a spinning thread needs the highest. Linux divides the weight of a session among
// its threads (autogroups). Both functions need CAP_SYS_NICE. See journal/long-stalls.md.

namespace kestrel {

/// Gives the calling thread the highest weight within its session.
void raise_thread_weight();

/// Gives the session the highest weight, if the calling process leads it. Returns whether it did.
[[nodiscard]] bool raise_session_weight();

}  // namespace kestrel
