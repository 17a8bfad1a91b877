#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "config/deployment.h"
#include "core/metrics.h"
#include "core/reference_data.h"
#include "record/archive_catalog.h"
#include "record/record_budget.h"
#include "record/record_files.h"
#include "storage/disk.h"

namespace kestrel::record {

/// Writes the content of a new file.
using FileProducer = std::function<Result<>(File&)>;

/// The files of one engine replica's order record. Any thread may call any method, and all block.
class RecordStore {
 public:
  RecordStore(const Deployment& deployment, const NodeConfig& node, const Genesis& genesis,
              Metrics& metrics);

  /// Moves the file `name` of the data directory into the record. Returns false, and leaves it, if
  /// the record is disabled or full. It is the Disk's retire handler. An I/O error is an error only
  /// while the disk has room to keep the file where it is.
  [[nodiscard]] Result<bool> retain_file(const std::string& name);
  /// Measures the record and its disk. If that is about to fill, it spills the oldest retained
  /// files to another disk, or else deletes them.
  void enforce_limit();
  /// If the record is near its limit, moves its oldest retained files to this replica's overflow
  /// directory in the archive. They stay retained files there, until archive_files takes them.
  void spill_files(const std::function<bool()>& should_stop);
  [[nodiscard]] bool has_capacity() const { return get_budget().has_capacity(); }
  [[nodiscard]] std::uint64_t get_retained_size() const { return size_.get_value(); }
  [[nodiscard]] std::uint64_t get_size_limit() const { return limit_.get_value(); }

  [[nodiscard]] ArchiveCatalog& get_catalog() { return catalog_; }

  /// Lists the current generation's files in every location, without their known corrupt parts.
  [[nodiscard]] Result<RecordFiles> list_files(std::uint64_t readable_index);
  /// As above, but does not access the archive, which may be remote.
  [[nodiscard]] Result<RecordFiles> list_local_files(std::uint64_t readable_index);
  [[nodiscard]] Result<RecordFiles> list_archived_files(std::uint8_t generation);
  [[nodiscard]] Result<RecordFiles> list_archived_files(const std::filesystem::path& directory);
  /// Returns the index through which an earlier generation's archive has had entries, including
  /// those of files that are now damaged or missing.
  [[nodiscard]] Result<std::uint64_t> find_archive_end(std::uint8_t generation);
  /// `file` is usable only through its `last_index`, and a checkpoint not at all. With a
  /// `read_error`, that lasts until retry_unreadable_files succeeds. Returns a description.
  Error mark_damage(const RecordFile& file, const std::optional<Error>& read_error);
  void retry_unreadable_files();

  /// Creates `directory`. Fails if a copy of `size` bytes there could leave a log too little space.
  [[nodiscard]] Result<> check_free_space(const std::filesystem::path& directory,
                                          std::uint64_t size) const;
  /// Durably adds a retained or archived file, after it has read it back.
  [[nodiscard]] Result<> add_file(const FileExtent& extent, const FileProducer& write_content);
  /// Likewise, to `directory`.
  [[nodiscard]] Result<> add_file(const std::filesystem::path& directory, const FileExtent& extent,
                                  const FileProducer& write_content);
  /// Makes the archive have every file that starts before `end_index`, and the checkpoint there.
  /// Only then it deletes the retained ones. `genesis_image` is the checkpoint 0. Fails if it would
  /// omit entries because of a read error.
  [[nodiscard]] Result<> archive_files(std::uint64_t end_index, std::uint64_t readable_index,
                                       Bytes genesis_image,
                                       const std::function<bool()>& should_stop);

 private:
  struct Damage {
    RecordFile usable_part;
    std::optional<Error> read_error;
  };

  [[nodiscard]] Result<bool> move_into_record(const std::string& name);
  [[nodiscard]] Result<RecordFiles> list_whole_files(std::uint64_t readable_index,
                                                     bool includes_archive) const;
  void apply_corruption(RecordFiles& files, bool omits_unreadable_parts = true);
  [[nodiscard]] Result<RecordFiles> list_files_to_archive(std::uint64_t end_index,
                                                          std::uint64_t readable_index);
  /// Marks `file` if it is corrupt or unreadable.
  [[nodiscard]] Result<bool> verify_file(const RecordFile& file);
  [[nodiscard]] Result<> archive_file(const RecordFile& file, const RecordFiles& archived_files);
  [[nodiscard]] Result<> spill_file(const RecordFile& file);
  [[nodiscard]] RecordBudget get_budget() const;
  /// Also sets the gauges.
  void update_budget(const std::function<void(RecordBudget&)>& change);
  void count_file_change(const std::filesystem::path& directory, std::uint64_t old_size,
                         std::uint64_t new_size);
  void remove_retained_file(const RecordFile& file);

  const RecordConfig config_;
  const std::uint64_t min_free_size_;
  const NodeId node_id_;
  const std::uint8_t generation_;
  const std::filesystem::path data_directory_;
  const std::filesystem::path retained_directory_;
  ArchiveCatalog catalog_;
  const std::filesystem::path overflow_directory_;

  mutable std::mutex mutex_;  // Guards the members below, and the writes of the metrics.
  std::map<std::filesystem::path, Damage> damages_;
  bool is_measured_ = false;
  RecordBudget budget_;
  Metric& size_;
  Metric& limit_;
  Metric& dropped_count_;
  Metric& corruption_count_;
};

}  // namespace kestrel::record
