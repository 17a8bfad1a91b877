#include "config/csv_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <cctype>
#include <charconv>
#include <map>
#include <set>
#include <sstream>

#include "config/csv_tokenizer.h"
#include "config/spreadsheet_number.h"
#include "config/whole_file.h"
#include "core/decimal.h"

namespace kestrel {
namespace {

using Cells = std::span<const std::string>;

constexpr std::size_t kChunkSize = 64 << 10;  // The header must be in the first chunk.
constexpr std::size_t kAbsent = SIZE_MAX;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr char kCommentPrefix = '#';
// A column with this many different words has names, such as 3M, and no limits.
constexpr std::size_t kTextColumnWordCount = 5;
constexpr std::array<std::string_view, 6> kFlagChoices{"false", "true", "no", "yes", "0", "1"};

std::string normalize_name(std::string_view name) {
  std::string normalized;
  for (const unsigned char character : name) {
    if (std::isalnum(character) != 0) {
      normalized += static_cast<char>(std::tolower(character));
    }
  }
  return normalized;
}

std::size_t find_name(const auto& names, std::string_view name) {
  const auto position = std::ranges::find(names, normalize_name(name), normalize_name);
  return position == names.end() ? kAbsent : position - names.begin();
}

/// A header that starts with kCommentPrefix is ignored, unless it comments out the whole header
/// row.
std::size_t find_column(Cells headers, const CsvColumn& column) {
  const std::string name = normalize_name(column.name);
  for (std::size_t index = 0; index < headers.size(); ++index) {
    if (!headers[index].starts_with(kCommentPrefix) && normalize_name(headers[index]) == name) {
      return index;
    }
  }
  if (!column.alias.empty()) {
    return find_column(headers, {column.alias, column.is_required});
  }
  const bool is_first = !headers.empty() && normalize_name(headers.front()) == name;
  return is_first && column.is_required ? 0 : kAbsent;
}

/// Returns whether normalize_name drops something that changes the meaning of the column's numbers.
bool has_foreign_unit(std::string header) {
  for (const char* neutral_text : {"\u20ac", "\u00a3", "\u00a0", "\u200b", "\ufeff"}) {
    boost::erase_all(header, neutral_text);
  }
  return std::ranges::any_of(
      header, [](unsigned char byte) { return byte == '%' || byte == '+' || byte > '~'; });
}

bool resembles_limit(std::string_view header, std::span<const std::string_view> optional_names) {
  constexpr std::size_t kSimilarPrefixSize = 4;
  constexpr std::array<std::string_view, 6> kKeywords{"max", "limit", "band",
                                                      "stp", "smp",   "selfmatch"};
  const std::string name = normalize_name(header);
  const std::string name_without_unit =
      normalize_name(header.substr(0, header.find_first_of("([")));
  const auto has_keyword = [&](std::string_view keyword) {
    return name.starts_with(keyword) || name.ends_with(keyword) ||
           name_without_unit.ends_with(keyword);
  };
  const auto has_prefix = [&](std::string_view optional_name) {
    return name.starts_with(normalize_name(optional_name).substr(0, kSimilarPrefixSize));
  };
  return std::ranges::any_of(kKeywords, has_keyword) ||
         std::ranges::any_of(optional_names, has_prefix);
}

/// Returns whether `left` and `right` can be the parts of a number such as 250,000 or 1,250.50.
bool is_split_number(std::string_view left, std::string_view right) {
  return resembles_amount(left) && left.find('.') == std::string_view::npos &&
         std::min(right.find_first_not_of("0123456789"), right.size()) == 3;
}

/// Returns whether `text` has one to three digits, of which the first is not 0.
bool is_leading_group(std::string_view text) {
  const auto is_digit = [](unsigned char byte) { return std::isdigit(byte) != 0; };
  const auto first_digit = std::ranges::find_if(text, is_digit);
  return first_digit != text.end() && *first_digit != '0' &&
         std::ranges::count_if(text, is_digit) <= 3;
}

/// Returns the number of digits before any point.
std::size_t count_integer_digits(std::string_view text) {
  return std::ranges::count_if(text.substr(0, text.find('.')),
                               [](unsigned char byte) { return std::isdigit(byte) != 0; });
}

bool has_thousands(std::string_view text) { return count_integer_digits(text) > 3; }

bool has_text(Cells cells) {
  return std::ranges::any_of(cells, [](const std::string& cell) { return !cell.empty(); });
}

struct HeaderCandidate {
  char delimiter = ',';
  std::uint64_t row_number = 0;
  std::vector<std::string_view> missing_names;
};

std::vector<std::string_view> find_missing_names(std::span<const CsvColumn> columns, Cells cells) {
  std::vector<std::string_view> missing_names;
  for (const CsvColumn& column : columns) {
    if (column.is_required && find_column(cells, column) == kAbsent) {
      missing_names.push_back(column.name);
    }
  }
  return missing_names;
}

/// Returns the first delimiter and row that give the most required columns.
HeaderCandidate find_header(std::string_view chunk, std::span<const CsvColumn> columns) {
  HeaderCandidate best{.missing_names = find_missing_names(columns, {})};
  for (const char delimiter : {',', ';', '\t'}) {
    CsvTokenizer tokenizer(delimiter, [&](Cells cells) {
      if (best.missing_names.empty()) {
        return;
      }
      auto missing_names = find_missing_names(columns, cells);
      if (missing_names.size() < best.missing_names.size()) {
        best = {delimiter, tokenizer.get_row_number(), std::move(missing_names)};
      }
    });
    // A wrong delimiter may cause a syntax error. CsvReader reports those of the right one.
    std::ignore = tokenizer.parse_chunk(chunk) && tokenizer.finish_input();
    if (tokenizer.has_excess_cell() && !best.missing_names.empty()) {
      return {delimiter, tokenizer.get_row_number()};
    }
  }
  return best;
}

Result<std::uint64_t> parse_whole_number(std::string_view text, std::uint64_t max_value) {
  std::uint64_t value = 0;
  const auto [digits_end, status] = std::from_chars(text.begin(), text.end(), value);
  const std::string_view rest{digits_end, text.end()};
  const bool is_whole =
      rest.empty() || (rest[0] == '.' && rest.find_first_not_of('0', 1) == std::string_view::npos);
  if (status != std::errc{} || !is_whole || value > max_value) {
    return make_error("\"{}\" is not an integer from 0 to {}", text, max_value);
  }
  return value;
}

}  // namespace

/// Maps the cells of each row to the requested columns.
class CsvReader {
 public:
  CsvReader(const CsvSource& source, std::span<const CsvColumn> columns,
            const HeaderCandidate& header, const CsvRowHandler& handle_row)
      : source_{source},
        handle_row_{handle_row},
        header_row_number_{header.row_number},
        tokenizer_{header.delimiter, [this](Cells cells) { on_row(cells); }} {
    row_.file_name_ = source.path.string();
    row_.columns_ = columns;
    row_.cells_.resize(columns.size());
    row_.delimiter_ = header.delimiter;
  }

