#include "config/csv_tokenizer.h"

#include <algorithm>
#include <utility>

namespace kestrel {

CsvTokenizer::CsvTokenizer(char delimiter, RowCallback on_row) : on_row_{std::move(on_row)} {
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser_, delimiter);
}

bool CsvTokenizer::parse_chunk(std::string_view chunk) {
  // libcsv does not report whether a cell was quoted, so each call ends after a quotation mark.
  while (!chunk.empty()) {
    const std::size_t size = std::min(chunk.find('"'), chunk.size() - 1) + 1;
    if (csv_parse(&parser_, chunk.data(), size, on_cell, on_row_end, this) != size) {
      return false;
    }
    has_quotation_mark_ |= chunk[size - 1] == '"';
    chunk.remove_prefix(size);
  }
  return !has_excess_cell_;
}

bool CsvTokenizer::finish_input() {
  return csv_fini(&parser_, on_cell, on_row_end, this) == 0 && !has_excess_cell_;
}

void CsvTokenizer::on_cell(void* data, std::size_t size, void* context) {
  auto& self = *static_cast<CsvTokenizer*>(context);
  if (self.cell_count_ == kMaxCellCount) {
    self.has_excess_cell_ = true;
    return;
  }
  std::string_view text{static_cast<const char*>(data), size};
  // libcsv trims unquoted cells only.
  while (text.starts_with(' ')) {
    text.remove_prefix(1);
  }
  while (text.ends_with(' ')) {
    text.remove_suffix(1);
  }
  if (self.cell_count_ == self.cells_.size()) {
    self.cells_.emplace_back();
  }
  self.quoted_cells_[self.cell_count_] = std::exchange(self.has_quotation_mark_, false);
  self.cells_[self.cell_count_++] = text;
  self.has_text_ |= !text.empty();
}

void CsvTokenizer::on_row_end(int terminator, void* context) {
  auto& self = *static_cast<CsvTokenizer*>(context);
  if (self.has_excess_cell_) {
    return;
  }
  const bool follows_carriage_return = std::exchange(self.previous_terminator_, terminator) == '\r';
  if (follows_carriage_return && terminator == '\n' && self.cell_count_ == 0) {
    return;
  }
  if (self.has_text_) {
    self.on_row_(std::span{self.cells_}.first(self.cell_count_));
  }
  self.cell_count_ = 0;
  self.has_text_ = false;
  ++self.row_number_;
}

}  // namespace kestrel
