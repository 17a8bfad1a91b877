#pragma once

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif

#include <boost/pool/pool.hpp>
#include <cstddef>
#include <memory>
#include <new>
#include <utility>

namespace kestrel::gateway {

/// Keeps objects of one type adjacent, so that they need few pages and TLB entries. A new object
/// gets the most recently freed memory, which is probably cached. The memory is returned only at
/// the pool's destruction, which destroys no object.
template <typename Object>
class ObjectPool {
 public:
  [[nodiscard]] Object* create_object(auto&&... arguments) {
    void* const memory = pool_.malloc();
#ifdef __SANITIZE_ADDRESS__
    ASAN_UNPOISON_MEMORY_REGION(memory, sizeof(Object));
#endif
    return new (memory) Object{std::forward<decltype(arguments)>(arguments)...};
  }

  void destroy_object(Object* object) {
    std::destroy_at(object);
    pool_.free(object);
#ifdef __SANITIZE_ADDRESS__
    // The free list uses the first word.
    ASAN_POISON_MEMORY_REGION(reinterpret_cast<void**>(object) + 1, sizeof(Object) - sizeof(void*));
#endif
  }

 private:
  /// Adding a block writes to each of its objects, so a larger one would stall the gateway.
  static constexpr std::size_t kObjectsPerBlock = 128;

  struct BlockAllocator {
    using size_type = std::size_t;
    using difference_type = std::ptrdiff_t;
    static constexpr std::align_val_t kAlignment{alignof(Object)};

    static char* malloc(size_type size) {
      return static_cast<char*>(::operator new(size, kAlignment));
    }
    static void free(char* block) { ::operator delete(block, kAlignment); }
  };

  boost::pool<BlockAllocator> pool_{sizeof(Object), kObjectsPerBlock, kObjectsPerBlock};
};

}  // namespace kestrel::gateway
