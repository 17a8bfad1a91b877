#pragma once

#include "admin/api/call.h"
#include "config/csv_reader.h"

namespace kestrel::admin {

/// An uploaded CSV file. It remembers row numbers, so that the sequencer's refusal can name one.
class ImportFile {
 public:
  explicit ImportFile(const Call& call)
      : source_{call.get_value<std::string>("file"), call.get_body()} {}

  [[nodiscard]] const CsvSource& get_source() const { return source_; }

  [[nodiscard]] CsvRowHandler make_row_recorder() {
    return [this](const CsvRow& row) {
      row_numbers_.push_back(row.get_row_number());
      return Result<>{};
    };
  }

  [[nodiscard]] std::string format_location(std::size_t row_index, const char* column_name) const {
    return fmt::format("{}: row {}, column {}", source_.path.native(), row_numbers_.at(row_index),
                       column_name);
  }

 private:
  CsvSource source_;
  std::vector<std::uint64_t> row_numbers_;
};

}  // namespace kestrel::admin
