#pragma once

#include "admin/api/call.h"
#include "config/csv_reader.h"

namespace kestrel::admin {

/// An uploaded CSV file. It stores row numbers, so that the sequencer's refusal can name one.
class ImportFile {
 public:
  explicit ImportFile(const Call& call)
      : file_name_{call.get_value<std::string>("file")}, contents_{call.get_body()} {}

  [[nodiscard]] CsvSource make_source() {
    CsvSource source{file_name_, contents_};
    source.on_ignored_columns = [this](std::string_view, std::span<const std::string> headers) {
      ignored_headers_.assign(headers.begin(), headers.end());
    };
    return source;
  }

  /// Completes the action's result once the file has been read.
  [[nodiscard]] Json add_summary(Json result) const {
    result["row_count"] = row_numbers_.size();
    if (!ignored_headers_.empty()) {
      result["ignored_columns"] = ignored_headers_;
    }
    return result;
  }

  [[nodiscard]] CsvRowHandler make_row_recorder() {
    return [this](const CsvRow& row) {
      row_numbers_.push_back(row.get_row_number());
      return Result<>{};
    };
  }

  [[nodiscard]] std::string format_location(std::size_t row_index, const char* column_name) const {
    return fmt::format("{}: row {}, column {}", file_name_, row_numbers_.at(row_index),
                       column_name);
  }

 private:
  std::string file_name_;
  std::string_view contents_;
  std::vector<std::string> ignored_headers_;
  std::vector<std::uint64_t> row_numbers_;
};

}  // namespace kestrel::admin
