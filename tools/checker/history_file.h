#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>

#include "core/bytes.h"
#include "core/ids.h"
#include "core/result.h"

// The container format of a recorded history. See README.md.

namespace kestrel::history {

inline constexpr std::uint32_t kHistoryVersion = 3;
/// Version 2 has no kGenesisEvent or EngineRecord::stamp_sequence, and version 1 also no
/// EngineRecordType::kCommand or kRemoval.
inline constexpr std::uint32_t kMinHistoryVersion = 1;

enum class RecordType : std::uint16_t {
  kEnd = 1,
  // In the log file.
  kAccount = 16,
  kConfig,
  kStreamEvent,
  kEngineRecord,
  kSourceError,
  kBatchPublished,
  kStreamSkip,
  kEngineSet,
  kGenesisEvent,
  // In a client file.
  kSessionStart = 32,
  kSessionEnd,
  kRequest,
  kReport,
  kWithdrawalRequest,
  kQuiescence,
  kBatchApplied,
};

/// The payload of kConfig: the scalar fields of CheckerConfig. Flags are 0 or 1.
struct ConfigRecord {
  Sequence start_sequence{};
  std::uint16_t shard_count = 0;
  std::uint16_t engine_count = 0;
  std::uint8_t starts_at_genesis = 0;
  std::uint8_t has_stream = 0;
  std::uint8_t has_engine_logs = 0;
  std::uint8_t has_other_clients = 0;
};

struct Record {
  RecordType type{};
  std::uint32_t id = 0;  // A session, client, account or source, depending on `type`.
  Bytes payload;
};

[[nodiscard]] std::filesystem::path get_log_path(const std::filesystem::path& directory);
[[nodiscard]] std::filesystem::path get_client_path(const std::filesystem::path& directory,
                                                    std::size_t shard_index);

/// Appends records to a file in checksummed blocks. Discards them while no file is open.
class HistoryWriter {
 public:
  /// Fails if `path` exists.
  [[nodiscard]] Result<> open_file(const std::filesystem::path& path);

  void write_record(const Record& record) {
    if (!block_.empty()) {
      append_record(record);
    }
  }

  /// Writes the end record. Returns the first error of any write.
  [[nodiscard]] Result<> close_file();

 private:
  void append_record(const Record& record);
  void write_block();

  ByteBuffer block_;  // Empty while no file is open.
  std::size_t block_size_ = 0;
  std::uint64_t block_index_ = 0;
  std::filesystem::path path_;
  std::ofstream file_;
  Result<> status_;
};

class HistoryReader {
 public:
  [[nodiscard]] Result<> open_file(const std::filesystem::path& path);

  /// Returns the next record, valid until the next call. The last one is kEnd. Fails if the file is
  /// damaged or truncated.
  [[nodiscard]] Result<Record> read_record();

  /// Returns an error that names the file, the current block and `cause`.
  [[nodiscard]] tl::unexpected<Error> make_corruption_error(std::string_view cause) const;

 private:
  [[nodiscard]] bool read_bytes(std::size_t size);
  [[nodiscard]] Result<> read_block();

  ByteBuffer buffer_;
  Bytes unread_bytes_;
  std::uint64_t block_count_ = 0;
  std::filesystem::path path_;
  std::ifstream file_;
};

}  // namespace kestrel::history
