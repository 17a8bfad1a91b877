#pragma once

#include <map>
#include <set>
#include <string>
#include <thread>

#include "admin/audit/audit_mirror.h"
#include "admin/audit/audit_record.h"

namespace kestrel::admin {

/// Completes the audit record of each attempt that timed out or whose admin node crashed, on any
/// node, with the outcome that the sequencer has stored. Also supplies LostRequests.
class OutcomeResolver {
 public:
  OutcomeResolver(AuditMirror& audit, ClusterAccess& cluster, NodeId node_id)
      : audit_{audit}, cluster_{cluster}, file_name_part_{"-" + format_node_name(node_id) + "-"} {}

  /// The destructor ends it.
  void start_thread();

 private:
  using AttemptKey = std::pair<RequestId, std::uint32_t>;

  struct OpenAttempt {
    Json record;
    AttemptIdentity identity;
    MonotonicTime read_time;
    MonotonicTime lookup_time;
  };

  void read_new_lines(const std::stop_token& stop_token);
  void read_record(const std::string& file_name, Json record);
  void resolve_due_attempts();
  /// Returns false if `outcome` is that of a different request.
  bool append_outcome(const OpenAttempt& attempt, const CompletedRequest& outcome);

  AuditMirror& audit_;
  ClusterAccess& cluster_;
  const std::string file_name_part_;  // Of the files of this node's processes.
  AuditStore::FileSizes read_sizes_;
  std::map<AttemptKey, OpenAttempt> open_attempts_;
  /// Attempts that another file concludes, which can be read before their own.
  std::set<AttemptKey> resolved_keys_;
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace kestrel::admin
