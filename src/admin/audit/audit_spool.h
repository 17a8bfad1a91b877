#pragma once

#include <unistd.h>

#include <string>
#include <vector>

#include "admin/event_json.h"
#include "config/deployment.h"

namespace kestrel::admin {

/// A file in /dev/shm for the audit records of kills that no disk has taken. It outlasts a crash of
/// the process, and no call waits for a disk. For one thread at a time.
class AuditSpool {
 public:
  AuditSpool(const Deployment& deployment, NodeId node_id);

  [[nodiscard]] Result<> append_record(const Json& record) const;
  /// Returns the whole records, oldest first. The file must belong to this user or `trusted_owner`.
  [[nodiscard]] Result<std::vector<Json>> read_records(uid_t trusted_owner = ::geteuid()) const;
  void remove_file() const;

 private:
  std::string name_;  // As for shm_open.
};

}  // namespace kestrel::admin
