#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "admin/event_json.h"
#include "core/result.h"

namespace kestrel::admin {

/// A directory of append-only JSON Lines files. Each process writes a new file, and other nodes
/// copy it, so of two copies the shorter is always a prefix of the longer. Thread-safe.
class AuditStore {
 public:
  using FileSizes = std::map<std::string, std::uint64_t>;

  static constexpr int kFormatVersion = 1;

  /// Creates `directory` if necessary, and removes any torn last line.
  [[nodiscard]] static Result<std::unique_ptr<AuditStore>> open(
      const std::filesystem::path& directory, std::string own_file_name);

  /// Returns a number that identifies one attempt within this process's file.
  [[nodiscard]] std::uint64_t allocate_number();
  /// Durably appends `record`. It supersedes any earlier record with the same `number`.
  [[nodiscard]] Result<> write_record(std::uint64_t number, Json record);

  /// Returns the newest `limit` records, by "time", whose top-level fields include `filter`.
  /// A filter's "account_id" also matches an element of the argument "account_ids".
  [[nodiscard]] Result<std::vector<Json>> read_records(const Json& filter, std::size_t limit) const;

  [[nodiscard]] const std::string& get_own_file_name() const { return own_file_name_; }
  /// Sizes cover whole, durable lines only.
  [[nodiscard]] FileSizes get_file_sizes() const;
  /// Returns whole lines from `offset`, about 1 MiB at most.
  [[nodiscard]] Result<std::string> read_lines(const std::string& file_name,
                                               std::uint64_t offset) const;
  /// Durably appends another node's `lines`. Does nothing unless the local copy ends at `offset`.
  [[nodiscard]] Result<> copy_lines(const std::string& file_name, std::uint64_t offset,
                                    std::string_view lines);

 private:
  using LineVisitor = std::function<bool(std::string_view line)>;  // Returns whether to continue.

  AuditStore(std::filesystem::path directory, std::string own_file_name)
      : directory_{std::move(directory)}, own_file_name_{std::move(own_file_name)} {}

  Result<> recover_file(const std::filesystem::directory_entry& entry);
  Result<> append_lines(const std::string& file_name, std::string_view lines);
  [[nodiscard]] Result<std::string> read_range(const std::string& file_name, std::uint64_t begin,
                                               std::uint64_t end) const;
  Result<> visit_lines_backward(const std::string& file_name, std::uint64_t end,
                                const LineVisitor& visit_line) const;
  Result<> collect_records(const FileSizes::value_type& file, const Json& filter, std::size_t limit,
                           std::vector<Json>& records) const;

  const std::filesystem::path directory_;
  const std::string own_file_name_;
  mutable std::mutex mutex_;  // Guards the members below, and all writes.
  FileSizes file_sizes_;
  std::uint64_t last_number_ = 0;
};

}  // namespace kestrel::admin
