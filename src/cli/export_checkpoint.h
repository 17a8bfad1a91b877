#pragma once

#include <filesystem>

#include "admin/api/endpoints.h"

namespace kestrel::admin {

/// The file OUTPUT.checkpoint, which records through which sequence an export has no row after a
/// given one. It lets the export resume once retention has removed that row from the journal.
class ExportCheckpoint {
 public:
  /// `values` are the export's arguments. A checkpoint of another account or `after` is ignored.
  ExportCheckpoint(const std::filesystem::path& output_path, const Json& values);

  /// Returns the "after" and "position" that were saved with `last_row`, which is empty for an
  /// export without rows.
  [[nodiscard]] std::optional<Json> load_values(const std::string& last_row) const;

  /// Saves the end of `page` if `is_last_page`, and otherwise once a second while `last_row` stays
  /// the same. A failure is only a warning, because the exported rows do not depend on the file.
  void record_page(const TradePage& page, const std::string& last_row, bool is_last_page);

 private:
  [[nodiscard]] Json make_key(const std::string& last_row) const;

  std::filesystem::path path_;
  Json selection_;
  std::string last_row_;
  std::optional<Sequence> saved_sequence_;
  MonotonicTime next_save_time_;
  bool has_warned_ = false;
};

}  // namespace kestrel::admin
