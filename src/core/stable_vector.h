#pragma once

#include <memory>
#include <type_traits>
#include <utility>
#include <vector>

namespace kestrel {

/// A vector that grows in constant time and never moves an element. Its blocks start at a cache
/// line, and their pages are first touched by the elements that use them.
template <typename Value>
  requires std::is_trivially_destructible_v<Value>
class StableVector {
 public:
  static constexpr std::size_t kBlockLength = 4'096;  // This many elements are contiguous.

  StableVector() = default;
  StableVector(const StableVector& other) {
    while (size_ < other.size_) {
      push_back(other[size_]);
    }
  }
  StableVector(StableVector&& other) noexcept
      : blocks_{std::move(other.blocks_)}, size_{std::exchange(other.size_, 0)} {}
  StableVector& operator=(StableVector other) noexcept {
    blocks_ = std::move(other.blocks_);
    size_ = other.size_;
    return *this;
  }

  [[nodiscard]] std::size_t size() const { return size_; }

  const Value& operator[](std::size_t index) const {
    return blocks_[index / kBlockLength].get()[index % kBlockLength];
  }
  Value& operator[](std::size_t index) {
    return blocks_[index / kBlockLength].get()[index % kBlockLength];
  }

  void push_back(const Value& value) {
    if (size_ == blocks_.size() * kBlockLength) [[unlikely]] {
      add_block();
    }
    std::construct_at(&(*this)[size_++], value);
  }

  /// Keeps the memory.
  void clear() { size_ = 0; }

 private:
  static constexpr std::align_val_t kAlignment{64};
  static_assert(alignof(Value) <= static_cast<std::size_t>(kAlignment));

  struct BlockDeleter {
    void operator()(Value* block) const { ::operator delete(block, kAlignment); }
  };

  [[gnu::noinline]] void add_block() {
    blocks_.emplace_back(
        static_cast<Value*>(::operator new(kBlockLength * sizeof(Value), kAlignment)));
  }

  std::vector<std::unique_ptr<Value, BlockDeleter>> blocks_;
  std::size_t size_ = 0;
};

}  // namespace kestrel
