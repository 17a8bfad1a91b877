#pragma once

#include <memory>
#include <optional>

#include "storage/disk.h"

namespace kestrel {

/// As File::read, but returns zeros for the sectors that fail again when they are read singly, and
/// then sets `first_error` unless it is set.
[[nodiscard]] Result<std::size_t> read_around_bad_sectors(File& file, std::uint64_t offset,
                                                          MutableBytes bytes,
                                                          std::optional<Error>& first_error);

/// Reads around bad sectors, which it returns as zeros, and records every I/O error. An error may
/// be transient, so what a caller finds missing or corrupt while get_error() is set may be intact:
/// it must not be removed, overwritten or reported as absent without a replacement.
///
/// One thread at a time uses a reader, its copies and their files, which share the error.
class TolerantReader final : public DiskReader {
 public:
  explicit TolerantReader(DiskReader& disk) : disk_{&disk} {}

  [[nodiscard]] Result<std::vector<std::string>> list_files() override;
  /// The failure for a file that does not exist is not recorded.
  [[nodiscard]] Result<FilePointer> open_file(const std::string& name) override;

  /// Returns the first error.
  [[nodiscard]] const std::optional<Error>& get_error() const { return *error_; }
  /// Fails with that error.
  [[nodiscard]] Result<> check_reads() const {
    return *error_ ? tl::unexpected{**error_} : Result<>{};
  }

 private:
  DiskReader* disk_;
  std::shared_ptr<std::optional<Error>> error_ = std::make_shared<std::optional<Error>>();
};

}  // namespace kestrel
