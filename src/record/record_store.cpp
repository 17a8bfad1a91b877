#include "record/record_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "core/directory.h"
#include "record/entry_reader.h"
#include "storage/posix_open_file.h"
#include "storage/tolerant_reader.h"

namespace kestrel::record {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMinFreeSegmentCount = 4;
constexpr std::size_t kCopyBatchSize = 4 << 20;

/// `path` need not exist yet.
bool is_on_same_disk(fs::path path, const fs::path& other_path) {
  struct stat status{};
  struct stat other_status{};
  while (::stat(path.c_str(), &status) != 0 && errno == ENOENT && path.has_relative_path()) {
    path = path.parent_path();
  }
  return ::stat(other_path.c_str(), &other_status) == 0 && status.st_dev == other_status.st_dev;
}

RecordFiles list_retained_files(const fs::path& directory) {
  return list_stored_files(directory, FileLocation::kRetained).value_or(RecordFiles{});
}

std::uint64_t measure_retained_files(const fs::path& directory) {
  std::uint64_t size = 0;
  for (const RecordFile& file : list_retained_files(directory)) {
    size += get_file_size(file.path);
  }
  return size;
}

Result<> rename_durably(const fs::path& path, const fs::path& new_path) {
  if (::rename(path.c_str(), new_path.c_str()) != 0) {
    return make_errno_error("cannot rename {} to {}", path.native(), new_path.native());
  }
  return sync_parent_directory(new_path);
}

/// Syncs each batch, so that no burst delays the log's syncs. The caller verifies the copy, and may
/// need only the part before a bad sector.
Result<> copy_content(const fs::path& source_path, File& destination) {
  const auto source = open_posix_file(source_path, O_RDONLY);
  KESTREL_RETURN_IF_ERROR(source);
  ByteBuffer batch(kCopyBatchSize);
  for (std::uint64_t offset = 0;; offset += batch.size()) {
    std::optional<Error> ignored_error;
    const auto size = read_around_bad_sectors(**source, offset, batch, ignored_error);
    KESTREL_RETURN_IF_ERROR(size);
    KESTREL_RETURN_IF_ERROR(destination.write(offset, Bytes{batch}.first(*size)));
    if (*size < batch.size()) {
      return {};
    }
    KESTREL_RETURN_IF_ERROR(destination.sync());
  }
}

/// Writes a segment with the entries of `source` after `start_index`, and syncs as copy_content.
Result<> copy_entries(const RecordFile& source, std::uint64_t start_index, File& destination) {
  EntryReader reader;
  KESTREL_RETURN_IF_ERROR(reader.open_segment(source, {.index = start_index}));
  LogCursor cursor = reader.get_cursor();
  const auto appender = std::make_unique<replication::SegmentAppender>();
  KESTREL_RETURN_IF_ERROR(appender->start_file(destination, cursor, cursor.context.rule_version));
  for (ByteBuffer batch; !reader.is_at_end(); batch.clear()) {
    while (batch.size() < kCopyBatchSize && !reader.is_at_end()) {
      if (const std::optional<StoredEntry> entry = reader.read_entry()) {
        append_bytes(batch, entry->bytes);
      }
    }
    KESTREL_RETURN_IF_ERROR(
        appender->append_entries(destination, std::exchange(cursor, reader.get_cursor()), {batch}));
    KESTREL_RETURN_IF_ERROR(destination.sync());
  }
  return {};
}

Result<> write_verified_file(const RecordFile& target, const FileProducer& write_content) {
  const auto file = open_posix_file(target.path, O_RDWR | O_CREAT | O_TRUNC);
  KESTREL_RETURN_IF_ERROR(file);
  KESTREL_RETURN_IF_ERROR(write_content(**file));
  KESTREL_RETURN_IF_ERROR((*file)->sync());
  (*file)->evict_cache(get_file_size(target.path));
  const auto part = find_intact_part(target);
  KESTREL_RETURN_IF_ERROR(part);
  if (part->last_index != target.last_index) {
    return tl::unexpected{part->read_error.value_or(
        Error{fmt::format("the copy {} is corrupt", target.path.native())})};
  }
  return {};
}

bool is_needed(const RecordFile& file, std::uint64_t end_index) {
  return file.kind == FileKind::kSegment ? file.start_index < end_index
                                         : file.start_index <= end_index;
}

bool has_content(const RecordFiles& files, const FileExtent& extent) {
  return extent.kind == FileKind::kSegment
             ? has_entries(files, extent)
             : std::ranges::any_of(files, [&](const RecordFile& file) {
                 return file.kind == extent.kind && file.start_index == extent.start_index;
               });
}

}  // namespace

