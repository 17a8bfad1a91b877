#pragma once

#include "admin/api/call.h"
#include "stream/firm_history.h"
#include "wire/archive_manifest.h"

namespace kestrel::admin {

/// Describes the current generation, for an archiving through the ended day `day_number`. The
/// engines' log indexes for that must be read afterwards.
[[nodiscard]] ApiResult<ArchiveManifest> make_archive_manifest(Call& call,
                                                               std::uint32_t day_number);

/// Fails unless an engine replica has this cluster's archive of the earlier `generation`.
[[nodiscard]] ApiResult<ArchiveManifest> fetch_archive_manifest(const Deployment& deployment,
                                                                std::uint8_t generation);

/// A closed day's trades can be broken until the next day starts. Returns why the archive of the
/// earlier `generation` may lack such a break of `day_number`, or std::nullopt.
[[nodiscard]] ApiResult<std::optional<std::string>> describe_missing_day_end(
    Call& call, std::uint8_t generation, std::size_t engine_count, std::uint32_t day_number);

/// What selects a firm's events in an earlier generation. A restore can void accounts, firms and
/// moves, and give their ids to others, so only the firm's name is that of today.
struct ArchivedFirm {
  std::vector<AccountId> account_ids;  // Ascending.
  FirmId firm_id{};                    // In `history`.
  FirmHistory history;
};

/// For the arguments "firm" and "account_id". `current_ids` are what select_accounts gives for them
/// today. Fails if the firm's accounts in `generation` are unknown.
[[nodiscard]] ApiResult<ArchivedFirm> fetch_archived_firm(Call& call,
                                                          std::span<const AccountId> current_ids,
                                                          std::uint8_t generation,
                                                          const ArchiveManifest& manifest);

/// Returns whether the current generation's archive has files of which no manifest gives the days,
/// as release 0.4.0 leaves it.
[[nodiscard]] bool has_undescribed_days(Call& call, std::size_t engine_count);

}  // namespace kestrel::admin
