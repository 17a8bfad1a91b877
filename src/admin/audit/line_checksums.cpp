#include "admin/audit/line_checksums.h"

#include <xxhash.h>

#include <cstring>
#include <vector>

#include "config/whole_file.h"

// The file has 64-bit words: the covered size, each line's checksum, and a checksum of those words.

namespace kestrel::admin {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint64_t);

}  // namespace

bool is_legacy_line(std::string_view line) {
  return line.ends_with(R"("version":1})") || line.ends_with(R"("version":2})");
}

LineChecksums::LineChecksums(const std::filesystem::path& audit_path)
    : path_{get_path(audit_path)} {
  const std::string bytes = read_whole_file(path_).value_or("");
  std::vector<std::uint64_t> words(bytes.size() / kWordSize);
  if (words.size() < 2) {
    return;
  }
  std::memcpy(words.data(), bytes.data(), words.size() * kWordSize);
  if (words.back() == XXH3_64bits(words.data(), (words.size() - 1) * kWordSize)) {
    covered_size_ = words.front();
    checksums_.insert(words.begin() + 1, words.end() - 1);
  }
}

bool LineChecksums::is_changed_line(std::string_view line) const {
  return !checksums_.empty() && is_legacy_line(line) &&
         !checksums_.contains(XXH3_64bits(line.data(), line.size()));
}

void LineChecksums::add_lines(std::uint64_t offset, std::string_view text) {
  for (std::size_t size = text.find('\n'); size != std::string_view::npos; size = text.find('\n')) {
    if (is_legacy_line(text.substr(0, size))) {
      checksums_.insert(XXH3_64bits(text.data(), size));
    }
    text.remove_prefix(size + 1);
    offset += size + 1;
  }
  covered_size_ = std::max(covered_size_, offset);
}

Result<> LineChecksums::write_file() const {
  std::vector<std::uint64_t> words{covered_size_};
  words.insert(words.end(), checksums_.begin(), checksums_.end());
  words.push_back(XXH3_64bits(words.data(), words.size() * kWordSize));
  return replace_whole_file(path_,
                            {reinterpret_cast<const char*>(words.data()), words.size() * kWordSize},
                            kPrivateFileMode);
}

}  // namespace kestrel::admin