  /// An empty `chunk` marks the end of the file.
  Result<> parse_chunk(std::string_view chunk) {
    const bool is_valid = chunk.empty() ? tokenizer_.finish_input() : tokenizer_.parse_chunk(chunk);
    if (result_ && !is_valid) {
      return make_row_error(
          tokenizer_.has_excess_cell()
              ? fmt::format("the limit is {} columns", CsvTokenizer::kMaxCellCount)
              : "a quotation mark is misplaced or not closed");
    }
    if (result_ && chunk.empty()) {
      for (const auto& [index, column] : unknown_columns_) {
        if (column.amount_error && column.words.size() < kTextColumnWordCount) {
          return tl::unexpected{*column.amount_error};
        }
      }
    }
    return result_;
  }

  [[nodiscard]] std::span<const std::string> get_ignored_headers() const {
    return ignored_headers_;
  }

 private:
  struct UnknownColumn {
    std::string header;
    std::set<std::string> words;        // At most kTextColumnWordCount cells that are no amounts.
    std::optional<Error> amount_error;  // For its first amount that can be a name.
  };

  void on_row(Cells cells) {
    row_.row_number_ = tokenizer_.get_row_number();
    if (row_.row_number_ < header_row_number_) {
      title_rows_.emplace(row_.row_number_, std::vector(cells.begin(), cells.end()));
    } else if (result_) {
      result_ = row_.row_number_ == header_row_number_ ? read_header(cells) : read_data(cells);
    }
  }

