#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "storage/disk.h"

namespace kestrel {

/// A family of files named "<prefix>-<20 digits>.<extension>".
struct FileNamePattern {
  std::string_view prefix;
  std::string_view extension;

  [[nodiscard]] std::string format_name(std::uint64_t number) const;
  /// Returns the numbers of the matching files in ascending order.
  [[nodiscard]] Result<std::vector<std::uint64_t>> list_numbers(DiskReader& disk) const;
};

}  // namespace kestrel
