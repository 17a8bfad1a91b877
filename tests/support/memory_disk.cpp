#include "support/memory_disk.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <set>

namespace kestrel {
namespace {

constexpr std::size_t kSectorSize = 512;

}  // namespace

/// The page cache's copy of a file and the device's copy. Both come from calloc and only differing
/// sectors are copied, so the unused part of a segment costs no memory.
class MemoryDisk::StoredFile {
 public:
  explicit StoredFile(std::size_t size) : durable_size_{size} { resize(size); }

  /// The device's copy keeps its bytes until the next sync.
  void resize(std::size_t size) {
    if (!memory_ || size > durable_.size()) {
      const std::size_t capacity = std::max(size, 2 * durable_.size());
      Memory memory{static_cast<std::byte*>(std::calloc(2 * capacity + 1, 1)), &std::free};
      std::ranges::copy(cached_, memory.get());
      std::ranges::copy(durable_, memory.get() + capacity);
      durable_ = {memory.get() + capacity, capacity};
      memory_ = std::move(memory);
    } else if (size < cached_.size()) {
      std::ranges::fill(cached_.subspan(size), std::byte{0});
      bad_sectors_.erase(bad_sectors_.lower_bound((size + kSectorSize - 1) / kSectorSize),
                         bad_sectors_.end());
      dirty_offset_ = std::min(dirty_offset_, size);
    }
    cached_ = {memory_.get(), size};
  }

  Result<std::size_t> read(std::size_t offset, MutableBytes bytes) const {
    const std::size_t size =
        std::min(bytes.size(), cached_.size() - std::min(offset, cached_.size()));
    if (size == 0) {
      return 0;
    }
    const auto sector = bad_sectors_.lower_bound(offset / kSectorSize);
    if (sector != bad_sectors_.end() && *sector * kSectorSize < offset + size) {
      return make_error("cannot read offset {}: Input/output error", *sector * kSectorSize);
    }
    std::memcpy(bytes.data(), &cached_[offset], size);
    return size;
  }

  void write(std::size_t offset, Bytes bytes) {
    resize(std::max(cached_.size(), offset + bytes.size()));
    std::erase_if(bad_sectors_, [&](std::size_t sector) {
      return sector >= offset / kSectorSize && sector * kSectorSize < offset + bytes.size();
    });
    std::ranges::copy(bytes, cached_.begin() + offset);
    dirty_offset_ = std::min(dirty_offset_, offset);
  }

  void sync() {
    sync_range(std::exchange(dirty_offset_, SIZE_MAX), cached_.size());
    commit_size();
  }

  /// As Linux after a failed sync: a later one skips these bytes unless they are written again.
  void mark_clean() { dirty_offset_ = SIZE_MAX; }

  void add_bad_sector(std::size_t offset) {
    const std::size_t begin = offset - offset % kSectorSize;
    std::ranges::fill(get_sector(begin), std::byte{0});
    std::fill_n(&durable_[begin], get_sector(begin).size(), std::byte{0});
    bad_sectors_.insert(offset / kSectorSize);
  }

  MutableBytes get_bytes() const { return cached_; }
  [[nodiscard]] bool is_name_durable() const { return is_name_durable_; }

  /// Exact to the byte, so that a caller cannot rely on an adjacent range's sync by accident.
  void sync_range(std::size_t begin, std::size_t end) {
    visit_dirty_sectors(begin, end, [](MutableBytes cached, MutableBytes durable) {
      std::memcpy(durable.data(), cached.data(), cached.size());
    });
    is_name_durable_ = true;
  }

  void lose_power(const std::function<bool()>& should_keep_sector) {
    if (cached_.size() != durable_size_ && !should_keep_sector()) {
      resize(durable_size_);
    }
    visit_dirty_sectors(0, cached_.size(), [&](MutableBytes cached, MutableBytes durable) {
      if (!should_keep_sector()) {
        std::memcpy(cached.data(), durable.data(), cached.size());
      }
    });
    sync_range(0, cached_.size());
    commit_size();
  }

