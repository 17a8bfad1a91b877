#pragma once

#include "admin/client/api_client.h"

namespace kestrel::admin {

struct DownloadOptions {
  std::filesystem::path output_path;  // Empty selects standard output.
  bool should_resume = false;         // Continues after the last whole row of an existing file.
};

/// Requests pages of the trade export until the stream's end at the first page, or, with "follow"
/// in `values`, until "through".
[[nodiscard]] Result<> download_trades(ApiClient& client, const Endpoint& endpoint, Json values,
                                       const DownloadOptions& options);

}  // namespace kestrel::admin