RecordStore::RecordStore(const Deployment& deployment, const NodeConfig& node,
                         const Genesis& genesis, Metrics& metrics)
    : config_{deployment.record},
      min_free_size_{kMinFreeSegmentCount * deployment.cluster.replication.segment_bytes},
      node_id_{node.id},
      generation_{genesis.generation},
      data_directory_{node.data_directory},
      retained_directory_{data_directory_ / "record" / format_generation_name(genesis)},
      catalog_{deployment, node.id, genesis},
      overflow_directory_{catalog_.get_directory() / ("overflow-" + format_node_name(node.id))},
      budget_{.quota = config_.is_enabled ? config_.quota_bytes : 0},
      size_{metrics.add_gauge("record_bytes", "Size of the order record that is not archived")},
      limit_{metrics.add_gauge("record_limit_bytes", "At this size it keeps no more files")},
      dropped_count_{metrics.add_counter("record_dropped_files_total",
                                         "Files that the order record could not keep")},
      corruption_count_{metrics.add_counter("record_corrupt_files_total",
                                            "Corrupt files found in the order record")} {}

Result<bool> RecordStore::retain_file(const std::string& name) {
  if (!config_.is_enabled) {
    return false;
  }
  std::string reason;
  if (!has_capacity()) {
    reason = fmt::format("it has {} bytes, and its limit is {}; run `kestrel orders archive`",
                         get_retained_size(), get_size_limit());
  } else if (auto is_moved = move_into_record(name); is_moved == false) {
    reason = "the log has been replaced";
  } else if (std::error_code error;
             is_moved || fs::space(data_directory_, error).available >= min_free_size_) {
    return is_moved;  // An unknown free size is the maximal value.
  } else {
    reason = is_moved.error().message;
  }
  spdlog::error("the order record does not keep {}: {}", name, reason);
  const std::scoped_lock lock{mutex_};
  dropped_count_.add();
  return false;
}

/// Returns false if the file's end is unknown.
Result<bool> RecordStore::move_into_record(const std::string& name) {
  // The file is committed, and a segment has a successor that gives its end.
  const auto files = list_live_files(data_directory_, UINT64_MAX);
  KESTREL_RETURN_IF_ERROR(files);
  const auto file = std::ranges::find(*files, data_directory_ / name, &RecordFile::path);
  if (file == files->end() || file->last_index == UINT64_MAX) {
    return false;
  }
  const fs::path new_path = retained_directory_ / file->format_name();
  KESTREL_RETURN_IF_ERROR(create_durable_directories(retained_directory_));
  const std::uint64_t old_size = get_file_size(new_path);
  const Result<> result = rename_durably(file->path, new_path);
  const std::uint64_t new_size = get_file_size(new_path);  // Only the sync may have failed.
  count_file_change(retained_directory_, old_size, new_size);
  KESTREL_RETURN_IF_ERROR(result);
  const std::scoped_lock lock{mutex_};
  damages_.erase(new_path);
  damages_.erase(file->path);
  return true;
}

RecordBudget RecordStore::get_budget() const {
  const std::scoped_lock lock{mutex_};
  return budget_;
}

void RecordStore::update_budget(const std::function<void(RecordBudget&)>& change) {
  const std::scoped_lock lock{mutex_};
  change(budget_);
  size_.set(budget_.get_size());
  limit_.set(budget_.get_limit());
}

void RecordStore::count_file_change(const fs::path& directory, std::uint64_t old_size,
                                    std::uint64_t new_size) {
  update_budget([&](RecordBudget& budget) {
    const auto apply_change = [&](std::uint64_t& size) {
      size = std::max(size + new_size, old_size) - old_size;
    };
    if (directory == retained_directory_) {
      apply_change(budget.retained_size);
    } else if (directory == overflow_directory_ && !budget.is_archive_remote) {
      apply_change(budget.local_overflow_size);
    }
  });
}