  void flip_bits(std::size_t offset, std::byte mask) {
    KESTREL_ASSERT(offset < cached_.size(), "offset {} >= size {}", offset, cached_.size());
    cached_[offset] ^= mask;
    durable_[offset] ^= mask;
  }

  /// Returns the offsets of the sectors from `begin` onward that hold a non-zero byte.
  [[nodiscard]] std::vector<std::size_t> find_written_sectors(std::size_t begin) const {
    static constexpr std::array<std::byte, kSectorSize> kZeros{};
    std::vector<std::size_t> offsets;
    for (std::size_t offset = begin; offset < cached_.size(); offset += kSectorSize) {
      if (std::memcmp(&cached_[offset], kZeros.data(), get_sector(offset).size()) != 0) {
        offsets.push_back(offset);
      }
    }
    return offsets;
  }

  [[nodiscard]] MutableBytes get_sector(std::size_t offset) const {
    return cached_.subspan(offset, std::min(kSectorSize, cached_.size() - offset));
  }

 private:
  using Memory = std::unique_ptr<std::byte, void (*)(void*)>;

  void commit_size() {
    if (cached_.size() < durable_size_) {
      std::fill(durable_.begin() + cached_.size(), durable_.begin() + durable_size_, std::byte{0});
    }
    durable_size_ = cached_.size();
  }

  template <typename Visitor>
  void visit_dirty_sectors(std::size_t begin, std::size_t end, Visitor visit) {
    KESTREL_ASSERT(end <= cached_.size(), "end {} > size {}", end, cached_.size());
    for (std::size_t offset = begin; offset < end; offset += kSectorSize) {
      const std::size_t size = std::min(kSectorSize, end - offset);
      if (std::memcmp(&cached_[offset], &durable_[offset], size) != 0) {
        visit(cached_.subspan(offset, size), durable_.subspan(offset, size));
      }
    }
  }

  Memory memory_{nullptr, &std::free};
  MutableBytes cached_;
  MutableBytes durable_;  // Spans the capacity, and is zero from `durable_size_`.
  std::size_t durable_size_;
  std::size_t dirty_offset_ = SIZE_MAX;
  std::set<std::size_t> bad_sectors_;
  bool is_name_durable_ = false;
};

class MemoryDisk::OpenFile final : public File {
 public:
  OpenFile(MemoryDisk& disk, std::string name)
      : disk_{disk}, file_{disk.files_.at(name)}, name_{std::move(name)} {}

  Result<std::size_t> read(std::uint64_t offset, MutableBytes bytes) override {
    KESTREL_RETURN_IF_ERROR(disk_.count_call());
    if (disk_.should_reads_fail_) {
      return make_error("cannot read {}: Input/output error", name_);
    }
    return file_->read(offset, bytes);
  }
  Result<> write(std::uint64_t offset, Bytes bytes) override {
    return check_size(offset + bytes.size()).map([&] { file_->write(offset, bytes); });
  }
  Result<> resize(std::uint64_t size) override {
    return check_size(size).map([&] { file_->resize(size); });
  }
  Result<> sync() override {
    ++disk_.sync_count_;
    const Result<> result = disk_.check_sync(name_);
    result ? file_->sync() : file_->mark_clean();
    return result;
  }
  Result<std::uint64_t> get_size() override {
    return disk_.count_call().map([&] { return file_->get_bytes().size(); });
  }
  void evict_cache(std::uint64_t /*end*/) override {}

 private:
  Result<> check_size(std::uint64_t size) {
    KESTREL_RETURN_IF_ERROR(disk_.count_operation());
    return size > file_->get_bytes().size() ? disk_.check_space(name_) : Result<>{};
  }

  MemoryDisk& disk_;
  std::shared_ptr<StoredFile> file_;
  std::string name_;
};

class MemoryDisk::Marker final : public MarkerMapping {
 public:
  Marker()
      : address_{::mmap(nullptr, kMaxMarkerSize, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)} {
    KESTREL_ASSERT(address_ != MAP_FAILED, "cannot reserve {} bytes", kMaxMarkerSize);
  }
  Marker(const Marker&) = delete;
  Marker& operator=(const Marker&) = delete;
  ~Marker() override { ::munmap(address_, kMaxMarkerSize); }

