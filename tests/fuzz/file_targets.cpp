#include <xxhash.h>

#include "config/genesis_file.h"
#include "config/whole_file.h"
#include "fuzz/fuzz_target.h"
#include "storage/checksummed_file.h"
#include "storage/file_name.h"
#include "storage/journal.h"
#include "storage/journal_reader.h"
#include "storage/segment_format.h"
#include "support/memory_disk.h"

namespace kestrel::fuzz {
namespace {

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
  if (const auto genesis = load_genesis(path, kMaxEngineCount)) {
    std::ignore = compute_fingerprint(*genesis, 1);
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
          {"journal", run_journal, make_journal_seeds}};
}

}  // namespace kestrel::fuzz
