#pragma once

#include "admin/client/api_client.h"

namespace kestrel::admin {

/// Requests pages of the order export until the last. An empty `output_path` selects standard
/// output. Without "follow" in `values`, the file gets its name only once it is complete.
[[nodiscard]] Result<> download_orders(ApiClient& client, const Endpoint& endpoint, Json values,
                                       const std::filesystem::path& output_path);

}  // namespace kestrel::admin