  Result<> read_header(Cells names) {
    header_cell_count_ = names.size();
    for (const CsvColumn& column : row_.columns_) {
      cell_indexes_.push_back(find_column(names, column));
      if (cell_indexes_.back() == kAbsent) {
        if (column.may_be_misnamed) {
          absent_names_.push_back(column.name);
        }
      } else if (const std::string& name = names[cell_indexes_.back()]; has_foreign_unit(name)) {
        return make_row_error(fmt::format(
            "column \"{}\" has a unit; convert its cells to plain values, and rename it to {}",
            name, column.name));
      } else if (column.is_required) {
        required_cell_count_ = std::max(required_cell_count_, cell_indexes_.back() + 1);
      }
    }
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (!names[index].empty()) {
        header_width_ = index + 1;
      }
      if (std::ranges::count(cell_indexes_, index) == 0) {
        KESTREL_RETURN_IF_ERROR(add_unknown_column(index, names[index]));
      }
    }
    return check_title_rows();
  }

  /// A file that was sorted together with its header has data rows above it.
  [[nodiscard]] Result<> check_title_rows() const {
    for (const auto& [row_number, cells] : title_rows_) {
      for (std::size_t column = 0; column < cell_indexes_.size(); ++column) {
        const std::size_t index = cell_indexes_[column];
        if (row_.columns_[column].is_required && cells.size() > 1 && index < cells.size() &&
            !cells.front().starts_with(kCommentPrefix) && resembles_amount(cells[index])) {
          return make_error(
              "{}: row {}, column {}: the row precedes the header in row {}, but holds the number "
              "{}; move the header above it, or start the row with {} to ignore it",
              row_.file_name_, row_number, row_.columns_[column].name, header_row_number_,
              cells[index], kCommentPrefix);
        }
      }
    }
    return {};
  }

  /// An unknown column may be an absent optional one under another name, and to ignore it would
  /// disable a risk limit. Neither its name nor any of its cells may look like one.
  Result<> add_unknown_column(std::size_t index, const std::string& header) {
    const bool is_row_label = index == 0 && header.empty();
    if (header.starts_with(kCommentPrefix) || is_row_label) {
      return {};
    }
    const std::string name = normalize_name(header);
    const auto get_name = [](const CsvColumn& column) { return normalize_name(column.name); };
    if (std::ranges::count(row_.columns_, name, get_name) != 0) {
      return make_row_error(fmt::format("column \"{}\" appears twice", header));
    }
    if (!header.empty()) {
      ignored_headers_.push_back(header);
    }
    for (std::size_t column = 0; column < cell_indexes_.size(); ++column) {
      // Such a limit is usually absent, so only a header with its first word can be meant as it.
      const std::string_view limit_name = row_.columns_[column].name;
      if (cell_indexes_[column] == kAbsent && !row_.columns_[column].may_be_misnamed &&
          row_.columns_[column].split_check == SplitCheck::kMoney &&
          name.starts_with(limit_name.substr(0, limit_name.find('_'))) &&
          resembles_limit(header, {})) {
        return make_row_error(fmt::format(
            R"(unknown column "{0}" looks like a limit; rename it to {1}, or to "{2}{0}" to ignore it)",
            header, limit_name, kCommentPrefix));
      }
    }
    if (absent_names_.empty()) {
      return {};
    }
    unknown_columns_[index].header = header;
    return resembles_limit(header, absent_names_)
               ? make_unknown_column_error(header, "looks like a limit")
               : Result<>{};
  }

  tl::unexpected<Error> make_unknown_column_error(std::string_view header,
                                                  std::string_view problem) const {
    return make_row_error(fmt::format(
        R"(unknown column "{0}" {1}; rename it to one of {2}, or to "{3}{0}" to ignore it)", header,
        problem, fmt::join(absent_names_, ", "), kCommentPrefix));
  }

