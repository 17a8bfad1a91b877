#pragma once

#include <cstdint>
#include <optional>

#include "core/ids.h"
#include "core/result.h"
#include "core/serialization.h"

// A group's state is a sequence of sections, each with a tag, a version and a size. The replicas
// compare hashes of these bytes, so they must be a function of the log alone, on every build that
// has the log's RuleVersion:
//
// - New state gets a new optional section, which stays empty under earlier rules.
// - A changed layout gets the next version, which is written only under the new rules.

namespace kestrel {

/// These values are stored: never change or reuse one.
enum class SectionTag : std::uint32_t {
  // Of every group.
  kVerifiedView = 1,
  kChannels,
  // Of an engine.
  kMarket = 32,
  kStamps,
  kEngineCounters,
  kEngineAccounts,
  kOrders,
  kCredentialSequences,
  kTradingPhases = 120,
  kAuctionBook = 121,
  kLastPrices = 122,
  // Of the sequencer.
  kExchangeState = 64,
  kLastLogins,
  kClientTokens,
  kSessionEpochs,
  kSuspendedOwners,
  kEngineCommands,
  kPendingWithdrawals,
  kAdminActions,
  kAdminBatches,
  kRequestLog,
  kStream,
  kLoginRecords,
  kActionTimes,
  kAwaitedBounds,
  kKillAuditRows,
  kDayClock,
  // Of an engine, since 0.4.0.
  kFeed = 110,
  kBookJobs = 170,
  kInstrumentControls = 130,  // Of an engine.
  kUsageMeasurements = 140,   // Of the sequencer.
  kBreakCounts = 150,         // Of an engine.
  kTradeBreaks = 151,         // Of the sequencer.
  kSequencedPrices = 160,     // Of the sequencer.
  kEngineSets = 161,          // Of the sequencer.
  kEarlierPrices = 162,       // Of the sequencer.
  kEarlierRuns = 165,         // Of the sequencer.
  kLastMatches = 163,         // Of the sequencer.
  kExecutedOrderIds = 166,    // Of the sequencer.
  kPendingBands = 123,        // Of the sequencer.
  kScanBudgets = 171,         // Of an engine.
  kInstrumentJobs = 172,      // Of an engine.
  kUnfinishedWork = 173,      // Of an engine.
  kPositionChanges = 174,     // Of an engine.
  kExposureWatches = 179,     // Of an engine.
  kUsageWatches = 159,        // Of the sequencer.
  kBreakChecks = 152,         // Of the sequencer.
  kUnfinishedCommands = 153,  // Of the sequencer.
  kUnpricedTrades = 154,      // Of the sequencer.
  kMarketCall = 124,          // Of the sequencer.
};

/// Returns the newest version of the layout that this build reads, or 0 if `tag` is unknown.
[[nodiscard]] constexpr std::uint32_t get_section_version(SectionTag tag) {
  switch (tag) {
    case SectionTag::kVerifiedView:
    case SectionTag::kChannels:
    case SectionTag::kMarket:
    case SectionTag::kStamps:
    case SectionTag::kEngineCounters:
    case SectionTag::kEngineAccounts:
    case SectionTag::kOrders:
    case SectionTag::kCredentialSequences:
    case SectionTag::kTradingPhases:
    case SectionTag::kAuctionBook:
    case SectionTag::kLastPrices:
    case SectionTag::kBreakCounts:
    case SectionTag::kTradeBreaks:
    case SectionTag::kSequencedPrices:
    case SectionTag::kEngineSets:
    case SectionTag::kEarlierPrices:
    case SectionTag::kLastMatches:
    case SectionTag::kPendingBands:
    case SectionTag::kMarketCall:
    case SectionTag::kScanBudgets:
    case SectionTag::kInstrumentJobs:
    case SectionTag::kUnfinishedWork:
    case SectionTag::kPositionChanges:
    case SectionTag::kExposureWatches:
    case SectionTag::kUsageWatches:
    case SectionTag::kBreakChecks:
    case SectionTag::kUnfinishedCommands:
    case SectionTag::kUnpricedTrades:
    case SectionTag::kFeed:
    case SectionTag::kBookJobs:
    case SectionTag::kExchangeState:
    case SectionTag::kLastLogins:
    case SectionTag::kClientTokens:
    case SectionTag::kSessionEpochs:
    case SectionTag::kSuspendedOwners:
    case SectionTag::kEngineCommands:
    case SectionTag::kPendingWithdrawals:
    case SectionTag::kAdminActions:
    case SectionTag::kAdminBatches:
    case SectionTag::kRequestLog:
    case SectionTag::kStream:
    case SectionTag::kLoginRecords:
    case SectionTag::kEarlierRuns:
    case SectionTag::kExecutedOrderIds:
    case SectionTag::kActionTimes:
    case SectionTag::kDayClock:
    case SectionTag::kAwaitedBounds:
    case SectionTag::kKillAuditRows:
    case SectionTag::kInstrumentControls:
    case SectionTag::kUsageMeasurements:
      return 1;
  }
  return 0;
}

/// Precedes a group's first section. Releases before 0.4.0 have a view number there.
inline constexpr auto kSectionsMagic = std::to_array({'K', 'S', 'T', 'R', 'S', 'E', 'C', 'T'});

struct SectionFormat {
  constexpr SectionFormat(SectionTag section_tag = {})
      : SectionFormat{section_tag, get_section_version(section_tag)} {}
  constexpr SectionFormat(SectionTag section_tag, std::uint32_t section_version)
      : tag{section_tag}, version{section_version} {}

