#pragma once

#include <memory>
#include <string>

#include <spdlog/fwd.h>

namespace kestrel {

/// While it exists, spdlog's default logger writes JSON lines to standard error from a background
/// thread. A full queue drops its oldest message. The destructor writes what is queued, and
/// abandons it if standard error has not taken it within a second.
class JsonLogging {
 public:
  explicit JsonLogging(const std::string& node_name);
  JsonLogging(const JsonLogging&) = delete;
  JsonLogging& operator=(const JsonLogging&) = delete;
  ~JsonLogging();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
  std::shared_ptr<void> thread_pool_;
};

}  // namespace kestrel
