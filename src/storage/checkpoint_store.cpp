#include "storage/checkpoint_store.h"

#include <spdlog/spdlog.h>

#include "storage/file_name.h"

namespace kestrel {
namespace {

FileNamePattern make_pattern(const std::string& name) { return {name, "checkpoint"}; }

}  // namespace

Result<std::optional<Checkpoint>> read_newest_checkpoint(DiskReader& disk, const std::string& name,
                                                         std::uint32_t version) {
  const auto indexes = make_pattern(name).list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(indexes);
  for (auto index = indexes->rbegin(); index != indexes->rend(); ++index) {
    const std::string file_name = make_pattern(name).format_name(*index);
    auto file = read_checksummed_file(disk, file_name, version);
    KESTREL_RETURN_IF_ERROR(file);
    if (file->status == FileStatus::kValid) {
      return Checkpoint{*index, std::move(file->payload)};
    }
    spdlog::warn("skipping corrupt checkpoint {}", file_name);
  }
  return std::nullopt;
}

CheckpointStore::CheckpointStore(Disk& disk, std::string name, std::uint32_t version)
    : disk_{&disk}, name_{std::move(name)}, version_{version} {}

Result<std::optional<Checkpoint>> CheckpointStore::load_newest() {
  KESTREL_RETURN_IF_ERROR(disk_->wait_for_all());
  const auto indexes = make_pattern(name_).list_numbers(*disk_);
  KESTREL_RETURN_IF_ERROR(indexes);
  auto checkpoint = read_newest_checkpoint(*disk_, name_, version_);
  KESTREL_RETURN_IF_ERROR(checkpoint);

  file_indexes_ = {indexes->begin(), indexes->end()};
  indexes_ = {.newest = checkpoint->has_value() ? (*checkpoint)->index : 0};
  corrupt_count_ = 0;
  for (const std::uint64_t index : file_indexes_) {
    if (!checkpoint->has_value() || index > indexes_.newest) {
      ++corrupt_count_;
    } else if (index < indexes_.newest) {
      indexes_.fallback = index;
    }
  }
  return checkpoint;
}

bool CheckpointStore::save(std::uint64_t index, ByteBuffer payload) {
  return save(index, make_payload_producer(std::move(payload)));
}

bool CheckpointStore::save(std::uint64_t index, PayloadProducer producer) {
  if (is_saving()) {
    return false;
  }
  indexes_before_save_ = indexes_;
  if (index != indexes_.newest) {
    indexes_ = {index, index > indexes_.newest ? indexes_.newest : 0};
  }
  const FileNamePattern pattern = make_pattern(name_);
  save_operation_ = write_checksummed_file(*disk_, pattern.format_name(index), version_,
                                           std::move(producer), DiskQueue::kBulk);
  for (const std::uint64_t file_index : std::exchange(file_indexes_, {index})) {
    if (file_index == index || file_index == indexes_.fallback) {
      file_indexes_.insert(file_index);
      continue;
    }
    const DiskOperation removal = disk_->remove_file(pattern.format_name(file_index), {});
    if (file_index > index) {
      save_operation_ = removal;  // Until it is removed, load_newest would prefer it.
    }
  }
  return true;
}

}  // namespace kestrel
