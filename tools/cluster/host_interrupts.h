#pragma once

#include <string_view>
#include <vector>

namespace kestrel {

/// Returns `cpus` in ascending order of the device interrupts in `interrupts_text`, which has the
/// format of /proc/interrupts. The kernel's unbound workers run on any of the `group_size` adjacent
/// CPUs around an interrupt, so a CPU ranks by its group's count first.
[[nodiscard]] std::vector<int> sort_cpus_by_interrupts(std::vector<int> cpus,
                                                       std::string_view interrupts_text,
                                                       int group_size);

/// Applies the above to this host.
[[nodiscard]] std::vector<int> sort_cpus_by_interrupts(std::vector<int> cpus);

}  // namespace kestrel
