#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "core/file_descriptor.h"
#include "core/result.h"
#include "storage/disk.h"

namespace kestrel {

/// An open file or directory and, after map, its shared mapping. Every method may block.
class PosixFile final : public MappedFile {
 public:
  explicit PosixFile(std::filesystem::path path) : path_{std::move(path)} {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override;

  /// `flags` are those of open(2). A new file is private to its owner.
  [[nodiscard]] Result<> open(int flags);
  /// Takes an exclusive lock without waiting.
  [[nodiscard]] Result<> lock();
  /// Reserves disk blocks for the first `size` bytes, so that no store to them raises SIGBUS.
  [[nodiscard]] Result<> allocate(std::size_t size);
  /// Maps the whole file. `protection` is that of mmap(2).
  [[nodiscard]] Result<> map(int protection);
  [[nodiscard]] Result<ByteBuffer> read_prefix(std::size_t max_size);
  [[nodiscard]] Result<> write_all(Bytes bytes);
  [[nodiscard]] Result<> sync();
  /// Removes clean pages from the page cache. `size` 0 extends the range to the end of the file.
  [[nodiscard]] Result<> evict_unmapped_pages(std::size_t offset = 0, std::size_t size = 0);

  // The following methods need the mapping.
  [[nodiscard]] Result<> sync_range(std::size_t begin, std::size_t end);
  [[nodiscard]] Result<> zero_suffix(std::size_t offset);
  /// The first call for each block of kHugePageSize selects its page size. Precedes prefault_range.
  [[nodiscard]] Result<> select_page_size(std::size_t begin, bool prefers_huge_page);
  /// Makes the pages of [`begin`, `end`), within one block, writable without a fault. This dirties
  /// them.
  [[nodiscard]] Result<> prefault_range(std::size_t begin, std::size_t end);
  /// Lets evict_next_block evict the blocks within the first `size` bytes, except the first one.
  void request_eviction(std::size_t size) { eviction_size_ = size; }
  /// Returns false if no block can be evicted.
  [[nodiscard]] Result<bool> evict_next_block();
  [[nodiscard]] Result<> prefetch_pages();

  MutableBytes get_bytes() override { return bytes_; }
  void set_append_offset(std::size_t offset) override {
    append_offset_.store(offset, std::memory_order_relaxed);
  }
  [[nodiscard]] bool is_in_huge_page(std::size_t offset) const override {
    return page_sizes_[offset / kHugePageSize] == PageSize::kHuge;
  }
  [[nodiscard]] bool is_in_new_block(std::size_t offset) const {
    return page_sizes_[offset / kHugePageSize] == PageSize::kUnselected;
  }
  /// Returns at least the file's size unless appends are in progress.
  [[nodiscard]] std::size_t get_append_offset() const {
    return append_offset_.load(std::memory_order_relaxed);
  }
  /// Returns whether sync_range has succeeded before. For the thread that calls sync_range.
  [[nodiscard]] bool has_synced_range() const { return has_synced_range_; }

 private:
  enum class PageSize : std::uint8_t { kUnselected, kBase, kHuge };

  [[nodiscard]] Result<> check_status(std::int64_t status, const char* action) const;
  [[nodiscard]] Result<std::size_t> get_size() const;
  [[nodiscard]] Result<> advise_range(std::size_t begin, std::size_t end, int advice);
  [[nodiscard]] Result<> evict_range(std::size_t begin, std::size_t end);

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  MutableBytes bytes_;
  std::atomic<std::size_t> append_offset_{SIZE_MAX};
  bool has_synced_range_ = false;
  std::atomic<std::size_t> eviction_size_{0};
  std::size_t next_eviction_offset_ = kHugePageSize;
  std::vector<std::atomic<PageSize>> page_sizes_;  // By block of kHugePageSize.
  PageSize advised_page_size_ = PageSize::kUnselected;
};

}  // namespace kestrel
