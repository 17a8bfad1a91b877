#pragma once

#include <vector>

#include "core/reference_data.h"
#include "core/serialization.h"
#include "wire/account_move.h"

namespace kestrel {

/// GET with the parameter `generation`. The reply is a ManifestReply, and then the encoded manifest
/// or the text of the cause.
inline constexpr const char* kRecordManifestPath = "/internal/v1/record/manifest";

struct ManifestReply {
  Flag has_manifest = false;
};

/// An archive has all of each day before `day_number`. It also has that day through `sequence`,
/// which follows the day's end, unless that is 0.
struct ArchiveCoverage {
  std::uint32_t day_number = 0;
  Sequence sequence{};

  auto operator<=>(const ArchiveCoverage&) const = default;
};

/// What the export of a generation's archived days needs besides the engines' logs. A later
/// generation can have other engines, and give its ids to other instruments and accounts.
struct ArchiveManifest {
  struct Account {
    AccountId id{};
    FirmId firm_id{};
    std::uint16_t padding = 0;
  };

  /// `instruments` and `last_engine_count` are those of a later state of the generation.
  [[nodiscard]] static ArchiveManifest create(const Genesis& genesis,
                                              std::span<const Instrument> instruments,
                                              std::uint8_t last_engine_count) {
    return {.genesis_id = genesis.id,
            .first_day = genesis.market.day_number,
            .engine_count = last_engine_count,
            .first_instruments = genesis.instruments,
            .instruments = {instruments.begin(), instruments.end()}};
  }

  /// `bytes` start with the result of encode.
  [[nodiscard]] static ArchiveManifest decode(Bytes bytes) {
    ArchiveManifest manifest;
    load_fields(bytes, manifest.genesis_id, manifest.coverage.sequence,
                manifest.coverage.day_number, manifest.first_day, manifest.engine_count,
                manifest.first_instruments, manifest.instruments, manifest.firm_names,
                manifest.accounts, manifest.moves, manifest.move_boundaries, manifest.last_index);
    return manifest;
  }
  [[nodiscard]] ByteBuffer encode() const {
    CheckpointWriter writer;
    save_fields(writer, genesis_id, coverage.sequence, coverage.day_number, first_day, engine_count,
                first_instruments, instruments, firm_names, accounts, moves, move_boundaries,
                last_index);
    return writer.take_bytes();
  }

  /// Returns whether an admin node wrote it. Otherwise it is derived for an archive of 0.4.0, and
  /// has no `coverage`, firms or accounts.
  [[nodiscard]] bool is_complete() const { return !firm_names.empty(); }

  std::uint64_t genesis_id = 0;
  ArchiveCoverage coverage;      // Of the directory that has this copy.
  std::uint64_t last_index = 0;  // That directory has had the engine's log at least through it.
  std::uint32_t first_day = 0;   // In which the generation began.
  std::uint32_t engine_count = 0;
  std::vector<Instrument> first_instruments;  // Of the genesis, whose placement a replay uses.
  std::vector<Instrument> instruments;        // Indexed by InstrumentId.
  std::vector<FirmName> firm_names;           // Indexed by FirmId.
  std::vector<Account> accounts;
  std::vector<AccountMove> moves;  // See FirmHistory.
  std::vector<MoveBoundary> move_boundaries;
};

/// Returns whether `genesis` derives directly from the state of `generation`.
[[nodiscard]] inline bool is_parent_generation(const Genesis& genesis, unsigned generation) {
  int parent = genesis.generation - 1;
  while (parent > 0 && is_skipped_generation(genesis, static_cast<std::uint8_t>(parent))) {
    --parent;
  }
  return static_cast<int>(generation) == parent;
}

}  // namespace kestrel
