#include "admin/audit/audit_store.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "admin/api/arguments.h"
#include "admin/audit/audit_record.h"
#include "config/whole_file.h"
#include "core/directory.h"
#include "core/file_descriptor.h"

namespace kestrel::admin {
namespace {

constexpr const char* kReserveFileName = "reserved-space";
constexpr std::string_view kOffsetPrefix = R"(,"offset":)";
constexpr std::size_t kReserveSize = 256 << 10;
constexpr std::uint64_t kMaxLineSize = 2 * AuditStore::kChunkSize;
static_assert(kMaxAdminBatchSize * std::size("4294967295") + (1 << 20) <= kMaxLineSize,
              "a line must hold an import's kAccountRangesKey");

/// Returns what follows `prefix`, which is a record without its closing brace.
std::string format_checksum(std::string_view prefix) {
  return fmt::format(R"(,"checksum":"{:016x}"}})", XXH3_64bits(prefix.data(), prefix.size()));
}

/// A line of an earlier version has no checksum. `line` has no newline.
bool has_valid_end(std::string_view line) {
  static const std::size_t kSuffixSize = format_checksum("").size();
  return (line.size() > kSuffixSize &&
          line.ends_with(format_checksum(line.substr(0, line.size() - kSuffixSize)))) ||
         is_legacy_line(line);
}

/// Returns the digits of the offset that `line` states, within `line`. It has a valid end.
std::optional<std::string_view> find_stated_offset(std::string_view line) {
  line = line.substr(0, line.rfind(R"(,"checksum":)"));
  const std::size_t value_index = line.find_last_not_of("0123456789") + 1;
  return line.substr(0, value_index).ends_with(kOffsetPrefix)
             ? std::optional{line.substr(value_index)}
             : std::nullopt;
}

/// Returns the size of the whole lines at the start of `text` that `accepts_line`.
std::size_t measure_lines(std::string_view text, const auto& accepts_line) {
  std::size_t size = 0;
  for (std::size_t end = text.find('\n');
       end != std::string_view::npos && accepts_line(text.substr(size, end - size));
       end = text.find('\n', size)) {
    size = end + 1;
  }
  return size;
}

std::size_t measure_valid_lines(std::string_view text) {
  return measure_lines(text, AuditStore::is_valid_line);
}

bool has_legacy_line(std::string_view text) {
  return measure_lines(text, std::not_fn(is_legacy_line)) != text.rfind('\n') + 1;
}

/// Keeps one record of each attempt: its last known outcome, or else its last. `records` are in
/// order.
void remove_superseded_records(std::vector<Json>& records) {
  std::map<Json, std::size_t> kept_indexes;
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (const auto attempt = records[index].find("attempt"); attempt != records[index].end()) {
      std::size_t& kept_index = kept_indexes.try_emplace(*attempt, index).first->second;
      if (kept_index != index) {
        const bool is_superseded =
            records[index]["outcome"] != "unknown" || records[kept_index]["outcome"] == "unknown";
        records[is_superseded ? std::exchange(kept_index, index) : index] = nullptr;
      }
    }
  }
  std::erase(records, nullptr);
}

bool is_audit_file_name(const std::string& name) {
  return name.ends_with(".jsonl") && std::ranges::all_of(name, [](unsigned char byte) {
           return std::isalnum(byte) || byte == '-' || byte == '.';
         });
}

/// Returns the offset of the last of `lines`.
std::size_t find_last_line(std::string_view lines) {
  return lines.substr(0, lines.size() - 1).rfind('\n') + 1;
}

/// The arguments are as the caller sent them: one value or an array, of numbers or strings.
bool lists_account(const Json& record, const Json& account_id) {
  if (is_in_account_ranges(record, account_id.get<std::uint64_t>())) {
    return true;
  }
  const Json listed_ids =
      record.value(Json::json_pointer{"/arguments/account_ids"},
                   record.value(Json::json_pointer{"/arguments/to_account_id"}, Json()));
  return std::ranges::any_of(listed_ids, [&](const Json& listed_id) {
    return listed_id.is_string()
               ? parse_unsigned(listed_id.get<std::string>()) == account_id.get<std::uint64_t>()
               : listed_id == account_id;
  });
}

bool matches_filter(const Json& record, const Json& filter) {
  for (const auto& [key, value] : filter.items()) {
    if (record.value(key, Json()) != value &&
        (key != "account_id" || !lists_account(record, value))) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool AuditStore::is_valid_line(std::string_view line) {
  line.remove_suffix(line.ends_with('\n') ? 1 : 0);
  return has_valid_end(line) && Json::accept(line);
}

bool AuditStore::is_displaced_line(std::string_view line, std::uint64_t offset) {
  const auto digits = find_stated_offset(line);
  return digits && parse_unsigned(*digits) != offset;
}

std::string AuditStore::relocate_line(std::string_view line, std::uint64_t offset) {
  const auto digits = find_stated_offset(line);
  if (!digits) {
    return std::string{line};
  }
  const std::string prefix =
      fmt::format("{}{}", line.substr(0, digits->data() - line.data()), offset);
  return prefix + format_checksum(prefix);
}

Result<std::unique_ptr<AuditStore>> AuditStore::open(const std::filesystem::path& directory,
                                                     std::string own_file_name) {
  std::unique_ptr<AuditStore> store{new AuditStore{directory, std::move(own_file_name)}};
  KESTREL_RETURN_IF_ERROR(create_durable_directories(directory));
  try {
    for (const auto& entry : std::filesystem::directory_iterator{directory}) {
      if (is_audit_file_name(entry.path().filename())) {
        KESTREL_RETURN_IF_ERROR(store->recover_file(entry));
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error("cannot open the audit directory: {}", error.what());
  }
  return store;
}

std::uint64_t AuditStore::allocate_number() {
  const std::lock_guard lock{mutex_};
  return ++last_number_;
}

std::uint64_t AuditStore::append_record(std::uint64_t number, Json record, bool has_offset) {
  const Json sequence = record.value("sequence", Json());
  const std::lock_guard lock{mutex_};
  if (sequence.is_number()) {
    last_order_.first = std::max(last_order_.first, sequence.get<std::uint64_t>());
  }
  ++last_order_.second;
  record.erase("checksum");
  record.erase("offset");
  record["order"] = last_order_;
  record["number"] = number;
  record["version"] = kFormatVersion;
  std::string prefix = format_json(record);
  prefix.pop_back();
  if (has_offset) {
    prefix += fmt::format("{}{}", kOffsetPrefix, synced_size_ + unsynced_lines_.size());
  }
  unsynced_lines_ += prefix + format_checksum(prefix) + "\n";
  return file_sizes_[own_file_name_] = synced_size_ + unsynced_lines_.size();
}

Result<> AuditStore::sync_own_file() {
  std::unique_lock lock{mutex_};
  const std::uint64_t offset = synced_size_;
  const std::string lines = unsynced_lines_;
  lock.unlock();
  KESTREL_RETURN_IF_ERROR(write_lines(own_file_name_, offset, lines));
  lock.lock();
  synced_size_ += lines.size();
  unsynced_lines_.erase(0, lines.size());
  return {};
}

Result<> AuditStore::reserve_space() const {
  std::error_code error;
  return std::filesystem::exists(directory_ / kReserveFileName, error)
             ? Result<>{}
             : replace_whole_file(directory_ / kReserveFileName, std::string(kReserveSize, '\0'),
                                  kPrivateFileMode);
}

Result<> AuditStore::sync_before_exit() {
  if (get_file_sizes()[own_file_name_] == synced_size_ || sync_own_file()) {
    return {};
  }
  std::error_code error;
  std::filesystem::remove(directory_ / kReserveFileName, error);
  return sync_own_file();
}

Result<std::vector<Json>> AuditStore::read_records(const Json& filter, std::size_t limit) const {
  std::vector<Json> records;
  // A file's last lines can be superseded or belong far back, so they may not fill the list.
  for (std::size_t count = limit;; count *= 2) {
    records.clear();
    std::optional<Order> unread_order;  // No unread record is listed after it.
    for (const auto& file : get_file_sizes()) {
      const std::size_t previous_size = records.size();
      KESTREL_RETURN_IF_ERROR(collect_records(file, filter, count, records));
      if (records.size() > previous_size && records.size() - previous_size == count) {
        unread_order = std::max(unread_order.value_or(Order{}), get_order(records.back()));
      }
    }
    std::ranges::sort(records, {}, [](const Json& record) {
      return std::tuple{get_list_order(record), get_order(record),
                        record.at("time").get<std::string_view>()};
    });
    remove_superseded_records(records);
    if (!unread_order || (records.size() >= limit &&
                          get_list_order(records[records.size() - limit]) >= *unread_order)) {
      break;
    }
  }
  records.erase(records.begin(), records.end() - std::min(records.size(), limit));
  for (Json& record : records) {
    for (const char* key :
         {"order", "number", "version", "offset", "checksum", "attempt", "request_hash"}) {
      record.erase(key);
    }
  }
  return records;
}

AuditStore::FileSizes AuditStore::get_file_sizes() const {
  const std::lock_guard lock{mutex_};
  return file_sizes_;
}

Result<std::string> AuditStore::read_lines(const std::string& file_name,
                                           std::uint64_t offset) const {
  const std::uint64_t size = get_file_sizes()[file_name];
  if (offset >= size) {
    return make_error("audit file \"{}\" has no line at offset {}", file_name, offset);
  }
  auto text = read_range(file_name, offset, std::min(size, offset + kChunkSize));
  if (text && text->find('\n') == std::string::npos) {
    text = read_range(file_name, offset, std::min(size, offset + kMaxLineSize));
  }
  KESTREL_RETURN_IF_ERROR(text);
  text->resize(measure_lines(*text, [&](std::string_view line) {
    return is_valid_line(line) && !is_changed_line(file_name, line) &&
           !is_displaced_line(line, offset + (line.data() - text->data()));
  }));
  if (text->empty()) {
    return make_error("{} has a corrupt line at offset {}", (directory_ / file_name).native(),
                      offset);
  }
  return text;
}

Result<> AuditStore::copy_lines(const std::string& file_name, std::uint64_t offset,
                                std::string_view lines) {
  if (!is_audit_file_name(file_name) || file_name == own_file_name_ || lines.empty() ||
      measure_valid_lines(lines) != lines.size()) {
    return make_error("\"{}\" is not intact lines of another process's audit file", file_name);
  }
  const std::lock_guard lock{copy_mutex_};
  if (get_file_sizes()[file_name] == offset) {
    KESTREL_RETURN_IF_ERROR(write_lines(file_name, offset, lines));
    add_checksums(file_name, offset, lines);
    record_copy(file_name, offset + lines.size(), lines);
  }
  return {};
}

Result<> AuditStore::repair_lines(const std::string& file_name, std::uint64_t offset,
                                  std::string_view lines) {
  const std::lock_guard copy_lock{copy_mutex_};
  std::unique_lock lock{mutex_};
  const std::uint64_t size = file_name == own_file_name_ ? synced_size_ : file_sizes_.at(file_name);
  lock.unlock();
  lines = lines.substr(0, measure_valid_lines(lines));
  if (file_name == own_file_name_ || offset >= size) {
    lines = lines.substr(0, size - std::min(size, offset));
  }
  const std::filesystem::path path = directory_ / file_name;
  const FileDescriptor file{::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, kPrivateFileMode)};
  const bool is_written = ::pwrite(file.get(), lines.data(), lines.size(),
                                   static_cast<off_t>(offset)) == std::ssize(lines) &&
                          ::fsync(file.get()) == 0;
  add_checksums(file_name, offset, lines);
  if (is_written && !lines.empty() && offset + lines.size() > size) {
    record_copy(file_name, offset + lines.size(), lines);
  }
  return is_written ? Result<>{} : make_errno_error("cannot repair {}", path.native());
}

AuditStore::Order AuditStore::get_order(const Json& record) {
  const auto order = record.find("order");
  const bool is_valid = order != record.end() && order->is_array() && order->size() == 2 &&
                        std::ranges::all_of(*order, &Json::is_number_unsigned);
  return is_valid ? order->get<Order>() : Order{};
}

AuditStore::Order AuditStore::get_list_order(const Json& record) {
  const Order order = get_order(record);
  const auto sequence = record.find("sequence");
  // An import that has changed nothing has the sequence 0.
  return sequence != record.end() && sequence->is_number() && record.at("outcome") == "applied" &&
                 *sequence != 0 && *sequence < order.first
             ? Order{sequence->get<std::uint64_t>(), 0}
             : order;
}

Result<> AuditStore::recover_file(const std::filesystem::directory_entry& entry) {
  const std::uint64_t size = entry.file_size();
  // The tail has to hold the last whole line, and a torn one after it.
  std::uint64_t tail_offset = size - std::min(size, kChunkSize);
  auto tail = read_range(entry.path().filename(), tail_offset, size);
  if (tail && tail_offset > 0 && tail->find('\n') == tail->rfind('\n')) {
    tail_offset = size - std::min(size, 2 * kMaxLineSize + 1);
    tail = read_range(entry.path().filename(), tail_offset, size);
  }
  KESTREL_RETURN_IF_ERROR(tail);
  const std::uint64_t valid_size = tail_offset + (tail->rfind('\n') + 1);
  if (valid_size < size) {
    std::filesystem::resize_file(entry.path(), valid_size);
  }
  record_copy(entry.path().filename(), valid_size, tail->substr(0, valid_size - tail_offset));
  if (!has_legacy_line(*tail)) {
    return {};
  }
  LineChecksums checksums{entry.path()};
  const std::uint64_t stored_size = checksums.get_covered_size();
  for (std::uint64_t offset = stored_size; offset < valid_size;) {
    // An unreadable chunk is skipped. Its repair adds the peer's lines.
    const std::uint64_t end = std::min(valid_size, offset + kChunkSize);
    checksums.add_lines(offset, read_file_range(entry.path(), offset, end).value_or(""));
    offset = checksums.get_covered_size() > offset ? checksums.get_covered_size() : end;
  }
  if (stored_size < valid_size) {
    std::ignore = checksums.write_file();  // A node with a full disk must still serve kills.
  }
  line_checksums_.emplace(entry.path().filename(), std::move(checksums));
  return {};
}

void AuditStore::add_checksums(const std::string& file_name, std::uint64_t offset,
                               std::string_view lines) {
  if (!has_legacy_line(lines)) {
    return;
  }
  // Only this thread changes `line_checksums_`, so it reads them without `mutex_`.
  const auto entry = line_checksums_.find(file_name);
  LineChecksums checksums =
      entry != line_checksums_.end() ? entry->second : LineChecksums{directory_ / file_name};
  checksums.add_lines(offset, lines);
  std::ignore = checksums.write_file();  // The next start or repair adds what is missing.
  const std::lock_guard lock{mutex_};
  line_checksums_.insert_or_assign(file_name, std::move(checksums));
}

bool AuditStore::is_changed_line(const std::string& file_name, std::string_view line) const {
  const std::lock_guard lock{mutex_};
  const auto entry = line_checksums_.find(file_name);
  return entry != line_checksums_.end() && entry->second.is_changed_line(line);
}

// The order rises within a file, so the last line has the highest.
void AuditStore::record_copy(const std::string& file_name, std::uint64_t size,
                             std::string_view last_lines) {
  const std::string_view line = last_lines.substr(find_last_line(last_lines));
  const Order order = is_valid_line(line) ? get_order(Json::parse(line)) : Order{};
  const std::lock_guard lock{mutex_};
  file_sizes_[file_name] = size;
  last_order_ = std::max(last_order_, order);
}

Result<> AuditStore::write_lines(const std::string& file_name, std::uint64_t offset,
                                 std::string_view lines) const {
  const std::filesystem::path path = directory_ / file_name;
  return offset == 0 ? replace_whole_file(path, lines, kPrivateFileMode)
                     : replace_file_suffix(path, offset, lines);
}

Result<std::string> AuditStore::read_range(const std::string& file_name, std::uint64_t begin,
                                           std::uint64_t end) const {
  std::string suffix;
  if (const std::lock_guard lock{mutex_}; file_name == own_file_name_ && end > synced_size_) {
    const std::uint64_t suffix_begin = std::max(begin, synced_size_);
    suffix = unsynced_lines_.substr(suffix_begin - synced_size_, end - suffix_begin);
    end = suffix_begin;
  }
  if (begin == end) {
    return suffix;
  }
  return read_file_range(directory_ / file_name, begin, end).map([&](const std::string& prefix) {
    return prefix + suffix;
  });
}

Result<> AuditStore::visit_lines_backward(const std::string& file_name, std::uint64_t end,
                                          const LineVisitor& visit_line) const {
  std::string text;  // The unvisited lines from `end` on; the first may be partial.
  while (end > 0) {
    const std::uint64_t begin = end - std::min(end, kChunkSize);
    const auto chunk = read_range(file_name, begin, end);
    KESTREL_RETURN_IF_ERROR(chunk);
    text.insert(0, *chunk);
    end = begin;
    while (!text.empty()) {
      const std::size_t offset = find_last_line(text);
      if (offset == 0 && end > 0) {
        break;
      }
      if (!visit_line(std::string_view{text}.substr(offset), end + offset)) {
        return {};
      }
      text.resize(offset);
    }
  }
  return {};
}

Result<> AuditStore::collect_records(const FileSizes::value_type& file, const Json& filter,
                                     std::size_t limit, std::vector<Json>& records) const {
  // A substring search is far cheaper than parsing a line.
  const std::string required_text =
      filter.empty() ? ""
                     : fmt::format("\"{}\":{}", filter.begin().key(), format_json(filter.front()));
  std::set<std::uint64_t> numbers;
  bool is_valid = true;
  const auto visit_line = [&](std::string_view line, std::uint64_t offset) {
    line.remove_suffix(1);
    is_valid = has_valid_end(line) && !is_changed_line(file.first, line) &&
               !is_displaced_line(line, offset);
    if (is_valid && (line.find(required_text) != std::string_view::npos ||
                     line.find(kAccountRangesKey) != std::string_view::npos ||
                     line.find("\"account_ids\":") != std::string_view::npos ||
                     line.find("\"to_account_id\":") != std::string_view::npos)) {
      Json record = Json::parse(line, nullptr, false);
      is_valid = record.is_object() && record["version"] <= kFormatVersion;
      if (is_valid && matches_filter(record, filter) &&
          numbers.insert(record.at("number").get<std::uint64_t>()).second) {
        record.erase(kAccountRangesKey);
        records.push_back(std::move(record));
      }
    }
    return is_valid && numbers.size() < limit;
  };
  KESTREL_RETURN_IF_ERROR(visit_lines_backward(file.first, file.second, visit_line));
  if (!is_valid) {
    return make_error("{} has a line that is corrupt, or not an audit record of version 1 to {}",
                      (directory_ / file.first).native(), kFormatVersion);
  }
  return {};
}

}  // namespace kestrel::admin