  SectionTag tag;
  std::uint32_t version;
};

struct SectionHeader {
  SectionFormat format;
  std::uint64_t payload_size = 0;
};

struct Section {
  SectionFormat format;
  Bytes payload;
};

/// Removes the first section from `sections`. Returns std::nullopt if it holds no whole section.
[[nodiscard]] std::optional<Section> consume_section(Bytes& sections);
/// Likewise, but returns std::nullopt and removes nothing if the first section has another tag.
[[nodiscard]] std::optional<Section> consume_section(Bytes& sections, SectionTag tag);

/// Fails unless `sections` holds whole sections whose tags and versions this build knows. No
/// replicated state can be skipped.
[[nodiscard]] Result<> check_sections(Bytes sections);

/// Writes one section. Each of `parts` is an argument of save_field.
void save_section(CheckpointWriter& checkpoint, SectionFormat format, const auto&... parts) {
  const std::size_t offset = checkpoint.get_size();
  save_fields(checkpoint, SectionHeader{}, parts...);
  const SectionHeader header{format, checkpoint.get_size() - offset - sizeof(SectionHeader)};
  checkpoint.fill_range(offset, to_bytes(header));
}

/// Reads the whole payload of `section` into `parts`.
void load_payload(Section section, auto&... parts) {
  load_fields(section.payload, parts...);
  KESTREL_ASSERT(section.payload.empty(), "{} bytes of checkpoint section {} are unread",
                 section.payload.size(), section.format.tag);
}

/// Sections are loaded in the order in which they were saved. Returns false if the next one has
/// another tag. A section with several versions needs consume_section and load_payload instead.
[[nodiscard]] bool try_load_section(Bytes& checkpoint, SectionTag tag, auto&... parts) {
  const std::optional<Section> section = consume_section(checkpoint, tag);
  if (section) {
    KESTREL_ASSERT(section->format.version == get_section_version(tag),
                   "checkpoint section {} has no reader for version {}", tag,
                   section->format.version);
    load_payload(*section, parts...);
  }
  return section.has_value();
}

void load_section(Bytes& checkpoint, SectionTag tag, auto&... parts) {
  const bool is_present = try_load_section(checkpoint, tag, parts...);
  KESTREL_ASSERT(is_present, "the checkpoint lacks section {}", tag);
}

/// Writes nothing if `part` is empty.
void save_optional_section(CheckpointWriter& checkpoint, SectionFormat format, const auto& part) {
  if (!part.is_empty()) {
    save_section(checkpoint, format, part);
  }
}

/// Resets `part` if the section is absent.
template <typename Part>
void load_optional_section(Bytes& checkpoint, SectionTag tag, Part& part) {
  if (!try_load_section(checkpoint, tag, part)) {
    part = Part{};
  }
}

}  // namespace kestrel
