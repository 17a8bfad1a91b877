#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <filesystem>
#include <string_view>

#include "core/result.h"

namespace kestrel::admin {

/// Returns whether `line`, without its newline, ends like an audit record of version 1 or 2.
[[nodiscard]] bool is_legacy_line(std::string_view line);

/// The checksums that such lines lack, as of when this node first had them. They are in a second
/// file, because a line must keep its offset in every copy of its audit file.
class LineChecksums {
 public:
  /// Starts empty if the stored checksums are missing or corrupt.
  explicit LineChecksums(const std::filesystem::path& audit_path);

  [[nodiscard]] static std::filesystem::path get_path(std::filesystem::path audit_path) {
    return audit_path += ".checksums";
  }
  /// Returns the offset in the audit file up to which lines have been added.
  [[nodiscard]] std::uint64_t get_covered_size() const { return covered_size_; }
  /// Returns whether `line`, without its newline, is a legacy line that was not added. Without any
  /// checksums, none is.
  [[nodiscard]] bool is_changed_line(std::string_view line) const;
  /// Adds the whole legacy lines of `text`, which starts at `offset`.
  void add_lines(std::uint64_t offset, std::string_view text);
  [[nodiscard]] Result<> write_file() const;

 private:
  std::filesystem::path path_;
  std::uint64_t covered_size_ = 0;
  boost::unordered_flat_set<std::uint64_t> checksums_;
};

}  // namespace kestrel::admin
