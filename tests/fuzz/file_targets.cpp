#include <xxhash.h>

#include "config/genesis_file.h"
#include "config/whole_file.h"
#include "fuzz/fuzz_target.h"
#include "migrate/v1_journal_reader.h"
#include "replication/committed_log_reader.h"
#include "replication/replicated_log.h"
#include "storage/checksummed_file.h"
#include "stream/journal/account_lookup.h"
#include "stream/journal/trade_journal_writer.h"
#include "support/memory_disk.h"
#include "support/recording_transport.h"

namespace kestrel::fuzz {
namespace {

constexpr std::uint64_t kSegmentBytes = 512;
constexpr std::size_t kGenesisChecksumOffset = 16;
constexpr std::size_t kGenesisBodyOffset = 24;

/// Recovers a log like a replica, and reads it like the tools.
class RecoveredLog {
 public:
  explicit RecoveredLog(const MemoryDisk::Image& image) {
    disk.restore_image(image);
    if (auto reader = CommittedLogReader::open(disk)) {
      while (reader->read_next_entry().value_or(std::nullopt)) {
      }
    }
    is_open = state_.load_file() && log.scan(nullptr) && log.finish_recovery();
  }

  MemoryDisk disk;

 private:
  ClusterConfig config_{.replication = {.segment_bytes = kSegmentBytes}};
  Genesis genesis_;
  RecordingTransport transport_;
  Metrics metrics_;
  replication::GroupContext group_{
      {make_sequencer_node(), 1, config_, genesis_, transport_, metrics_}};
  replication::Marker marker_{disk};
  replication::DurableState state_{group_, disk, marker_};

 public:
  replication::ReplicatedLog log{group_, disk, marker_, state_};
  bool is_open = false;
};

/// The input is a series of a segment's first index, and a chunk with its content.
void run_log(Bytes input) {
  MemoryDisk::Image image;
  while (const auto first_index = consume_value<std::uint8_t>(input)) {
    image[replication::kSegmentNames.format_name(*first_index)] = consume_chunk(input);
  }
  RecoveredLog first{image};
  if (first.is_open) {
    const RecoveredLog second{first.disk.copy_image()};
    KESTREL_ASSERT(
        second.is_open && second.log.get_last_position() == first.log.get_last_position(),
        "a second recovery changed a log that ended at {}", first.log.get_last_index());
  }
}

Seeds make_log_seeds() {
  RecoveredLog recovered{{}};
  for (std::uint64_t index = 0; index < 20; ++index) {
    const LogContext context{.view = 1, .history_id = HistoryId{1}, .commit_index = index};
    const CommandTag tag = index % 3 == 0 ? kContextTag : 0;
    KESTREL_ASSERT(recovered.log.append_new_entry(tag, {}, to_bytes(context), {}) &&
                       recovered.log.sync_and_wait(),
                   "append {} failed", index);
  }
  ByteBuffer seed;
  const auto first_indexes = replication::kSegmentNames.list_numbers(recovered.disk).value();
  for (const std::uint64_t index : first_indexes) {
    append_value(seed, static_cast<std::uint8_t>(index));
    append_chunk(seed,
                 recovered.disk.read_file(replication::kSegmentNames.format_name(index)).value());
  }
  return {seed};
}

JournalLayout get_journal_layout() { return JournalLayout::from_segment_size(8 << 10); }

std::vector<std::string> list_trade_file_names() {
  using enum JournalFileKind;
  return {get_journal_layout().format_name(Sequence{1}, kClosed),
          get_journal_layout().format_name(Sequence{513}, kOpen),
          get_journal_layout().format_name(Sequence{513}, kTail), "trades.v1.g0-1.segment"};
}

/// Each chunk is one file. Queries the journal, and then resumes it like a replica.
void run_trade_journal(Bytes input) {
  MemoryDisk::Image image;
  for (const std::string& name : list_trade_file_names()) {
    image[name] = consume_chunk(input);
  }
  MemoryDisk disk;
  disk.restore_image(image);
  V1JournalReader v1_reader{disk, list_trade_file_names()};
  std::vector<StreamEvent> v1_events;
  std::ignore =
      v1_reader.read_events(v1_reader.find_next_sequence(Sequence{}), SIZE_MAX, v1_events);
  std::ignore = v1_reader.find_last_sequence(get_generation_range(0));
  auto reader = TradeJournalReader::open(disk, 0).value();
  const Sequence last = reader.get_last_sequence();
  AccountLookup{AccountId{1}, {Sequence{}, last}}.read_events(reader);
  AccountLookup{AccountId{1}, {Sequence{}, last}}.read_change(reader);
  TradeJournalWriter writer{disk, get_journal_layout()};
  KESTREL_ASSERT(writer.start_file(last + 1) && writer.copy_events(reader, last) && writer.sync(),
                 "cannot resume a journal that ends at {}", last);
}

Seeds make_trade_journal_seeds() {
  MemoryDisk disk;
  TradeJournalWriter writer{disk, get_journal_layout()};
  for (Sequence sequence{1}; sequence < Sequence{800}; sequence = sequence + 1) {
    const StreamEvent event{sequence, sequence - 1, AccountId{1}, kNoGateway,
                            EventType::kTradeReport};
    KESTREL_ASSERT(writer.append_events({&event, 1}) && writer.flush(), "append {} failed",
                   sequence);
  }
  ByteBuffer seed;
  for (const std::string& name : list_trade_file_names()) {
    append_chunk(seed, disk.read_file(name).value_or(ByteBuffer{}));
  }
  return {seed};
}

void run_checksummed_file(Bytes input) {
  const ByteBuffer contents{input.begin(), input.end()};
  MemoryDisk disk;
  disk.restore_image({{"file", contents}});
  const auto file = read_checksummed_file(disk, "file", 1);
  if (file && file->status == FileStatus::kValid) {
    KESTREL_ASSERT(encode_checksummed_file(1, file->payload) == contents,
                   "the round trip changed a file of {} bytes", input.size());
  }
}

Seeds make_checksummed_file_seeds() { return {encode_checksummed_file(1, ByteBuffer(8))}; }

/// Repairs the checksum, so that the body is parsed.
void run_genesis(Bytes input) {
  const auto path = get_scratch_directory() / "genesis.bin";
  ByteBuffer contents{input.begin(), input.end()};
  if (input.size() >= kGenesisBodyOffset) {
    const Bytes body = input.subspan(kGenesisBodyOffset);
    const std::uint64_t checksum = XXH3_64bits(body.data(), body.size());
    std::memcpy(&contents[kGenesisChecksumOffset], &checksum, sizeof(checksum));
  }
  write_file(path, contents);
  if (const auto genesis = load_genesis(path, kMaxEngineCount)) {
    std::ignore = compute_fingerprint(*genesis);
  }
}

Seeds make_genesis_seeds() {
  const auto path = get_scratch_directory() / "genesis.bin";
  KESTREL_ASSERT(write_genesis(path, make_genesis(2)).has_value(), "cannot write {}", path.c_str());
  return {to_buffer(read_whole_file(path).value())};
}

}  // namespace

std::vector<Target> list_file_targets() {
  return {{"checksummed_file", run_checksummed_file, make_checksummed_file_seeds},
          {"genesis", run_genesis, make_genesis_seeds},
          {"log", run_log, make_log_seeds},
          {"trade_journal", run_trade_journal, make_trade_journal_seeds}};
}

}  // namespace kestrel::fuzz
