#pragma once

#include <filesystem>

#include "storage/posix_file.h"

namespace kestrel {

/// The marker of Disk::write_marker: two slots in a shared mapping, and a selector that one store
/// switches. It is bound to the kernel's boot id, so it cannot survive a reboot on any file system.
class MarkerFile {
 public:
  explicit MarkerFile(const std::filesystem::path& path) : lock_file_{path}, file_{path} {}

  /// Creates the file if necessary. Erases a marker of another boot or format version.
  [[nodiscard]] Result<> open();
  void write(Bytes marker);
  [[nodiscard]] ByteBuffer read() const;
  /// Erases the marker, including later writes by this process. Thread-safe.
  void invalidate();

 private:
  struct Layout;

  /// Not mapped: a mapping holds its open file, and so the lock, until the kernel frees a killed
  /// process's address space, which can happen after waitpid returns.
  PosixFile lock_file_;
  PosixFile file_;
  Layout* layout_ = nullptr;
};

}  // namespace kestrel
