#pragma once

#include <functional>
#include <vector>

#include "admin/event_json.h"
#include "io/node_runtime.h"
#include "wire/kill_audit_row.h"

// Turns the sequencer's KillAuditRows into audit records.

namespace kestrel::admin {

/// As AdminProcessor::list_kill_audit_rows.
using KillRowLister =
    std::function<std::vector<KillAuditRow>(AuditRowKey first, std::size_t limit)>;

/// Each has an "attempt", so it is listed once with its copies in other files.
[[nodiscard]] std::vector<Json> make_kill_records(std::span<const KillAuditRow> rows);
[[nodiscard]] AuditRowKey get_row_key(const Json& record);

/// For a sequencer replica. `list_rows` runs on its event loop.
void add_kill_row_route(NodeRuntime& runtime, KillRowLister list_rows);
/// Returns the records that the running sequencer `replica` has, up to its first failure to answer.
[[nodiscard]] std::vector<Json> fetch_kill_records(const Deployment& deployment,
                                                   const NodeConfig& replica);

}  // namespace kestrel::admin