  Result<> read_data(Cells cells) {
    if (++data_row_count_ > source_.max_row_count) {
      return make_row_error(
          fmt::format("the limit is {} rows; split the file", source_.max_row_count));
    }
    Result<> result = read_cells(cells);
    if (result || has_invalid_header_ || !source_.on_invalid_row) {
      return result;
    }
    source_.on_invalid_row(row_.row_number_, result.error());
    return {};
  }

  Result<> read_cells(Cells cells) {
    const bool has_excess_text = has_text(cells.subspan(std::min(header_width_, cells.size())));
    if (has_excess_text || (cells.size() > header_cell_count_ && has_split_number(cells))) {
      return make_row_error(fmt::format(
          "found {} cells but the header has {}; quote any cell that contains the delimiter",
          cells.size(), header_width_));
    }
    for (auto& [index, column] : unknown_columns_) {
      if (index < cells.size() && !cells[index].empty()) {
        KESTREL_RETURN_IF_ERROR(check_unknown_cell(cells[index], column));
      }
    }
    for (std::size_t column = 0; column < cell_indexes_.size(); ++column) {
      const std::size_t index = cell_indexes_[column];
      row_.cells_[column] = index < cells.size() ? cells[index] : std::string_view{};
    }
    // In a row with every cell, an invalid cell is a likelier cause than a split number.
    if (cells.size() >= header_width_) {
      return handle_row_(row_).and_then([&] { return check_split_columns(cells); });
    }
    KESTREL_RETURN_IF_ERROR(check_split_columns(cells));
    return handle_row_(row_);
  }

  /// An amount of digits and letters can be a name, which only the column's other cells show.
  Result<> check_unknown_cell(const std::string& cell, UnknownColumn& column) {
    if (!resembles_amount(cell)) {
      if (column.words.size() < kTextColumnWordCount) {
        column.words.insert(cell);
      }
      return {};
    }
    const auto error =
        make_unknown_column_error(column.header, fmt::format("holds the number {}", cell));
    const auto is_alphanumeric = [](unsigned char byte) { return std::isalnum(byte) != 0; };
    if (!std::ranges::all_of(cell, is_alphanumeric) ||
        cell.find_first_not_of("0123456789") == std::string::npos) {
      has_invalid_header_ = true;
      return error;
    }
    column.amount_error = column.amount_error.value_or(error.value());
    return {};
  }

  /// A row may omit its last optional cells, so an unquoted number need not make it too long.
  [[nodiscard]] Result<> check_split_columns(Cells cells) const {
    if (row_.delimiter_ != ',' || cells.size() <= required_cell_count_) {
      return {};
    }
    for (std::size_t column = 0; column < cell_indexes_.size(); ++column) {
      const std::size_t index = cell_indexes_[column];
      const SplitCheck check = row_.columns_[column].split_check;
      if (check == SplitCheck::kNone || index >= cells.size() - 1 || tokenizer_.is_quoted(index) ||
          tokenizer_.is_quoted(index + 1) || !is_leading_group(cells[index]) ||
          !is_split_number(cells[index], cells[index + 1])) {
        continue;
      }
      if (check == SplitCheck::kAtRowEnd && std::ranges::count(cell_indexes_, index + 1) != 0 &&
          has_text(cells.subspan(index + 2))) {
        continue;
      }
      // Leading zeros, cents or a currency after a whole number suggest a split in any row.
      const std::string& next_cell = cells[index + 1];
      const bool is_next_plain =
          !next_cell.starts_with('0') && next_cell.size() <= std::string_view{"100.0"}.size();
      if (!is_next_plain || !has_aligned_cells(cells, index, check)) {
        return row_.make_cell_error(
            column, fmt::format("\"{0},{1}\" can be one number or two cells; for one number remove "
                                "its commas, and for two cells write {0}.00 or \"{0}\"",
                                cells[index], next_cell));
      }
    }
    return {};
  }

