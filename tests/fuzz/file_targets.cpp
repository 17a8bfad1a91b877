#include <xxhash.h>

#include "config/genesis_file.h"
#include "config/whole_file.h"
#include "fuzz/fuzz_target.h"
#include "history/checker_config.h"
#include "history/history_file.h"
#include "history/log_batch.h"
#include "history/verify.h"
#include "storage/checksummed_file.h"
#include "storage/file_name.h"
#include "storage/journal.h"
#include "storage/journal_reader.h"
#include "storage/segment_format.h"
#include "support/memory_disk.h"
#include "wire/ouch.h"

namespace kestrel::fuzz {
namespace {

using history::RecordType;

constexpr std::uint64_t kSegmentBytes = 512;
constexpr std::size_t kGenesisChecksumOffset = 16;
constexpr std::size_t kGenesisBodyOffset = 24;

void read_records(auto& journal) {
  for (std::uint64_t offset = 0; offset < 32; ++offset) {
    const std::uint64_t index = journal.get_first_index() + offset;
    if (const auto record = journal.read(index)) {
      KESTREL_ASSERT(index - record->first_index < record->count, "read({}) returned record {}",
                     index, record->first_index);
    }
  }
}

void recover_journal(const MemoryDisk::Image& image) {
  MemoryDisk disk;
  disk.restore_image(image);
  if (const auto reader = JournalReader::open(disk, "log")) {
    read_records(**reader);
  }
  if (const auto journal = Journal::open(disk, {.segment_bytes = kSegmentBytes})) {
    read_records(**journal);
    std::ignore = (*journal)->append(ByteBuffer(100));
  }
}

/// Each chunk is one segment file. The second recovery has valid header checksums.
void run_journal(Bytes input) {
  MemoryDisk::Image image;
  for (std::uint64_t number = 1; number <= 8 && !input.empty(); ++number) {
    image[FileNamePattern{"log", "segment"}.format_name(number)] = consume_chunk(input);
  }
  recover_journal(image);
  for (auto& [name, segment] : image) {
    if (segment.size() >= sizeof(SegmentHeader)) {
      write_segment_header(segment, load_value<SegmentHeader>(segment));
    }
  }
  run_with_trusted_input([&] { recover_journal(image); });
}

Seeds make_journal_seeds() {
  MemoryDisk disk;
  const auto journal = Journal::open(disk, {.segment_bytes = kSegmentBytes}).value();
  for (int count = 0; count < 10; ++count) {
    const ByteBuffer payload(70);
    KESTREL_ASSERT(journal->wait_for_space(payload.size()) && journal->append(payload, 2),
                   "append {} failed", count);
    journal->request_sync();
  }
  ByteBuffer seed;
  for (const auto& [name, segment] : disk.copy_image()) {
    append_chunk(seed, segment);
  }
  return {seed};
}

ByteBuffer encode_checksummed_file(const ByteBuffer& payload) {
  MemoryDisk disk;
  write_checksummed_file(disk, "file", 1, payload, DiskQueue::kUrgent);
  return disk.read_file("file").value();
}

void run_checksummed_file(Bytes input) {
  const ByteBuffer contents{input.begin(), input.end()};
  MemoryDisk disk;
  disk.restore_image({{"file", contents}});
  const auto file = read_checksummed_file(disk, "file", 1);
  if (file && file->status == FileStatus::kValid) {
    KESTREL_ASSERT(encode_checksummed_file(file->payload) == contents,
                   "the round trip changed a file of {} bytes", input.size());
  }
}

Seeds make_checksummed_file_seeds() { return {encode_checksummed_file(ByteBuffer(8))}; }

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
  if (const auto genesis = load_genesis(path)) {
    std::ignore = compute_fingerprint(*genesis, 1);
  }
}

Seeds make_genesis_seeds() {
  const auto path = get_scratch_directory() / "genesis.bin";
  KESTREL_ASSERT(write_genesis(path, make_genesis(2)).has_value(), "cannot write {}", path.c_str());
  return {to_buffer(read_whole_file(path).value())};
}

void write_history_file(const std::filesystem::path& path, Bytes input, bool is_client_file) {
  std::filesystem::remove(path);
  history::HistoryWriter writer;
  KESTREL_ASSERT(writer.open_file(path).has_value(), "cannot create {}", path.c_str());
  while (const auto header = consume_value<std::array<std::uint8_t, 2>>(input)) {
    const RecordType type{header->front()};
    const ByteBuffer payload = consume_chunk(input);
    if ((type >= RecordType::kSessionStart) == is_client_file) {
      writer.write_record({type, header->back(), payload});
    }
  }
  KESTREL_ASSERT(writer.close_file().has_value(), "cannot write {}", path.c_str());
}

/// Reads the input first as records (type, id, chunk) for intact files, then as a raw log file.
void run_history(Bytes input) {
  const std::filesystem::path& directory = get_scratch_directory();
  write_history_file(history::get_log_path(directory), input, false);
  write_history_file(history::get_client_path(directory, 0), input, true);
  std::ignore = history::verify_history(directory);
  write_file(history::get_log_path(directory), input);
  std::ignore = history::verify_history(directory);
}

void append_record(ByteBuffer& seed, RecordType type, Bytes payload = {}) {
  append_value(seed, type);  // Its high byte is the id, 0.
  append_chunk(seed, payload);
}

template <typename Message>
void append_message(ByteBuffer& seed, const Message& message) {
  ByteBuffer packet;
  ouch::append_packet(packet, message);
  append_record(seed, ouch::ReportMessage<Message> ? RecordType::kReport : RecordType::kRequest,
                Bytes{packet}.subspan(soup::kHeaderSize));
}

void append_log_records(ByteBuffer& seed, AccountId account_id) {
  using namespace history;
  append_record(seed, RecordType::kAccount,
                to_bytes(AccountConfig{.id = account_id, .balance = Money{1'000}}));
  append_record(seed, RecordType::kConfig, to_bytes(ConfigRecord{Sequence{}, 1, 1, 1, 1, 1}));
  const TradeReport trade{MatchNumber{1}, {}, OrderId{1}, 1, Price{100}, Price{100}};
  Sequence sequence{};
  for (StreamEvent event : {make_event(EventType::kEpochGranted, account_id, EpochChange{Epoch{2}}),
                            make_event(EventType::kDeposit, account_id, Transfer{{}, Money{1}}),
                            make_event(EventType::kTradeReport, account_id, trade)}) {
    event.previous_sequence = std::exchange(sequence, sequence + 1);
    event.sequence = sequence;
    event.owner = GatewayId{};
    append_record(seed, RecordType::kStreamEvent, to_bytes(event));
  }
  for (const auto type : {EngineRecordType::kFence, EngineRecordType::kEnter}) {
    const EngineRecord record{type,       {}, {},         account_id, Epoch{2},
                              OrderId{1}, 2,  Price{100}, Price{100}};
    append_record(seed, RecordType::kEngineRecord, to_bytes(record));
  }
  append_record(seed, RecordType::kBatchPublished);
}

Seeds make_history_seeds() {
  constexpr AccountId kAccountId{1};
  ByteBuffer seed;
  append_log_records(seed, kAccountId);
  append_record(seed, RecordType::kSessionStart, to_bytes(kAccountId));
  append_message(seed, ouch::AccountQuery{.is_restated = true, .is_balance_query = true});
  append_message(seed,
                 ouch::AccountQueryResponse{0, OrderId{1}, 0, false, ouch::ExecutionCursor{},
                                            Money{1'000}, Money{}, Money{}, Sequence{1}, Epoch{2}});
  append_message(seed, ouch::EnterOrder{OrderId{1}, Side::kBuy, 2, kSymbol, 100});
  append_message(seed, ouch::Accepted{0, OrderId{1}, Side::kBuy, 2, kSymbol, 100});
  append_record(seed, RecordType::kBatchApplied);
  append_message(seed, ouch::Executed{0, OrderId{1}, 1, 100, Liquidity::kAdded, MatchNumber{1}});
  append_message(seed, ouch::ReplaceOrder{OrderId{1}, OrderId{2}, 99, 100});
  append_message(seed, ouch::Rejected{0, OrderId{2}, RejectReason::kInsufficientBalance});
  append_message(seed, ouch::CancelOrder{OrderId{1}});
  append_message(seed, ouch::Canceled{0, OrderId{1}, 1});
  append_record(seed, RecordType::kQuiescence);
  append_record(seed, RecordType::kSessionEnd);
  const auto path = history::get_log_path(get_scratch_directory());
  write_history_file(path, seed, false);
  return {seed, to_buffer(read_whole_file(path).value())};
}

}  // namespace

std::vector<Target> list_file_targets() {
  return {{"checksummed_file", run_checksummed_file, make_checksummed_file_seeds},
          {"genesis", run_genesis, make_genesis_seeds},
          {"history", run_history, make_history_seeds},
          {"journal", run_journal, make_journal_seeds}};
}

}  // namespace kestrel::fuzz
