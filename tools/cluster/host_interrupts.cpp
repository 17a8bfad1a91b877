#include "cluster/host_interrupts.h"

#include <algorithm>
#include <cctype>
#include <cstdint>
#include <fstream>
#include <map>
#include <sstream>
#include <string>
#include <tuple>

namespace kestrel {
namespace {

/// The header names the online CPUs. The rows of devices have a number as their label.
std::map<int, std::uint64_t> count_device_interrupts(std::string_view interrupts_text) {
  std::istringstream lines{std::string{interrupts_text}};
  std::string line;
  std::getline(lines, line);
  std::ranges::replace_if(line, [](unsigned char letter) { return std::isalpha(letter); }, ' ');
  std::vector<int> column_cpus;
  std::istringstream header{line};
  for (int cpu = 0; header >> cpu;) {
    column_cpus.push_back(cpu);
  }
  std::map<int, std::uint64_t> counts;
  while (std::getline(lines, line)) {
    std::istringstream cells{line};
    unsigned interrupt_number = 0;
    char colon = 0;
    cells >> interrupt_number >> colon;
    for (const int cpu : column_cpus) {
      if (std::uint64_t count = 0; cells >> count) {
        counts[cpu] += count;
      }
    }
  }
  return counts;
}

}  // namespace

std::vector<int> sort_cpus_by_interrupts(std::vector<int> cpus, std::string_view interrupts_text,
                                         int group_size) {
  std::map<int, std::uint64_t> counts = count_device_interrupts(interrupts_text);
  std::map<int, std::uint64_t> group_counts;
  for (const auto& [cpu, count] : counts) {
    group_counts[cpu / group_size] += count;
  }
  std::ranges::sort(cpus, {}, [&](int cpu) {
    return std::tuple{group_counts[cpu / group_size], counts[cpu], cpu};
  });
  return cpus;
}

std::vector<int> sort_cpus_by_interrupts(std::vector<int> cpus) {
  std::ostringstream text;
  text << std::ifstream{"/proc/interrupts"}.rdbuf();
  int group_size = 1;  // A kernel without this parameter spreads its workers over a whole cache.
  std::ifstream{"/sys/module/workqueue/parameters/cache_shard_size"} >> group_size;
  return sort_cpus_by_interrupts(std::move(cpus), text.str(), std::max(group_size, 1));
}

}  // namespace kestrel
