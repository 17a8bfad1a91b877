#include "cli/order_download.h"

#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "admin/client/progress_reporter.h"
#include "config/whole_file.h"
#include "core/directory.h"
#include "storage/disk.h"

namespace kestrel::admin {
namespace {

constexpr Duration kFollowInterval = 50ms;
constexpr Duration kMinSwitchInterval = 2s;  // The next node may be down, which takes time.

Result<> write_pages(ApiClient& client, const Endpoint& endpoint, Json values, std::FILE* output) {
  const auto start_request = [&] {
    return std::async(std::launch::async, [&client, &endpoint, values] {
      return client.call_endpoint(endpoint, values);
    });
  };
  ProgressReporter progress;
  std::uint64_t size = 0;
  MonotonicTime switch_time;
  for (auto request = start_request(); request.valid();) {
    const Result<HttpResponse> page = request.get();
    KESTREL_RETURN_IF_ERROR(page);
    if (page->status != 200) {
      return make_error("{}", get_error_message(*page));
    }
    const std::string cursor = page->get_header_value(kCursorHeader);
    const bool is_waiting = !cursor.empty() && page->get_header_value(kAtEndHeader) == "true";
    values["cursor"] = cursor;
    if (!cursor.empty() && !is_waiting) {
      request = start_request();
      progress.report_progress(fmt::format("exported {} MB", size / 1'000'000));
    }
    if (const std::string warning = page->get_header_value(kWarningHeader); !warning.empty()) {
      if (cursor.empty()) {
        fmt::print(stderr, "warning: {}\n", warning);
      } else {
        progress.report_progress(warning);
      }
      // The fault may be in this node's link to the engine.
      if (const MonotonicTime now = read_clocks().monotonic; is_waiting && now >= switch_time) {
        client.select_next_node();
        switch_time = now + kMinSwitchInterval;
      }
    }
    size += page->body.size();
    if (std::fwrite(page->body.data(), 1, page->body.size(), output) != page->body.size() ||
        std::fflush(output) != 0) {
      return make_errno_error("cannot write the export");
    }
    if (is_waiting) {
      std::this_thread::sleep_for(kFollowInterval);
      request = start_request();
    }
  }
  return {};
}

}  // namespace

Result<> download_orders(ApiClient& client, const Endpoint& endpoint, Json values,
                         const std::filesystem::path& output_path) {
  if (output_path.empty()) {
    return write_pages(client, endpoint, std::move(values), stdout);
  }
  std::error_code error;
  const auto status = std::filesystem::status(output_path, error);
  const bool is_renamed = !values.contains("follow") && !is_other(status);
  // The rename must replace a link's target, and not the link.
  const std::filesystem::path target_path =
      is_renamed && exists(status) ? canonical(output_path, error) : output_path;
  if (target_path.empty()) {
    return make_error("cannot resolve {}: {}", output_path.native(), error.message());
  }
  const std::string path = target_path.native() + (is_renamed ? kTemporarySuffix : "");
  const auto file = open_stream(path, "wb");
  KESTREL_RETURN_IF_ERROR(file);
  if (is_renamed && exists(status) &&
      ::fchmod(::fileno(file->get()), static_cast<mode_t>(status.permissions())) != 0) {
    return make_errno_error("cannot set the mode of {}", path);
  }
  Result<> result = write_pages(client, endpoint, std::move(values), file->get());
  if (!is_renamed) {
    return result;
  }
  if (result &&
      (::fsync(::fileno(file->get())) != 0 || ::rename(path.c_str(), target_path.c_str()) != 0)) {
    result = make_errno_error("cannot write {}", output_path.native());
  }
  if (!result) {
    ::unlink(path.c_str());
  }
  return result.and_then([&] { return sync_parent_directory(target_path); });
}

}  // namespace kestrel::admin
