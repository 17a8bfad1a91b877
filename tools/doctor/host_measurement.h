#pragma once

#include <filesystem>
#include <vector>

#include "core/result.h"
#include "doctor/host_report.h"

namespace kestrel {

struct DoctorOptions {
  std::vector<int> cpus;                  // Empty means every CPU that this process may use.
  std::filesystem::path directory = ".";  // Selects the file system for fdatasync.
  Duration duration = 3s;                 // Of all measurements together.
};

[[nodiscard]] Result<HostReport> measure_host(const DoctorOptions& options);

}  // namespace kestrel
