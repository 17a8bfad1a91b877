#include "storage/file_name.h"

#include <charconv>

namespace kestrel {

std::string FileNamePattern::format_name(std::uint64_t number) const {
  return fmt::format("{}-{:020}.{}", prefix, number, extension);
}

Result<std::vector<std::uint64_t>> FileNamePattern::list_numbers(DiskReader& disk) const {
  const auto names = disk.list_files();
  KESTREL_RETURN_IF_ERROR(names);
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : *names) {
    if (name.size() <= prefix.size()) {
      continue;
    }
    std::uint64_t number = 0;
    std::from_chars(name.data() + prefix.size() + 1, name.data() + name.size(), number);
    if (name == format_name(number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

}  // namespace kestrel
