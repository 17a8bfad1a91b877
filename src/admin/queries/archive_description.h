#pragma once

#include "admin/api/call.h"
#include "wire/archive_manifest.h"

namespace kestrel::admin {

/// Describes the current generation, as of now.
[[nodiscard]] ApiResult<ArchiveManifest> make_archive_manifest(Call& call);

/// Fails unless an engine replica has this cluster's archive of the earlier `generation`.
[[nodiscard]] ApiResult<ArchiveManifest> fetch_archive_manifest(const Deployment& deployment,
                                                                std::uint8_t generation);

/// A closed day's trades can be broken until the next day starts. Returns why the archive may lack
/// such a break of `manifest.last_day`, or std::nullopt.
[[nodiscard]] ApiResult<std::optional<std::string>> describe_late_breaks(
    Call& call, const ArchiveManifest& manifest);

/// Returns those of a firm's current accounts that were the same accounts in the earlier
/// `generation`: a restore voids accounts, whose ids another firm can then get. Both lists ascend.
/// Fails if that is unknown for one of them.
[[nodiscard]] ApiResult<std::vector<AccountId>> select_archived_accounts(
    std::span<const AccountId> account_ids, const FirmName& firm_name, std::uint8_t generation,
    const ArchiveManifest& manifest, const Genesis& genesis);

}  // namespace kestrel::admin
