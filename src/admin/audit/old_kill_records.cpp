#include "admin/audit/old_kill_records.h"

#include <sys/mman.h>

#include <fstream>

#include "admin/audit/audit_mirror.h"
#include "io/shared_file.h"

namespace kestrel::admin {
namespace {

constexpr WorkerPool kFallbackPool{1};  // Its one thread owns the store.

std::string format_spool_name(const Deployment& deployment, NodeId node_id) {
  return fmt::format("/{}-{}{}", deployment.shared_memory_prefix, format_node_name(node_id),
                     kAuditSpoolExtension);
}

}  // namespace

Result<std::vector<Json>> read_spool(const Deployment& deployment, NodeId node_id,
                                     uid_t trusted_owner) {
  const std::string name = format_spool_name(deployment, node_id);
  const std::string path = kSharedMemoryDirectory + name;
  std::vector<Json> records;
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    return records;
  }
  KESTREL_RETURN_IF_ERROR(open_shared_file(name, false, trusted_owner));  // Checks the owner.
  std::ifstream stream{path};
  for (std::string line; std::getline(stream, line);) {
    if (Json record = Json::parse(line, nullptr, false); record.is_object()) {
      records.push_back(std::move(record));
    }
  }
  return records;
}

void remove_spool(const Deployment& deployment, NodeId node_id) {
  ::shm_unlink(format_spool_name(deployment, node_id).c_str());
}

std::filesystem::path get_fallback_directory(const std::filesystem::path& data_directory) {
  return data_directory / "audit";
}

// The store opens at its first use, so that a fault in it cannot keep a replica from starting.
void add_fallback_routes(HttpRouter& router, const std::filesystem::path& data_directory) {
  const auto store = std::make_shared<std::unique_ptr<AuditStore>>();
  const auto serve_sizes = [store, directory = get_fallback_directory(data_directory)](
                               const ReceivedRequest&) {
    if (std::error_code error; !*store && std::filesystem::exists(directory, error)) {
      auto opened_store = AuditStore::open(directory, "");
      if (!opened_store) {
        return make_error_response(503, opened_store.error().message);
      }
      *store = std::move(*opened_store);
    }
    return make_json_response(200, *store ? (*store)->get_file_sizes() : AuditStore::FileSizes{});
  };
  const auto serve_lines = [store](const ReceivedRequest& request) {
    return *store ? serve_audit_lines(**store, request)
                  : make_error_response(404, "no audit file has been listed");
  };
  router.add_route("GET", kSizesPath, {.handler = serve_sizes, .pool = &kFallbackPool});
  router.add_route("GET", kLinesPath, {.handler = serve_lines, .pool = &kFallbackPool});
}

}  // namespace kestrel::admin
