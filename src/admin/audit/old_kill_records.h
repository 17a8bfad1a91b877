#pragma once

#include <unistd.h>

#include <vector>

#include "admin/event_json.h"
#include "config/deployment.h"
#include "io/http_router.h"

// Readers of the two locations where 0.3.1 and earlier put the kill records that no admin disk
// took: a spool file in /dev/shm, and a fallback directory at each sequencer replica.

namespace kestrel::admin {

/// Returns the whole records, oldest first. The file must belong to this user or `trusted_owner`.
[[nodiscard]] Result<std::vector<Json>> read_spool(const Deployment& deployment, NodeId node_id,
                                                   uid_t trusted_owner = ::geteuid());
void remove_spool(const Deployment& deployment, NodeId node_id);

[[nodiscard]] std::filesystem::path get_fallback_directory(
    const std::filesystem::path& data_directory);
/// Lets the admin nodes copy a sequencer replica's fallback files like those of a peer.
void add_fallback_routes(HttpRouter& router, const std::filesystem::path& data_directory);

}  // namespace kestrel::admin