  MutableBytes get_bytes() override { return {static_cast<std::byte*>(address_), size_}; }
  Result<> resize(std::size_t size) override {
    if (size > max_size) {
      return make_error("no memory for a marker of {} bytes", size);
    }
    std::ranges::fill(get_bytes().subspan(std::min(size, size_)), std::byte{});
    size_ = size;
    return {};
  }
  bool is_unlinked() override { return is_unlinked_; }
  void unlink() { is_unlinked_ = true; }

  std::size_t max_size = kMaxMarkerSize;

 private:
  void* address_;
  std::size_t size_ = 0;
  bool is_unlinked_ = false;
};

void MemoryDisk::set_manual_completion(bool is_manual) {
  is_manual_ = is_manual;
  if (!is_manual) {
    complete_all_operations();
  }
}

DiskOperation MemoryDisk::run_task(Task task, DiskQueue queue) {
  Queue& state = queues_[to_underlying(queue)];
  state.tasks.push_back(std::move(task));
  const DiskOperation operation{queue, ++state.submitted_count};
  if (!is_manual_) {
    complete_next_operation(queue);
  }
  return operation;
}

bool MemoryDisk::complete_next_operation(DiskQueue queue) {
  Queue& state = queues_[to_underlying(queue)];
  if (state.tasks.empty()) {
    return false;
  }
  const Task task = std::move(state.tasks.front());
  state.tasks.pop_front();
  task();
  ++state.completed_count;
  return true;
}

bool MemoryDisk::complete_random_operation() {
  while (get_pending_count() > 0) {
    if (complete_next_operation(static_cast<DiskQueue>(random_() % kDiskQueueCount))) {
      return true;
    }
  }
  return false;
}

void MemoryDisk::complete_all_operations() {
  while (complete_random_operation()) {
  }
}

std::size_t MemoryDisk::get_pending_count() const {
  std::size_t pending_count = 0;
  for (const Queue& queue : queues_) {
    pending_count += queue.tasks.size();
  }
  return pending_count;
}

void MemoryDisk::crash_process() {
  queues_ = {};
  set_exit_error(std::nullopt);
  remaining_operation_count_ = SIZE_MAX;
}

void MemoryDisk::lose_power(PowerLossMode mode) {
  crash_process();
  erase_marker();
  const auto should_keep = [&] { return mode == PowerLossMode::kTear && random_() % 4 != 0; };
  std::erase_if(files_, [&](const auto& entry) {
    return !entry.second->is_name_durable() && !should_keep();
  });
  for (const auto& [name, file] : files_) {
    file->lose_power(should_keep);
  }
}

MemoryDisk::Image MemoryDisk::copy_image() const {
  Image image;
  for (const auto& [name, file] : files_) {
    append_bytes(image[name], file->get_bytes());
  }
  return image;
}

void MemoryDisk::restore_image(const Image& image) {
  crash_process();
  files_.clear();
  for (const auto& [name, content] : image) {
    store_file(name, content);
  }
}

void MemoryDisk::store_file(const std::string& name, Bytes content) {
  auto file = std::make_shared<StoredFile>(content.size());
  std::copy_n(content.data(), content.size(), file->get_bytes().data());
  file->sync_range(0, content.size());
  files_[name] = std::move(file);
}

void MemoryDisk::corrupt_file(const std::string& name, std::size_t offset) {
  files_.at(name)->flip_bits(offset, std::byte{1} << (random_() % 8));
}

void MemoryDisk::add_bad_sector(const std::string& name, std::size_t offset) {
  files_.at(name)->add_bad_sector(offset);
}

std::optional<std::pair<std::string, std::size_t>> MemoryDisk::draw_written_byte(
    const std::string& name_part) {
  std::vector<std::string> names;
  for (const auto& [name, file] : files_) {
    if (name.find(name_part) != std::string::npos && !file->find_written_sectors(0).empty()) {
      names.push_back(name);
    }
  }
  if (names.empty()) {
    return std::nullopt;
  }
  const std::string& name = names[random_() % names.size()];
  const StoredFile& file = *files_.at(name);
  const std::vector<std::size_t> offsets = file.find_written_sectors(0);
  const std::size_t offset = offsets[random_() % offsets.size()];
  return std::pair{name, offset + random_() % file.get_sector(offset).size()};
}

std::optional<std::string> MemoryDisk::corrupt_random_file(const std::string& name_part) {
  const auto location = draw_written_byte(name_part);
  if (!location) {
    return std::nullopt;
  }
  corrupt_file(location->first, location->second);
  return location->first;
}

void MemoryDisk::add_random_bad_sector() {
  if (const auto location = draw_written_byte("")) {
    add_bad_sector(location->first, location->second);
  }
}

std::size_t MemoryDisk::get_used_bytes() const {
  std::size_t used_bytes = 0;
  for (const auto& [name, file] : files_) {
    used_bytes += file->get_bytes().size();
  }
  return used_bytes;
}

Result<> MemoryDisk::check_space(const std::string& name) const {
  if (is_full_) {
    return make_error("cannot allocate {}: No space left on device", name);
  }
  return {};
}

Result<> MemoryDisk::check_sync(const std::string& name) {
  if (failing_name_part_ && name.find(*failing_name_part_) != std::string::npos) {
    return make_error("cannot sync {}: Input/output error", name);
  }
  return count_operation();
}

Result<> MemoryDisk::count_call() {
  const std::size_t call_index = call_count_++;
  if (call_index >= first_failing_call_ && call_index - first_failing_call_ < failing_call_count_) {
    return make_error("call {}: Input/output error", call_index);
  }
  return {};
}

Result<> MemoryDisk::count_operation() {
  KESTREL_RETURN_IF_ERROR(count_call());
  if (remaining_operation_count_ == 0) {
    return make_error("Input/output error");
  }
  --remaining_operation_count_;
  return {};
}

Result<std::vector<std::string>> MemoryDisk::list_files() {
  KESTREL_RETURN_IF_ERROR(count_call());
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, file] : files_) {
    names.push_back(name);
  }
  return names;
}

