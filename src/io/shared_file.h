#pragma once

#include <unistd.h>

#include <memory>
#include <string>

#include "core/file_descriptor.h"
#include "core/result.h"

namespace kestrel {

/// Opens the file `name` in /dev/shm for reading and writing. Fails unless it is private to this
/// user or to `trusted_owner`.
[[nodiscard]] Result<FileDescriptor> open_shared_file(const std::string& name, bool should_create,
                                                      uid_t trusted_owner = ::geteuid());

/// Maps and pre-faults `size` bytes of the file `name` in /dev/shm, which only this user may
/// access. Every step is idempotent, so several processes may run it at once.
[[nodiscard]] Result<std::shared_ptr<void>> map_shared_file(const std::string& name,
                                                            std::size_t size,
                                                            bool should_create = true);

}  // namespace kestrel