void RecordStore::enforce_limit() {
  std::error_code error;
  std::uint64_t free_size = fs::space(data_directory_, error).available;
  update_budget([&](RecordBudget& budget) {
    if (!std::exchange(is_measured_, true)) {
      budget.retained_size = measure_retained_files(retained_directory_);
    }
    budget.set_free_size(error ? std::nullopt : std::optional{free_size}, min_free_size_);
  });
  if (error || free_size >= min_free_size_ / 2) {
    return;
  }
  const RecordBudget budget = get_budget();
  RecordFiles files =
      budget.local_overflow_size > 0 ? list_retained_files(overflow_directory_) : RecordFiles{};
  std::ranges::move(list_retained_files(retained_directory_), std::back_inserter(files));
  bool can_spill = budget.is_archive_remote && !budget.has_spill_failed;
  for (const RecordFile& file : files) {
    const std::uint64_t size = get_file_size(file.path);
    can_spill = can_spill && spill_file(file);
    if (fs::exists(file.path, error)) {
      spdlog::error("deleting {}, because the disk has only {} free bytes", file.path.native(),
                    free_size);
      remove_retained_file(file);
      const std::scoped_lock lock{mutex_};
      dropped_count_.add();
    }
    free_size += size;
    if (free_size >= min_free_size_) {
      break;
    }
  }
}

void RecordStore::spill_files(const std::function<bool()>& should_stop) {
  const bool is_remote = !is_on_same_disk(overflow_directory_, data_directory_);
  const std::uint64_t overflow_size = is_remote ? 0 : measure_retained_files(overflow_directory_);
  update_budget([&](RecordBudget& budget) {
    budget.is_archive_remote = is_remote;
    budget.local_overflow_size = overflow_size;
  });
  Result<> result;
  for (const RecordFile& file :
       get_budget().should_spill() ? list_retained_files(retained_directory_) : RecordFiles{}) {
    if (!result || should_stop() || !get_budget().should_spill()) {
      break;
    }
    // `should_stop` enforces the limit, which can move the file.
    if (std::error_code error; fs::exists(file.path, error) || error) {
      result = spill_file(file);
    }
  }
  if (!result && !get_budget().has_spill_failed) {
    spdlog::error("the order record cannot move files to the archive: {}", result.error().message);
  }
  update_budget([&](RecordBudget& budget) { budget.has_spill_failed = !result; });
}

/// A damaged file stays, because only archive_files checks that other files have its content.
Result<> RecordStore::spill_file(const RecordFile& file) {
  if (const std::scoped_lock lock{mutex_}; damages_.contains(file.path)) {
    return {};
  }
  KESTREL_RETURN_IF_ERROR(check_free_space(overflow_directory_, get_file_size(file.path)));
  if (Result<> result =
          add_file(overflow_directory_, file, std::bind_front(copy_content, file.path));
      !result) {
    return verify_file(file) == false ? Result<>{} : result;
  }
  remove_retained_file(file);
  return {};
}

Result<> RecordStore::check_free_space(const fs::path& directory, std::uint64_t size) const {
  KESTREL_RETURN_IF_ERROR(create_durable_directories(directory));
  if (std::error_code error; fs::space(directory, error).available < min_free_size_ + size) {
    return make_error("{} has less than {} free bytes", directory.native(), min_free_size_ + size);
  }
  return {};
}

Result<RecordFiles> RecordStore::list_files(std::uint64_t readable_index) {
  return list_whole_files(readable_index, /*includes_archive=*/true).map([this](RecordFiles files) {
    apply_corruption(files);
    return files;
  });
}

Result<RecordFiles> RecordStore::list_local_files(std::uint64_t readable_index) {
  return list_whole_files(readable_index, /*includes_archive=*/false)
      .map([this](RecordFiles files) {
        apply_corruption(files);
        return files;
      });
}

// A file moves from live to retained to overflow to archived, so this order misses none.
Result<RecordFiles> RecordStore::list_whole_files(std::uint64_t readable_index,
                                                  bool includes_archive) const {
  RecordFiles files{RecordFile{}};
  for (const auto& part :
       {list_live_files(data_directory_, readable_index),
        list_stored_files(retained_directory_, FileLocation::kRetained),
        includes_archive ? list_stored_files(overflow_directory_, FileLocation::kRetained)
                         : RecordFiles{},
        includes_archive ? list_stored_files(catalog_.get_directory(), FileLocation::kArchived)
                         : RecordFiles{}}) {
    KESTREL_RETURN_IF_ERROR(part);
    files.insert(files.end(), part->begin(), part->end());
  }
  return files;
}

