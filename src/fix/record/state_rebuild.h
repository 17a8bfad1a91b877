#pragma once

#include "fix/database.h"
#include "fix/record/record_client.h"

namespace kestrel::fix {

struct RebuildSummary {
  std::size_t login_count = 0;
  std::size_t report_count = 0;
};

/// Fills an empty `database` with the FIX orders of the record, from `first_day` or else the
/// current day on, and queues their reports. It commits only if the record has no gap.
[[nodiscard]] Result<RebuildSummary> rebuild_state(Database& database, RecordClient& client,
                                                   std::optional<std::uint32_t> first_day,
                                                   WallTime now);

}  // namespace kestrel::fix
