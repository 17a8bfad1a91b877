#include "checker/history_file.h"

#include <isa-l/crc.h>

#include <array>

namespace kestrel::history {
namespace {

struct FileHeader {
  std::array<char, 4> magic{'K', 'H', 'S', 'T'};
  std::uint32_t version = kHistoryVersion;
};

struct BlockHeader {
  std::uint32_t payload_size = 0;
  std::uint32_t checksum = 0;
};

struct RecordHeader {
  RecordType type{};
  std::uint16_t payload_size = 0;
  std::uint32_t id = 0;
};

// Load threads write their own blocks, so a block is small enough not to delay the next order.
constexpr std::size_t kFlushSize = 32 << 10;
constexpr std::size_t kMaxBlockSize = 128 << 10;

/// The CRC-32 of zlib, which every language has. The initial value detects a misplaced block.
std::uint32_t compute_checksum(std::uint64_t block_index, Bytes payload) {
  return crc32_gzip_refl(static_cast<std::uint32_t>(block_index),
                         reinterpret_cast<const unsigned char*>(payload.data()), payload.size());
}

void write_bytes(std::ofstream& file, Bytes bytes) {
  file.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

}  // namespace

std::filesystem::path get_log_path(const std::filesystem::path& directory) {
  return directory / "logs.history";
}

std::filesystem::path get_client_path(const std::filesystem::path& directory,
                                      std::size_t shard_index) {
  return directory / fmt::format("clients-{}.history", shard_index);
}

Result<> HistoryWriter::open_file(const std::filesystem::path& path) {
  if (std::error_code error; std::filesystem::exists(path, error)) {
    return make_error("history file {} already exists", path.string());
  }
  file_.open(path, std::ios::binary);
  if (!file_) {
    return make_errno_error("cannot create {}", path.string());
  }
  write_bytes(file_, to_bytes(FileHeader{}));
  path_ = path;
  block_.resize(kMaxBlockSize);
  return {};
}

Result<> HistoryWriter::close_file() {
  if (block_.empty()) {
    return status_;
  }
  append_record({RecordType::kEnd});
  write_block();
  block_.clear();
  file_.close();
  if (status_ && !file_) {
    status_ = make_errno_error("cannot close {}", path_.string());
  }
  return status_;
}

void HistoryWriter::append_record(const Record& record) {
  KESTREL_ASSERT(record.payload.size() <= UINT16_MAX, "record size {}", record.payload.size());
  if (block_size_ >= kFlushSize) {
    write_block();
  }
  const RecordHeader header{record.type, static_cast<std::uint16_t>(record.payload.size()),
                            record.id};
  std::byte* const output = block_.data() + block_size_;
  std::memcpy(output, &header, sizeof(header));
  std::copy(record.payload.begin(), record.payload.end(), output + sizeof(header));
  block_size_ += sizeof(header) + record.payload.size();
}

void HistoryWriter::write_block() {
  const Bytes payload{block_.data(), std::exchange(block_size_, 0)};
  write_bytes(file_, to_bytes(BlockHeader{static_cast<std::uint32_t>(payload.size()),
                                          compute_checksum(block_index_++, payload)}));
  write_bytes(file_, payload);
  if (status_ && !file_) {
    status_ = make_errno_error("cannot write {}", path_.string());
  }
}

Result<> HistoryReader::open_file(const std::filesystem::path& path) {
  path_ = path;
  file_.open(path, std::ios::binary);
  if (!file_) {
    return make_errno_error("cannot open {}", path.string());
  }
  if (!read_bytes(sizeof(FileHeader)) ||
      load_value<FileHeader>(buffer_).magic != FileHeader{}.magic) {
    return make_error("{} is not a history file", path.string());
  }
  if (const auto version = load_value<FileHeader>(buffer_).version;
      version < kMinHistoryVersion || version > kHistoryVersion) {
    return make_error("{} has format version {}; this build reads versions {} to {}", path.string(),
                      version, kMinHistoryVersion, kHistoryVersion);
  }
  return {};
}

Result<Record> HistoryReader::read_record() {
  if (unread_bytes_.empty()) {
    KESTREL_RETURN_IF_ERROR(read_block());
  }
  const auto header = consume_value<RecordHeader>(unread_bytes_);
  if (!header || header->payload_size > unread_bytes_.size()) {
    return make_corruption_error("a record extends past its block");
  }
  const Record record{header->type, header->id, unread_bytes_.first(header->payload_size)};
  unread_bytes_ = unread_bytes_.subspan(header->payload_size);
  if (record.type == RecordType::kEnd && (!unread_bytes_.empty() || file_.peek() != EOF)) {
    return make_corruption_error("data follows the end record");
  }
  return record;
}

tl::unexpected<Error> HistoryReader::make_corruption_error(std::string_view cause) const {
  return make_error("{} is damaged in block {}: {}", path_.string(), block_count_ - 1, cause);
}

bool HistoryReader::read_bytes(std::size_t size) {
  buffer_.resize(size);
  return file_.read(reinterpret_cast<char*>(buffer_.data()), std::ssize(buffer_)).good();
}

Result<> HistoryReader::read_block() {
  const std::uint64_t block_index = block_count_++;
  if (!read_bytes(sizeof(BlockHeader))) {
    return make_corruption_error("the file is truncated before its end record");
  }
  const auto header = load_value<BlockHeader>(buffer_);
  if (header.payload_size > kMaxBlockSize || !read_bytes(header.payload_size)) {
    return make_corruption_error("the block is truncated or has an invalid size");
  }
  if (compute_checksum(block_index, buffer_) != header.checksum) {
    return make_corruption_error("checksum mismatch");
  }
  unread_bytes_ = buffer_;
  return {};
}

}  // namespace kestrel::history
