#pragma once

#include <cstddef>

namespace kestrel {

/// Adds `byte_count` bytes of resident memory, on transparent huge pages where the kernel allows
/// them, to the calling thread's malloc arena, and stops malloc from trimming its arenas. Until
/// the reserve is used up, an allocation below 32 MiB causes no system call and no page fault.
/// `byte_count` is a multiple of 4 KiB, and below 64 MiB outside the main thread.
void reserve_heap(std::size_t byte_count);

/// Asks for transparent huge pages for the parts of an allocation that are not touched yet.
void advise_huge_pages(void* address, std::size_t byte_count);

}  // namespace kestrel
