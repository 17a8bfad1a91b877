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
    data.get_firm_history().append_genesis_events(manifest.move_events);
  }));
  for (const AccountLedger& ledger : copy->ledgers) {
    manifest.accounts.push_back({ledger.account_id, ledger.firm_id});
  }
  return manifest;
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

FirmHistory load_firm_history(const ArchiveManifest& manifest) {
  FirmHistory history;
  for (const GenesisEvent& event : manifest.move_events) {
    history.apply_event({.type = static_cast<EventType>(event.type), .body = event.body});
  }
  return history;
}

// The current history attributes an account's archived events correctly only if both give it the
// same firm before its first recorded move. A restore can void an unrecorded move, too.
ApiResult<std::vector<AccountId>> select_archived_accounts(Call& call,
                                                           std::span<const AccountId> account_ids,
                                                           std::uint8_t generation,
                                                           const ArchiveManifest& manifest) {
  const Genesis& genesis = call.get_cluster().get_genesis();
  const bool is_parent = is_parent_generation(genesis, generation);
  if (!is_parent && !manifest.is_complete()) {
    return make_api_error(
        kNotRetained,
        "the archive of generation {} lacks its firms; the venue can export it by account",
        generation);
  }
  std::map<AccountId, FirmName> first_firm_names;
  KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
    for (const AccountId id : account_ids) {
      const auto firm_id = data.get_firm_history().find_firm(id, 0);
      first_firm_names[id] = firm_id ? data.get_risk_settings().get_firm(*firm_id).name
                                     : call.get_value<FirmName>("firm");
    }
  }));
  std::set<AccountId> selected_ids;
  if (is_parent) {
    for (const GenesisAccount& account : genesis.accounts) {
      if (first_firm_names.contains(account.id)) {
        selected_ids.insert(account.id);
      }
    }
  }
  const FirmHistory archived_history = load_firm_history(manifest);
  for (const ArchiveManifest::Account& account : manifest.accounts) {
    const auto entry = first_firm_names.find(account.id);
    if (entry == first_firm_names.end()) {
      continue;
    }
    const std::size_t firm_index =
        to_underlying(archived_history.find_firm(account.id, 0).value_or(account.firm_id));
    const bool has_same_firm =
        firm_index < manifest.firm_names.size() && manifest.firm_names[firm_index] == entry->second;
    if (!has_same_firm && is_parent) {
      selected_ids.erase(account.id);
    } else if (!has_same_firm) {
      return make_api_error(
          kNotRetained,
          "account {} was not this firm's in generation {}; export the others by account",
          account.id, generation);
    } else if (!is_parent) {
      selected_ids.insert(account.id);
    }
  }
  return std::vector(selected_ids.begin(), selected_ids.end());
}

}  // namespace kestrel::admin
