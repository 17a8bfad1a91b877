#pragma once

#include <filesystem>
#include <span>

#include "admin/event_json.h"
#include "cluster/local_cluster.h"
#include "recovery/journal_tail.h"
#include "recovery/surviving_state.h"
#include "recovery/synced_position.h"

// The audit record in backups and new generations. File system errors are exceptions.

namespace kestrel {

/// Writes to `destination` each audit file of `sources`, with every line from a copy that has it
/// intact. Fails if there is none, or if two intact copies differ. `destination` may be a source.
[[nodiscard]] Result<> merge_audit_files(std::span<const std::filesystem::path> sources,
                                         const std::filesystem::path& destination);

/// Writes the intact lines of the only copy, `source`, to the new directory `destination`. Returns
/// a description of each file that has a corrupt line, or is shorter than in `min_sizes`.
[[nodiscard]] Result<std::vector<std::string>> salvage_audit_files(
    const std::filesystem::path& source, AuditSizes min_sizes,
    const std::filesystem::path& destination);

/// Returns the sequence of each of `requests` whose outcome `directory` lacks.
[[nodiscard]] std::vector<Sequence> list_unaudited_sequences(
    const std::filesystem::path& directory, std::span<const CompletedRequest> requests);

/// Adds an audit file to `directory`. A record that another file has too is listed once.
[[nodiscard]] Result<> write_kill_records(const std::filesystem::path& directory,
                                          std::span<const Json> records);

/// Merges all nodes' audit files and the kill rows of `state` into `destination`. A record may be
/// on one disk only, so if an admin node cannot be read, it fails unless the others have the
/// outcome of every action of `state`. Returns the names of such nodes.
[[nodiscard]] Result<std::vector<std::string>> copy_audit_record(
    const LocalCluster& cluster, const SurvivingState& state,
    const std::filesystem::path& destination);

/// Gives a stopped admin node of this host the kill records that only the sources of `state` have,
/// which a new generation archives. Without such a node, returns what the operator must copy.
[[nodiscard]] Result<std::vector<std::string>> collect_kill_records(const LocalCluster& cluster,
                                                                    const SurvivingState& state);

/// Skips missing directories and corrupt lines.
[[nodiscard]] AuditedRequests read_audited_requests(
    std::span<const std::filesystem::path> directories);

/// Returns the audit files in `directory`, or none if it is missing.
[[nodiscard]] std::vector<std::filesystem::path> list_audit_files(
    const std::filesystem::path& directory);

}  // namespace kestrel