Result<RecordFiles> RecordStore::list_archived_files(std::uint8_t generation) {
  fs::path directory = catalog_.get_directory();
  if (generation != generation_) {
    const auto lookup = catalog_.find_archive(generation);
    KESTREL_RETURN_IF_ERROR(lookup);
    if (!lookup->archive) {
      return RecordFiles{};
    }
    directory = lookup->archive->directory;
  }
  return list_archived_files(directory);
}

Result<RecordFiles> RecordStore::list_archived_files(const fs::path& directory) {
  auto files = list_stored_files(directory, FileLocation::kArchived);
  KESTREL_RETURN_IF_ERROR(files);
  apply_corruption(*files);
  return files;
}

// The manifest of an archive of 0.4.0 has no index, but each file's name has.
Result<std::uint64_t> RecordStore::find_archive_end(std::uint8_t generation) {
  const auto lookup = catalog_.find_archive(generation);
  KESTREL_RETURN_IF_ERROR(lookup);
  if (!lookup->archive) {
    return make_error("{}", lookup->absence_cause);
  }
  const auto files = list_stored_files(lookup->archive->directory, FileLocation::kArchived);
  KESTREL_RETURN_IF_ERROR(files);
  std::uint64_t last_index = lookup->archive->manifest.last_index;
  for (const RecordFile& file : *files) {
    last_index = std::max(last_index, file.last_index);
  }
  return last_index;
}

void RecordStore::apply_corruption(RecordFiles& files, bool omits_unreadable_parts) {
  const std::scoped_lock lock{mutex_};
  RecordFiles intact_files;
  for (RecordFile& file : files) {
    if (const auto entry = damages_.find(file.path);
        entry != damages_.end() && (omits_unreadable_parts || !entry->second.read_error)) {
      file.last_index = std::min(file.last_index, entry->second.usable_part.last_index);
      if (file.last_index <= file.start_index) {
        continue;
      }
    }
    intact_files.push_back(std::move(file));
  }
  files = std::move(intact_files);
  sort_files(files);
}

Error RecordStore::mark_damage(const RecordFile& file, const std::optional<Error>& read_error) {
  const Error error = read_error.value_or(Error{file.path.native() + " is corrupt"});
  spdlog::error("the order record is unusable after index {}: {}", file.last_index, error.message);
  const std::scoped_lock lock{mutex_};
  damages_.insert_or_assign(file.path, Damage{file, read_error});
  corruption_count_.add();
  return error;
}

void RecordStore::retry_unreadable_files() {
  std::unique_lock lock{mutex_};
  const auto damages = damages_;
  lock.unlock();
  for (const auto& [path, damage] : damages) {
    if (!damage.read_error) {
      continue;
    }
    RecordFile file = damage.usable_part;
    file.last_index += file.kind == FileKind::kSegment ? 1 : 0;
    const auto part = find_intact_part(file);
    // The next reader marks any other damage.
    if (std::error_code error; part ? !part->read_error : !fs::exists(path, error) && !error) {
      const std::scoped_lock erase_lock{mutex_};
      damages_.erase(path);
    }
  }
}

Result<bool> RecordStore::verify_file(const RecordFile& file) {
  return find_intact_part(file).map([&](const IntactPart& part) {
    if (part.last_index != file.last_index) {
      RecordFile usable_part = file;
      usable_part.last_index = part.last_index.value_or(file.start_index);
      mark_damage(usable_part, part.read_error);
    }
    return part.last_index == file.last_index;
  });
}

Result<> RecordStore::add_file(const FileExtent& extent, const FileProducer& write_content) {
  const bool is_retained = extent.location == FileLocation::kRetained;
  return add_file(is_retained ? retained_directory_ : catalog_.get_directory(), extent,
                  write_content);
}

