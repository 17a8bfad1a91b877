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

[[nodiscard]] FirmHistory load_firm_history(const ArchiveManifest& manifest);

/// Returns those of `account_ids`, which are from list_event_accounts for the argument "firm", that
/// were the same accounts in the earlier `generation`: a restore voids accounts, whose ids another
/// firm can then get. Both lists ascend. Fails if that is unknown for one of them.
[[nodiscard]] ApiResult<std::vector<AccountId>> select_archived_accounts(
    Call& call, std::span<const AccountId> account_ids, std::uint8_t generation,
    const ArchiveManifest& manifest);

}  // namespace kestrel::admin
