#include "storage/checkpoint_store.h"

#include <spdlog/spdlog.h>

#include "storage/file_name.h"
#include "storage/tolerant_reader.h"

namespace kestrel {
namespace {

FileNamePattern make_pattern(const std::string& name) { return {name, "checkpoint"}; }

/// A file with a higher index must go too, because load_newest would prefer it.
Result<> remove_other_checkpoints(Disk& disk, const std::string& name, std::uint64_t index,
                                  std::uint64_t fallback_index) {
  const auto indexes = make_pattern(name).list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(indexes);
  for (const std::uint64_t file_index : *indexes) {
    const std::string file_name = make_pattern(name).format_name(file_index);
    if (file_index > index) {
      KESTREL_RETURN_IF_ERROR(disk.unlink_file(file_name));
    } else if (file_index != index && file_index != fallback_index) {
      if (const Result<> result = disk.retire_file(file_name); !result) {
        spdlog::warn("keeping {} until the next checkpoint: {}", file_name, result.error().message);
      }
    }
  }
  return {};
}

}  // namespace

Result<std::optional<Checkpoint>> read_newest_checkpoint(DiskReader& disk, const std::string& name,
                                                         VersionRange versions,
                                                         std::uint64_t max_index) {
  auto indexes = make_pattern(name).list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(indexes);
  std::erase_if(*indexes, [=](std::uint64_t index) { return index > max_index; });
  for (auto index = indexes->rbegin(); index != indexes->rend(); ++index) {
    const std::string file_name = make_pattern(name).format_name(*index);
    auto file = read_checksummed_file(disk, file_name, versions);
    KESTREL_RETURN_IF_ERROR(file);
    if (file->status == FileStatus::kValid) {
      return Checkpoint{*index, std::move(file->payload), file->version};
    }
    spdlog::warn("skipping corrupt checkpoint {}", file_name);
  }
  return std::nullopt;
}

CheckpointStore::CheckpointStore(Disk& disk, std::string name, VersionRange versions)
    : disk_{&disk}, name_{std::move(name)}, versions_{versions} {}

Result<std::optional<Checkpoint>> CheckpointStore::load_newest() {
  disk_->wait_for(save_operation_);
  TolerantReader reader{*disk_};
  const auto indexes = make_pattern(name_).list_numbers(reader);
  read_error_ = reader.get_error();
  KESTREL_RETURN_IF_ERROR(indexes);
  auto checkpoint = read_newest_checkpoint(reader, name_, versions_);
  read_error_ = reader.get_error();
  KESTREL_RETURN_IF_ERROR(checkpoint);

  indexes_ = {.newest = checkpoint->has_value() ? (*checkpoint)->index : 0};
  corrupt_count_ = 0;
  for (const std::uint64_t index : *indexes) {
    if (!checkpoint->has_value() || index > indexes_.newest) {
      ++corrupt_count_;
    } else if (index < indexes_.newest) {
      indexes_.fallback = index;
    }
  }
  return checkpoint;
}

bool CheckpointStore::save(std::uint64_t index, ByteBuffer payload) {
  return save(index, kOldestRuleVersion,
              [buffer = std::make_shared<const ByteBuffer>(std::move(payload))] { return buffer; });
}

bool CheckpointStore::save(std::uint64_t index, RuleVersion active_version,
                           PayloadProducer producer) {
  if (is_saving()) {
    return false;
  }
  indexes_ = get_durable_indexes();
  indexes_before_save_ = indexes_;
  if (index != indexes_.newest) {
    indexes_ = {index, index > indexes_.newest ? indexes_.newest : 0};
  }
  const auto replace_file = active_version >= RuleVersion::kRelease041 ? replace_compressed_file
                                                                       : replace_checksummed_file;
  const auto write_file = [replace_file, disk = disk_, name = name_, version = versions_.newest,
                           indexes = indexes_, producer = std::move(producer),
                           result = save_result_] {
    const std::string file_name = make_pattern(name).format_name(indexes.newest);
    *result = replace_file(*disk, file_name, version, *producer()).and_then([&] {
      return remove_other_checkpoints(*disk, name, indexes.newest, indexes.fallback);
    });
  };
  save_operation_ = disk_->run_task(write_file, DiskQueue::kBulk);
  return true;
}

}  // namespace kestrel
