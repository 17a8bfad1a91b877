#pragma once

#include <csv.h>

#include <bitset>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel {

/// Splits CSV text into rows of unquoted, trimmed cells with libcsv, and skips empty rows.
class CsvTokenizer {
 public:
  /// The cells are valid only during the call.
  using RowCallback = std::function<void(std::span<const std::string>)>;

  static constexpr std::size_t kMaxCellCount = 16'384;  // In a row; a spreadsheet has no more.

  CsvTokenizer(char delimiter, RowCallback on_row);
  ~CsvTokenizer() { csv_free(&parser_); }
  CsvTokenizer(const CsvTokenizer&) = delete;
  CsvTokenizer& operator=(const CsvTokenizer&) = delete;

  // Both return false at a misplaced or unterminated quotation mark, or at an excess cell.
  [[nodiscard]] bool parse_chunk(std::string_view chunk);
  [[nodiscard]] bool finish_input();

  [[nodiscard]] bool has_excess_cell() const { return has_excess_cell_; }
  /// Returns whether a cell of the current row was in quotation marks.
  [[nodiscard]] bool is_quoted(std::size_t cell_index) const { return quoted_cells_[cell_index]; }
  /// Returns the number of the current row, from 1. Empty rows count.
  [[nodiscard]] std::uint64_t get_row_number() const { return row_number_; }

 private:
  static void on_cell(void* data, std::size_t size, void* context);
  static void on_row_end(int terminator, void* context);

  csv_parser parser_{};
  RowCallback on_row_;
  std::vector<std::string> cells_;  // Reused; only the first cell_count_ belong to the current row.
  std::size_t cell_count_ = 0;
  std::bitset<kMaxCellCount> quoted_cells_;
  bool has_quotation_mark_ = false;  // Since the end of the previous cell.
  bool has_text_ = false;
  bool has_excess_cell_ = false;  // Ends the input at the current row.
  int previous_terminator_ = 0;
  std::uint64_t row_number_ = 1;
};

}  // namespace kestrel
