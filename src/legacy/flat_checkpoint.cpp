#include "legacy/flat_checkpoint.h"

#include <array>
#include <utility>

#include "core/checkpoint_section.h"

namespace kestrel {
namespace {

/// Finds the end of each payload. The sizes are those that the releases stored, so they are
/// literals and must not follow the current structs.
class FlatReader {
 public:
  explicit FlatReader(Bytes state) : unread_{state}, payload_start_{state.data()} {
    save_field(sections_, kSectionsMagic);
  }

  FlatReader& skip_bytes(std::size_t size) {
    KESTREL_ASSERT(size <= unread_.size(), "{} bytes exceed the checkpoint", size);
    unread_ = unread_.subspan(size);
    return *this;
  }
  FlatReader& skip_array(std::size_t element_size) {
    return skip_bytes(read_count() * element_size);
  }
  /// Skips a count of records, each of which is `header_size` bytes and an array.
  FlatReader& skip_records(std::size_t header_size, std::size_t element_size) {
    for (std::uint64_t count = read_count(); count > 0; --count) {
      skip_bytes(header_size).skip_array(element_size);
    }
    return *this;
  }

  /// Writes the bytes that were skipped since the last section.
  void end_section(SectionTag tag) {
    const Bytes payload{std::exchange(payload_start_, unread_.data()), unread_.data()};
    save_field(sections_, SectionHeader{{tag, 1}, payload.size()});
    sections_.write_bytes(payload);
  }

  /// Converts an array that is present only if `marker` precedes it.
  void convert_marked_array(SectionTag tag, std::uint64_t marker, std::size_t element_size) {
    if (load_value<std::uint64_t>(unread_) == marker) {
      payload_start_ = skip_bytes(sizeof(marker)).unread_.data();
      skip_array(element_size).end_section(tag);
    }
  }

  [[nodiscard]] bool is_at_end() const { return unread_.empty(); }
  [[nodiscard]] ByteBuffer take_sections() { return sections_.take_bytes(); }

 private:
  std::uint64_t read_count() {
    std::uint64_t count = 0;
    load_field(unread_, count);
    return count;
  }

  Bytes unread_;
  const std::byte* payload_start_;
  CheckpointWriter sections_;
};

void convert_engine_state(FlatReader& reader) {
  reader.skip_array(16).skip_bytes(8).end_section(SectionTag::kMarket);
  reader.skip_bytes(4112).end_section(SectionTag::kStamps);
  reader.skip_bytes(16).end_section(SectionTag::kEngineCounters);
  reader.skip_array(64).skip_array(40).end_section(SectionTag::kEngineAccounts);
  reader.skip_array(48).skip_bytes(4).end_section(SectionTag::kOrders);
  if (!reader.is_at_end()) {
    reader.skip_bytes(488).end_section(SectionTag::kCredentialSequences);
  }
}

void convert_sequencer_state(FlatReader& reader, const Genesis& genesis) {
  constexpr int kCountedEngineCount = 64;
  reader.skip_bytes(8).skip_array(64).skip_array(24).skip_array(152);
  for (int index = 0; genesis.first_counted_generation && index < kCountedEngineCount; ++index) {
    reader.skip_array(8);
  }
  reader.end_section(SectionTag::kExchangeState);
  reader.convert_marked_array(SectionTag::kLastLogins, UINT64_MAX, 54);
  reader.convert_marked_array(SectionTag::kClientTokens, UINT64_MAX - 0x100, 22);
  reader.convert_marked_array(SectionTag::kSessionEpochs, UINT64_MAX - 0x800, 12);
  reader.skip_array(14).end_section(SectionTag::kSuspendedOwners);
  reader.skip_bytes(1024).skip_array(40).end_section(SectionTag::kEngineCommands);
  reader.skip_array(136).end_section(SectionTag::kPendingWithdrawals);
  reader.skip_bytes(16).skip_array(16).end_section(SectionTag::kAdminActions);
  reader.skip_records(4, 96).end_section(SectionTag::kAdminBatches);
  reader.skip_bytes(10).skip_array(48).skip_array(56).skip_array(8);
  reader.end_section(SectionTag::kRequestLog);
  if (!reader.is_at_end()) {  // A Sequencer without a stream has none.
    reader.skip_array(64).skip_array(16).skip_bytes(72).end_section(SectionTag::kStream);
  }
}

}  // namespace

bool is_flat_checkpoint(Bytes state) {
  return consume_value<std::array<char, 8>>(state) != kSectionsMagic;
}

ByteBuffer convert_flat_checkpoint(Bytes state, Role role, const Genesis& genesis) {
  FlatReader reader{state};
  reader.skip_bytes(8).end_section(SectionTag::kVerifiedView);
  reader.skip_records(65, 1).end_section(SectionTag::kChannels);
  if (role == Role::kEngine) {
    convert_engine_state(reader);
  } else {
    convert_sequencer_state(reader, genesis);
  }
  KESTREL_ASSERT(reader.is_at_end(), "a flat checkpoint of {} bytes is too long", state.size());
  return reader.take_sections();
}

}  // namespace kestrel