  /// Returns whether the row has every cell, and shows that no split at `split_index` supplied one:
  /// it does not omit its last empty cell, an earlier amount has its thousands in one cell, or a
  /// later word would be invalid in the previous column. A row can mix both styles, as 90000,2,500
  /// does, so the earlier amount does not count for a kMoney cell below 100.
  [[nodiscard]] bool has_aligned_cells(Cells cells, std::size_t split_index,
                                       SplitCheck check) const {
    if (cells.size() < header_width_) {
      return false;
    }
    const bool is_small_money =
        check == SplitCheck::kMoney && count_integer_digits(cells[split_index]) < 3;
    for (std::size_t column = 0; column < cell_indexes_.size(); ++column) {
      const std::string_view text = row_.cells_[column];
      const bool is_amount = row_.columns_[column].split_check != SplitCheck::kNone;
      if (cell_indexes_[column] < split_index ? is_amount && has_thousands(text) && !is_small_money
                                              : !text.empty() && !resembles_amount(text) &&
                                                    !accepts_any_word(cell_indexes_[column] - 1)) {
        return true;
      }
    }
    return cells.back().empty();
  }

  [[nodiscard]] bool accepts_any_word(std::size_t cell_index) const {
    const auto entry = std::ranges::find(cell_indexes_, cell_index);
    return entry != cell_indexes_.end() &&
           row_.columns_[entry - cell_indexes_.begin()].accepts_any_word;
  }

  /// The first cell is an id or a symbol, which has no grouping.
  [[nodiscard]] bool has_split_number(Cells cells) const {
    return row_.delimiter_ == ',' &&
           std::ranges::adjacent_find(cells.subspan(1), is_split_number) != cells.end();
  }

  tl::unexpected<Error> make_row_error(std::string_view message) const {
    return make_error("{}: row {}: {}", row_.file_name_, tokenizer_.get_row_number(), message);
  }

  const CsvSource& source_;
  const CsvRowHandler& handle_row_;
  std::uint64_t header_row_number_;
  CsvTokenizer tokenizer_;
  CsvRow row_;
  std::vector<std::size_t> cell_indexes_;       // By column; kAbsent if the file lacks it.
  std::vector<std::string_view> absent_names_;  // Of optional columns.
  std::map<std::size_t, UnknownColumn> unknown_columns_;  // By cell index.
  std::vector<std::string> ignored_headers_;
  std::map<std::uint64_t, std::vector<std::string>> title_rows_;  // By row number.
  std::size_t header_width_ = 0;  // Without the empty cells at its end.
  std::size_t header_cell_count_ = 0;
  std::size_t required_cell_count_ = 0;  // Through the last required column.
  std::uint64_t data_row_count_ = 0;
  bool has_invalid_header_ = false;  // A data row has shown that.
  Result<> result_;
};

template <typename Parser>
auto CsvRow::parse_number(std::size_t column, bool is_integer, Parser parse) const {
  const std::string_view text = cells_[column];
  // A locale that writes 1.234 for 1234 rarely uses a comma as the delimiter; see
  // check_decimal_mark.
  const bool may_group_with_point =
      delimiter_ != ',' || is_integer || text.find("\u20ac") != std::string_view::npos;
  const bool may_be_grouped = text.size() > 4 && text.end()[-4] == '.';
  auto number = parse(text);
  if (!number || may_be_grouped) {
    number = normalize_number(text, may_group_with_point).and_then(parse);
    if (const Result<> status = check_decimal_mark(column); number && !status) {
      return decltype(number){tl::unexpected{status.error()}};
    }
  }
  if (!number) {
    number = make_cell_error(column, text.empty() ? "the cell is empty" : number.error().message);
  }
  return number;
}

Result<> CsvRow::check_decimal_mark(std::size_t column) const {
  has_decimal_comma_ = has_decimal_comma_ || needs_decimal_comma(cells_[column]);
  if (const auto number = normalize_number(cells_[column], true); !number && !ambiguity_error_) {
    ambiguity_error_ = make_cell_error(column, number.error().message).value();
  }
  return has_decimal_comma_ && ambiguity_error_ ? tl::unexpected{*ambiguity_error_} : Result<>{};
}

