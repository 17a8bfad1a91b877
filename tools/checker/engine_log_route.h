#pragma once

#include <string>

#include "config/deployment.h"
#include "io/http_router.h"
#include "wire/stream_messages.h"

// The HTTP route through which a checker on another host reads an engine replica's committed log,
// and its client. The route needs the admin token. The replica omits the requests of other
// checkers' accounts, so each request crosses the network once.

namespace kestrel::history {

class LogRouter;

struct EngineLogQuery {
  static constexpr std::uint64_t kEndIndex = 0;  // Selects an empty page at the log's current end.

  std::uint64_t first_index = kEndIndex;
  AccountFilter accounts;
  std::uint64_t client_id = 0;  // Random, because several checkers can have equal filters.
};

/// The selected messages of consecutive log entries.
struct EngineLogPage {
  std::uint64_t next_index = 0;
  bool is_full = false;  // More entries may be committed.
  std::string body;

  void feed_messages(EngineId engine_id, LogRouter& router) const;
};

void add_engine_log_route(HttpRouter& router, const std::filesystem::path& data_directory);

[[nodiscard]] Result<EngineLogPage> fetch_engine_log_page(const Deployment& deployment,
                                                          const NodeConfig& node,
                                                          const EngineLogQuery& query,
                                                          Duration timeout);

}  // namespace kestrel::history
