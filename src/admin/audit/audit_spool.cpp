#include "admin/audit/audit_spool.h"

#include <sys/mman.h>

#include <fstream>

#include "io/shared_file.h"

namespace kestrel::admin {

AuditSpool::AuditSpool(const Deployment& deployment, NodeId node_id)
    : name_{fmt::format("/{}-{}{}", deployment.shared_memory_prefix, format_node_name(node_id),
                        kAuditSpoolExtension)} {}

Result<> AuditSpool::append_record(const Json& record) const {
  const auto file = open_shared_file(name_, true);
  KESTREL_RETURN_IF_ERROR(file);
  const std::string line = "\n" + format_json(record);  // The newline ends a torn record.
  if (::lseek(file->get(), 0, SEEK_END) < 0 ||
      ::write(file->get(), line.data(), line.size()) != std::ssize(line)) {
    return make_errno_error("cannot write {}{}", kSharedMemoryDirectory, name_);
  }
  return {};
}

Result<std::vector<Json>> AuditSpool::read_records(uid_t trusted_owner) const {
  const std::string path = kSharedMemoryDirectory + name_;
  std::vector<Json> records;
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    return records;
  }
  KESTREL_RETURN_IF_ERROR(open_shared_file(name_, false, trusted_owner));  // Checks the owner.
  std::ifstream stream{path};
  for (std::string line; std::getline(stream, line);) {
    if (Json record = Json::parse(line, nullptr, false); record.is_object()) {
      records.push_back(std::move(record));
    }
  }
  return records;
}

void AuditSpool::remove_file() const { ::shm_unlink(name_.c_str()); }

}  // namespace kestrel::admin