Result<> RecordStore::add_file(const fs::path& directory, const FileExtent& extent,
                               const FileProducer& write_content) {
  KESTREL_RETURN_IF_ERROR(create_durable_directories(directory));
  const fs::path path = directory / extent.format_name();
  const RecordFile temporary{extent, directory / (format_node_name(node_id_) + kTemporarySuffix)};
  const std::uint64_t old_size = get_file_size(path);
  if (Result<> result = write_verified_file(temporary, write_content).and_then([&] {
        return rename_durably(temporary.path, path);
      });
      !result) {
    ::unlink(temporary.path.c_str());
    return result;
  }
  count_file_change(directory, old_size, get_file_size(path));
  const std::scoped_lock lock{mutex_};
  damages_.erase(path);
  return {};
}

Result<> RecordStore::archive_files(std::uint64_t end_index, std::uint64_t readable_index,
                                    Bytes genesis_image, const std::function<bool()>& should_stop) {
  KESTREL_RETURN_IF_ERROR(add_file({.location = FileLocation::kArchived}, [&](File& file) {
    return file.write(
        0, encode_checksummed_file(replication::kCheckpointVersions.newest, genesis_image));
  }));
  const auto files = list_files_to_archive(end_index, readable_index);
  KESTREL_RETURN_IF_ERROR(files);
  RecordFiles unverified_files;
  std::ranges::copy_if(*files, std::back_inserter(unverified_files), [](const RecordFile& file) {
    return file.location == FileLocation::kArchived;
  });
  for (const RecordFile& file : *files) {
    if (!is_needed(file, end_index) || file.location == FileLocation::kArchived ||
        file.path.empty()) {
      continue;
    }
    if (should_stop()) {
      return make_error("the replica is stopping");
    }
    // Another replica may have archived the same content, which this one then relies on.
    std::erase_if(unverified_files, [&](const RecordFile& other) {
      return other.kind == file.kind && other.start_index <= file.last_index &&
             other.last_index >= file.start_index && verify_file(other).has_value();
    });
    auto archived_files = list_archived_files(generation_);
    KESTREL_RETURN_IF_ERROR(archived_files);
    std::erase_if(*archived_files, [&](const RecordFile& other) {
      return std::ranges::count(unverified_files, other.path, &RecordFile::path) > 0;
    });
    KESTREL_RETURN_IF_ERROR(archive_file(file, *archived_files));
  }
  return {};
}

/// The archiving of a file's readable part removes the file, so other files must have the rest.
Result<RecordFiles> RecordStore::list_files_to_archive(std::uint64_t end_index,
                                                       std::uint64_t readable_index) {
  retry_unreadable_files();
  auto stored_files = list_whole_files(readable_index, /*includes_archive=*/true);
  KESTREL_RETURN_IF_ERROR(stored_files);
  RecordFiles readable_files = *stored_files;
  apply_corruption(readable_files);
  apply_corruption(*stored_files, /*omits_unreadable_parts=*/false);
  for (const RecordFile& file : *stored_files) {
    const auto has_index = [&](const IndexRange& range) {
      return range.start_index <= file.start_index && file.start_index <= range.last_index;
    };
    if (is_needed(file, end_index) && !has_content(readable_files, file) &&
        (file.kind == FileKind::kSegment ||
         std::ranges::none_of(find_replayable_ranges(readable_files), has_index))) {
      return make_error("{} is unreadable, and no peer has supplied a copy", file.path.native());
    }
  }
  return readable_files;
}

Result<> RecordStore::archive_file(const RecordFile& file, const RecordFiles& archived_files) {
  if (!has_content(archived_files, file)) {
    FileExtent extent = file;
    extent.location = FileLocation::kArchived;
    FileProducer write_content = std::bind_front(copy_content, file.path);
    // An earlier day has archived the start of a segment that was still open.
    if (const std::uint64_t index = find_entries_end(archived_files, file.start_index);
        file.kind == FileKind::kSegment && index > file.start_index) {
      extent.start_index = index;
      write_content = std::bind_front(copy_entries, file, index);
    }
    if (Result<> result = add_file(extent, write_content); !result) {
      std::ignore = verify_file(file);  // The next attempt then copies its intact part.
      return result;
    }
  }
  if (file.location == FileLocation::kRetained) {
    remove_retained_file(file);
  }
  return {};
}

void RecordStore::remove_retained_file(const RecordFile& file) {
  const std::uint64_t size = get_file_size(file.path);
  if (::unlink(file.path.c_str()) == 0) {
    count_file_change(file.path.parent_path(), size, 0);
  }
}

}  // namespace kestrel::record
