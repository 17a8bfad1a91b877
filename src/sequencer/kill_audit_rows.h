#pragma once

#include <map>
#include <vector>

#include "core/node.h"
#include "core/serialization.h"
#include "wire/kill_audit_row.h"

namespace kestrel {

/// The audit rows of kills that no admin node has synced. A kill waits for no admin disk, so only
/// the replicated state is as durable as the kill itself.
class KillAuditRows {
 public:
  // A row beyond either limit is dropped, because its kill must not be refused. Its admin node
  // then confirms the kill only once a disk has the row.
  static constexpr std::size_t kMaxRowCount = 65'536;
  static constexpr std::size_t kMaxTextBytes = 64 << 20;  // Of all rows.

  /// Ignores the repeat of a stored row. Returns false for the last part of a dropped row.
  bool add_part(NodeId peer, const AuditRowPart& part);
  void release_row(AuditRowKey key);
  void on_channel_closed(NodeId peer) { partial_texts_.erase(peer); }

  /// Returns at most `limit` rows from the key `first` on, in key order and without outcomes.
  [[nodiscard]] std::vector<KillAuditRow> list_rows(AuditRowKey first, std::size_t limit) const;
  [[nodiscard]] std::size_t get_state_size() const { return text_bytes_; }

  [[nodiscard]] bool is_empty() const { return texts_.empty() && partial_texts_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  std::map<AuditRowKey, std::vector<char>> texts_;
  std::map<NodeId, std::vector<char>> partial_texts_;  // What each peer has sent of its next row.
  std::size_t text_bytes_ = 0;                         // Of `texts_`.
};

}  // namespace kestrel
