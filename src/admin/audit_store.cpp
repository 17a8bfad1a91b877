#include "admin/audit_store.h"

#include <algorithm>
#include <set>

#include "admin/arguments.h"
#include "config/whole_file.h"
#include "core/directory.h"

namespace kestrel::admin {
namespace {

constexpr std::uint64_t kChunkSize = 1 << 20;  // Far above the size of one line.

bool is_audit_file_name(const std::string& name) {
  return name.ends_with(".jsonl") && std::ranges::all_of(name, [](unsigned char byte) {
           return std::isalnum(byte) || byte == '-' || byte == '.';
         });
}

/// The arguments are as the caller sent them: one value or an array, of numbers or strings.
bool lists_account(const Json& record, const Json& account_id) {
  const Json listed_ids = record.value(Json::json_pointer{"/arguments/account_ids"}, Json());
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

Result<> AuditStore::write_record(std::uint64_t number, Json record) {
  record["number"] = number;
  record["version"] = kFormatVersion;
  const std::lock_guard lock{mutex_};
  return append_lines(own_file_name_, format_json(record) + "\n");
}

Result<std::vector<Json>> AuditStore::read_records(const Json& filter, std::size_t limit) const {
  std::vector<Json> records;
  for (const auto& file : get_file_sizes()) {
    KESTREL_RETURN_IF_ERROR(collect_records(file, filter, limit, records));
  }
  std::ranges::sort(records, {},
                    [](const Json& record) { return record.at("time").get<std::string_view>(); });
  records.erase(records.begin(), records.end() - std::min(records.size(), limit));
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
  return read_range(file_name, offset, std::min(size, offset + kChunkSize))
      .map([](const std::string& text) { return text.substr(0, text.rfind('\n') + 1); });
}

Result<> AuditStore::copy_lines(const std::string& file_name, std::uint64_t offset,
                                std::string_view lines) {
  if (!is_audit_file_name(file_name) || file_name == own_file_name_ || !lines.ends_with('\n')) {
    return make_error("\"{}\" is not whole lines of another process's audit file", file_name);
  }
  const std::lock_guard lock{mutex_};
  return file_sizes_[file_name] == offset ? append_lines(file_name, lines) : Result<>{};
}

Result<> AuditStore::recover_file(const std::filesystem::directory_entry& entry) {
  const std::uint64_t size = entry.file_size();
  const std::uint64_t tail_offset = size - std::min(size, kChunkSize);
  const auto tail = read_range(entry.path().filename(), tail_offset, size);
  KESTREL_RETURN_IF_ERROR(tail);
  const std::uint64_t valid_size = tail_offset + (tail->rfind('\n') + 1);
  if (valid_size < size) {
    std::filesystem::resize_file(entry.path(), valid_size);
  }
  file_sizes_[entry.path().filename()] = valid_size;
  return {};
}

Result<> AuditStore::append_lines(const std::string& file_name, std::string_view lines) {
  const std::filesystem::path path = directory_ / file_name;
  std::uint64_t& size = file_sizes_[file_name];
  KESTREL_RETURN_IF_ERROR(size == 0 ? replace_whole_file(path, lines, kPrivateFileMode)
                                    : replace_file_suffix(path, size, lines));
  size += lines.size();
  return {};
}

Result<std::string> AuditStore::read_range(const std::string& file_name, std::uint64_t begin,
                                           std::uint64_t end) const {
  return read_file_range(directory_ / file_name, begin, end);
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
      const std::size_t offset = std::string_view{text}.substr(0, text.size() - 1).rfind('\n') + 1;
      if (offset == 0 && end > 0) {
        break;
      }
      if (!visit_line(std::string_view{text}.substr(offset))) {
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
  KESTREL_RETURN_IF_ERROR(visit_lines_backward(file.first, file.second, [&](std::string_view line) {
    if (line.find(required_text) != std::string_view::npos ||
        line.find("\"account_ids\":") != std::string_view::npos) {
      Json record = Json::parse(line, nullptr, false);
      is_valid = record.is_object() && record["version"] == kFormatVersion;
      if (is_valid && matches_filter(record, filter) &&
          numbers.insert(record.at("number").get<std::uint64_t>()).second) {
        record.erase("number");
        record.erase("version");
        records.push_back(std::move(record));
      }
    }
    return is_valid && numbers.size() < limit;
  }));
  if (!is_valid) {
    return make_error("{} has a line that is not an audit record of version {}",
                      (directory_ / file.first).native(), kFormatVersion);
  }
  return {};
}

}  // namespace kestrel::admin
