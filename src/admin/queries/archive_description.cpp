#include "admin/queries/archive_description.h"

#include "admin/queries/engine_record.h"
#include "stream/trading_day.h"

namespace kestrel::admin {
namespace {

auto request_manifest(const Deployment& deployment, EngineId engine_id, std::uint8_t replica_index,
                      std::uint8_t generation) {
  return EngineRecord{deployment, engine_id}.call_replica<ManifestReply, char>(
      replica_index, fmt::format("{}?generation={}", kRecordManifestPath, generation));
}

/// Any replica that answers can serve the export, and a failed archiving leaves them different.
/// Returns std::nullopt if only 0.4.0 has written their archives.
std::optional<ArchiveCoverage> fetch_least_coverage(const Deployment& deployment,
                                                    std::uint8_t generation,
                                                    std::size_t engine_count) {
  std::optional<ArchiveCoverage> coverage;
  for (const auto& reply : map_in_parallel(engine_count * kReplicaCount, [&](std::size_t index) {
         return request_manifest(deployment, static_cast<EngineId>(index / kReplicaCount),
                                 index % kReplicaCount, generation);
       })) {
    if (!reply || !reply->header.has_manifest) {
      continue;
    }
    const auto manifest = ArchiveManifest::decode(std::as_bytes(std::span{reply->rows}));
    if (manifest.is_complete()) {
      coverage = std::min(coverage.value_or(manifest.coverage), manifest.coverage);
    }
  }
  return coverage;
}

ApiResult<std::optional<std::string>> describe_late_breaks(Call& call, Sequence sequence) {
  constexpr std::uint64_t kChunkEventCount = 4096;
  const auto& last_sequences = call.get_cluster().get_genesis().previous_last_sequences;
  const auto last = std::ranges::find(last_sequences, get_generation(sequence), get_generation);
  bool has_next_day = false;
  bool has_break = false;
  const auto visit_events = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      has_next_day |= is_day_start(event);
      has_break |= !has_next_day && event.type == EventType::kTradeBroken;
    }
  };
  for (Sequence after = sequence; last != last_sequences.end() && after < *last && !has_next_day;
       after = after + kChunkEventCount) {
    const auto result = call.get_reader().visit_range(
        {after, std::min(after + kChunkEventCount, *last)}, visit_events);
    if (!result && result.error().kind.http_status == kNotRetained.http_status) {
      return "it was archived before the next day's start, and the trade journal no longer shows "
             "whether a break followed";
    }
    KESTREL_RETURN_IF_ERROR(result);
  }
  if (has_break) {
    return "a trade break followed its archiving";
  }
  return std::nullopt;
}

/// `current` can have moves of `generation` from after its archiving, and those of other branches.
FirmHistory merge_firm_histories(const ArchiveManifest& manifest, const FirmHistory& current,
                                 std::uint8_t generation) {
  FirmHistory history;
  for (const AccountMove& move : manifest.moves) {
    history.add_move(move);
  }
  for (const MoveBoundary& boundary : manifest.move_boundaries) {
    history.add_boundary(boundary);
  }
  for (const AccountMove& move : current.list_moves()) {
    if (get_generation(move.sequence) == generation) {
      history.add_move(move);
    }
  }
  for (const MoveBoundary& boundary : current.list_boundaries()) {
    if (get_generation(boundary.move_sequence) == generation) {
      history.add_boundary(boundary);
    }
  }
  return history;
}

}  // namespace

ApiResult<ArchiveManifest> make_archive_manifest(Call& call, std::uint32_t day_number) {
  const auto copy = call.begin_read().and_then(
      [&](Sequence sequence) { return call.get_reader().fetch_all_ledgers(sequence); });
  KESTREL_RETURN_IF_ERROR(copy);
  ArchiveManifest manifest;
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    manifest = ArchiveManifest::create(call.get_cluster().get_genesis(), data.get_instruments(),
                                       data.get_market_state().engine_count);
    manifest.coverage = day_number < data.get_market_state().day_number
                            ? ArchiveCoverage{day_number + 1}
                            : ArchiveCoverage{day_number, copy->first_sequence};
    for (const Firm& firm : data.get_risk_settings().get_firms()) {
      manifest.firm_names.push_back(firm.name);
    }
    manifest.moves = data.get_firm_history().list_moves();
    manifest.move_boundaries = data.get_firm_history().list_boundaries();
  }));
  for (const AccountLedger& ledger : copy->ledgers) {
    manifest.accounts.push_back({ledger.account_id, ledger.firm_id});
  }
  return manifest;
}

