#pragma once

#include <memory>
#include <string>

#include "core/file_descriptor.h"
#include "core/result.h"

namespace kestrel {

/// Opens the file `name` in /dev/shm for reading and writing. Fails if another user may access it.
[[nodiscard]] Result<FileDescriptor> open_shared_file(const std::string& name, bool should_create);

/// Maps and pre-faults `size` bytes of the file `name` in /dev/shm, which only this user may
/// access. Every step is idempotent, so several processes may run it at once.
[[nodiscard]] Result<std::shared_ptr<void>> map_shared_file(const std::string& name,
                                                            std::size_t size,
                                                            bool should_create = true);

}  // namespace kestrel
