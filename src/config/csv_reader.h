#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/money.h"
#include "core/result.h"

namespace kestrel {

/// Where to refuse two cells that can be one unquoted number, such as 250,000. A column needs no
/// check where the split would make its row invalid. kMoney is kAnywhere for a column in which a
/// value below 100 is less likely than a split.
enum class SplitCheck : std::uint8_t { kNone, kAtRowEnd, kAnywhere, kMoney };

struct CsvColumn {
  std::string_view name;  // Headers match regardless of case, spaces and punctuation.
  bool is_required = true;
  SplitCheck split_check = SplitCheck::kNone;
  /// While the file lacks this optional column, an unknown one that may be it is refused.
  bool may_be_misnamed = true;
  std::string_view alias;  // Another header, for a file without `name`.
  bool accepts_any_word = false;
};

/// One data row. `column` is an index into the columns given to read_csv, whatever their order in
/// the file. Every error names the file, row and column.
class CsvRow {
 public:
  /// Returns the trimmed cell, which is empty if the file lacks the column.
  [[nodiscard]] std::string_view get_text(std::size_t column) const { return cells_[column]; }
  [[nodiscard]] bool is_empty(std::size_t column) const { return cells_[column].empty(); }
  /// Counts from 1 and includes the header, as a spreadsheet does.
  [[nodiscard]] std::uint64_t get_row_number() const { return row_number_; }

  [[nodiscard]] Result<std::uint64_t> parse_integer(std::size_t column,
                                                    std::uint64_t max_value) const;
  [[nodiscard]] Result<Money> parse_money(std::size_t column) const;
  [[nodiscard]] Result<Price> parse_price(std::size_t column) const;
  /// Returns the index of the cell in `choices`, compared as headers are.
  [[nodiscard]] Result<std::size_t> parse_choice(std::size_t column,
                                                 std::span<const std::string_view> choices) const;
  /// Accepts true, yes and 1, and their opposites. An empty cell is false.
  [[nodiscard]] Result<bool> parse_flag(std::size_t column) const;
  /// As parse_flag, for each of the cell's words.
  [[nodiscard]] Result<std::vector<bool>> parse_flags(std::size_t column) const;

  [[nodiscard]] tl::unexpected<Error> make_cell_error(std::size_t column,
                                                      std::string_view message) const;

 private:
  friend class CsvReader;

  [[nodiscard]] Result<std::size_t> find_choice(std::size_t column, std::string_view text,
                                                std::span<const std::string_view> choices) const;
  template <typename Parser>
  auto parse_number(std::size_t column, bool is_integer, Parser parse) const;
  /// Fails once the file has both a number such as 1.234 and one that needs a decimal comma.
  [[nodiscard]] Result<> check_decimal_mark(std::size_t column) const;

  std::string file_name_;
  std::span<const CsvColumn> columns_;
  std::vector<std::string_view> cells_;
  std::uint64_t row_number_ = 1;
  char delimiter_ = ',';
  // Of the numbers parsed so far, also in earlier rows.
  mutable std::optional<Error> ambiguity_error_;  // For the first that may group with a point.
  mutable bool has_decimal_comma_ = false;
};

/// Prints a warning to standard error.
void warn_of_ignored_columns(std::string_view file_name, std::span<const std::string> headers);

/// A file, or an upload that is already in memory.
struct CsvSource {
  CsvSource(std::filesystem::path file_path, std::optional<std::string_view> file_contents = {})
      : path{std::move(file_path)}, contents{file_contents} {}

  std::filesystem::path path;  // With `contents`, it only names the source in errors.
  std::optional<std::string_view> contents;
  /// Called once, after a valid file's last row, if it has unknown columns.
  std::function<void(std::string_view file_name, std::span<const std::string> headers)>
      on_ignored_columns = warn_of_ignored_columns;
  /// If set, gets the error of each invalid data row, and the reading continues.
  std::function<void(std::uint64_t row_number, Error)> on_invalid_row;
  /// A file with more data rows, valid or not, is refused without reading the others.
  std::uint64_t max_row_count = UINT64_MAX;
};

using CsvRowHandler = std::function<Result<>(const CsvRow&)>;

/// Streams a UTF-8 file as spreadsheets save it: with or without a byte order mark, any line
/// ending, comma, semicolon or tab delimiters, title rows above the header, and empty rows. Stops
/// at the first error, which may be one from `handle_row`.
[[nodiscard]] Result<> read_csv(const CsvSource& source, std::span<const CsvColumn> columns,
                                const CsvRowHandler& handle_row);

}  // namespace kestrel
