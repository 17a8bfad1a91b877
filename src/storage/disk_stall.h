#pragma once

#include "core/time.h"

namespace kestrel {

/// A fault for tests: every File::write and File::sync of this process blocks until `duration` from
/// now. Replaces an earlier stall.
void inject_disk_stall(Duration duration);

void wait_for_injected_stall();

/// Likewise: every File::sync of this process takes `delay` longer, until the next call.
void inject_sync_delay(Duration delay);

void wait_for_injected_sync_delay();

}  // namespace kestrel