Result<FilePointer> MemoryDisk::open_file(const std::string& name) {
  KESTREL_RETURN_IF_ERROR(count_call());
  if (!files_.contains(name)) {
    return make_error("cannot open {}: No such file or directory", name);
  }
  return std::make_shared<OpenFile>(*this, name);
}

Result<FilePointer> MemoryDisk::open_writable_file(const std::string& name) {
  if (!files_.contains(name)) {
    KESTREL_RETURN_IF_ERROR(check_space(name));
    files_.emplace(name, std::make_shared<StoredFile>(0));
  }
  return open_file(name);
}

Result<> MemoryDisk::rename_file(const std::string& name, const std::string& new_name) {
  KESTREL_RETURN_IF_ERROR(count_operation());
  const auto entry = files_.extract(name);
  if (!entry) {
    return make_error("cannot rename {}: No such file or directory", name);
  }
  entry.mapped()->sync_range(0, 0);  // The name is durable, but not unsynced content.
  files_[new_name] = entry.mapped();
  return {};
}

Result<> MemoryDisk::unlink_file(const std::string& name) {
  KESTREL_RETURN_IF_ERROR(count_operation());
  files_.erase(name);
  return {};
}

bool MemoryDisk::is_complete(DiskOperation operation) const {
  return queues_[to_underlying(operation.queue)].completed_count >= operation.number;
}

void MemoryDisk::wait_for(DiskOperation operation) {
  while (!is_complete(operation)) {
    const bool has_run = complete_next_operation(operation.queue);
    KESTREL_ASSERT(has_run, "operation {} was submitted before a crash", operation.number);
  }
}

Result<MarkerPointer> MemoryDisk::map_marker(std::size_t min_size) {
  marker_ = marker_ ? marker_ : std::make_shared<Marker>();
  KESTREL_RETURN_IF_ERROR(marker_->resize(std::max(marker_->get_bytes().size(), min_size)));
  return marker_;
}

void MemoryDisk::limit_marker_size(std::size_t max_size) { marker_->max_size = max_size; }

void MemoryDisk::erase_marker() {
  if (marker_) {
    std::exchange(marker_, nullptr)->unlink();
  }
}

}  // namespace kestrel