bool has_undescribed_days(Call& call, std::size_t engine_count) {
  const auto deployment = call.get_cluster().load_current_deployment();
  const auto coverage =
      fetch_least_coverage(*deployment, call.get_cluster().get_genesis().generation, engine_count);
  const auto has_files = [&](std::size_t replica_index) {
    const auto reply = EngineRecord{*deployment, EngineId{}}.call_replica<RecordUsage, RecordRange>(
        replica_index, kRecordRangesPath);
    return !reply || reply->header.archived_size > 0;
  };
  return coverage.value_or(ArchiveCoverage{}) == ArchiveCoverage{} &&
         std::ranges::any_of(map_in_parallel(kReplicaCount, has_files), std::identity{});
}

ApiResult<ArchiveManifest> fetch_archive_manifest(const Deployment& deployment,
                                                  std::uint8_t generation) {
  std::optional<Error> error;
  std::string absence_cause;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    // Every engine's archive has a copy.
    const auto reply = request_manifest(deployment, EngineId{}, index, generation);
    if (!reply) {
      error = reply.error();
    } else if (reply->header.has_manifest) {
      return ArchiveManifest::decode(std::as_bytes(std::span{reply->rows}));
    } else {
      absence_cause.assign(reply->rows.begin(), reply->rows.end());
    }
  }
  return error ? make_api_error(kUnavailable, "{}", error->message)
               : make_api_error(kNotRetained, "{}", absence_cause);
}

ApiResult<std::optional<std::string>> describe_missing_day_end(Call& call, std::uint8_t generation,
                                                               std::size_t engine_count,
                                                               std::uint32_t day_number) {
  const auto coverage =
      fetch_least_coverage(*call.get_cluster().load_current_deployment(), generation, engine_count);
  if (!coverage || day_number < coverage->day_number) {
    return std::nullopt;
  }
  if (day_number > coverage->day_number || coverage->sequence == Sequence{}) {
    return "no `orders archive` of it has finished";
  }
  return describe_late_breaks(call, coverage->sequence);
}

ApiResult<ArchivedFirm> fetch_archived_firm(Call& call, std::span<const AccountId> current_ids,
                                            std::uint8_t generation,
                                            const ArchiveManifest& manifest) {
  const Genesis& genesis = call.get_cluster().get_genesis();
  if (!manifest.is_complete() && !is_parent_generation(genesis, generation)) {
    return make_api_error(
        kNotRetained,
        "the archive of generation {} lacks its firms; the venue can export it by account",
        generation);
  }
  const FirmName firm_name = call.get_value<FirmName>("firm");
  ArchivedFirm firm;
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    firm.firm_id = data.get_risk_settings().find_firm(firm_name)->id;
    if (manifest.is_complete()) {
      firm.history = merge_firm_histories(manifest, data.get_firm_history(), generation);
      return;
    }
    for (const GenesisAccount& account : genesis.accounts) {
      if (std::ranges::binary_search(current_ids, account.id)) {
        firm.account_ids.push_back(account.id);
        firm.history.copy_account(data.get_firm_history(), account.id);
      }
    }
  }));
  if (manifest.is_complete()) {
    const auto& names = manifest.firm_names;
    if (const auto name = std::ranges::find(names, firm_name); name != names.end()) {
      firm.firm_id = static_cast<FirmId>(name - names.begin());
    } else if (to_underlying(firm.firm_id) < names.size()) {
      return ArchivedFirm{};  // Its id was another firm's, so a later generation has created it.
    }
    firm.account_ids = firm.history.list_moved_accounts(firm.firm_id);
    for (const ArchiveManifest::Account& account : manifest.accounts) {
      if (account.firm_id == firm.firm_id && firm.history.get_moves(account.id).empty()) {
        firm.account_ids.push_back(account.id);
      }
    }
  }
  if (const auto account_id = call.find_value<AccountId>("account_id")) {
    std::erase_if(firm.account_ids, [&](AccountId id) { return id != *account_id; });
  }
  std::ranges::sort(firm.account_ids);
  return firm;
}

}  // namespace kestrel::admin
