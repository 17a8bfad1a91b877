#include "checker/input_backlog.h"

#include <sys/mman.h>

#include <thread>

#include "core/cpu_affinity.h"
#include "core/heap.h"

namespace kestrel::history {
namespace {

/// Beyond the reserve: 2 GiB, or 15 million orders. A checker that lags more stops the load.
constexpr std::size_t kMaxHeapBlockCount = 8'192;
constexpr std::size_t kMaxEntryCount = 1 << 16;  // Likewise.

std::size_t count_reserved_blocks(const BacklogReserve* reserve) {
  return reserve != nullptr ? reserve->count_blocks() : 0;
}

/// A virtual machine's first access to its memory can take over 2 s for each GiB.
void populate_memory(MutableBytes memory) {
  constexpr std::size_t kPartSize = 64 << 20;
  std::atomic<std::size_t> next_offset = 0;
  std::vector<std::jthread> threads(get_thread_affinity().size());
  for (std::jthread& thread : threads) {
    thread = std::jthread{[&] {
      for (std::size_t offset = 0; (offset = next_offset.fetch_add(kPartSize)) < memory.size();) {
        // A failure only costs speed.
        ::madvise(&memory[offset], std::min(kPartSize, memory.size() - offset),
                  MADV_POPULATE_WRITE);
      }
    }};
  }
}

}  // namespace

Result<std::unique_ptr<BacklogReserve>> BacklogReserve::create(std::size_t byte_count) {
  const std::size_t size = (byte_count / kBlockSize + 1) * kBlockSize;
  void* const address =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return make_errno_error("cannot map {} bytes for the checker's backlog", size);
  }
  const MutableBytes memory{static_cast<std::byte*>(address), size};
  advise_huge_pages(address, size);
  populate_memory(memory);
  return std::unique_ptr<BacklogReserve>{new BacklogReserve{memory}};
}

BacklogReserve::~BacklogReserve() { ::munmap(memory_.data(), memory_.size()); }

std::byte* BacklogReserve::take_block() {
  const std::size_t index = taken_count_++;
  return index < count_blocks() ? &memory_[index * kBlockSize] : nullptr;
}

InputBacklog::InputBacklog(BacklogReserve* reserve)
    : reserve_{reserve},
      entries_{kMaxEntryCount + count_reserved_blocks(reserve)},
      free_blocks_{kMaxHeapBlockCount + count_reserved_blocks(reserve)},
      block_{take_block()} {}

void InputBacklog::start_block() {
  push_entry({}, block_);
  block_ = take_block();
  closed_size_ = used_size_ = 0;
}

bool InputBacklog::is_full() const {
  return entries_.write_available() == 0 ||
         (heap_blocks_.size() == kMaxHeapBlockCount && free_blocks_.read_available() == 0);
}

void InputBacklog::remove_oldest_entry() {
  if (std::byte* const block = entries_.front().finished_block) {
    free_blocks_.push(block);
  }
  entries_.pop();
}

void InputBacklog::push_entry(std::function<void()> next_input, std::byte* finished_block) {
  const Bytes messages{block_ + closed_size_, block_ + used_size_};
  const bool is_queued = entries_.push({messages, std::move(next_input), finished_block});
  KESTREL_ASSERT(is_queued, "the backlog is full");
  closed_size_ = used_size_;
}

std::byte* InputBacklog::take_block() {
  std::byte* block = nullptr;
  if (!free_blocks_.pop(block) && reserve_ != nullptr) {
    block = reserve_->take_block();
  }
  using Block = decltype(heap_blocks_)::value_type::element_type;
  return block != nullptr
             ? block
             : heap_blocks_.emplace_back(std::make_unique_for_overwrite<Block>())->data();
}

}  // namespace kestrel::history
