#include "storage/tolerant_reader.h"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

constexpr std::size_t kSectorSize = 512;

template <typename Value>
Result<Value> record_error(Result<Value> result, std::optional<Error>& first_error) {
  if (!result && !first_error) {
    first_error = result.error();
  }
  return result;
}

class TolerantFile final : public File {
 public:
  TolerantFile(FilePointer file, std::shared_ptr<std::optional<Error>> error)
      : file_{std::move(file)}, error_{std::move(error)} {}

  Result<std::size_t> read(std::uint64_t offset, MutableBytes bytes) override {
    return read_around_bad_sectors(*file_, offset, bytes, *error_);
  }

  Result<> write(std::uint64_t offset, Bytes bytes) override { return file_->write(offset, bytes); }
  Result<> resize(std::uint64_t size) override { return file_->resize(size); }
  Result<> sync() override { return file_->sync(); }
  Result<std::uint64_t> get_size() override { return record_error(file_->get_size(), *error_); }
  void evict_cache(std::uint64_t end) override { file_->evict_cache(end); }

 private:
  FilePointer file_;
  std::shared_ptr<std::optional<Error>> error_;
};

}  // namespace

Result<std::size_t> read_around_bad_sectors(File& file, std::uint64_t offset, MutableBytes bytes,
                                            std::optional<Error>& first_error) {
  if (auto size = file.read(offset, bytes)) {
    return size;
  }
  const auto file_size = record_error(file.get_size(), first_error);
  KESTREL_RETURN_IF_ERROR(file_size);
  bytes = bytes.first(std::min(bytes.size(), std::max(*file_size, offset) - offset));
  for (MutableBytes unread = bytes; !unread.empty();) {
    const MutableBytes sector =
        unread.first(std::min(unread.size(), kSectorSize - offset % kSectorSize));
    const std::size_t size = record_error(file.read(offset, sector), first_error).value_or(0);
    std::ranges::fill(sector.subspan(size), std::byte{0});
    offset += sector.size();
    unread = unread.subspan(sector.size());
  }
  return bytes.size();
}

Result<std::vector<std::string>> TolerantReader::list_files() {
  return record_error(disk_->list_files(), *error_);
}

Result<FilePointer> TolerantReader::open_file(const std::string& name) {
  auto file = disk_->open_file(name);
  if (!file && has_file(name) == true) {  // Another thread may have created it meanwhile.
    file = record_error(disk_->open_file(name), *error_);
  }
  KESTREL_RETURN_IF_ERROR(file);
  return std::make_shared<TolerantFile>(std::move(*file), error_);
}

}  // namespace kestrel