Result<std::uint64_t> CsvRow::parse_integer(std::size_t column, std::uint64_t max_value) const {
  return parse_number(column, true,
                      [=](std::string_view text) { return parse_whole_number(text, max_value); });
}

Result<Money> CsvRow::parse_money(std::size_t column) const {
  return parse_number(column, false, kestrel::parse_money);
}

Result<Price> CsvRow::parse_price(std::size_t column) const {
  return parse_number(column, false, kestrel::parse_price);
}

Result<std::size_t> CsvRow::parse_choice(std::size_t column,
                                         std::span<const std::string_view> choices) const {
  return find_choice(column, cells_[column], choices);
}

Result<std::size_t> CsvRow::find_choice(std::size_t column, std::string_view text,
                                        std::span<const std::string_view> choices) const {
  const auto exact_match = std::ranges::find(choices, text);
  const std::size_t index =
      exact_match == choices.end() ? find_name(choices, text) : exact_match - choices.begin();
  if (index == kAbsent) {
    return make_cell_error(column,
                           fmt::format("\"{}\" is not one of {}", text, fmt::join(choices, ", ")));
  }
  return index;
}

Result<bool> CsvRow::parse_flag(std::size_t column) const {
  if (is_empty(column)) {
    return false;
  }
  return parse_choice(column, kFlagChoices).map([](std::size_t index) { return index % 2 == 1; });
}

Result<std::vector<bool>> CsvRow::parse_flags(std::size_t column) const {
  std::vector<bool> flags;
  std::istringstream stream{std::string{cells_[column]}};
  for (std::string word; stream >> word;) {
    const auto index = find_choice(column, word, kFlagChoices);
    KESTREL_RETURN_IF_ERROR(index);
    flags.push_back(*index % 2 == 1);
  }
  return flags;
}

tl::unexpected<Error> CsvRow::make_cell_error(std::size_t column, std::string_view message) const {
  return make_error("{}: row {}, column {}: {}", file_name_, row_number_, columns_[column].name,
                    message);
}

void warn_of_ignored_columns(std::string_view file_name, std::span<const std::string> headers) {
  fmt::print(stderr, "warning: {}: ignored the unknown columns {:?}\n", file_name,
             fmt::join(headers, ", "));
}

Result<> read_csv(const CsvSource& source, std::span<const CsvColumn> columns,
                  const CsvRowHandler& handle_row) {
  const auto& path = source.path;
  const auto stream =
      source.contents ? open_memory_stream(*source.contents) : open_stream(path, "re");
  KESTREL_RETURN_IF_ERROR(stream);
  std::string buffer(kChunkSize, '\0');
  std::string_view chunk;
  const auto read_chunk = [&]() -> Result<> {
    chunk = {buffer.data(), std::fread(buffer.data(), 1, buffer.size(), stream->get())};
    return std::ferror(stream->get()) == 0 ? Result<>{}
                                           : make_errno_error("cannot read {}", path.native());
  };

  KESTREL_RETURN_IF_ERROR(read_chunk());
  if (chunk.find('\0') != std::string_view::npos) {
    return make_error("{} is not UTF-8 text; save it as \"CSV UTF-8\"", path.string());
  }
  chunk.remove_prefix(chunk.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  const HeaderCandidate header = find_header(chunk, columns);
  if (!header.missing_names.empty()) {
    return make_error(
        "{}: missing column {} (expected a header row delimited by commas, semicolons or tabs)",
        path.string(), fmt::join(header.missing_names, ", "));
  }
  CsvReader reader{source, columns, header, handle_row};
  while (!chunk.empty()) {
    KESTREL_RETURN_IF_ERROR(reader.parse_chunk(chunk));
    KESTREL_RETURN_IF_ERROR(read_chunk());
  }
  KESTREL_RETURN_IF_ERROR(reader.parse_chunk({}));
  if (!reader.get_ignored_headers().empty()) {
    source.on_ignored_columns(path.native(), reader.get_ignored_headers());
  }
  return {};
}

}  // namespace kestrel
