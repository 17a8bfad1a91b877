#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "admin/audit/line_checksums.h"
#include "admin/event_json.h"
#include "core/result.h"

namespace kestrel::admin {

/// A directory of append-only JSON Lines files. Each process writes a new file, and other nodes
/// copy it, so of two copies the shorter is always a prefix of the longer. The process's own lines
/// stay in memory until they are synced, so a failed disk does not keep them from a peer.
/// Thread-safe.
class AuditStore {
 public:
  using FileSizes = std::map<std::string, std::uint64_t>;

  /// Version 2 added "order". Records of version 1 come first, and are ordered by time.
  /// Version 3 ends each line with its "checksum", and identifies an "attempt" across files.
  static constexpr int kFormatVersion = 3;
  /// Of one read. Twice this size holds the longest line, that of an import of 400,000 accounts.
  static constexpr std::uint64_t kChunkSize = 3 << 20;

  /// Returns whether `line`, with or without its newline, is an intact record of a known version.
  [[nodiscard]] static bool is_valid_line(std::string_view line);
  /// Returns whether the valid `line`, without its newline, states another offset than `offset`.
  [[nodiscard]] static bool is_displaced_line(std::string_view line, std::uint64_t offset);
  /// Returns the valid `line`, without its newline, as it must be written at `offset`.
  [[nodiscard]] static std::string relocate_line(std::string_view line, std::uint64_t offset);

  /// Creates `directory` if necessary, and removes any torn last line.
  [[nodiscard]] static Result<std::unique_ptr<AuditStore>> open(
      const std::filesystem::path& directory, std::string own_file_name);

  /// Returns a number that identifies one attempt within this process's file.
  [[nodiscard]] std::uint64_t allocate_number();
  /// Appends `record` in memory, and returns the file's new size. It supersedes any earlier record
  /// with the same `number`, and in any file an unknown outcome of its "attempt". Never waits for
  /// the disk. With `has_offset`, the line states its "offset", so that a reader detects removed
  /// lines. That needs rule version 4: release 0.4.0 would copy the field into another line.
  std::uint64_t append_record(std::uint64_t number, Json record, bool has_offset = false);
  /// Makes the appended records durable. For one thread at a time.
  [[nodiscard]] Result<> sync_own_file();
  /// Allocates disk space for sync_before_exit.
  [[nodiscard]] Result<> reserve_space() const;
  /// As sync_own_file, but gives up the reserved space if that fails.
  [[nodiscard]] Result<> sync_before_exit();

  /// Returns the newest `limit` records whose top-level fields include `filter`, oldest first.
  /// A filter's "account_id" also matches the argument "account_ids", and an import's accounts.
  [[nodiscard]] Result<std::vector<Json>> read_records(const Json& filter, std::size_t limit) const;

  [[nodiscard]] const std::string& get_own_file_name() const { return own_file_name_; }
  /// Sizes cover whole lines, which are durable except in this process's own file.
  [[nodiscard]] FileSizes get_file_sizes() const;
  /// Returns intact lines from `offset`, twice kChunkSize at most. Fails if the first is corrupt.
  [[nodiscard]] Result<std::string> read_lines(const std::string& file_name,
                                               std::uint64_t offset) const;
  /// Durably appends another node's `lines`. Does nothing unless the local copy ends at `offset`.
  [[nodiscard]] Result<> copy_lines(const std::string& file_name, std::uint64_t offset,
                                    std::string_view lines);
  /// Durably overwrites what the local copy has from `offset` on with another node's `lines`. They
  /// can extend another process's file.
  [[nodiscard]] Result<> repair_lines(const std::string& file_name, std::uint64_t offset,
                                      std::string_view lines);

 private:
  /// Returns whether to continue.
  using LineVisitor = std::function<bool(std::string_view line, std::uint64_t offset)>;
  /// A logical clock: the highest stream sequence that the writer knew of, and a counter that
  /// exceeds that of every record it had seen. The sequence orders the actions of nodes that cannot
  /// reach each other.
  using Order = std::pair<std::uint64_t, std::uint64_t>;

  AuditStore(std::filesystem::path directory, std::string own_file_name)
      : directory_{std::move(directory)}, own_file_name_{std::move(own_file_name)} {}

  static Order get_order(const Json& record);
  /// As get_order, but an applied action that was recorded after later ones is at its sequence.
  static Order get_list_order(const Json& record);

  Result<> recover_file(const std::filesystem::directory_entry& entry);
  /// Accepts the legacy lines among `lines` from now on. For one thread at a time.
  void add_checksums(const std::string& file_name, std::uint64_t offset, std::string_view lines);
  [[nodiscard]] bool is_changed_line(const std::string& file_name, std::string_view line) const;
  /// Notes that `file_name` now ends at `size`, with `last_lines`.
  void record_copy(const std::string& file_name, std::uint64_t size, std::string_view last_lines);
  [[nodiscard]] Result<> write_lines(const std::string& file_name, std::uint64_t offset,
                                     std::string_view lines) const;
  [[nodiscard]] Result<std::string> read_range(const std::string& file_name, std::uint64_t begin,
                                               std::uint64_t end) const;
  Result<> visit_lines_backward(const std::string& file_name, std::uint64_t end,
                                const LineVisitor& visit_line) const;
  Result<> collect_records(const FileSizes::value_type& file, const Json& filter, std::size_t limit,
                           std::vector<Json>& records) const;

  const std::filesystem::path directory_;
  const std::string own_file_name_;
  std::mutex copy_mutex_;     // Serializes copy_lines.
  mutable std::mutex mutex_;  // Guards the members below. Never held during I/O.
  FileSizes file_sizes_;
  std::map<std::string, LineChecksums> line_checksums_;  // Of the files with legacy lines.
  std::uint64_t synced_size_ = 0;                        // Of the own file.
  std::string unsynced_lines_;                           // The rest of it.
  std::uint64_t last_number_ = 0;
  Order last_order_;
};

}  // namespace kestrel::admin
